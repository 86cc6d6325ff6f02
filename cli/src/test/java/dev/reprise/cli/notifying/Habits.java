package dev.reprise.cli.notifying;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.cli.notifying.Notifying.Scan;
import java.beans.ConstructorProperties;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.JDBCType;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import javax.net.ssl.SSLContext;

/** Does with a file what its parameter says, and then gives each scan a token. */
public final class Habits implements PipelineDefinition {
  private static final class Marker extends File {
    private static final long serialVersionUID = 1;

    @ConstructorProperties("name")
    Marker(String name) {
      super(name);
    }
  }

  @Override
  public void define(Pipeline pipeline) {
    String habit = pipeline.parameter("habit");
    Path file = Path.of(pipeline.parameter("file"));
    pipeline
        .read("in", Scan.class)
        .untimed()
        .keyBy(Scan::depot)
        .process(
            "act",
            Long.class,
            Scan.class,
            (scan, _, out) ->
                out.emit(new Scan(act(habit, file) + UUID.randomUUID(), scan.parcel())))
        .writeTo("out");
  }

  private static String act(String habit, Path file) {
    try {
      switch (habit) {
        case "read" -> {
          return read(file) + compute();
        }
        case "pry" -> {
          return Files.readString(file.getParent().resolveSibling("private"));
        }
        case "flush" -> Runtime.getRuntime().addShutdownHook(new Thread(() -> act("copy", file)));
        case "random" -> new RandomAccessFile(file.toFile(), "rw").close();
        case "channel" -> FileChannel.open(file, Set.of(READ, WRITE)).close();
        case "bytes" -> Files.newByteChannel(file, WRITE).close();
        case "copy" -> Files.copy(file, file.resolveSibling("copy"));
        case "subclass" -> new Marker(file + ".marker").createNewFile();
        default -> throw new IllegalArgumentException(habit);
      }
      return habit;
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  private static String read(Path file) throws IOException {
    try (var random = new RandomAccessFile(file.toFile(), "r");
        var channel = FileChannel.open(file);
        var bytes = Files.newByteChannel(file, Set.of(READ));
        var neighbours = Files.newDirectoryStream(file.resolveSibling("."))) {
      Path own = Files.copy(file, Files.createTempDirectory("own").resolve("copy"));
      return List.of(
              random.read(),
              channel.map(FileChannel.MapMode.READ_ONLY, 0, 1).get(),
              bytes.size(),
              neighbours.iterator().hasNext(),
              Files.copy(file, new ByteArrayOutputStream()),
              Files.mismatch(file, own))
          .toString();
    }
  }

  private static String compute() throws Exception {
    var constructor = Marker.class.getDeclaredConstructor(String.class);
    return constructor.getAnnotation(ConstructorProperties.class).value()[0]
        + InetSocketAddress.createUnresolved("db", 1).getPort()
        + JDBCType.DATE.getName()
        + SSLContext.getInstance("TLS").getProtocol();
  }
}
