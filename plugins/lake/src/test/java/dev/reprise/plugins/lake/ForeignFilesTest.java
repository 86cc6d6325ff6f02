package dev.reprise.plugins.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.connect.FileFormat;
import dev.reprise.plugins.lake.parquet.ParquetFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads what DuckDB wrote. */
class ForeignFilesTest {
  @TempDir Path dir;

  private record InMemory(ByteBuffer bytes) implements FileFormat.StoredFile {
    @Override
    public long length() {
      return bytes.limit();
    }

    @Override
    public void read(long offset, ByteBuffer into) {
      into.put(bytes.slice((int) offset, into.remaining()));
    }
  }

  @Test
  void readsTypesThatItDoesNotWrite() throws Exception {
    write(
        """
        SELECT 255::UTINYINT a, 4294967295::UINTEGER b, 18446744073709551615::UBIGINT c, (-3)::SMALLINT d,
          '1969-12-31 23:59:59.999'::TIMESTAMP_MS e, '2027-01-31 03:00:00.123456789'::TIMESTAMP_NS f, '03:00:01'::TIME g,
          '123e4567-e89b-12d3-a456-426614174000'::UUID h, MAP {7: [[1], NULL, []]} i, {'x': NULL::INT} j, 'b'::ENUM('a', 'b') k
        """,
        "");

    assertThat(read(_ -> true, 0))
        .containsExactly(
            "[255, 4294967295, 18446744073709551615, -3, 1969-12-31T23:59:59.999,"
                + " 2027-01-31T03:00:00.123456789, 03:00:01, 123e4567-e89b-12d3-a456-426614174000,"
                + " {7=[[1], null, []]}, [null], b]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"snappy", "zstd, PARQUET_VERSION V2", "gzip", "lz4_raw"})
  void carriesOnFromAnyRow(String compression) throws Exception {
    write(
        "SELECT range AS id, 'n' || range % 7 AS name, 1 AS other FROM range(5000)",
        ", ROW_GROUP_SIZE 2048, COMPRESSION " + compression);

    List<String> all = read(it -> !it.equals("other"), 0);
    assertThat(all).hasSize(5_000).startsWith("[0, n0]").endsWith("[4999, n1]");
    for (int row : new int[] {1, 2_047, 2_048, 2_049, 4_999, 5_000}) {
      assertThat(read(it -> !it.equals("other"), row)).isEqualTo(all.subList(row, 5_000));
    }
    assertThat(read(_ -> false, 10)).hasSize(4_990).containsOnly("[]");
  }

  @Test
  void sparksLegacyDatesKeepTheirDays() throws Exception {
    Files.copy(Path.of("src/test/resources/spark/legacy-dates.parquet"), dir.resolve("file"));
    assertThat(read(_ -> true, 0)).containsExactly("[0001-01-01]", "[2027-01-10]");
  }

  @Test
  void sparksLegacyInstantsAreRefusedWhereItsCalendarDiffers() throws Exception {
    write(
        "SELECT '1900-01-01 00:00:00+00'::TIMESTAMPTZ AS a, '1899-12-31 00:00:00+00'::TIMESTAMPTZ"
            + " AS b",
        ", KV_METADATA {'org.apache.spark.version': '2.4.8'}");
    assertThat(read("a"::equals, 0)).containsExactly("[1900-01-01T00:00:00Z]");
    assertThat(read("b"::equals, 0))
        .singleElement()
        .asString()
        .contains("BadValue", "legacy calendar");
  }

  @Test
  void textThatIsNotUtf8IsRefused() throws Exception {
    Files.copy(Path.of("src/test/resources/spark/latin-1.parquet"), dir.resolve("file"));
    assertThat(read(_ -> true, 0).toString())
        .contains("BadValue", "not UTF-8")
        .doesNotContain("\uFFFD");
    write("SELECT chr(65533) AS name", "");
    assertThat(read(_ -> true, 0)).containsExactly("[\uFFFD]");
  }

  private void write(String query, String options) throws Exception {
    DuckDb.run("COPY (%s) TO '%s/file' (FORMAT parquet%s)".formatted(query, dir, options));
  }

  private List<String> read(Predicate<String> columns, long firstRow) throws IOException {
    var file = new InMemory(ByteBuffer.wrap(Files.readAllBytes(dir.resolve("file"))));
    List<String> rows = new ArrayList<>();
    try (var reader = new ParquetFormat().reader(file, columns, firstRow)) {
      for (List<Object> row; (row = reader.next()) != null; ) {
        rows.add(row.toString());
      }
    }
    return rows;
  }

  @Test
  void namesACompressionThatItCannotRead() throws Exception {
    write("SELECT 1 AS id", ", COMPRESSION brotli");
    assertThatThrownBy(() -> read(_ -> true, 0)).hasMessageContainingAll("BROTLI", "zstd");
  }
}
