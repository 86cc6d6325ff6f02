package dev.reprise.data.json;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Utf8;
import dev.reprise.data.codec.Kind;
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
   * quotes unless it starts with one. A record of one field may be given as that field.
   *
   * @throws IllegalArgumentException naming the field, if the text doesn't fit the schema
   */
  public static byte[] encode(Schema schema, String text) {
    Shape shape = Shape.of(schema);
    if (shape.kind() == Kind.RECORD
        && shape.memberCount() == 1
        && !text.stripLeading().startsWith("{")) {
      return encode(schema, asObject(shape.member(0), text));
    }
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

  private static String asObject(Shape.Member field, String text) {
    Shape held = field.shape().kind() == Kind.NULLABLE ? field.shape().element() : field.shape();
    var json = new ByteWriter();
    JsonOutput.writeString(field.jsonName(), json);
    json.writeByte(':');
    if ((JsonToAvro.isText(held) || held.shownAs() != null) && !QUOTED.matcher(text).matches()) {
      JsonOutput.writeString(text, json);
    } else {
      Utf8.encode(text, json);
    }
    return "{" + Utf8.decode(json.array(), 0, json.size()) + "}";
  }
}
