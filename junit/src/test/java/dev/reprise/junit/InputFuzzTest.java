package dev.reprise.junit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdOutputStream;
import dev.reprise.api.DeadLetter;
import dev.reprise.api.Format;
import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codecs;
import dev.reprise.fixtures.Fuzz;
import dev.reprise.formats.InputCompression;
import dev.reprise.junit.FormatsTest.All;
import dev.reprise.junit.FormatsTest.Order;
import dev.reprise.junit.FormatsTest.Row;
import dev.reprise.junit.generated.Trip;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.GZIPOutputStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However input is damaged, each record is read or set aside, and the pipeline goes on. */
@Tag("slow")
class InputFuzzTest {
  private static final String ALL =
      """
      {"id":-12,"text":"a\\n\\u00e9 Köln 😀 and so on","note":null,"size":"L","flag":true,"ratio":1e-3,\
      "price":1.50,"at":"2027-01-05T03:00:00Z","uuid":"00000000-0000-0001-0000-000000000002",\
      "tags":[1,2],"names":{"7":"x"},"other":[{"a":false}],"shape":{"@type":"Tube","length":2.5}}\
      """;
  private static final String ROW = "{\"scan_id\":123456789012,\"depot\":\"A\",\"weight\":1.5}";

  @Test
  void json() {
    damageFiles(All.class, Format.json(), (ALL + "\n" + ALL + "\n").getBytes(UTF_8));
    damageFiles(Row.class, Format.json(), (ROW + "\n").repeat(3).getBytes(UTF_8));
  }

  @Test
  void csv() {
    String file = "scan_id,depot,weight\r\n1,\"A,\n\"\"é\",\r\n123456789012,B,1.5\n";
    damageFiles(Row.class, Format.csv(), file.getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "deflate", "snappy", "zstandard", "bzip2"})
  void avroFiles(String codec) throws IOException {
    damageFiles(Order.class, Format.avro(), FormatsTest.orders(codec, "S", "L", "S", "L", "S"));
  }

  @Test
  @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aSchemaThatDoublesAtEachLevelIsRefused() throws IOException {
    Schema schema = Schema.create(Schema.Type.NULL);
    for (int level = 0; level < 60; level++) {
      var fields = SchemaBuilder.record("R" + level).fields();
      fields.name("a").type(schema).noDefault();
      schema = fields.name("b").type(schema).noDefault().endRecord();
    }
    var bytes = new ByteArrayOutputStream();
    try (var file = new DataFileWriter<>(new GenericDatumWriter<>(schema)).create(schema, bytes)) {
      file.appendEncoded(ByteBuffer.allocate(1));
    }
    try (var test = FormatsTest.copying(Row.class, Format.avro(), Format.json())) {
      assertThat(test.sendFile("in", bytes.toByteArray()).lines("dead"))
          .singleElement()
          .asString()
          .contains("a valid schema");
    }
  }

  @Test
  void messages() {
    damageMessages(All.class, Format.json(), ALL.getBytes(UTF_8));
    try (var test = FormatsTest.copying(All.class, Format.json(), Format.json())) {
      All sound = test.sendLines("in", ALL).output("out", All.class).getFirst();
      var avro = new ByteWriter();
      Codecs.of(All.class).write(sound, avro);
      damageMessages(All.class, Format.avro(), avro.toArray());
    }
  }

  @Test
  void protobuf() throws IOException {
    var file = new ByteArrayOutputStream();
    for (int i = 0; i < 3; i++) {
      GeneratedTypesTest.FULL.writeDelimitedTo(file);
    }
    Fuzz.run(
        100,
        fuzz -> {
          try (var test =
              FormatsTest.copying(Trip.class, Format.protobuf(), Format.json()).parallelism(1)) {
            test.sendFile("in", fuzz.damage(file.toByteArray())).run();
            assertThat(test.lines("out")).hasSizeLessThanOrEqualTo(3);
          } catch (UncheckedIOException stop) {
            // No later record can be found after a length that is no length.
            assertThat(stop).hasMessageContaining("follow their length");
          }
        });
    damageMessages(Trip.class, Format.protobuf(), GeneratedTypesTest.FULL.toByteArray());
  }

  /** A source takes only an IOException for damage, and trusts a file that expands to its end. */
  @ParameterizedTest
  @EnumSource(InputCompression.class)
  void compressedFiles(InputCompression compression) throws IOException {
    byte[] text = (ALL + "\n" + ROW + "\n").repeat(20).getBytes(UTF_8);
    var file = new ByteArrayOutputStream();
    try (OutputStream out =
        switch (compression) {
          case GZIP -> new GZIPOutputStream(file);
          case ZSTD -> new ZstdOutputStream(file).setChecksum(true);
          case BZIP2 -> new BZip2CompressorOutputStream(file, 1);
        }) {
      out.write(text);
    }
    Fuzz.run(
        300,
        fuzz -> {
          byte[] damaged = fuzz.damage(file.toByteArray());
          try (InputStream in = compression.expand(new ByteArrayInputStream(damaged))) {
            assertThat(in.readAllBytes()).isEqualTo(text);
          } catch (IOException refusal) {
            assertThat(damaged).isNotEqualTo(file.toByteArray());
          }
        });
  }

  private static <T> void damageFiles(Class<T> type, Format<? super T> format, byte[] sound) {
    try (var test = FormatsTest.copying(type, format, Format.json()).parallelism(1)) {
      assertThat(test.sendFile("in", sound).lines("dead")).isEmpty();
      Fuzz.run(100, fuzz -> test.sendFile("in", fuzz.damage(sound)).run());
      assertThat(test.output("dead", DeadLetter.class))
          .isNotEmpty()
          .allSatisfy(letter -> assertThat(letter.error()).isNotBlank());
    }
  }

  private static void damageMessages(Class<?> type, Format<Object> format, byte[] sound) {
    try (var test = FormatsTest.copying(type, format, Format.json()).parallelism(1)) {
      assertThat(test.send("in", Message.of(sound)).lines("out")).hasSize(1);
      Fuzz.run(200, fuzz -> test.send("in", Message.of(fuzz.damage(sound))).run());
      assertThat(test.lines("dead")).isNotEmpty();
    }
  }
}
