package dev.reprise.sql.compile.code;

import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.apache.calcite.rel.type.RelDataType;

/** Converts rows, arrays and maps, part by part. */
public final class NestedCode {
  private NestedCode() {}

  /** One field of a ROW value, which is NULL if the row is. */
  public static JavaValue field(JavaSource source, JavaValue row, int field) {
    IntFunction<JavaValue> shortcut = source.shortcuts.get(row.code());
    return shortcut != null
        ? shortcut.apply(field)
        : source.strict(row, it -> source.record(it.type()).get(it.code(), field));
  }

  /** Returns the row, and has {@link #field} take its fields from {@code fields} from now on. */
  public static JavaValue withShortcut(
      JavaSource source, JavaValue row, IntFunction<JavaValue> fields) {
    source.shortcuts.put(row.code(), fields);
    return row;
  }

  /**
   * Makes a value of the type {@code to}, whose parts {@code part} makes from those in the same
   * places.
   */
  public static JavaValue convert(
      JavaSource source,
      JavaValue value,
      RelDataType to,
      BiFunction<JavaValue, RelDataType, JavaValue> part) {
    List<RelDataType> from = SqlTypes.parts(value.type());
    List<RelDataType> parts = SqlTypes.parts(to);
    List<Integer> all = Rex.range(0, parts.size());
    return source.strict(
        value,
        it ->
            JavaValue.notNull(
                to.isStruct()
                    ? source
                        .record(to)
                        .create(
                            all.stream()
                                .map(i ->
                                    part.apply(
                                        source.record(it.type()).get(it.code(), i), parts.get(i)))
                                .toList())
                    : "NestedValues.convert(%s, %s)"
                        .formatted(
                            it,
                            JavaSource.list(
                                all.stream()
                                    .map(i ->
                                        source.function(
                                            from.get(i), each -> part.apply(each, parts.get(i))))
                                    .toList())),
                to));
  }

  /** A copy of what a user's function could change. Its collections hold only fixed values. */
  public static JavaValue copied(JavaSource source, JavaValue value) {
    String copy =
        switch (value.type().getSqlTypeName()) {
          case ARRAY -> "new ArrayList<>(%s)";
          case MAP -> "new LinkedHashMap<>(%s)";
          case BINARY, VARBINARY -> "%s.clone()";
          default -> null;
        };
    return copy == null
        ? value
        : source.strict(value, it -> new JavaValue(copy.formatted(it), it.type()));
  }
}
