package dev.reprise.sql.compile.tables;

import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.plan.steps.Field;
import java.util.List;
import org.apache.calcite.rel.type.RelDataType;

/**
 * One of Flink's formats. Reprise reads and writes a generated wire record in it, which is
 * converted to and from a row.
 */
interface TableFormat {
  /** The type that the wire record has for a value that is no row, array or map. */
  RelDataType wireType(RelDataType scalar);

  JavaValue decode(JavaValue wire, RelDataType scalar);

  JavaValue encode(JavaValue scalar);

  /** Whether such a time is cut to its column's digits even in the first plan version. */
  default boolean alwaysCuts(RelDataType time) {
    return false;
  }

  /** The code of the {@code Format} that writes such wire records. */
  String writer(RowClass wire);

  /** {@code declared} is the row that the record stands for. */
  default String reader(RowClass wire, RelDataType declared) {
    return writer(wire);
  }

  /** The same format, with wire records that need only be read. */
  default TableFormat forReading() {
    return this;
  }

  /** The same format, as files have it. */
  default TableFormat inFiles() {
    return this;
  }

  /** Whether a wire record may leave out the fields that no query reads. */
  default boolean skipsFields() {
    return false;
  }

  /** Refuses columns that the format can't hold. */
  default void check(List<Field> columns) {}

  /** The same value, but failing its row if the format can't write it in this column. */
  default JavaValue writable(JavaValue value, Field column) {
    return value;
  }

  /** The condition that a wire record, which has these values, is a row of its table. */
  default String isRow(List<Field> columns, List<JavaValue> values) {
    return "true";
  }

  /** The annotations of the wire record for these columns. */
  default String annotations(List<Field> columns) {
    return "";
  }
}
