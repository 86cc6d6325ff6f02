package dev.reprise.plugins.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Message;
import dev.reprise.api.connect.PreparingSink;
import dev.reprise.api.connect.RollingFiles;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Sink;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.rolling.EncodedPart;
import dev.reprise.junit.connectors.SinkKit;
import dev.reprise.plugins.lake.parquet.ParquetFormat;
import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class RollingFolderTest {
  @ParameterizedTest
  @ValueSource(strings = {"format=parquet", "format=parquet&partition-by=item&compression=zstd"})
  void eachRowIsThereOnceThroughKillsZombiesAndARestore(String options, @TempDir Path dir)
      throws Exception {
    var connectors = new Connectors("p", getClass().getClassLoader());
    String files = "'" + dir + "/**/*.parquet'";

    SinkKit.assertAppendsOnce(
        () -> connectors.sink("out", "rolling://" + dir + "?" + options),
        () ->
            DuckDb.run("FROM glob(" + files + ")").isEmpty()
                ? List.of()
                : DuckDb.run("SELECT item, amount FROM " + files).stream()
                    .map(row -> row.split("\\|", 2))
                    .map(row -> new SinkKit.Item(Long.parseLong(row[0]), Long.parseLong(row[1])))
                    .toList(),
        options.length());
  }

  @Test
  void filesThatTheLeaderCannotSeeAreNotCommitted(@TempDir Path dir) throws Exception {
    var connectors = new Connectors("p", getClass().getClassLoader());
    var epochs = List.of(new Sink.Output("p", 1, Instant.EPOCH, List.of(new Lines("part", 0, 1))));
    try (var node = (PreparingSink) connectors.sink("out", "rolling://" + dir + "/one");
        var leader = (PreparingSink) connectors.sink("out", "rolling://" + dir + "/other")) {
      List<byte[]> prepared = List.of(node.prepare(epochs));

      assertThatThrownBy(() -> leader.commit(null, epochs, prepared))
          .hasMessageContaining("don't share");
      assertThat(leader.lastPublished("p")).isNull();
    }
  }

  @Test
  void eachOfMorePartitionsThanCanBeOpenGetsOneFile(@TempDir Path dir) throws Exception {
    try (Sink sink =
        new Connectors("p", getClass().getClassLoader())
            .sink("out", "rolling://" + dir + "?partition-by=n")) {
      sink.publish(new Sink.Output("p", 1, Instant.EPOCH, List.of(new Lines("part", 0, 3_030))));
    }

    assertThat(
            DuckDb.run(
                "SELECT count(*), min(size), max(size) FROM read_text('%s/n=*/*')".formatted(dir)))
        .containsExactly("1010|6|6");
  }

  @Test
  void wideFilesAreNotAllOpenAtOnce() throws IOException {
    var columns =
        IntStream.range(0, 40)
            .mapToObj(
                i -> new RowSchema.Field("c" + i, RowSchema.Type.of(RowSchema.TypeName.LONG), true))
            .toList();
    try (var writer =
        new ParquetFormat()
            .writer(OutputStream.nullOutputStream(), new RowSchema(columns, List.of()), null)) {
      assertThat(writer.overheadBytes()).isGreaterThan(40 * (16 << 10));
    }
    Set<Wide> open = ConcurrentHashMap.newKeySet();
    List<Integer> written = new ArrayList<>();
    try (var files =
        new RollingFiles<Integer, Wide>(1, partition -> new Wide(partition, open::remove))) {
      files.write(() -> {
        for (int i = 0; i < 100; i++) {
          Wide file = files.next(i);
          if (file != null) {
            open.add(file);
            written.add(i);
          }
          assertThat(open).hasSizeLessThan(10);
        }
      });
    }
    assertThat(written).hasSize(100).doesNotHaveDuplicates();
  }

  /** The key moves to another node and back, and each node writes several files of it. */
  @Test
  void aKeysRecordsAreInOrderIfTheFilesAreTakenByName(@TempDir Path dir) throws Exception {
    List<Sink.Output> epochs =
        IntStream.range(0, 3)
            .mapToObj(i ->
                new Sink.Output(
                    "p", i + 1, Instant.EPOCH, List.of(new Counting("part", 0, 3_000, i, null))))
            .toList();
    try (var sink =
        (PreparingSink) new Connectors("p").sink("out", "rolling://" + dir + "?file-size=1m")) {
      sink.commit(
          null,
          epochs,
          List.of(
              sink.prepare(List.of(epochs.get(0), epochs.get(2))),
              sink.prepare(List.of(epochs.get(1)))));
    }
    List<Integer> counts = new ArrayList<>();
    try (var files = Files.list(dir)) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        Files.readAllLines(file).forEach(it -> counts.add(Integer.valueOf(it.strip())));
      }
    }
    assertThat(counts).hasSize(9_000).isSorted();
  }

  private record Counting(String name, int task, long records, long attempt, Encoding encoding)
      implements EncodedPart {
    @Override
    public void readInto(Sink.Receiver receiver) throws IOException {
      for (int i = 0; i < records; i++) {
        receiver.accept(
            "id",
            new Message(
                null,
                "%1000d".formatted(attempt * records + i).getBytes(UTF_8),
                List.of(),
                Message.NO_TIMESTAMP));
      }
    }
  }

  private record Wide(int partition, Consumer<Wide> closed) implements RollingFiles.OpenFile {
    @Override
    public long writtenBytes() {
      return 0;
    }

    @Override
    public long bufferedBytes() {
      return 0;
    }

    @Override
    public long overheadBytes() {
      return Runtime.getRuntime().maxMemory() / 100;
    }

    @Override
    public void finish() {}

    @Override
    public void close() {
      closed.accept(this);
    }
  }

  private record Lines(String name, int task, long records) implements Sink.Part {
    @Override
    public void readInto(Sink.Receiver receiver) throws IOException {
      for (int i = 0; i < records; i++) {
        var partition = new Message.Header("n", Integer.toString(i % 1_010).getBytes(UTF_8));
        receiver.accept(
            "id", new Message(null, new byte[] {'1'}, List.of(partition), Message.NO_TIMESTAMP));
      }
    }
  }
}
