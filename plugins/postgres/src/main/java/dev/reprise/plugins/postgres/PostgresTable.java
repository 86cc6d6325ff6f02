package dev.reprise.plugins.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A table as the database's catalog has it now.
 *
 * @param kind its {@code relkind}
 * @param rowSecurity whether policies limit this user's rows, which rules out {@code COPY}
 */
record PostgresTable(
    long oid, String schema, String name, String kind, boolean rowSecurity, List<Column> columns) {

  /**
   * One column. A domain counts as the type that it is based on.
   *
   * @param type as SQL spells it
   * @param typeName its short name in {@code pg_type}, such as {@code int8}
   * @param category its {@code typcategory}
   * @param defaulted whether it gets a value if it is given none
   */
  record Column(
      String name,
      String type,
      String typeName,
      String category,
      boolean notNull,
      boolean defaulted,
      boolean generated,
      long typeId) {
    String quoted() {
      return Sql.quote(name);
    }

    Column withType(String other) {
      return new Column(name, other, typeName, category, notNull, defaulted, generated, typeId);
    }

    boolean keepsSpelling() {
      return category.equals("S") && !typeName.equals("bpchar");
    }

    boolean isInteger() {
      return category.equals("N") && typeName.startsWith("int");
    }
  }

  /** {@code name} is spelt as in SQL. */
  static PostgresTable read(Connection connection, String name) throws SQLException {
    List<PostgresTable> found =
        Sql.query(
            connection,
            """
            SELECT c.oid, nspname, relname, relkind, row_security_active(c.oid)
            FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE c.oid = to_regclass(?)\
            """,
            row ->
                new PostgresTable(
                    row.getLong(1),
                    row.getString(2),
                    row.getString(3),
                    row.getString(4),
                    row.getBoolean(5),
                    columns(connection, row.getLong(1))),
            name);
    if (found.isEmpty()) {
      throw new IllegalArgumentException("the database has no table " + name + "; create it first");
    }
    return found.getFirst();
  }

  private static List<Column> columns(Connection connection, long table) throws SQLException {
    return Sql.query(
        connection,
        """
        SELECT attname, format_type(base.oid, greatest(atttypmod, own.typtypmod)), base.typname,
          base.typcategory, attnotnull OR own.typnotnull,
          atthasdef OR attidentity <> '' OR own.typdefault IS NOT NULL, attgenerated <> '', atttypid
        FROM pg_attribute JOIN pg_type own ON own.oid = atttypid
          JOIN pg_type base ON base.oid = coalesce(nullif(own.typbasetype, 0), own.oid)
        WHERE attrelid = ?::oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum\
        """,
        row ->
            new Column(
                row.getString(1),
                row.getString(2),
                row.getString(3),
                row.getString(4),
                row.getBoolean(5),
                row.getBoolean(6),
                row.getBoolean(7),
                row.getLong(8)),
        table);
  }

  /** Refuses a view, or anything else that does not hold its own rows. */
  PostgresTable stored() {
    if (!kind.equals("r") && !kind.equals("p")) {
      throw new IllegalArgumentException(name + " is not an ordinary or a partitioned table");
    }
    return this;
  }

  /** A crash or a failover empties such a table or partition, but not the note of its epochs. */
  void refuseIfUnlogged(Connection connection) throws SQLException {
    List<String> unlogged =
        Sql.query(
            connection,
            """
            SELECT oid::regclass::text FROM pg_class WHERE relpersistence = 'u' AND relkind = 'r'
              AND oid IN (SELECT ?::oid UNION SELECT relid::oid FROM pg_partition_tree(?::oid))\
            """,
            row -> row.getString(1),
            oid,
            oid);
    if (!unlogged.isEmpty()) {
      throw new IllegalArgumentException(
          "%s is unlogged, so a crash of its server would lose rows that were confirmed; run ALTER TABLE %1$s SET LOGGED"
              .formatted(unlogged.getFirst()));
    }
  }

  /** A key's index does not see such a table's rows, though every query and deletion does. */
  void refuseIfInherited(Connection connection) throws SQLException {
    List<String> children =
        Sql.texts(
            connection,
            "SELECT inhrelid::regclass::text FROM pg_inherits WHERE inhparent = ?::oid LIMIT 1",
            oid);
    if (kind.equals("r") && !children.isEmpty()) {
      throw new IllegalArgumentException(
          "%s inherits from %s, so a key could have a row in each; use PARTITION BY, or run ALTER TABLE %1$s NO INHERIT %s"
              .formatted(children.getFirst(), name, quoted()));
    }
  }

  String quoted() {
    return beside(name);
  }

  /** The quoted name of a table in the same schema. */
  String beside(String other) {
    return Sql.quote(schema) + "." + Sql.quote(other);
  }

  /** The column of just that name, or else of that name in lower case. */
  Optional<Column> find(String column) {
    return Stream.of(column, column.toLowerCase(Locale.ROOT))
        .flatMap(spelling -> columns.stream().filter(it -> it.name.equals(spelling)))
        .findFirst();
  }

  Column column(String column) {
    return find(column)
        .orElseThrow(() ->
            new IllegalArgumentException(
                "the table %s has no column '%s'; it has %s"
                    .formatted(name, column, columns.stream().map(Column::name).toList())));
  }

  boolean isEmpty(Connection connection) throws SQLException {
    return Sql.texts(connection, "SELECT 1 FROM " + quoted() + " LIMIT 1").isEmpty();
  }

  boolean hasColumnsBeyond(List<Column> written) {
    return columns.stream().anyMatch(it -> !it.generated() && !written.contains(it));
  }
}
