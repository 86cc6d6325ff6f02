package dev.reprise.flink;

import java.util.LinkedHashMap;
import java.util.Set;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowUtils;
import org.jspecify.annotations.Nullable;

/** The position of each field of a row's type, which Flink's serializer gives each row it makes. */
@SuppressWarnings("serial") // It is never stored.
final class RowNames extends LinkedHashMap<String, Integer> {
  static RowNames of(String... names) {
    var positions = new RowNames();
    for (String name : names) {
      positions.put(name, positions.size());
    }
    return positions;
  }

  /** The row's values in the order of the type. It may have been made by name or by position. */
  static @Nullable Object[] valuesOf(Row row, RowNames type) {
    Set<String> names = row.getFieldNames(false);
    if (names == null ? row.getArity() != type.size() : !type.keySet().containsAll(names)) {
      throw new IllegalArgumentException(
          "a row with %s does not fit its type, which has %s"
              .formatted(names == null ? row.getArity() + " fields" : names, type.keySet()));
    }
    @Nullable Object[] values = new @Nullable Object[type.size()];
    type.forEach((name, at) -> values[at] = names == null ? row.getField(at) : row.getField(name));
    return values;
  }

  static Row rowOf(Row like, @Nullable Object[] values, RowNames type) {
    return RowUtils.createRowWithNamedPositions(like.getKind(), values, type);
  }
}
