package dev.reprise.sql.compile.stateful;

import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.plan.steps.Field;
import java.util.List;
import java.util.stream.IntStream;

/** The record that an operator gives, and the code for each of its columns. */
record ResultRow(RowClass type, List<JavaValue> values) {
  /** The record has the names of these fields, and the types of the values. */
  static ResultRow of(
      JavaSource source, List<Field> named, List<JavaValue> values, boolean weighted) {
    List<Field> fields =
        IntStream.range(0, values.size())
            .mapToObj(i -> new Field(named.get(i).name(), values.get(i).type()))
            .toList();
    return new ResultRow(source.record(fields, weighted), values);
  }

  String token() {
    return type.token();
  }

  String inserted() {
    return type.create(values);
  }

  /**
   * The row for the {@code RowKind} in the variable {@code kind}. Upserts need no UPDATE_BEFORE.
   */
  String ofKind(boolean upserts) {
    return (upserts ? "kind == RowKind.UPDATE_BEFORE ? null : " : "")
        + type.create(values, "kind.weight()");
  }
}
