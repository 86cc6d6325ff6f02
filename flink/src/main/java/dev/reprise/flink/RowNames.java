package dev.reprise.flink;

import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.Set;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowUtils;
import org.jspecify.annotations.Nullable;

/** The position of each field of a row's type, which Flink's serializer gives each row it makes. */
@SuppressWarnings("serial") // It is stored as a map is.
sealed class RowNames extends LinkedHashMap<String, Integer> {
  /** Marks a row that was made by name, which as a key has another text than one by position. */
  static sealed class MadeByName extends RowNames {}

  /** Marks one that was not given every field. Its text lacks those, while they are null. */
  static final class MadeInPart extends MadeByName {
    private final String[] given;

    private MadeInPart(Set<String> given) {
      this.given = given.stream().sorted().toArray(String[]::new);
    }
  }

  private static final Field IN_ROW =
      Objects.requireNonNull(ClassLayout.of(Row.class).fields.get("positionByName"));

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
    Set<String> given = (isMarked(like) ? byName(like) : like).getFieldNames(false);
    if (given == null) {
      return RowUtils.createRowWithNamedPositions(like.getKind(), values, type);
    }
    RowNames names = given.size() < type.size() ? new MadeInPart(given) : new MadeByName();
    names.putAll(type);
    return RowUtils.createRowWithNamedPositions(like.getKind(), values, names);
  }

  static boolean isMarked(Row row) {
    return ClassLayout.valueOf(IN_ROW, row) instanceof MadeByName;
  }

  /** A marked row in the form in which it was made. */
  static Row byName(Row row) {
    Row named = Row.withNames(row.getKind());
    var names = (MadeByName) Objects.requireNonNull(ClassLayout.valueOf(IN_ROW, row));
    for (String name : names.keySet()) {
      if (row.getField(name) != null
          || !(names instanceof MadeInPart part)
          || Arrays.binarySearch(part.given, name) >= 0) {
        named.setField(name, row.getField(name));
      }
    }
    return named;
  }
}
