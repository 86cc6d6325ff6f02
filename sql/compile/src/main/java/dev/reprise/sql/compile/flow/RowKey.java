package dev.reprise.sql.compile.flow;

import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Divides a flow by some of its columns. */
public final class RowKey {
  private RowKey() {}

  /** The record of those columns. */
  public static RowClass type(RowFlow flow, List<Integer> columns) {
    return flow.row()
        .source()
        .record(columns.stream().map(flow.row().fields()::get).toList(), false);
  }

  /** The code of a {@code KeyedFlow} whose keys only tell groups apart, and so may be shortened. */
  public static String keyBy(RowFlow flow, List<Integer> columns) {
    return "%s.keyBy(%s)".formatted(flow, typeAndFunction(flow, columns));
  }

  /** The code of such a key's class and of the function that makes it, as two arguments. */
  public static String typeAndFunction(RowFlow flow, List<Integer> columns) {
    List<JavaValue> values =
        columns.stream()
            .map(it -> shortened(flow.row().source(), flow.row().get("r", it)))
            .toList();
    RowClass key =
        flow.row()
            .source()
            .record(
                IntStream.range(0, values.size())
                    .mapToObj(i ->
                        new Field(
                            flow.row().fields().get(columns.get(i)).name(), values.get(i).type()))
                    .toList(),
                false);
    return "%s, r -> %s".formatted(key.token(), key.create(values));
  }

  /** The code of a {@code KeyedFlow} whose keys are of {@link #type}. */
  public static String keyByWhole(RowFlow flow, List<Integer> columns) {
    RowClass key = type(flow, columns);
    return "%s.keyBy(%s, r -> %s)".formatted(flow, key.token(), of(flow.row(), columns, key));
  }

  /** A value that fits in a key, and is equal just for equal values. */
  public static JavaValue shortened(JavaSource source, JavaValue value) {
    if (!SqlTypeUtil.isString(value.type()) && SqlTypes.parts(value.type()).isEmpty()) {
      return canonical(source, value);
    }
    String method = SqlTypeUtil.isCharacter(value.type()) ? "shortened" : "digest";
    return source.strict(
        value,
        it ->
            JavaValue.notNull(
                "LongValues.%s(%s)".formatted(method, it), SqlTypes.of(SqlTypeName.VARCHAR)));
  }

  /** The code for the key of the row in the variable {@code r}. */
  public static String of(RowClass row, List<Integer> columns, RowClass key) {
    return key.create(
        columns.stream().map(it -> canonical(key.source(), row.get("r", it))).toList());
  }

  /** Keys are compared by their bytes, so -0.0 must become 0.0. */
  public static JavaValue canonical(JavaSource source, JavaValue value) {
    return SqlTypeUtil.isApproximateNumeric(value.type())
        ? source.strict(value, it -> new JavaValue(it + " + 0", it.type()))
        : value;
  }
}
