package dev.reprise.sql.runtime.functions;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Puts JSON text together from parts that are JSON text, or null. Members are sorted by name. */
public final class JsonWriter {
  private JsonWriter() {}

  public static String object(Map<String, @Nullable String> members, boolean withNulls) {
    return members.entrySet().stream()
        .filter(it -> withNulls || it.getValue() != null)
        .sorted(Map.Entry.comparingByKey())
        .map(it -> JsonTree.print(it.getKey()) + ":" + it.getValue())
        .collect(joining(",", "{", "}"));
  }

  public static String array(List<@Nullable String> elements, boolean withNulls) {
    return elements.stream().filter(it -> withNulls || it != null).collect(joining(",", "[", "]"));
  }

  /** JSON has no NaN or infinity, so those are strings. */
  public static String number(double number) {
    return Double.isFinite(number) ? BigDecimal.valueOf(number).toString() : JsonTree.print(number);
  }

  public static String timestamp(long timestamp, String zone) {
    return JsonTree.print(
        DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(Micros.toDateTime(timestamp)) + zone);
  }

  /** The text of a {@link JsonTree}. */
  static String sorted(@Nullable Object tree) {
    return switch (tree) {
      case Map<?, ?> object -> {
        Map<String, @Nullable String> members = new TreeMap<>();
        object.forEach((name, value) -> members.put((String) name, sorted(value)));
        yield object(members, true);
      }
      case List<?> array -> array.stream().map(JsonWriter::sorted).collect(joining(",", "[", "]"));
      case JsonTree.Atom atom -> atom.canonical();
      case null, default -> JsonTree.print(tree);
    };
  }
}
