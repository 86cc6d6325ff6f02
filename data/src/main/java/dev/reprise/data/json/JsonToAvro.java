package dev.reprise.data.json;

import dev.reprise.api.internal.ShownAs;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Utf8;
import dev.reprise.data.codec.CollectionWriter;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Scalars;
import dev.reprise.data.codec.Shape;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Turns JSON into a shape's canonical bytes: the reverse of {@link AvroToJson}. */
final class JsonToAvro {
  /** Converts one value. {@code depth} counts the records around it. */
  interface Step {
    void copy(JsonInput in, ByteWriter out, int depth);
  }

  private static final MemberNames CASE = new MemberNames(List.of(JsonLines.CASE_FIELD));

  private final Map<Shape, Step> records = new HashMap<>();

  private final FieldDefaults defaults;

  private JsonToAvro(FieldDefaults defaults) {
    this.defaults = defaults;
  }

  static Step of(Shape shape, FieldDefaults defaults) {
    return new JsonToAvro(defaults).step(shape);
  }

  static BadLine repeated() {
    return new BadLine("it appears twice");
  }

  private Step step(Shape shape) {
    if (shape.isUnsigned()) {
      return (in, out, _) -> out.writeZigzag(readUnsigned(shape.kind(), in));
    }
    return switch (shape.kind()) {
      case RECORD -> record(shape);
      case SEALED -> sealed(shape);
      case NULLABLE -> nullable(shape);
      case LIST, SET -> array(shape, step(shape.element()));
      case MAP -> AvroToJson.isObject(shape) ? object(shape) : entries(shape);
      case ENUM -> {
        var names = new MemberNames(shape);
        yield (in, out, _) -> Scalars.writeIndex(JsonStrings.readMember(in, names), out);
      }
      default -> {
        Step plain = scalar(shape.kind());
        yield shape.shownAs() == null ? plain : timeOr(plain, shape.shownAs());
      }
    };
  }

  private static Step scalar(Kind kind) {
    return switch (kind) {
      case STRING -> (in, out, _) -> JsonStrings.copyString(in, out);
      case INT -> (in, out, _) -> out.writeZigzag(JsonNumbers.readInt(in));
      case LONG -> (in, out, _) -> out.writeZigzag(JsonNumbers.readLong(in));
      default -> (in, out, _) -> Scalars.write(kind, readScalar(kind, in), out);
    };
  }

  private static Step timeOr(Step number, ShownAs.Time time) {
    String example = ShownTimes.print(time, 0);
    return (in, out, depth) -> {
      if (in.plainOnly || in.peek() == '"') {
        out.writeZigzag((Long) parse(in, example, text -> ShownTimes.parse(time, text)));
      } else {
        number.copy(in, out, depth);
      }
    };
  }

  private static Object readScalar(Kind kind, JsonInput in) {
    return switch (kind) {
      case BOOLEAN -> in.readBoolean();
      case BYTE -> readBetween(in, Byte.MIN_VALUE, Byte.MAX_VALUE, "byte");
      case SHORT -> readBetween(in, Short.MIN_VALUE, Short.MAX_VALUE, "short");
      case INT -> JsonNumbers.readInt(in);
      case LONG -> JsonNumbers.readLong(in);
      case FLOAT -> JsonNumbers.readFloat(in);
      case DOUBLE -> JsonNumbers.readDouble(in);
      case DECIMAL -> JsonNumbers.readDecimal(in);
      case STRING -> JsonStrings.readString(in);
      case CHAR -> parse(in, "a string of one character", JsonToAvro::parseChar);
      case BYTES -> parse(in, "a Base64 string", Base64.getDecoder()::decode);
      case INSTANT ->
          parse(
              in,
              "a time such as \"2027-01-31T03:00:00Z\"",
              in.hasOldRules()
                  ? text -> Instant.parse(text.replace(' ', 'T'))
                  : text -> ScalarText.parseInstant(text, in.rules));
      case DURATION -> parse(in, "a duration such as \"PT1M30S\"", Duration::parse);
      case UUID -> parse(in, "a UUID", JsonToAvro::parseUuid);
      case BIG_INTEGER -> JsonNumbers.readBigInteger(in);
      default ->
          parse(
              in, ScalarText.example(kind), text -> ScalarText.parseCalendar(kind, text, in.rules));
    };
  }

  /** It also takes the negative number that Java has for a large one. */
  private static long readUnsigned(Kind kind, JsonInput in) {
    BigInteger number = JsonNumbers.readBigInteger(in);
    int bits =
        switch (kind) {
          case BYTE -> Byte.SIZE;
          case SHORT -> Short.SIZE;
          case INT -> Integer.SIZE;
          default -> Long.SIZE;
        };
    if (number.bitLength() > (number.signum() < 0 ? bits - 1 : bits)) {
      throw new BadLine(number + " does not fit " + bits + " bits");
    }
    return number.longValue() << (Long.SIZE - bits) >> (Long.SIZE - bits);
  }

  private static long readBetween(JsonInput in, long min, long max, String type) {
    long value = JsonNumbers.readLong(in);
    if (value < min || value > max) {
      throw JsonNumbers.outOfRange(value, type);
    }
    return value;
  }

  static Object parse(JsonInput in, String description, Function<String, Object> parser) {
    if (in.peek() != '"') {
      throw in.expected(description);
    }
    int start = in.position();
    String text = JsonStrings.readString(in);
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException | DateTimeException e) {
      in.position(start);
      throw in.expected(description);
    }
  }

  private static char parseChar(String text) {
    if (text.length() != 1) {
      throw new IllegalArgumentException();
    }
    return text.charAt(0);
  }

  private static UUID parseUuid(String text) {
    UUID id = UUID.fromString(text);
    if (!id.toString().equalsIgnoreCase(text)) { // The JDK pads short groups and cuts long ones.
      throw new IllegalArgumentException();
    }
    return id;
  }

  private Step nullable(Shape shape) {
    Step held = step(shape.element());
    return (in, out, depth) -> {
      if (in.takeNull()) {
        Scalars.writeIndex(shape.nullBranch(), out);
        return;
      }
      if (shape.nullBranch() == 0) {
        Scalars.writeIndex(1, out);
      }
      held.copy(in, out, depth);
    };
  }

  private Step record(Shape shape) {
    Step known = records.get(shape);
    if (known != null) {
      return known;
    }
    var fields =
        new Fields(
            new MemberNames(shape),
            new ArrayList<>(),
            new ArrayList<>(),
            given -> defaults.lackingIn(shape, given));
    Step step =
        (in, out, depth) -> {
          if (depth >= Shape.MAX_DEPTH && !in.isOwn) {
            throw new BadLine("records are nested more than " + Shape.MAX_DEPTH + " deep");
          }
          fields.copy(in, out, depth + 1);
        };
    records.put(shape, step);
    for (Shape.Member field : shape.members()) {
      fields.shapes.add(field.shape());
      fields.steps.add(step(field.shape()));
    }
    return step;
  }

  private Fields fields(List<String> names, List<Shape> shapes) {
    return new Fields(
        new MemberNames(names), shapes, shapes.stream().map(this::step).toList(), _ -> null);
  }

  /**
   * An object's fields, which may come in any order but are encoded in one.
   *
   * @param absent begins on the fields that an object lacks, or gives null if it is no record
   */
  private record Fields(
      MemberNames names,
      List<Shape> shapes,
      List<Step> steps,
      Function<IntFunction<@Nullable Bytes>, FieldDefaults.@Nullable Lacking> absent)
      implements Step {
    @Override
    public void copy(JsonInput in, ByteWriter out, int depth) {
      copyAndFindSecond(in, out, depth);
    }

    /** Returns where the first field ends in {@code out}. */
    int copyAndFindSecond(JsonInput in, ByteWriter out, int depth) {
      int start = out.size();
      int[] from = new int[steps.size()];
      int[] to = new int[steps.size()];
      Arrays.fill(from, -1);
      int inOrder = 0;
      int object = in.position();
      int first = in.firstField(object, names);
      if (first == JsonInput.END) {
        WrapperCheck.refuse(in, object, names);
      }
      for (int i = first; i != JsonInput.END; i = in.nextField(object, names)) {
        try {
          if (from[i] >= 0) {
            throw repeated();
          }
          from[i] = out.size() - start;
          steps.get(i).copy(in, out, depth);
          to[i] = out.size() - start;
        } catch (BadLine e) {
          throw e.inField(names.get(i));
        }
        inOrder += i == inOrder ? 1 : 0;
      }
      if (inOrder == steps.size()) {
        return inOrder == 0 ? start : start + to[0];
      }
      if (in.lastUnknownObject > object) {
        WrapperCheck.refuseEnvelope(in, object, names);
      }
      byte[] values = Arrays.copyOfRange(out.array(), start, out.size());
      out.size(start);
      int second = start;
      FieldDefaults.Lacking lacking =
          absent.apply(i -> from[i] < 0 ? null : new Bytes(values, from[i], to[i]));
      for (int i = 0; i < from.length; i++) {
        if (from[i] >= 0) {
          out.write(values, from[i], to[i] - from[i]);
        } else {
          in.countAbsent();
          if (lacking == null) {
            FieldDefaults.writeNull(shapes.get(i), names.get(i), out);
          } else {
            lacking.write(i, names.get(i), out);
          }
        }
        second = i == 0 ? out.size() : second;
      }
      return second;
    }
  }

  private Step sealed(Shape shape) {
    var names = new MemberNames(shape);
    List<Step> cases =
        shape.members().stream()
            .map(Shape.Member::shape)
            .map(body ->
                body.kind() == Kind.RECORD ? step(body) : fields(List.of("value"), List.of(body)))
            .toList();
    return (in, out, depth) -> {
      int branch = findCase(in, names);
      Scalars.writeIndex(branch, out);
      cases.get(branch).copy(in, out, depth);
    };
  }

  /** Looks through the whole object for the name of its case, and goes back to its start. */
  private static int findCase(JsonInput in, MemberNames cases) {
    int start = in.position();
    int branch = -1;
    for (int i = in.firstField(start, CASE); i != JsonInput.END; i = in.nextField(start, CASE)) {
      try {
        if (branch >= 0) {
          throw repeated();
        }
        branch = JsonStrings.readMember(in, cases);
      } catch (BadLine e) {
        throw e.inField(JsonLines.CASE_FIELD);
      }
    }
    if (branch < 0) {
      throw new BadLine("it is missing, and must be one of " + cases).inField(JsonLines.CASE_FIELD);
    }
    in.position(start);
    return branch;
  }

  private static Step array(Shape shape, Step element) {
    return (in, out, depth) -> {
      var items = new CollectionWriter(shape, out);
      int index = 0;
      for (boolean more = in.openArray(); more; more = in.moreInArray(), index++) {
        try {
          items.beginKey();
          element.copy(in, out, depth);
          items.endKey(out.size());
        } catch (BadLine e) {
          throw e.inElement(index);
        }
      }
      finish(items);
    };
  }

  private Step entries(Shape map) {
    Fields entry = fields(List.of("key", "value"), List.of(map.key(), map.element()));
    return (in, out, depth) -> {
      var items = new CollectionWriter(map, out);
      int index = 0;
      for (boolean more = in.openArray(); more; more = in.moreInArray(), index++) {
        try {
          items.beginKey();
          items.endKey(entry.copyAndFindSecond(in, out, depth));
        } catch (BadLine e) {
          throw e.inElement(index);
        }
      }
      finish(items);
    };
  }

  private Step object(Shape map) {
    Step key = step(map.key());
    Step value = step(map.element());
    return (in, out, depth) -> {
      var items = new CollectionWriter(map, out);
      for (boolean more = in.openObject(); more; more = in.moreInObject()) {
        String name = JsonStrings.readString(in);
        try {
          items.beginKey();
          copyText(map.key(), key, name, out, in.rules);
          items.endKey(out.size());
          in.expect(':', "':'");
          value.copy(in, out, depth);
        } catch (BadLine e) {
          throw e.inField(JsonInput.abbreviated(name));
        }
      }
      finish(items);
    };
  }

  /** Whether a shape's JSON is always a string. */
  static boolean isText(Shape shape) {
    return switch (shape.kind()) {
      case STRING, CHAR, BYTES, INSTANT, DURATION, UUID, ENUM -> true;
      default -> shape.kind().isCalendar();
    };
  }

  /** Converts a value that is given as text: a string without its quotes, or any other JSON. */
  static void copyText(Shape shape, Step step, String text, ByteWriter out, int rules) {
    if (shape.kind() == Kind.STRING) {
      Scalars.write(Kind.STRING, text, out);
      return;
    }
    boolean oldRules = !JsonRule.FOREIGN_FIELDS.isIn(rules);
    Kind kind = shape.kind();
    boolean fraction = kind == Kind.DOUBLE || kind == Kind.FLOAT || kind == Kind.DECIMAL;
    String spelt = fraction && !oldRules ? ScalarText.asJsonNumber(text) : text;
    var json = new ByteWriter();
    if (isText(shape) || JsonNumbers.isNotFinite(spelt) || (kind == Kind.BOOLEAN && !oldRules)) {
      JsonOutput.writeString(spelt, json);
    } else {
      Utf8.encode(spelt, json);
    }
    try {
      copyAll(step, json, out, rules);
    } catch (BadLine e) {
      if (fraction && !oldRules && String.valueOf(e.getMessage()).startsWith("expected")) {
        throw new BadLine(
            "expected a number such as -1234.5, but found \"" + JsonInput.abbreviated(text) + '"',
            e);
      }
      throw e;
    }
  }

  /** Converts a JSON text that must hold one value and nothing else. */
  static void copyAll(Step step, ByteWriter json, ByteWriter out, int rules) {
    var in = new JsonInput(rules);
    in.resetToCopy(json.array(), 0, json.size());
    step.copy(in, out, 0);
    if (in.peek() != '\n' || in.position() != json.size()) {
      throw in.expected("nothing after the value");
    }
  }

  private static void finish(CollectionWriter items) {
    if (!items.finish()) {
      throw new BadLine("it has the same key twice");
    }
  }
}
