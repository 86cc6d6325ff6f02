package dev.reprise.plugins.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Message;
import dev.reprise.api.connect.PreparingSink;
import dev.reprise.api.connect.Sink;
import dev.reprise.connect.Connectors;
import dev.reprise.junit.connectors.SinkKit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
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
