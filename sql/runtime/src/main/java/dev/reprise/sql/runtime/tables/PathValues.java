package dev.reprise.sql.runtime.tables;

import dev.reprise.sql.runtime.functions.JsonTree;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The values that a file of typed rows gets from its folders' names, which come as text. */
public final class PathValues {
  private PathValues() {}

  /** Reads text in these columns as booleans and as numbers, and leaves all else as it is. */
  public static JsonMender mender(List<String> booleans, List<String> numbers) {
    return (value, _) -> {
      Map<Object, @Nullable Object> row = new LinkedHashMap<>((Map<?, ?>) value);
      booleans.forEach(it -> parse(row, it, WireTruths::read));
      numbers.forEach(it -> parse(row, it, BigDecimal::new));
      return row;
    };
  }

  private static void parse(
      Map<Object, @Nullable Object> row, String column, Function<String, Object> parser) {
    if (row.get(column) instanceof String text && !text.matches("NaN|-?Infinity")) {
      row.put(column, new JsonTree.Atom(parser.apply(text.trim()).toString()));
    }
  }
}
