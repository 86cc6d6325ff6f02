package dev.reprise.data.json;

import static dev.reprise.data.codec.WriterGenerator.NUMBER_BYTES;
import static dev.reprise.data.json.JsonOutput.writeAscii;
import static dev.reprise.data.json.JsonOutput.writeString;

import dev.reprise.data.bytes.Ascii;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.CollectionWriter;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Scalars;
import dev.reprise.data.codec.Shape;
import java.time.LocalDateTime;
import java.util.Base64;

/** Prints encoded values as JSON. This and {@link JsonToAvro} define the mapping. */
final class AvroToJson {
  private AvroToJson() {}

  /** Whether a map is an object. Otherwise it is an array of objects with a key and a value. */
  static boolean isObject(Shape map) {
    return map.key().kind().isScalar() || map.key().kind() == Kind.ENUM;
  }

  static void print(Shape shape, ByteReader in, ByteWriter out, int depth) {
    switch (shape.kind()) {
      case RECORD -> printFields(shape, '{', in, out, depth);
      case ENUM -> writeString(shape.symbol(Scalars.readIndex(in, shape.memberCount())), out);
      case SEALED -> printCase(readMember(shape, in), in, out, depth);
      case NULLABLE -> {
        if (Scalars.readNull(in, shape.nullBranch(), shape.branches())) {
          writeAscii("null", out);
        } else {
          print(shape.element(), in, out, depth);
        }
      }
      case LIST, SET, MAP -> printItems(shape, in, out, depth);
      default -> {
        Object value = Scalars.read(shape.kind(), in);
        if (shape.isUnsigned()) {
          writeAscii(
              switch (value) {
                case Byte it -> Integer.toString(Byte.toUnsignedInt(it));
                case Short it -> Integer.toString(Short.toUnsignedInt(it));
                case Integer it -> Integer.toUnsignedString(it);
                default -> Long.toUnsignedString((Long) value);
              },
              out);
        } else if (shape.shownAs() != null) {
          writeAscii(ShownTimes.print(shape.shownAs(), ((Number) value).longValue()), out);
        } else {
          printScalar(value, out);
        }
      }
    }
  }

  private static Shape.Member readMember(Shape shape, ByteReader in) {
    return shape.member(Scalars.readIndex(in, shape.memberCount()));
  }

  private static void printScalar(Object value, ByteWriter out) {
    switch (value) {
      case String text -> writeString(text, out);
      case Long number ->
          out.size(JsonOutput.putLong(number, out.reserve(NUMBER_BYTES), out.size()));
      case Double number ->
          out.size(JsonOutput.putDouble(number, out.reserve(NUMBER_BYTES), out.size()));
      case Float number ->
          out.size(JsonOutput.putFloat(number, out.reserve(NUMBER_BYTES), out.size()));
      case Number _, Boolean _ -> writeAscii(ScalarText.print(value), out);
      case LocalDateTime time -> UsualTimes.write(time, out);
      case byte[] bytes -> writeString(Base64.getEncoder().encodeToString(bytes), out);
      default -> writeString(ScalarText.print(value), out);
    }
  }

  private static void printFields(
      Shape record, char opening, ByteReader in, ByteWriter out, int depth) {
    int inside = Shape.deeper(depth);
    if (record.memberCount() == 0 && opening == '{') {
      out.writeByte('{');
    }
    for (int i = 0; i < record.memberCount(); i++) {
      out.writeByte(i == 0 ? opening : ',');
      writeString(record.member(i).jsonName(), out);
      out.writeByte(':');
      print(record.member(i).shape(), in, out, inside);
    }
    out.writeByte('}');
  }

  private static void printCase(Shape.Member option, ByteReader in, ByteWriter out, int depth) {
    writeAscii("{\"" + JsonLines.CASE_FIELD + "\":", out);
    writeString(option.jsonName(), out);
    if (option.shape().kind() == Kind.RECORD) {
      printFields(option.shape(), ',', in, out, depth);
    } else {
      writeAscii(",\"value\":", out);
      print(option.shape(), in, out, depth);
      out.writeByte('}');
    }
  }

  private static void printItems(Shape shape, ByteReader in, ByteWriter out, int depth) {
    boolean object = shape.kind() == Kind.MAP && isObject(shape);
    out.writeByte(object ? '{' : '[');
    int start = out.size();
    for (int left = CollectionWriter.readCount(in);
        left > 0;
        left = CollectionWriter.next(left, in)) {
      if (out.size() > start) {
        out.writeByte(',');
      }
      if (object) {
        printKey(shape.key(), in, out);
        out.writeByte(':');
        print(shape.element(), in, out, depth);
      } else if (shape.kind() == Kind.MAP) {
        writeAscii("{\"key\":", out);
        print(shape.key(), in, out, depth);
        writeAscii(",\"value\":", out);
        print(shape.element(), in, out, depth);
        out.writeByte('}');
      } else {
        print(shape.element(), in, out, depth);
      }
    }
    out.writeByte(object ? '}' : ']');
  }

  private static void printKey(Shape key, ByteReader in, ByteWriter out) {
    int start = out.size();
    print(key, in, out, 0);
    if (out.array()[start] != '"') {
      String bare = Ascii.string(out.array(), start, out.size() - start);
      out.size(start);
      writeString(bare, out);
    }
  }
}
