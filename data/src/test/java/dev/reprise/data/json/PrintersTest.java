package dev.reprise.data.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Samples;
import dev.reprise.data.codec.Samples.Everything;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.record.Rule;
import org.apache.avro.Schema;
import org.junit.jupiter.api.Test;

class PrintersTest {
  record Small(byte a, short b) {}

  @Test
  void smallNumbersThatAreMarkedAreShownAndReadAsUnsigned() {
    Schema schema = new Schema.Parser().parse(Codecs.of(Small.class).schema().toString());
    schema.getFields().forEach(it -> it.schema().addProp(Shape.UNSIGNED, true));
    Shape shape = Shape.of(schema);
    byte[] stored = Samples.encode(Small.class, new Small((byte) 200, (short) -1));
    var shown = new ByteWriter();
    AvroToJson.print(shape, new ByteReader(stored), shown, 0);
    assertThat(new String(shown.toArray(), UTF_8)).isEqualTo("{\"a\":200,\"b\":65535}");

    var read = new ByteWriter();
    Shape a = shape.member(0).shape();
    Shape b = shape.member(1).shape();
    JsonToAvro.copyText(a, JsonToAvro.of(a, FieldDefaults.NONE), "200", read, Rule.CURRENT);
    JsonToAvro.copyText(b, JsonToAvro.of(b, FieldDefaults.NONE), "65535", read, Rule.CURRENT);
    assertThat(read.toArray()).isEqualTo(stored);
  }

  @Test
  void objectsPrintAsTheirBytesDo() {
    Shape shape = Shape.of(Codecs.of(Everything.class).schema());
    LineWriter<Everything> writer = JsonLines.writer(Everything.class);
    for (int seed = 0; seed < 5000; seed++) {
      Everything value = new Samples(seed).everything();
      int scale = value.price().scale();
      var direct = new ByteWriter();
      var model = new ByteWriter();

      writer.write(value, direct);
      AvroToJson.print(shape, new ByteReader(Samples.encode(Everything.class, value)), model, 0);

      assertThat(new String(direct.toArray(), UTF_8))
          .isEqualTo(new String(model.toArray(), UTF_8) + "\n")
          .contains(
              ":"
                  + (scale > 0 && scale <= 100 ? value.price().toPlainString() : value.price())
                  + ",");
    }
  }
}
