package dev.reprise.engine.format;

import dev.reprise.engine.bytes.ByteWriter;
import dev.reprise.engine.codec.Shape;
import dev.reprise.engine.json.AsText;
import dev.reprise.engine.record.Bytes;
import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;
import org.apache.avro.Schema;

/** Turns the values that a sink staged into those that are published. One thread owns each. */
public final class Outgoing {
  private Outgoing() {}

  /** Registers the output's schema, if it has a registry. */
  public static UnaryOperator<byte[]> values(Encoding encoding) throws IOException {
    return switch (encoding) {
      case Encoding.Avro avro -> toAvro(avro.schema(), new byte[0]);
      case Encoding.RegistryAvro avro -> {
        int id = new SchemaRegistry(avro.url()).register(avro.subject(), avro.schema());
        yield toAvro(
            avro.schema(), ByteBuffer.allocate(AvroDecoder.PREFIX_BYTES).putInt(1, id).array());
      }
      case Encoding.Lines _, Encoding.Delimited _, Encoding.Csv _ -> UnaryOperator.identity();
    };
  }

  private static UnaryOperator<byte[]> toAvro(String schema, byte[] prefix) {
    var text = new AsText(Shape.of(new Schema.Parser().parse(schema)));
    var out = new ByteWriter();
    return json -> {
      out.clear();
      out.write(prefix);
      text.parseJson(Bytes.of(json), out);
      return out.toArray();
    };
  }
}
