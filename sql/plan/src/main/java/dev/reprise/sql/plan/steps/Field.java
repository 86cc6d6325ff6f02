package dev.reprise.sql.plan.steps;

import dev.reprise.sql.plan.types.SqlTypes;
import java.util.List;
import org.apache.calcite.rel.type.RelDataType;

/** One column of a step's rows. */
public record Field(String name, RelDataType type) {
  public static List<Field> of(RelDataType row) {
    return row.getFieldList().stream().map(it -> new Field(it.getName(), it.getType())).toList();
  }

  /** The column as CREATE TABLE would declare it. */
  @Override
  public String toString() {
    return name + " " + SqlTypes.text(type) + (type.isNullable() ? "" : " NOT NULL");
  }

  public Field nullable(boolean nullable) {
    return new Field(name, SqlTypes.nullable(type, nullable));
  }
}
