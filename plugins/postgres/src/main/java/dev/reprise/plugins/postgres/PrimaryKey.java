package dev.reprise.plugins.postgres;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The order in which a table's rows are read. */
record PrimaryKey(List<Part> parts) {
  static final String CHANGED = "the table's key has changed while its rows were read";

  /**
   * One column of the key.
   *
   * @param type as SQL spells it, with its collation
   * @param schema that of the operators by which its index sorts, which may not be on the search
   *     path
   */
  record Part(String name, String type, String schema) {}

  static PrimaryKey of(Connection connection, PostgresTable table) throws SQLException {
    List<Part> found =
        Sql.query(
            connection,
            """
            SELECT attname, format_type(atttypid, atttypmod)
                || coalesce(' COLLATE ' || nullif(attcollation, 0)::regcollation, ''),
              (SELECT oprnamespace::regnamespace FROM pg_opclass c
                JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype) = (opcfamily, opcintype, opcintype)
                JOIN pg_operator o ON o.oid = amopopr
              WHERE c.oid = class AND amopstrategy = 5)
            FROM pg_index, unnest(indkey::int2[], indclass::oid[]) WITH ORDINALITY parts (number, class, place),
              pg_attribute
            WHERE indrelid = ?::oid AND indisprimary AND place <= indnkeyatts
              AND (attrelid, attnum) = (indrelid, number)
            ORDER BY place\
            """,
            row -> new Part(row.getString(1), row.getString(2), row.getString(3)),
            table.oid());
    if (found.isEmpty()) {
      throw new IllegalArgumentException("the table " + table.name() + " needs a primary key");
    }
    return new PrimaryKey(found);
  }

  void refuseIfGenerated(PostgresTable table) {
    for (Part part : parts) {
      if (table.column(part.name).generated()) {
        throw new IllegalArgumentException(
            "the primary key of %s has the generated column %s, which the log leaves out; make it plain with ALTER COLUMN ... DROP EXPRESSION, or choose another key"
                .formatted(table.name(), part.name));
      }
    }
  }

  List<String> quoted() {
    return parts.stream().map(it -> Sql.quote(it.name)).toList();
  }

  /** A row's key. {@code names} are those of the row's columns. */
  List<String> in(List<String> names, List<@Nullable String> row) {
    if (!parts.stream().allMatch(it -> names.contains(it.name))) {
      throw new IllegalArgumentException(CHANGED);
    }
    return parts.stream().map(it -> requireNonNull(row.get(names.indexOf(it.name)))).toList();
  }

  /** A condition that holds for the rows after a key. */
  String after(Connection connection, List<String> key) throws SQLException {
    return greater(quoted(), literals(connection, key), 0);
  }

  /** Only the database knows its collations. */
  boolean isAtMost(Connection connection, List<String> key, List<String> bound)
      throws SQLException {
    String beyond = greater(literals(connection, key), literals(connection, bound), 0);
    return Sql.texts(connection, "SELECT 1 WHERE " + beyond).isEmpty();
  }

  private List<String> literals(Connection connection, List<String> key) throws SQLException {
    List<String> literals = new ArrayList<>();
    for (int i = 0; i < parts.size(); i++) {
      literals.add(Sql.literal(connection, key.get(i)) + "::" + parts.get(i).type);
    }
    return literals;
  }

  /** One comparison of rows takes as many columns as have their operators in one schema. */
  private String greater(List<String> left, List<String> right, int from) {
    String schema = parts.get(from).schema;
    int to = from + 1;
    while (to < parts.size() && parts.get(to).schema.equals(schema)) {
      to++;
    }
    String before = "(" + String.join(", ", left.subList(from, to)) + ") OPERATOR(" + schema + ".";
    String after = ") (" + String.join(", ", right.subList(from, to)) + ")";
    return to == parts.size()
        ? before + ">" + after
        : "%1$s>=%2$s AND (%1$s>%2$s OR %3$s)".formatted(before, after, greater(left, right, to));
  }
}
