package dev.reprise.plugins.postgres;

import static java.util.stream.Collectors.joining;

import dev.reprise.plugins.postgres.PostgresTable.Column;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds what a table's triggers make of the keys in {@link StoredKeys}, by inserts that it rolls
 * back. They go to an empty copy of the table with just those triggers, where no constraint or
 * other row stands in their way. A row whose {@code reprise_answer} stays null keeps the key that
 * it was given.
 */
final class TriggerTrial {
  /** The triggers were given the row's own values. */
  static final String OWN = "own";

  /** They would not take a deletion's key with nulls, and were given some row's other values. */
  static final String BORROWED = "borrowed";

  /** The table already holds the row, so its key has passed them. */
  static final String NEEDLESS = "needless";

  private record Answer(int turn, String key) {}

  private final Connection connection;
  private final PostgresTable table;
  private final ColumnFit fit;

  /** It has the table's name, which a trigger may ask for. */
  private final String copy;

  private final boolean hasCopy;

  TriggerTrial(Connection connection, PostgresTable table, ColumnFit fit) throws SQLException {
    this.connection = connection;
    this.table = table;
    this.fit = fit;
    copy = "pg_temp." + Sql.quote(table.name());
    List<String> statements = new ArrayList<>();
    statements.add(
        "CREATE TEMP TABLE %s (LIKE %s INCLUDING DEFAULTS) ON COMMIT DROP"
            .formatted(copy, table.quoted()));
    for (Column column : table.columns()) {
      statements.add(
          "ALTER TABLE %s ALTER %s %s NOT NULL"
              .formatted(copy, column.quoted(), fit.key().contains(column) ? "SET" : "DROP"));
    }
    statements.addAll(
        Sql.texts(
            connection,
            """
            SELECT format('CREATE TRIGGER %I BEFORE INSERT ON %s', tgname, ?::text)
              || substr(said, strpos(said, ' FOR EACH ROW '))
            FROM pg_trigger, pg_get_triggerdef(oid) said
            WHERE tgrelid = ?::oid AND tgtype & 7 = 7 AND tgenabled IN ('O', 'A')\
            """,
            copy,
            table.oid()));
    // Unless the path names it last, the copy hides the table from the triggers' own queries.
    Sql.run(
        connection,
        """
        SELECT set_config('search_path', concat_ws(', ', nullif(current_setting('search_path'), ''), 'pg_temp'), true);
        CREATE INDEX ON %s (reprise_turn)\
        """
            .formatted(StoredKeys.TABLE));
    hasCopy = works(() -> Sql.run(connection, String.join("; ", statements)), "RELEASE keys");
  }

  /** Answers for the rows with these turns. */
  void run(int from, int to) throws SQLException {
    if (hasCopy) {
      byHalves(from, to, false, OWN);
      var _ = answer(from, to, true, OWN);
      byHalves(from, to, true, BORROWED);
    }
  }

  private void byHalves(int from, int to, boolean deletions, String how) throws SQLException {
    if (!answer(from, to, deletions, how) && to - from > 1) {
      byHalves(from, (from + to) >>> 1, deletions, how);
      byHalves((from + to) >>> 1, to, deletions, how);
    }
  }

  /** Returns false if the triggers refuse any of the rows that still lack an answer. */
  private boolean answer(int from, int to, boolean deletions, String how) throws SQLException {
    List<Column> key = fit.key();
    String values =
        fit.columns().stream()
            .map(it ->
                how.equals(OWN) || key.contains(it)
                    ? it.quoted()
                    : "(SELECT %s FROM %s LIMIT 1)".formatted(it.quoted(), table.quoted()))
            .collect(joining(", "));
    // The rows pass one by one, and a setting carries each one's turn past the triggers.
    String insert =
        """
        INSERT INTO %s (%s) SELECT %s FROM %s
        WHERE reprise_turn >= ? AND reprise_turn < ? AND reprise_deleted = ? AND reprise_answer IS NULL
          AND set_config('reprise.turn', reprise_turn::text, true) IS NOT NULL
        RETURNING current_setting('reprise.turn')::int, ARRAY[%s]::text\
        """
            .formatted(
                copy,
                Sql.each(fit.columns(), "%s", ", "),
                values,
                StoredKeys.TABLE,
                Sql.each(key, "%s::text COLLATE \"C\"", ", "));
    List<Answer> answers = new ArrayList<>();
    boolean works =
        works(
            () ->
                answers.addAll(
                    Sql.query(
                        connection,
                        insert,
                        row -> new Answer(row.getInt(1), row.getString(2)),
                        from,
                        to,
                        deletions)),
            "ROLLBACK TO keys; RELEASE keys");
    if (!answers.isEmpty()) {
      record(answers, how);
    }
    return works;
  }

  private void record(List<Answer> answers, String how) throws SQLException {
    List<Column> key = fit.key();
    String set =
        IntStream.range(0, key.size())
            .mapToObj(i ->
                "%s = (reprise_found::text[])[%d]::%s"
                    .formatted(key.get(i).quoted(), i + 1, key.get(i).type()))
            .collect(joining(", "));
    Sql.update(
        connection,
        "UPDATE %s SET %s, reprise_answer = ? FROM unnest(?::int[], ?::text[]) answers (reprise_number, reprise_found) WHERE reprise_turn = reprise_number"
            .formatted(StoredKeys.TABLE, set),
        how,
        answers.stream().mapToInt(Answer::turn).toArray(),
        answers.stream().map(Answer::key).toArray(String[]::new));
  }

  private interface Step {
    void run() throws SQLException;
  }

  /** A trigger may fail in any way on a copy, so only a lost connection is an error. */
  private boolean works(Step step, String ending) throws SQLException {
    Sql.run(connection, "SAVEPOINT keys");
    try {
      step.run();
    } catch (SQLException e) {
      if (connection.isClosed() || Sql.errorClass(e).matches("08|40|53|55|57|58")) {
        throw e;
      }
      Sql.run(connection, "ROLLBACK TO keys; RELEASE keys");
      return false;
    }
    Sql.run(connection, ending);
    return true;
  }

  void finish() throws SQLException {
    if (hasCopy) {
      Sql.run(connection, "DROP TABLE " + copy);
    }
  }
}
