package dev.reprise.cluster.pipelines;

import dev.reprise.api.Message;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.BatchSink;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Sink;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Like {@link Tabling}, but its sink takes batches, and keeps only marks and their last epoch, in
 * the folder "epoch".
 */
public final class Batching implements PipelineDefinition, Connector {
  public record Row(long n) {}

  @Override
  public void define(Pipeline pipeline) {
    pipeline
        .read("rows", Row.class)
        .untimed()
        .filter(row -> row.n() >= 0)
        .writeTo(pipeline.parameter("output"));
  }

  @Override
  public String scheme() {
    return "table";
  }

  @Override
  public Sink sink(Address address) {
    return new Table(Path.of(address.place(), "epoch"));
  }

  private record Table(Path epochs) implements BatchSink, Sink.Marks {
    @Override
    public Writer writer() {
      return new Writer() {
        @Override
        public void accept(String id, Message message) {}

        @Override
        public void flush() {}
      };
    }

    @Override
    public Marks marks() {
      return this;
    }

    @Override
    public List<String> read(String family) throws IOException {
      List<String> marks = new ArrayList<>();
      try (var files = Files.newDirectoryStream(epochs.getParent(), family + "@*")) {
        for (Path each : files) {
          marks.add(Files.readString(each));
        }
      }
      return marks;
    }

    @Override
    public List<String> ofEveryFamily() throws IOException {
      return read("*");
    }

    @Override
    public void write(String family, String writer, String mark) throws IOException {
      Path draft = Files.writeString(Files.createTempFile(epochs.getParent(), ".", ""), mark);
      Files.move(
          draft, epochs.resolveSibling(family + "@" + writer), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public @Nullable PublishedEpoch lastPublished(String publisher) throws IOException {
      if (Files.exists(epochs.resolveSibling("fails"))) {
        throw new IOException("the table is locked");
      }
      Path own = epochs.resolve(publisher);
      List<String> lines = Files.exists(own) ? Files.readAllLines(own) : List.of();
      return lines.isEmpty()
          ? null
          : new PublishedEpoch(Long.parseLong(lines.get(0)), Instant.parse(lines.get(1)));
    }

    @Override
    public void publishAll(@Nullable PublishedEpoch after, List<Output> outputs)
        throws IOException {
      Files.writeString(
          Files.createDirectories(epochs).resolve(outputs.getLast().publisher()),
          outputs.getLast().epoch() + "\n" + outputs.getLast().committed());
    }
  }
}
