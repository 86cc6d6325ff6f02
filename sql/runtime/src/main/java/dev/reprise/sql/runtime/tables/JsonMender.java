package dev.reprise.sql.runtime.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.sql.runtime.functions.JsonTree;
import java.math.BigDecimal;
import java.util.Base64;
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

  static JsonMender text() {
    return (value, _) -> textOf(value);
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
                value instanceof JsonTree.Atom(String number) && !number.matches("-?\\d+")
                    ? BigDecimal.valueOf(Double.parseDouble(number)).toBigInteger().toString()
                    : value,
                ignoring);
  }

  static JsonMender bytes() {
    return scalar(text -> Base64.getEncoder().encodeToString(Base64.getDecoder().decode(text)));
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
