package dev.reprise.data.json;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Utf8;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Scalars;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.codec.WriterGenerator;
import java.util.Base64;

/**
 * Converts one shape's encoded values to and from text, which is their JSON without the quotes
 * around a string. One thread owns each instance.
 */
public final class AsText {
  private final Shape shape;
  private final JsonToAvro.Step step;
  private final JsonInput input;
  private final ByteWriter padded = new ByteWriter(0);

  public AsText(Shape shape) {
    this(shape, JsonRule.ALL);
  }

  /** Reads by that version of the rules. */
  public AsText(Shape shape, int rules) {
    this(shape, rules, FieldDefaults.NONE);
  }

  public AsText(Shape shape, int rules, FieldDefaults defaults) {
    this.input = new JsonInput(rules);
    this.input.isOwn = true; // Only parseJson reads from it.
    this.shape = shape;
    this.step = JsonToAvro.of(shape, defaults);
  }

  /** Throws {@link BadLine} if the text does not fit the shape. */
  public void parse(String text, ByteWriter out) {
    JsonToAvro.copyText(shape, step, text.replace('\n', '\r'), out, input.rules);
  }

  /** Encodes a line of JSON that Reprise wrote. */
  public void parseJson(Bytes line, ByteWriter out) {
    padded.release();
    padded.write(line.array(), line.from(), line.length());
    padded.writeByte('\n');
    input.reset(padded.reserve(JsonInput.PADDING), 0);
    step.copy(input, out, 0);
  }

  /** Writes the text of the value at the cursor, in UTF-8. */
  public void print(ByteReader in, ByteWriter out) {
    switch (shape.kind()) {
      case STRING -> {
        int length = (int) in.readZigzag();
        out.write(in.array(), in.skip(length), length);
      }
      case INT, LONG ->
          out.size(
              JsonOutput.putLong(
                  in.readZigzag(), out.reserve(WriterGenerator.NUMBER_BYTES), out.size()));
      case ENUM -> Utf8.encode(shape.symbol(Scalars.readIndex(in, shape.memberCount())), out);
      case BYTES -> out.write(Base64.getEncoder().encode((byte[]) Scalars.read(Kind.BYTES, in)));
      case RECORD, SEALED, NULLABLE, LIST, SET, MAP -> AvroToJson.print(shape, in, out, 0);
      default -> Utf8.encode(ScalarText.print(Scalars.read(shape.kind(), in)), out);
    }
  }
}
