package dev.reprise.plugins.postgres;

import dev.reprise.api.connect.ColumnLimit;
import dev.reprise.api.connect.RowSchema.Field;
import dev.reprise.api.connect.RowSchema.TypeName;
import dev.reprise.plugins.postgres.PostgresTable.Column;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the values that a table's columns can't hold. Only the server can judge its constraints.
 */
final class TableLimits {
  private static final Pattern SIZE = Pattern.compile("\\((\\d+)(?:,(-?\\d+))?\\)");

  /** ISO 8601 spells the years outside these in ways that the server does not read. */
  private static final Instant FIRST_TIME = Instant.parse("0001-01-01T00:00:00Z");

  private static final Instant LAST_TIME = Instant.parse("9999-12-31T23:59:59.999999999Z");

  /** {@link CopyWriter} spells a column's own timestamp with no sign, so that may be later. */
  private static final Instant LAST_TIMESTAMP = Instant.parse("+294276-12-31T23:59:59.999999Z");

  private TableLimits() {}

  static List<ColumnLimit> of(Connection connection, PostgresTable table, ColumnFit fit)
      throws SQLException {
    boolean mayFillNulls = hasTriggerBeforeRows(connection, table);
    List<ColumnLimit> limits = new ArrayList<>();
    List<Field> fields = fit.schema().columns();
    for (int i = 0; i < fields.size(); i++) {
      Field field = fields.get(i);
      Column column = fit.columns().get(i);
      if (field.nullable() && column.notNull() && !mayFillNulls) {
        limits.add(ColumnLimit.notNull(List.of(field.name())));
      }
      ColumnLimit.forEachScalar(
          List.of(field),
          (path, type) -> {
            ColumnLimit limit = ofScalar(path, type.name(), column);
            if (limit != null) {
              limits.add(limit);
            }
          });
    }
    return limits;
  }

  private static @Nullable ColumnLimit ofScalar(List<String> path, TypeName given, Column column) {
    boolean isArray = column.category().equals("A");
    String held = isArray ? column.typeName().substring("_".length()) : column.typeName();
    boolean inJson = path.stream().skip(1).anyMatch(it -> !isArray || !it.equals("element"));
    if (inJson && !held.equals("jsonb")) {
      return null;
    }
    Matcher size = SIZE.matcher(column.type());
    return switch (given) {
      case STRING ->
          ColumnLimit.characters(
              path,
              held.matches("varchar|bpchar") && size.find()
                  ? Integer.parseInt(size.group(1))
                  : Integer.MAX_VALUE,
              column.type());
      case INT, LONG, FLOAT, DOUBLE, DECIMAL -> {
        if (held.equals("numeric") && size.find()) {
          yield ColumnLimit.digits(
              path, Integer.parseInt(size.group(1)), Integer.parseInt(size.group(2)));
        }
        if (held.equals("float4") && (given == TypeName.DOUBLE || given == TypeName.DECIMAL)) {
          yield ColumnLimit.floatRange(path, column.type());
        }
        if (held.equals("float8") && given == TypeName.DECIMAL) {
          yield ColumnLimit.doubleRange(path, column.type());
        }
        int bits = held.matches("int[248]") ? Byte.SIZE * (held.charAt(3) - '0') : 0;
        boolean holdsAll =
            (given == TypeName.INT && bits >= Integer.SIZE)
                || (given == TypeName.LONG && bits == Long.SIZE);
        yield bits == 0 || holdsAll ? null : ColumnLimit.bits(path, bits, column.type());
      }
      case DATE, TIMESTAMP, INSTANT ->
          held.matches("date|timestamp(tz)?")
              ? ColumnLimit.times(
                  path, FIRST_TIME, isArray || given == TypeName.DATE ? LAST_TIME : LAST_TIMESTAMP)
              : null;
      default -> null;
    };
  }

  static boolean hasTriggerBeforeRows(Connection connection, PostgresTable table)
      throws SQLException {
    return !Sql.texts(
            connection,
            """
            SELECT 1 FROM pg_trigger WHERE tgtype & 3 = 3
              AND (tgrelid = ?::oid OR tgrelid IN (SELECT relid FROM pg_partition_tree(?::oid)))\
            """,
            table.oid(),
            table.oid())
        .isEmpty();
  }
}
