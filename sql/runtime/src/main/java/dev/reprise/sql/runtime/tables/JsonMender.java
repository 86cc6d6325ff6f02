package dev.reprise.sql.runtime.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.sql.runtime.functions.JsonTree;
import java.math.BigDecimal;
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
  /**
   * {@code value} is a {@link JsonTree}'s. With {@code ignoring}, parts of it that don't fit become
   * null.
   */
  Object mend(Object value, boolean ignoring);

  /**
   * Mends whole records. One that can't be is left for the parser to refuse, or with {@code
   * ignoring} passed over.
   */
  default Function<byte[], byte @Nullable []> ofRecords(boolean ignoring) {
    return bytes -> {
      try {
        return JsonTree.print(
                mend(requireNonNull(JsonTree.parse(new String(bytes, UTF_8))), ignoring))
            .getBytes(UTF_8);
      } catch (RuntimeException _) {
        // Flink reads an array as many rows, so passing over one would lose them.
        return ignoring && !new String(bytes, UTF_8).matches("(?s)\\s*\\[\\s*\\{.*") ? null : bytes;
      }
    };
  }

  private @Nullable Object part(@Nullable Object value, boolean ignoring) {
    try {
      return value == null ? null : mend(value, ignoring);
    } catch (RuntimeException e) {
      if (ignoring) {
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

  /** For a type that only a string can give. */
  static JsonMender string() {
    return (value, _) -> (String) value;
  }

  /**
   * For a type whose text {@code parser} reads, and whose {@code toString} gives that text again.
   */
  static JsonMender scalar(Function<String, Object> parser) {
    return (value, _) -> parser.apply(textOf(value).trim()).toString();
  }

  /** A number loses its fraction, but text must have none. */
  static JsonMender whole(Function<String, Object> parser) {
    return (value, ignoring) ->
        scalar(parser)
            .mend(
                value instanceof JsonTree.Atom number && number.isFraction()
                    ? BigDecimal.valueOf(Double.parseDouble(number.text()))
                        .toBigInteger()
                        .toString()
                    : value,
                ignoring);
  }

  /** Whatever is not {@code true}, or its text in any case, is false. */
  static JsonMender truth() {
    return (value, _) -> new JsonTree.Atom(Boolean.valueOf(textOf(value).trim()).toString());
  }

  /** {@code ending} is a Z, or nothing. */
  static JsonMender timestamp(String ending) {
    var reader = new TimestampReader(' ', ending, true);
    return (value, _) -> WireTimes.writeTimestamp(reader.read((String) value), ' ') + ending;
  }

  static JsonMender array(JsonMender element) {
    return (value, ignoring) ->
        ((List<?>) value).stream().map(it -> element.part(it, ignoring)).toList();
  }

  static JsonMender map(JsonMender values) {
    return (value, ignoring) -> {
      Map<Object, @Nullable Object> mended = new LinkedHashMap<>();
      for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
        mended.put(entry.getKey(), values.part(entry.getValue(), ignoring));
      }
      return mended;
    };
  }

  static JsonMender row(List<String> names, JsonMender... fields) {
    return (value, ignoring) -> {
      var object = (Map<?, ?>) value;
      Map<String, @Nullable Object> mended = new LinkedHashMap<>();
      for (int i = 0; i < fields.length; i++) {
        mended.put(names.get(i), fields[i].part(object.get(names.get(i)), ignoring));
      }
      return mended;
    };
  }
}
