package dev.reprise.data.json;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Utf8;
import dev.reprise.data.codec.Shape;
import java.util.regex.Pattern;
import org.apache.avro.Schema;

/** Converts between encoded values and JSON, as {@link JsonLines} would, without their classes. */
public final class SchemaJson {
  private static final Pattern QUOTED = Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"\\s*");

  private SchemaJson() {}

  /** Prints the value at the cursor, and moves past it. */
  public static String print(Schema schema, ByteReader in) {
    var out = new ByteWriter();
    AvroToJson.print(Shape.of(schema), in, out, 0);
    return Utf8.decode(out.array(), 0, out.size());
  }

  /**
   * Encodes a value as a person would type it: JSON, where a value that is one string needs no
   * quotes unless it starts with one.
   *
   * @throws IllegalArgumentException naming the field, if the text doesn't fit the schema
   */
  public static byte[] encode(Schema schema, String text) {
    Shape shape = Shape.of(schema);
    JsonToAvro.Step step = JsonToAvro.of(shape, FieldDefaults.NONE);
    var out = new ByteWriter();
    try {
      if (JsonToAvro.isText(shape) && !QUOTED.matcher(text).matches()) {
        JsonToAvro.copyText(shape, step, text, out, JsonRule.ALL);
      } else {
        var json = new ByteWriter();
        Utf8.encode(text.replace('\n', '\r'), json); // The same to JSON, but it ends no line.
        JsonToAvro.copyAll(step, json, out, JsonRule.ALL);
      }
    } catch (BadLine e) {
      throw new IllegalArgumentException(
          "Can't read " + text + " as " + shape + ": " + e.getMessage(), e);
    }
    return out.toArray();
  }
}
