package dev.reprise.sql.compile.flow;

import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import java.util.List;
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

  /** The code of a {@code KeyedFlow} whose keys are of {@link #type}. */
  public static String keyBy(RowFlow flow, List<Integer> columns) {
    return keyBy(flow, columns, type(flow, columns));
  }

  /** The code of a {@code KeyedFlow} whose keys are of a class that another flow may share. */
  public static String keyBy(RowFlow flow, List<Integer> columns, RowClass key) {
    return "%s.keyBy(%s, r -> %s)".formatted(flow, key.token(), of(flow.row(), columns, key));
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
