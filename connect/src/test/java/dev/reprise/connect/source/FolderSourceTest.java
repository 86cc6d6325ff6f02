package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.connect.Connectors;
import dev.reprise.formats.Compression;
import dev.reprise.store.manifest.Encoding;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FolderSourceTest {
  private static final String ROWS =
      "id,text\n"
          + IntStream.range(0, 20_000)
              .mapToObj(i -> i + "," + "x".repeat(i == 7 ? 300_000 : i % 30))
              .collect(Collectors.joining("\n"));

  @TempDir Path dir;

  private Source source(String options, Encoding encoding) throws IOException {
    return new Connectors("p", getClass().getClassLoader()).source("in", dir + options, encoding);
  }

  private static byte[] compressed(Compression compression, String text) throws IOException {
    ByteBuffer file = compression.apply(ByteBuffer.wrap(text.getBytes(UTF_8)));
    return Arrays.copyOf(file.array(), file.limit());
  }

  /** Starts again from its cursor after every few reads. */
  private String readAll(Encoding encoding, int limit) throws IOException {
    var all = new StringBuilder();
    Cursor cursor = Cursor.START;
    while (true) {
      try (Source source = source("", encoding)) {
        Source.Reader reader = source.open(source.plan().getFirst(), cursor);
        for (int i = 0; i < 4; i++) {
          var chunk = new Chunk();
          Source.Status status = reader.read(limit, chunk);
          all.append(new String(chunk.lines().toArray(), UTF_8));
          if (encoding instanceof Encoding.Csv && chunk.lines().length() > 0) {
            assertThat(chunk.context().toArray()).asString(UTF_8).isEqualTo("id,text");
          }
          if (status == Source.Status.ENDED) {
            return all.toString();
          }
        }
        cursor = reader.cursor();
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"GZIP", "ZSTD"})
  void aCompressedFileIsReadOnceThroughRestarts(Compression compression) throws IOException {
    Path file = dir.resolve("a" + compression.extension());
    Files.write(file, compressed(compression, ROWS.substring(0, 1000)));
    Files.write(file, compressed(compression, ROWS.substring(1000)), StandardOpenOption.APPEND);

    for (int limit : List.of(700, Integer.MAX_VALUE)) {
      assertThat(readAll(null, limit)).isEqualTo(ROWS);
      assertThat(readAll(new Encoding.Csv(',', "id,text"), limit)).isEqualTo(ROWS + "\n");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"GZIP", "ZSTD"})
  void aCompressedFileThatIsCutShortOrHasChangedIsNamed(Compression compression)
      throws IOException {
    byte[] whole = compressed(compression, ROWS);
    Path file = Files.write(dir.resolve("a" + compression.extension()), whole);
    Cursor cursor;
    try (Source source = source("", null)) {
      Source.Reader reader = source.open(source.plan().getFirst(), Cursor.START);
      reader.read(3, new Chunk());
      cursor = reader.cursor();
    }

    Files.write(file, compressed(compression, ROWS.replace("id", "ID")));
    try (Source source = source("", null)) {
      Source.Reader reader = source.open(source.plan().getFirst(), cursor);
      assertThatThrownBy(() -> reader.read(3, new Chunk())).hasMessageContaining("it has changed");
    }
    Files.write(file, Arrays.copyOf(whole, whole.length - 100));
    assertThatThrownBy(() -> readAll(null, 1000))
        .hasMessageContaining("can't read " + file.getFileName());
  }

  @Test
  void aDeflatedFileIsNamedAsOne() throws IOException {
    try (var out = new DeflaterOutputStream(Files.newOutputStream(dir.resolve("a.deflate")))) {
      out.write(new byte[] {'{', '}', '\n'});
    }
    assertThatThrownBy(() -> readAll(null, 1)).hasMessageContaining("is compressed with deflate");
  }

  @Test
  void aTarArchiveIsNamedAsOne() throws IOException {
    var archive = new ByteArrayOutputStream();
    try (var tar = new TarArchiveOutputStream(archive)) {
      var entry = new TarArchiveEntry("a.jsonl");
      entry.setSize(3);
      tar.putArchiveEntry(entry);
      tar.write(new byte[] {'{', '}', '\n'});
      tar.closeArchiveEntry();
    }
    Files.write(dir.resolve("a.tar"), archive.toByteArray());
    assertThatThrownBy(() -> readAll(null, 1)).hasMessageContaining("is a tar archive");

    Files.delete(dir.resolve("a.tar"));
    try (var out = new GZIPOutputStream(Files.newOutputStream(dir.resolve("a.tar.gz")))) {
      archive.writeTo(out);
    }
    assertThatThrownBy(() -> readAll(null, 1)).hasMessageContaining("is a tar archive");
  }

  @Test
  void aDeltaTableIsRefusedIfAnyOfItsFilesIsInput() throws IOException {
    Files.createDirectories(dir.resolve("table/_delta_log"));
    Files.writeString(dir.resolve("table/a.old"), "{}\n");
    Files.writeString(dir.resolve("b.jsonl"), "{}\n");
    try (Source all = source("", null);
        Source others = source("?files=*.jsonl", null)) {
      assertThatThrownBy(all::plan).hasMessageContaining("table/_delta_log");
      assertThat(others.plan()).hasSize(1);
    }
  }

  @Test
  void aCompressedFileThatCannotBeReadSaysWhy() throws IOException {
    Path file = Files.write(dir.resolve("a.jsonl"), compressed(Compression.GZIP, "{}\n"));
    assertThatThrownBy(() -> readAll(null, 1)).hasMessageContaining("is compressed with gzip");

    Files.move(file, dir.resolve("a.jsonl.gz"));
    try (Source source = source("?follow=true", null)) {
      assertThatThrownBy(source::plan)
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("a followed folder's files can't be");
    }
  }

  @Test
  void anAvroHeaderMayHoldItsOwnMarker() throws IOException {
    var file = new ByteArrayOutputStream();
    byte[] marker = "0123456789abcdef".getBytes(UTF_8);
    try (var writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      writer
          .setMeta("note", marker)
          .create(Schema.create(Schema.Type.LONG), file, marker)
          .append(7L);
    }
    Files.write(dir.resolve("a.avro"), file.toByteArray());

    assertThat(readAll(new Encoding.Avro("", null), 10)).hasLineCount(1).doesNotContain("damaged");
  }

  @Test
  void aPatternChoosesFilesByNameOrByPath() throws IOException {
    Files.createDirectory(dir.resolve("2027"));
    for (String name : List.of("README.md", "a.csv", "2027/b.csv", "2027/c.tsv", "_d.csv")) {
      Files.writeString(dir.resolve(name), "1\n");
    }

    assertThat(planned("?files=*.csv")).containsExactly("2027/b.csv", "a.csv");
    assertThat(planned("?follow=true&files=2027/*.{csv,tsv}&rate=5"))
        .containsExactly("2027/b.csv", "2027/c.tsv");
    assertThatThrownBy(() -> planned("?files=*.json")).hasMessageContaining("has 0 to read");
    assertThatThrownBy(() -> planned("?files=[a")).hasMessageContaining("is a bad option");
  }

  private List<String> planned(String options) throws IOException {
    try (Source source = source(options, null)) {
      return source.plan().stream().map(Source.Partition::name).toList();
    }
  }
}
