package dev.reprise.engine.json;

import dev.reprise.engine.bytes.ByteReader;
import dev.reprise.engine.bytes.ByteWriter;
import dev.reprise.engine.bytes.Utf8;
import dev.reprise.engine.codec.Kind;
import dev.reprise.engine.codec.Scalars;
import dev.reprise.engine.codec.Shape;
import dev.reprise.engine.record.Bytes;

/**
 * Converts one shape's encoded values to and from text, which is their JSON without the quotes
 * around a string. One thread owns each instance.
 */
public final class AsText {
  private final Shape shape;
  private final JsonToAvro.Step step;
  private final ByteWriter json = new ByteWriter();
  private final JsonInput input = new JsonInput();

  public AsText(Shape shape) {
    this.shape = shape;
    this.step = JsonToAvro.of(shape);
  }

  /** Throws {@link BadLine} if the text does not fit the shape. */
  public void parse(String text, ByteWriter out) {
    JsonToAvro.copyText(shape, step, text.replace('\n', '\r'), out);
  }

  /** Encodes a line of JSON that Reprise wrote. */
  public void parseJson(Bytes line, ByteWriter out) {
    input.resetToCopy(line.array(), line.from(), line.to());
    step.copy(input, out, 0);
  }

  public String print(ByteReader in) {
    if (shape.kind() == Kind.LONG || shape.kind() == Kind.INT) {
      return Long.toString(in.readZigzag());
    }
    if (shape.kind() == Kind.ENUM) {
      return shape.member(Scalars.readIndex(in, shape.memberCount())).jsonName();
    }
    if (shape.kind().isScalar() && shape.kind() != Kind.BYTES) {
      return Scalars.read(shape.kind(), in).toString();
    }
    json.clear();
    AvroToJson.print(shape, in, json, 0);
    int quote = shape.kind() == Kind.BYTES ? 1 : 0;
    return Utf8.decode(json.array(), quote, json.size() - 2 * quote);
  }
}
