package dev.reprise.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Format;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.record.Records;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecordBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that take many reads, grow by parts of records, and are taken up again in the middle. */
class FramedFilesTest {
  private static final int ROWS = 20_000;

  record Row(long n, String text) {}

  @TempDir Path in;

  private static PipelineDefinition numbers(Format<Object> format) {
    return pipeline ->
        pipeline
            .read("in", Row.class, format)
            .deadLettersTo("dead")
            .untimed()
            .map(Long.class, Row::n)
            .writeTo("out");
  }

  @Test
  void csv() throws Exception {
    var file = new StringBuilder("text,n\r\n");
    for (int n = 0; n < ROWS; n++) {
      file.append(n % 3 == 0 ? "\"a\r\n\"\"b\"\",\n\"," : "plain,").append(n).append("\r\n");
    }
    readsEveryRowOnce(Format.csv(), file.toString().getBytes(UTF_8));
  }

  @Test
  void avro() throws Exception {
    Schema schema = Codecs.of(Row.class).schema();
    var bytes = new ByteArrayOutputStream();
    try (var file = new DataFileWriter<>(new GenericDatumWriter<>(schema))) {
      file.setCodec(CodecFactory.nullCodec()).setSyncInterval(70_000).create(schema, bytes);
      for (long n = 0; n < ROWS; n++) {
        file.append(
            new GenericRecordBuilder(schema).set("n", n).set("text", "x".repeat(20)).build());
      }
    }
    readsEveryRowOnce(Format.avro(), bytes.toByteArray());
  }

  private void readsEveryRowOnce(Format<Object> format, byte[] file) throws Exception {
    List<String> expected = IntStream.range(0, ROWS).mapToObj(Integer::toString).toList();
    var random = new Random(1);
    append(Arrays.copyOf(file, 3));
    try (var run = new LocalPipeline(numbers(format), in + "?follow=true")) {
      for (int at = 3, end; at < file.length; at = end) {
        run.start(1).commit();
        end = Math.min(file.length, at + random.nextInt(file.length / 4));
        append(Arrays.copyOfRange(file, at, end));
        Thread.sleep(50);
        run.commit();
      }
      while (run.committed.getOrDefault("out", List.of()).size() < ROWS) {
        run.commit();
      }
      assertThat(run.committed).containsOnlyKeys("out").containsEntry("out", expected);
    }
    try (var run = new LocalPipeline(numbers(format), in.toString()).start(1).finish()) {
      assertThat(run.committed).containsOnlyKeys("out").containsEntry("out", expected);
    }
  }

  @Test
  void aLineOfJsonCannotPoseAsAMessage() throws Exception {
    String row = "{\"n\":%d,\"text\":\"\"}\n";
    append((row.formatted(1) + "\u001E\t\t\t=" + row.formatted(2)).getBytes(UTF_8));
    try (var run = new LocalPipeline(numbers(Format.json()), in.toString()).start(1).finish()) {
      assertThat(run.committed.get("out")).containsExactly("1");
      assertThat(run.committed.get("dead")).singleElement().asString().contains("\"position\":2,");
    }
  }

  @Test
  void aFollowedFileThatFailedAtItsFirstLineMayBeMended() throws Exception {
    PipelineDefinition copy = it -> it.read("in", Long.class).untimed().writeTo("out");
    Path file = Files.writeString(in.resolve("a"), "x");
    try (var run = new LocalPipeline(copy, in + "?follow=true").start(1)) {
      run.commit();
      Files.writeString(file, "\n", StandardOpenOption.APPEND);
      run.await(Report.Failed.class);
      Files.writeString(file, "100\n");
      for (run.start(1); run.committed.isEmpty(); ) {
        run.commit();
      }
      assertThat(run.committed.get("out")).containsExactly("100");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "n,text\n", "n,text\n0,a\n"})
  void linesThatCameWithABadOneAreOwedAndMayBeMended(String committed) throws Exception {
    PipelineDefinition copy =
        it ->
            it.read("in", Row.class, Format.csv()).untimed().map(Long.class, Row::n).writeTo("out");
    Path file = Files.writeString(in.resolve("a"), committed);
    String good = (committed.isEmpty() ? "n,text\n" : committed) + "1,b\n";
    // A header alone would wait for a row, and another file with committed rows would ask.
    String options =
        committed.isEmpty() ? "" : committed.contains("0,a") ? "&replaced=grown" : "&copies=new";
    try (var run = new LocalPipeline(copy, in + "?follow=true" + options).start(1)) {
      do {
        run.commit();
      } while (run.snapshots.getFirst().positions().getFirst().offset() < committed.length());
      Files.writeString(
          file, good.substring(committed.length()) + "x,c\n", StandardOpenOption.APPEND);
      run.await(Report.Failed.class);
      Files.delete(file);
      assertThatThrownBy(run.start(1)::commit).hasMessageContaining("lost=a");

      Files.writeString(file, good + "22,c\n");
      for (run.start(1); !run.committed.getOrDefault("out", List.of()).contains("22"); ) {
        run.commit();
      }
      assertThat(run.committed.get("out")).endsWith("1", "22");
    }
  }

  @Test
  void aFolderTakesNoTextWithALineFeed() throws Exception {
    append("a".getBytes(UTF_8));
    PipelineDefinition twoLines =
        it ->
            it.read("in", String.class, Format.text())
                .untimed()
                .map(String.class, line -> line + "\n" + line)
                .writeTo("out", Format.text());
    try (var run = new LocalPipeline(twoLines, in.toString()).start(1)) {
      assertThat(run.await(Report.Failed.class).toString()).contains("has a line feed in it");
    }
  }

  @Test
  void aLinePastTheLimitIsOneDeadLetter() throws Exception {
    String row = "{\"n\":%d,\"text\":\"%s\"}\n";
    String huge = row.formatted(2, "x".repeat(2 * Records.MAX_BYTES));
    append((row.formatted(1, "") + huge + row.formatted(3, "")).getBytes(UTF_8));
    try (var run = new LocalPipeline(numbers(Format.json()), in.toString()).start(1).finish()) {
      assertThat(run.committed.get("out")).containsExactly("1", "3");
      assertThat(run.committed.get("dead"))
          .singleElement()
          .asString()
          .contains("\"position\":2,", "longer than the limit")
          .hasSizeLessThan(2 << 20);
    }
  }

  @Test
  void fewCompressedFilesAreOpenAtOnce() throws Exception {
    for (int file = 0; file < 40; file++) {
      try (var out = new GZIPOutputStream(Files.newOutputStream(in.resolve(file + ".gz")))) {
        for (int line = 0; line < 30; line++) {
          out.write((" ".repeat(10_000) + (line * 40 + file) + "\n").getBytes(UTF_8));
        }
      }
    }
    PipelineDefinition copy = it -> it.read("in", Long.class).untimed().writeTo("out");
    try (var run = new LocalPipeline(copy, in.toString())) {
      List<String> out = run.start(1).finish().committed.get("out");
      assertThat(out).doesNotHaveDuplicates().hasSize(40 * 30);
      // Read in turns, every file would be past its middle before the first had ended.
      List<Integer> lines = out.stream().map(it -> Integer.parseInt(it) / 40).toList();
      assertThat(lines.subList(0, lines.indexOf(29)))
          .filteredOn(it -> it == 15)
          .hasSizeLessThan(18);
    }
  }

  @Test
  void anOpenQuoteInAFollowedFileIsNamedUntilTheLimitEndsItsRow() throws Exception {
    append("n,text\n1,a\n2,\"b\n3,c\n".getBytes(UTF_8));
    try (var run = new LocalPipeline(numbers(Format.csv()), in + "?follow=true&idle=1ms")) {
      run.start(1);
      for (int i = 0; i < 1_000 && !run.gauge().toString().contains("quote"); i++) {
        Thread.sleep(50);
      }
      assertThat(run.gauge().toString()).contains("file in " + in, "quote", "line 3");
      assertThat(run.gauge().idle()).as("idle, which would make the held rows late").isFalse();

      append(("4," + "x".repeat(1 << 20) + "\n").repeat(16).getBytes(UTF_8));
      while (run.committed.getOrDefault("out", List.of()).size() < 18) {
        run.commit();
      }
      run.commit();
      assertThat(run.committed.get("out")).hasSize(18).startsWith("1", "3", "4");
      assertThat(run.committed.get("dead")).singleElement().asString().contains("never closed");
      assertThat(run.gauge().toString()).doesNotContain("quote");
    }
  }

  record Holes(List<@Nullable String> holes) {}

  /** Each block of an array may claim as many items as there are bytes left in the record. */
  @Test
  void anAvroRecordOfBillionsOfNullsIsOneDeadLetter() throws Exception {
    Schema schema =
        SchemaBuilder.record("Holes")
            .fields()
            .name("holes")
            .type(Schema.createArray(Schema.create(Schema.Type.NULL)))
            .noDefault()
            .endRecord();
    var record = new ByteWriter();
    for (int left = 100_000; left > 0; left--) {
      record.writeZigzag(left);
    }
    record.writeByte(0);
    var bytes = new ByteArrayOutputStream();
    try (var file = new DataFileWriter<>(new GenericDatumWriter<>(schema)).create(schema, bytes)) {
      file.appendEncoded(ByteBuffer.wrap(record.toArray()));
      file.appendEncoded(ByteBuffer.wrap(new byte[] {2, 0}));
    }
    append(bytes.toByteArray());
    PipelineDefinition copy =
        pipeline ->
            pipeline
                .read("in", Holes.class, Format.avro())
                .deadLettersTo("dead")
                .untimed()
                .writeTo("out");

    try (var run = new LocalPipeline(copy, in.toString()).start(1).finish()) {
      assertThat(run.committed.get("out")).containsExactly("{\"holes\":[null]}");
      assertThat(run.committed.get("dead")).singleElement().asString().contains("take no bytes");
    }
  }

  private void append(byte[] bytes) throws IOException {
    Files.write(in.resolve("file"), bytes, CREATE, APPEND);
  }
}
