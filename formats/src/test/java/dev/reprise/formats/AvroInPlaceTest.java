package dev.reprise.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.json.FieldDefaults;
import dev.reprise.data.record.Rule;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.util.RandomData;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Avro that is read or published without being rewritten gives what rewriting it would. */
class AvroInPlaceTest {
  private static final String REFUSED = "refused";
  private static final AtomicInteger MADE = new AtomicInteger();
  private static final Shape SHAPE = Shape.of(Codecs.of(Order.class).schema());

  private static final String SAME =
      """
      {"type":"record","name":"Order","fields":[
        {"name":"id","type":"long"},{"name":"ts","type":"long"},
        {"name":"note","type":["null","string"]},
        {"name":"size","type":{"type":"enum","name":"Size","symbols":["S","L"]}},
        {"name":"items","type":{"type":"array","items":{"type":"record","name":"Item","fields":[
          {"name":"sku","type":"string"},{"name":"gift","type":"boolean"},
          {"name":"weight","type":"double"}]}}}]}
      """;

  private static final List<String> PUBLISHABLE =
      List.of(SAME, SAME.replace("\"null\",\"string\"", "\"string\",\"null\""));

  private static final List<String> OTHERS =
      List.of(
          SAME.replace("[\"null\",\"string\"]", "\"string\""),
          SAME.replace("\"S\",\"L\"", "\"L\",\"S\""),
          SAME.replace("double", "float"),
          SAME.replace("\"note\"", "\"other\""),
          SAME.replace("\"id\"", "#").replace("\"ts\"", "\"id\"").replace("#", "\"ts\""));

  enum Size {
    S,
    L
  }

  record Item(String sku, boolean gift, double weight) {}

  record Order(long id, long ts, @Nullable String note, Size size, List<Item> items) {}

  record Counted(long id) {
    Counted {
      MADE.incrementAndGet();
    }
  }

  @Test
  void soundAndDamagedValuesReadAsTheirRewritingDoes() throws IOException {
    var random = new Random(1);
    for (List<String> texts : List.of(PUBLISHABLE, OTHERS)) {
      for (String text : texts) {
        Schema schema = new Schema.Parser().parse(text);
        var reading =
            ForeignAvro.of(
                schema,
                SHAPE,
                Rule.CURRENT,
                new AvroDefaults(Order.class, SHAPE, Rule.CURRENT),
                FieldDefaults.NONE);
        assertThat(reading.verbatim()).as(text).isEqualTo(text.equals(SAME));
        var decoder = new AvroDecoder<>(Order.class, false, Rule.CURRENT);
        decoder.context(Bytes.of(text.getBytes(UTF_8)));
        for (Object value : new RandomData(schema, 300, 1)) {
          byte[] sound = encode(schema, value);
          assertThat(outcome(() -> decoder.decode(Bytes.of(sound))))
              .isNotEqualTo(REFUSED)
              .isEqualTo(outcome(() -> rewritten(reading, Bytes.of(sound))));
          Bytes bytes = damaged(sound, random);
          assertThat(outcome(() -> decoder.decode(bytes)))
              .isEqualTo(outcome(() -> rewritten(reading, bytes)));
        }
      }
    }
  }

  @Test
  void outputHasTheBytesThatAvrosOwnWriterGives() throws IOException {
    for (String text : PUBLISHABLE) {
      Schema schema = new Schema.Parser().parse(text);
      var decoder = new AvroDecoder<>(Order.class, false, Rule.CURRENT);
      decoder.context(Bytes.of(text.getBytes(UTF_8)));
      var writer = GeneratedAvro.writer(SHAPE, schema);
      assertThat(writer == null).isEqualTo(text.equals(SAME));
      for (Object value : new RandomData(schema, 300, 2)) {
        byte[] bytes = encode(schema, value);
        var out = new ByteWriter();
        Codecs.of(Order.class).write(decoder.decode(Bytes.of(bytes)), out);
        if (writer != null) {
          var canonical = new ByteReader(out.toArray());
          out.clear();
          writer.copy(canonical, out, 0);
        }
        assertThat(out.toArray()).isEqualTo(bytes);
      }
    }
  }

  @Test
  void aConstructorWithAnEffectNeverRunsForBytesThatAreRefused() {
    var decoder = new AvroDecoder<>(Counted.class, false, Rule.CURRENT);
    assertThatThrownBy(() -> decoder.decode(Bytes.of(new byte[2])))
        .hasMessageContaining("left over");
    assertThat(MADE).hasValue(0);
  }

  private static byte[] encode(Schema schema, Object value) throws IOException {
    var bytes = new ByteArrayOutputStream();
    new GenericDatumWriter<>(schema)
        .write(value, EncoderFactory.get().directBinaryEncoder(bytes, null));
    return bytes.toByteArray();
  }

  /** Changes a byte or moves the end, in an array that goes on as a read's does. */
  private static Bytes damaged(byte[] sound, Random random) {
    byte[] array = Arrays.copyOf(sound, sound.length + 40);
    if (random.nextInt(4) == 0) {
      return new Bytes(array, 0, sound.length + random.nextInt(-3, 4));
    }
    array[random.nextInt(sound.length)] = (byte) random.nextInt();
    return new Bytes(array, 0, sound.length);
  }

  private static Object rewritten(ForeignAvro.Reading reading, Bytes bytes) {
    var in = new ByteReader(bytes.toArray());
    var canonical = new ByteWriter();
    reading.copier().copy(in, canonical, 0);
    return in.remaining() > 0 ? REFUSED : Canonical.read(Codecs.of(Order.class), canonical);
  }

  private static Object outcome(Supplier<Object> reading) {
    try {
      return reading.get();
    } catch (BadLine | Malformed _) {
      return REFUSED;
    }
  }
}
