package dev.reprise.plugins.postgres;

import static java.util.Objects.requireNonNullElse;

import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.TypeName;
import dev.reprise.plugins.postgres.PostgresTable.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a table that an output's rows go to.
 *
 * @param columns one for each of the rows' own, and then that of the record's id, if there is one
 */
record ColumnFit(RowSchema schema, List<Column> columns) {
  private static final String USUAL_ID_COLUMN = "reprise_id";

  /** Refuses a table that can't take the rows, whatever their values. */
  static ColumnFit of(PostgresTable table, @Nullable RowSchema schema, @Nullable String idColumn) {
    if (schema == null) {
      throw new IllegalArgumentException(
          "a table takes records of one class, written with writeTo(NAME) or Format.rows()");
    }
    List<RowSchema.Field> fields = new ArrayList<>(schema.columns());
    if (idColumn != null
        || (table.find(USUAL_ID_COLUMN).isPresent() && schema.indexOf(USUAL_ID_COLUMN) < 0)) {
      String name = requireNonNullElse(idColumn, USUAL_ID_COLUMN);
      fields.add(new RowSchema.Field(name, RowSchema.Type.of(TypeName.STRING), false));
    }
    List<Column> columns = new ArrayList<>();
    for (RowSchema.Field field : fields) {
      Column column = table.column(field.name());
      if (columns.contains(column)) {
        throw refusal(table, column, "would be written twice");
      } else if (column.generated()) {
        throw refusal(table, column, "is generated, so it can't be written");
      } else if (!holds(column, field.type())) {
        throw refusal(
            table,
            column,
            "has the type %s, which can't hold a %s".formatted(column.type(), field.type().name()));
      } else if (schema.key().contains(field.name()) && field.nullable() && !column.notNull()) {
        throw refusal(table, column, "is part of the key, so it must be NOT NULL");
      }
      columns.add(column);
    }
    for (Column column : table.columns()) {
      if (column.notNull() && !column.defaulted() && !columns.contains(column)) {
        throw refusal(table, column, "is NOT NULL and has no default, but the output lacks it");
      }
    }
    return new ColumnFit(schema, columns);
  }

  private static IllegalArgumentException refusal(PostgresTable table, Column column, String why) {
    return new IllegalArgumentException(
        "the column %s of %s %s".formatted(column.name(), table.name(), why));
  }

  private static boolean holds(Column column, RowSchema.Type type) {
    String name = column.typeName();
    boolean json = name.startsWith("json");
    boolean number = column.category().equals("N");
    return column.category().equals("S")
        || switch (type.name()) {
          case BOOLEAN -> name.equals("bool");
          case INT, LONG -> number;
          case FLOAT, DOUBLE -> number && !column.isInteger();
          case DECIMAL -> number && (type.scale() == 0 || !column.isInteger());
          case STRING -> !name.equals("bytea");
          case BYTES -> name.equals("bytea");
          case UUID -> name.equals("uuid");
          case DATE -> name.equals("date") || name.startsWith("timestamp");
          case TIME -> name.equals("time");
          case TIMESTAMP, INSTANT -> name.startsWith("timestamp");
          case LIST -> json || column.category().equals("A");
          case MAP, ROW, JSON -> json;
        };
  }

  /** A decimal whose digits are not declared may have any scale. */
  void refuseFractions(PostgresTable table) {
    for (int i = 0; i < schema.columns().size(); i++) {
      RowSchema.Type type = schema.columns().get(i).type();
      if (type.name() == TypeName.DECIMAL
          && type.precision() == 0
          && !type.whole()
          && columns.get(i).isInteger()) {
        throw refusal(
            table,
            columns.get(i),
            "has the type %s, which can't hold a fraction; if there are none, declare a scale of 0 with Format.rows().decimal"
                .formatted(columns.get(i).type()));
      }
    }
  }

  boolean hasId() {
    return columns.size() > schema.columns().size();
  }

  List<Column> key() {
    return schema.key().stream().map(it -> columns.get(schema.indexOf(it))).toList();
  }
}
