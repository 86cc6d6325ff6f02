package dev.reprise.plugins.lake;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.reprise.api.Message;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Source;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.source.FolderSource;
import dev.reprise.connect.source.SharedListing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two files of one length and layout, so that either's footer can be used to read the other. */
class ReplacedParquetTest {
  private static final int ROWS = 5_000;

  @TempDir Path dir;
  private final List<Object> read = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 1", "true, 1"})
  void aFileThatIsReplacedAsItIsReadGoesOnOnlyIfItIsACopy(boolean restarts, int batch)
      throws Exception {
    write(0);
    try (Source source = source();
        Source next = source()) {
      Source.Partition file = source.plan().getFirst();
      Source.Reader first = source.open(file, file.start());
      take(first, 10);
      write(batch);
      Source.Reader reader = restarts ? next.open(file, first.cursor()) : first;
      if (batch == 0) {
        take(reader, ROWS);
        assertThat(read).hasSize(ROWS);
      } else {
        assertThatIOException()
            .isThrownBy(() -> take(reader, ROWS))
            .withMessageContaining("has changed");
      }
      assertThat(read).containsOnly(0L);
    }
  }

  @Test
  void aColumnMayBeAbsentButNotSpeltInAnotherCase() throws Exception {
    write(0);
    try (Source source = source()) {
      Source.Partition file = source.plan().getFirst();
      source.expect(List.of("Batch"));
      assertThatIOException()
          .isThrownBy(() -> take(source.open(file, file.start()), 1))
          .withMessageContaining("spells the column Batch as batch");
      source.expect(List.of("Batch", "batch", "absent"));
      take(source.open(file, file.start()), 1);
      assertThat(read).hasSize(1);
    }
  }

  private void write(int batch) throws Exception {
    DuckDb.run(
        """
        COPY (SELECT %d::BIGINT AS batch FROM range(%d)) TO '%s/.part'
          (FORMAT parquet, ROW_GROUP_SIZE 2048, COMPRESSION uncompressed, KV_METADATA {note: '%s'})
        """
            .formatted(batch, ROWS, dir, "x".repeat(500)));
    Files.move(dir.resolve(".part"), dir.resolve("a.parquet"), ATOMIC_MOVE);
  }

  private Source source() throws IOException {
    var source =
        (FolderSource)
            new Connectors("p", getClass().getClassLoader()).source("in", dir.toString());
    source.readWith(new SharedListing(), 6);
    return source;
  }

  private void take(Source.Reader reader, int rows) throws IOException {
    reader.read(
        rows,
        new Source.Receiver() {
          @Override
          public void row(RowSchema schema, List<?> values) {
            read.add(values.getFirst());
          }

          @Override
          public void lines(byte[] array, int from, int to) {}

          @Override
          public void message(long offset, Message message) {}

          @Override
          public void context(byte[] context) {}

          @Override
          public long recordsBefore() {
            return read.size();
          }
        });
  }
}
