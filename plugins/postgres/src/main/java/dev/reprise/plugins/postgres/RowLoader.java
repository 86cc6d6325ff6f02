package dev.reprise.plugins.postgres;

import static dev.reprise.plugins.postgres.Sql.each;

import dev.reprise.api.connect.RowSchema.TypeName;
import dev.reprise.api.connect.TableRow;
import dev.reprise.plugins.postgres.PostgresTable.Column;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies batches of rows to a table, within one transaction. Rows that are only added are mostly
 * copied straight in. Of those with a key, each key's last goes by way of a temporary table.
 */
final class RowLoader {
  static final String STAGING = "pg_temp.reprise_staging";

  /** A setting, and not a field, so that it is rolled back with the rows. */
  private static final String CHANGE =
      "coalesce(nullif(current_setting('reprise.change', true), ''), '0')::numeric";

  /** The state of the refusal of a deletion that may not spread. */
  static final String SPREADS = "23R01";

  /** The state of the refusal of a deletion that has left its row. */
  private static final String SPARED = "23R02";

  private static final String PARTS =
      "(SELECT ?::oid UNION SELECT relid FROM pg_partition_tree(?::oid::regclass)) parts (oid)";

  final ColumnFit fit;
  final PostgresTable table;
  final KeyForms forms;
  private final Connection connection;
  private final String columns;
  private final String key;

  /** Whether a deletion may change other rows, as by a foreign key. */
  private final boolean hasTriggers;

  private final boolean stages;

  /** What a row sets in the one that it replaces. */
  private final List<Column> replaced;

  /**
   * Whether {@link StoredKeys} has what triggers make of the keys. If not, they should keep them.
   */
  boolean followsTriggers;

  /**
   * Whether a trigger has given a row another key than was expected, even in a load since undone,
   * or may have given one to the row that a deletion means.
   */
  boolean metUnforeseenKey;

  /** Whether the statements are known to work when they are given no rows. */
  private boolean loadsNoRows;

  private int turn;
  private boolean deletes;

  RowLoader(Connection connection, PostgresTable table, ColumnFit fit) throws SQLException {
    this.connection = connection;
    this.table = table;
    this.fit = fit;
    columns = each(fit.columns(), "%s", ", ");
    key = each(fit.key(), "%s", ", ");
    if (!key.isEmpty()) {
      table.refuseIfInherited(connection);
    }
    hasTriggers =
        !Sql.texts(
                connection,
                """
                SELECT 1 FROM pg_class WHERE (relhastriggers OR relhasrules)
                  AND (oid = ?::oid OR oid IN (SELECT relid FROM pg_partition_tree(?::oid::regclass)))\
                """,
                table.oid(),
                table.oid())
            .isEmpty();
    forms = new KeyForms(connection, table, fit);
    replaced = new ArrayList<>(fit.columns());
    replaced.removeAll(fit.key());
    List<Column> staged = stagedColumns();
    stages =
        !key.isEmpty()
            || table.rowSecurity()
            || !staged.equals(fit.columns())
            || hasTriggersToStageFor();
    if (stages) {
      // A deletion has nulls, which a domain might refuse. So the columns have their base types.
      Sql.run(
          connection,
          "CREATE TEMP TABLE %s ON COMMIT DROP AS SELECT %s, 0 AS reprise_turn, false AS reprise_deleted%s FROM %s WITH NO DATA"
              .formatted(
                  STAGING,
                  each(staged, "%s::%s", ", "),
                  forms.triggered ? ", NULL::uuid AS reprise_key" : "",
                  table.quoted()));
    }
  }

  private boolean mayUpdate(Column column) throws SQLException {
    return !Sql.texts(
            connection,
            "SELECT 1 FROM pg_attribute WHERE attrelid = ?::oid AND attname = ?::text AND"
                + " attidentity <> 'a' AND has_column_privilege(attrelid, attnum, 'UPDATE')",
            table.oid(),
            column.name())
        .isEmpty();
  }

  /** The text of money is read by the server's locale, in which a point may part thousands. */
  private List<Column> stagedColumns() {
    List<Column> staged = new ArrayList<>(fit.columns());
    for (int i = 0; i < fit.schema().columns().size(); i++) {
      if (staged.get(i).typeName().equals("money")
          && fit.schema().columns().get(i).type().name() != TypeName.STRING) {
        staged.set(i, staged.get(i).withType("numeric"));
      }
    }
    return staged;
  }

  /**
   * Nothing is read during a copy, so a trigger that speaks for each row would block both sides.
   */
  private boolean hasTriggersToStageFor() throws SQLException {
    return hasTriggers
        && TableLimits.hasTriggerBeforeRows(connection, table)
        && !Sql.texts(
                connection, "SELECT 1 WHERE has_database_privilege(current_database(), 'TEMP')")
            .isEmpty();
  }

  /** Has the server plan the statements, which checks the user's rights and the key's index. */
  void check() throws SQLException {
    fit.refuseFractions(table);
    if (key.isEmpty()) {
      Sql.run(
          connection,
          "EXPLAIN INSERT INTO %s (%s) VALUES (%s)"
              .formatted(table.quoted(), columns, each(fit.columns(), "DEFAULT", ", ")));
      return;
    }
    refuseDeferrableKey();
    for (String statement : List.of(summedUpsert(), unsummed(deletedKeys()), delete())) {
      Sql.run(connection, "EXPLAIN " + statement);
    }
  }

  /** The server plans an upsert by such an index, and refuses it only at the first row. */
  private void refuseDeferrableKey() throws SQLException {
    List<Set<String>> deferrable =
        Sql.query(
            connection,
            """
            SELECT ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY (conkey))
            FROM pg_constraint WHERE conrelid = ?::oid AND contype IN ('p', 'u') AND condeferrable\
            """,
            row -> Set.of((String[]) row.getArray(1).getArray()),
            table.oid());
    if (deferrable.contains(Set.copyOf(fit.key().stream().map(Column::name).toList()))) {
      throw new IllegalArgumentException(
          "the table %s has a DEFERRABLE constraint on the output's key, by which PostgreSQL can't replace rows; make it NOT DEFERRABLE"
              .formatted(table.name()));
    }
  }

  /**
   * Returns why the database refused some row, and then has loaded none.
   *
   * @param maySpread whether a deletion may change other rows of the table, as it may once no row
   *     is left to move those away
   */
  @Nullable SQLException tryToLoad(CopyWriter.Rows rows, boolean maySpread)
      throws SQLException, IOException {
    Sql.run(connection, "SAVEPOINT batch");
    try {
      load(rows, maySpread);
      Sql.run(connection, "RELEASE batch");
      return null;
    } catch (SQLException e) {
      if (!RowErrors.include(e)) {
        throw e;
      }
      metUnforeseenKey |= forms.triggered && RowErrors.isOfOneRowTwice(e);
      Sql.run(connection, "ROLLBACK TO batch");
      if (!loadsNoRows) {
        load(_ -> {}, true); // If this fails too, no row is to blame.
        loadsNoRows = true;
      }
      Sql.run(connection, "ROLLBACK TO batch; RELEASE batch");
      return e;
    }
  }

  private void load(CopyWriter.Rows rows, boolean maySpread) throws SQLException, IOException {
    if (!stages) {
      CopyWriter.copy(
          connection,
          table.quoted() + " (" + columns + ")",
          rows,
          (row, copy) -> copy.add(row, fit));
      return;
    }
    stage(rows);
    if (deletes) {
      if (forms.triggered && !followsTriggers) {
        metUnforeseenKey |= TriggeredKeys.mayMeanAnotherRow(connection, this, lastOfEachKey());
      }
      Sql.run(connection, unsummed(deletedKeys()));
    }
    boolean spreads = deletes && !deleteUnlessItSpreads();
    if (spreads && !maySpread) {
      throw new SQLException("a deletion changes other rows", SPREADS);
    } else if (deletes && !spreads) {
      refuseIfSpared();
    }
    if (key.isEmpty()) {
      Sql.run(connection, insertFrom(STAGING));
    } else {
      try (Statement statement = connection.createStatement()) {
        ResultSet found = statement.executeQuery(summedUpsert());
        metUnforeseenKey |= found.next() && found.getBoolean(2);
      }
      if (forms.triggered && !followsTriggers && replaced.isEmpty()) {
        metUnforeseenKey |= TriggeredKeys.mayHaveMetARow(connection, this, lastOfEachKey());
      }
    }
    if (spreads) {
      Sql.run(connection, delete());
      refuseIfSpared();
    }
  }

  /** A policy raises an error at a row that may not be written, but only filters a deletion. */
  private void refuseIfSpared() throws SQLException {
    if (table.rowSecurity()
        && !Sql.texts(
                connection,
                "SELECT 1 FROM %s reprise_target, %s LIMIT 1"
                    .formatted(table.quoted(), deletedKeys()))
            .isEmpty()) {
      throw new SQLException(
          "its row is still there after the DELETE, as when no row-level security policy lets this"
              + " user delete it",
          SPARED);
    }
  }

  /**
   * Gives rows these {@linkplain KeyForms#spelling spellings} of their keys, where the table lets
   * it. No other key is set, since that fires its triggers and waits for whoever refers to its row.
   */
  void respell(List<String> spellings) throws SQLException, IOException {
    List<Column> set = new ArrayList<>();
    for (Column column : fit.key()) {
      if (!spellings.isEmpty() && forms.keepsSpelling(column) && mayUpdate(column)) {
        set.add(column);
      }
    }
    if (set.isEmpty()) {
      return;
    }
    String rows =
        "(SELECT %s FROM unnest(?::text[]) spelling) reprise_last WHERE %s AND (%s)"
            .formatted(
                forms.columnsOf("spelling"),
                hasKeyOf("reprise_last"),
                each(
                    set,
                    "reprise_target.%1$s::text COLLATE \"C\" <> reprise_last.%1$s::text",
                    " OR "));
    RowErrors.passOver(
        connection,
        0,
        spellings.size(),
        (from, to) -> {
          Object some = spellings.subList(from, to).toArray(String[]::new);
          Sql.texts(connection, unsummed(rows), some);
          Sql.texts(
              connection,
              "WITH reprise_rows AS (UPDATE %s reprise_target SET %s FROM %s RETURNING %s AS hash) SELECT %s FROM reprise_rows"
                  .formatted(
                      table.quoted(),
                      each(set, "%1$s = reprise_last.%1$s", ", "),
                      rows,
                      hashOfRow(),
                      change("+ coalesce(sum(hash), 0)")),
              some);
        });
  }

  /** SQL that takes from the checksum the table's rows that join with these. */
  private String unsummed(String rows) {
    return "SELECT %s FROM %s reprise_target, %s"
        .formatted(change("- coalesce(sum(" + hashOfRow() + "), 0)"), table.quoted(), rows);
  }

  String hasKeyOf(String row) {
    return forms.index.equates("reprise_target", row);
  }

  /** The columns of its {@link RowChecksum}, in the table's order. */
  List<Column> summed() {
    return table.columns().stream().filter(fit.columns()::contains).toList();
  }

  /** SQL that adds to the change of the checksum, or takes from it. */
  private static String change(String signedNumber) {
    return "set_config('reprise.change', (%s %s)::text, true)".formatted(CHANGE, signedNumber);
  }

  private String hashOfRow() {
    return RowChecksum.hashOf("reprise_target", summed());
  }

  /** The old rows are hashed as they are replaced, which spares looking each key up again. */
  private String summedUpsert() {
    String returned = "";
    String unforeseen = "false";
    if (forms.triggered) {
      returned = each(fit.key(), ", reprise_target.%s", "");
      unforeseen =
          followsTriggers
              ? "bool_or((SELECT true FROM %s k WHERE k.reprise_name = %s LIMIT 1) IS NULL)"
                  .formatted(StoredKeys.TABLE, forms.nameIn("reprise_rows"))
              : "EXISTS (SELECT %s FROM reprise_rows s EXCEPT SELECT %1$s FROM %s s WHERE NOT reprise_deleted)"
                  .formatted(forms.index.in("s"), STAGING);
    }
    return "WITH reprise_rows AS (%s %s RETURNING %s AS reprise_hash%s) SELECT %s, %s FROM reprise_rows"
        .formatted(
            upsert(replaced, lastOfEachKey() + " WHERE NOT reprise_deleted"),
            replaced.isEmpty() ? "" : "WHERE " + change("- " + hashOfRow()) + " IS NOT NULL",
            hashOfRow(),
            returned,
            change("+ coalesce(sum(reprise_hash), 0)"),
            unforeseen);
  }

  /** What the rows loaded since the last call have added to the table's checksum. */
  long checksumChange() throws SQLException {
    long change = RowChecksum.query(connection, "SELECT " + CHANGE);
    Sql.run(connection, "SET LOCAL reprise.change = 0");
    return change;
  }

  /**
   * Deletions come first, to free unique values, unless they would reach a row that may yet move
   * away.
   */
  private boolean deleteUnlessItSpreads() throws SQLException {
    if (!hasTriggers) {
      Sql.run(connection, delete());
      return true;
    }
    Sql.run(connection, "SAVEPOINT deletions");
    boolean alone = false;
    try (Statement statement = connection.createStatement()) {
      long before = rowsChanged();
      alone = statement.executeLargeUpdate(delete()) == rowsChanged() - before;
    } catch (SQLException e) {
      if (!RowErrors.include(e)) {
        throw e;
      }
    }
    Sql.run(connection, alone ? "RELEASE deletions" : "ROLLBACK TO deletions; RELEASE deletions");
    return alone;
  }

  /** As the server counts them. If it keeps no counts, every deletion is taken to spread. */
  private long rowsChanged() throws SQLException {
    return Sql.query(
            connection,
            """
            SELECT sum(pg_stat_get_xact_tuples_deleted(oid) + pg_stat_get_xact_tuples_updated(oid))
            FROM %s\
            """
                .formatted(PARTS),
            row -> row.getLong(1),
            table.oid(),
            table.oid())
        .getFirst();
  }

  /** Whether it writes every column, and nothing else depends on a row. */
  boolean ownsItsRows() throws SQLException {
    return fit.columns().size() == table.columns().size()
        && Sql.texts(
                connection,
                """
                SELECT 1 FROM %s JOIN pg_class USING (oid) WHERE relhasrules
                  OR oid IN (SELECT tgrelid FROM pg_trigger WHERE NOT tgisinternal)
                  OR oid IN (SELECT confrelid FROM pg_constraint WHERE confdeltype NOT IN ('a', 'r'))\
                """
                    .formatted(PARTS),
                table.oid(),
                table.oid())
            .isEmpty();
  }

  /** How many of these rows' keys the table has. */
  long countPresent(CopyWriter.Rows rows) throws SQLException, IOException {
    stage(rows);
    return Sql.query(
            connection,
            "SELECT count(*) FROM %s s JOIN %s reprise_target ON %s"
                .formatted(STAGING, table.quoted(), hasKeyOf("s")),
            row -> row.getLong(1))
        .getFirst();
  }

  private void stage(CopyWriter.Rows rows) throws SQLException, IOException {
    Sql.run(connection, "TRUNCATE " + STAGING);
    turn = 0;
    deletes = false;
    CopyWriter.copy(connection, STAGING, rows, this::stageRow);
    if (deletes && followsTriggers) {
      // No trigger changes a deletion's key as it does a row's.
      Sql.run(
          connection,
          "UPDATE %s s SET (%s) = (SELECT %2$s FROM %s k WHERE k.reprise_key = s.reprise_key LIMIT 1) WHERE reprise_deleted"
              .formatted(STAGING, key, StoredKeys.TABLE));
    }
  }

  private void stageRow(TableRow row, CopyWriter copy) {
    boolean deleted = row.change() == TableRow.Change.DELETE;
    deletes |= deleted;
    copy.add(row, fit);
    copy.add(turn++);
    copy.add(deleted ? "t" : "f");
    if (forms.triggered) {
      copy.add(StoredKeys.digest(row.key()));
    }
  }

  /** Only the pipeline's keys tell which rows a trigger will make one. */
  private String lastOfEachKey() {
    return "(SELECT DISTINCT ON (%s) * FROM %s s ORDER BY %1$s, reprise_turn DESC) reprise_last"
        .formatted(forms.triggered ? "reprise_key" : forms.index.in("s"), STAGING);
  }

  private String delete() {
    return "DELETE FROM %s reprise_target USING %s".formatted(table.quoted(), deletedKeys());
  }

  private String deletedKeys() {
    return "%s WHERE reprise_deleted AND %s".formatted(lastOfEachKey(), hasKeyOf("reprise_last"));
  }

  /**
   * What an upsert must set if it is to return each row that it meets. It is none if none may be.
   */
  List<Column> columnsToTouch() throws SQLException {
    for (Column column : replaced.isEmpty() ? fit.key() : List.<Column>of()) {
      if (mayUpdate(column)) {
        return List.of(column);
      }
    }
    return replaced;
  }

  /** SQL that writes these rows, which come with a condition. */
  String upsert(List<Column> set, String rows) {
    String source = replaced.isEmpty() ? "reprise_target" : "excluded";
    return "%s ON CONFLICT (%s) DO %s"
        .formatted(
            insertFrom(rows),
            key,
            set.isEmpty()
                ? "NOTHING"
                : "UPDATE SET " + each(set, "%1$s = " + source + ".%1$s", ", "));
  }

  private String insertFrom(String rows) {
    return "INSERT INTO %s AS reprise_target (%s) OVERRIDING SYSTEM VALUE SELECT %2$s FROM %s"
        .formatted(table.quoted(), columns, rows);
  }

  /** Makes way for a loader of other columns in the same transaction. */
  void finish() throws SQLException {
    if (stages) {
      Sql.run(connection, "DROP TABLE " + STAGING);
    }
  }
}
