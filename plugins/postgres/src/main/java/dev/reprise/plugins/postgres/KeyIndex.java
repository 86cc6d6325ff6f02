package dev.reprise.plugins.postgres;

import static java.util.stream.Collectors.joining;

import dev.reprise.plugins.postgres.PostgresTable.Column;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** How a table's unique index compares an output's keys, which its columns' types do not say. */
record KeyIndex(List<Part> parts) {
  /**
   * One column of the key.
   *
   * @param type the short name of the type as which it is compared
   * @param operator its equality, whose schema may not be on the search path
   * @param collation a {@code COLLATE} clause, or nothing
   * @param loose whether that takes different texts for equal
   */
  record Part(Column column, String type, String operator, String collation, boolean loose) {
    /** SQL for a row's value, as it is compared. */
    String in(String row) {
      return row + "." + column.quoted() + (type.equals("text") ? "::text" : "") + collation;
    }
  }

  /** An upsert goes by every index on just the key, so the loosest counts. */
  private static final String QUERY =
      """
      SELECT DISTINCT ON (attname) attname, typname, format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname),
        coalesce(' COLLATE ' || l.oid::regcollation, ''), collisdeterministic IS FALSE AS loose
      FROM pg_index CROSS JOIN unnest(indkey::int2[], indclass::oid[], indcollation::oid[]) parts (number, class, rules)
        JOIN pg_attribute ON (attrelid, attnum) = (indrelid, number)
        JOIN pg_opclass c ON c.oid = class JOIN pg_type t ON t.oid = opcintype
        JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)
        JOIN pg_operator o ON o.oid = amopopr LEFT JOIN pg_collation l ON l.oid = rules
      WHERE indrelid = ?::oid AND indisunique AND indisvalid AND indpred IS NULL AND indexprs IS NULL
        AND (SELECT array_agg(attname::text) @> ?::text[] AND array_agg(attname::text) <@ ?::text[] FROM pg_attribute
          WHERE attrelid = indrelid AND attnum = ANY ((indkey::int2[])[:indnkeyatts - 1]))
      ORDER BY attname, loose DESC, typname = 'text', indisprimary DESC, indexrelid\
      """;

  static KeyIndex of(Connection connection, PostgresTable table, List<Column> key)
      throws SQLException {
    if (key.isEmpty()) {
      return new KeyIndex(List.of());
    }
    List<String> names = key.stream().map(Column::name).toList();
    Map<Column, Part> found =
        Sql.query(
                connection,
                QUERY,
                row ->
                    new Part(
                        table.column(row.getString(1)),
                        row.getString(2),
                        row.getString(3),
                        row.getString(4),
                        row.getBoolean(5)),
                table.oid(),
                ValueText.textArray(names),
                ValueText.textArray(names))
            .stream()
            .collect(Collectors.toMap(Part::column, it -> it));
    if (found.isEmpty()) {
      throw new IllegalArgumentException(
          "the table %s needs a primary key or a unique index on just the output's key, which is %s"
              .formatted(table.name(), names));
    }
    return new KeyIndex(key.stream().map(found::get).toList());
  }

  /** SQL for a row's key, by which rows can be grouped. */
  String in(String row) {
    return parts.stream().map(it -> it.in(row)).collect(joining(", "));
  }

  /** A condition that two rows have one key. */
  String equates(String left, String right) {
    return parts.stream()
        .map(it -> it.in(left) + " " + it.operator + " " + it.in(right))
        .collect(joining(" AND "));
  }
}
