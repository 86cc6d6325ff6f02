package dev.reprise.sql.runtime.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.sql.runtime.functions.JsonTree;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites JSON that Flink takes and Reprise's strict parser does not, such as an object for a
 * STRING. Each mender is for one type, and throws if a value can't be made to fit it.
 */
@FunctionalInterface
public interface JsonMender {
  /** {@code value} is a {@link JsonTree}'s. */
  Object mend(Object value, Mending how);

  /**
   * Mends whole records. One that can't be is left for the parser to refuse, or with {@code
   * ignoring} passed over.
   */
  default Function<byte[], byte @Nullable []> ofRecords(boolean ignoring) {
    var how = new Mending(ignoring, Map.of());
    return bytes -> {
      if (ignoring && isCutShort(bytes)) {
        return null;
      }
      String text = decoded(bytes);
      try {
        return encoded(JsonTree.print(mend(requireNonNull(JsonTree.parse(text, ignoring)), how)));
      } catch (Misdeclared e) {
        throw e;
      } catch (RuntimeException _) {
        return ignoring && !isLaidOutOtherwise(text.strip()) ? null : bytes;
      }
    };
  }

  /** An object that is not closed is bad in any encoding, and may end within a character. */
  private static boolean isCutShort(byte[] bytes) {
    return new String(bytes, UTF_8).strip().matches("\\{[^\\x00\\r\uFFFD]*\uFFFD");
  }

  /** Half a surrogate pair stays an escape, since UTF-8 can't hold it. */
  private static byte[] encoded(String json) {
    var text = new StringBuilder(json.length());
    json.codePoints()
        .forEach(it -> {
          if (Character.getType(it) == Character.SURROGATE) {
            text.append("\\u").append(Integer.toHexString(it));
          } else {
            text.appendCodePoint(it);
          }
        });
    return text.toString().getBytes(UTF_8);
  }

  private static String decoded(byte[] bytes) {
    String text = new String(bytes, UTF_8);
    // UTF-16 and UTF-32 have zero bytes beside the opening brace.
    if (!Arrays.equals(text.getBytes(UTF_8), bytes)
        || text.matches("(?s)[\\x00\\s\\[]*\\{\\x00.*")) {
      throw Misdeclared.encoding();
    }
    return text.startsWith("\uFEFF") ? text.substring(1) : text;
  }

  /**
   * Whether a line is of sound JSON that does not have one row on each line: an array, several
   * objects, or the start of an indented one. Passing over those would lose good rows.
   */
  private static boolean isLaidOutOtherwise(String line) {
    if (line.matches("(?s)[\\[{]|[\\[,]\\s*\\{.*")) {
      return true;
    }
    try {
      return JsonTree.parseFirst(line) instanceof Map;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private @Nullable Object part(@Nullable Object value, Mending how) {
    try {
      return value == null ? null : mend(value, how);
    } catch (RuntimeException e) {
      if (how.ignoring() && !(e instanceof Misdeclared)) {
        return null;
      }
      throw e;
    }
  }

  private static String textOf(Object value) {
    return value instanceof String text ? text : JsonTree.print(value);
  }

  /**
   * Within an object or an array, Flink spells each fraction anew: as a decimal if it reads any
   * DECIMAL from the table, and otherwise as a double.
   */
  static JsonMender text(boolean asDecimals) {
    return (value, _) ->
        textOf(value instanceof JsonTree.Atom ? value : requireNonNull(respelt(value, asDecimals)));
  }

  private static @Nullable Object respelt(@Nullable Object value, boolean asDecimals) {
    return switch (value) {
      case List<?> list -> list.stream().map(it -> respelt(it, asDecimals)).toList();
      case Map<?, ?> object -> {
        Map<Object, @Nullable Object> copy = new LinkedHashMap<>(object);
        copy.replaceAll((_, it) -> respelt(it, asDecimals));
        yield copy;
      }
      case JsonTree.Atom atom when atom.isFraction() ->
          new JsonTree.Atom(
              asDecimals
                  ? new BigDecimal(atom.text()).stripTrailingZeros().toString()
                  : Double.valueOf(atom.text()).toString());
      case null, default -> value;
    };
  }

  /** For a date or a time, which is read from its text afterwards. */
  static JsonMender time() {
    return (value, _) -> textOf(value);
  }

  /** For a type that only a string can give. */
  static JsonMender string() {
    return (value, _) -> (String) value;
  }

  /**
   * For a type whose text {@code parser} reads, and whose {@code toString} gives that text again.
   */
  static JsonMender scalar(Function<String, Object> parser) {
    return (value, _) -> {
      try {
        return parser.apply(textOf(value).trim()).toString();
      } catch (NumberFormatException e) {
        OtherForms.number(null, textOf(value));
        throw e;
      }
    };
  }

  /** A number loses its fraction, but text must have none. */
  static JsonMender whole(Function<String, Object> parser) {
    return (value, how) ->
        scalar(parser)
            .mend(
                value instanceof JsonTree.Atom number && number.isFraction()
                    ? wholePart(number.text())
                    : OtherForms.whole(textOf(value)),
                how);
  }

  /** An exponent may be far too large to write out, so a double says first what size it is. */
  private static String wholePart(String number) {
    double size = Math.abs(Double.parseDouble(number));
    if (Double.isInfinite(size)) {
      throw new NumberFormatException(number + " is too large");
    }
    return size < 1 ? "0" : new BigDecimal(number).toBigInteger().toString();
  }

  static JsonMender truth() {
    return (value, _) -> new JsonTree.Atom(Boolean.toString(WireTruths.read(textOf(value))));
  }

  /** {@code ending} is a Z, or nothing. */
  static JsonMender timestamp(String ending) {
    var reader = new TimestampReader(' ', ending);
    return (value, _) -> WireTimes.writeTimestamp(reader.read((String) value), ' ') + ending;
  }

  static JsonMender array(JsonMender element) {
    return (value, how) ->
        ((List<?>) value)
            .stream()
                .map(it -> element.part(it, how.describedBy(how.schema().get("items"))))
                .toList();
  }

  static JsonMender map(JsonMender values) {
    return (value, how) -> {
      Map<Object, @Nullable Object> mended = new LinkedHashMap<>();
      for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
        mended.put(
            entry.getKey(),
            values.part(entry.getValue(), how.describedBy(how.schema().get("values"))));
      }
      return mended;
    };
  }

  static JsonMender row(List<String> names, JsonMender... fields) {
    return (value, how) -> {
      var object = (Map<?, ?>) value;
      Map<String, @Nullable Object> mended = new LinkedHashMap<>();
      for (int i = 0; i < fields.length; i++) {
        mended.put(
            names.get(i), fields[i].part(object.get(names.get(i)), how.ofField(names.get(i))));
      }
      return mended;
    };
  }
}
