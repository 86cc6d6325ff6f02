package dev.reprise.plugins.postgres;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.reprise.plugins.postgres.PostgresTable.Column;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a table's triggers make of the keys in {@link StoredKeys}, by inserts that it rolls
 * back. They go to an empty copy of the table with just those triggers, where no constraint or
 * other row stands in their way. A row whose {@code reprise_answer} stays null keeps the key that
 * it was given.
 *
 * <p>A deletion lacks the other columns, of which a trigger may make a part of the key. Unless
 * {@link TriggerCode} proves that none does, its answer is only a guess, which is dropped if
 * another row's values contradict it.
 */
final class TriggerTrial {
  /** The triggers were given all that they make the key of. */
  static final String CERTAIN = "certain";

  /** They were given a deletion's key with nulls or some row's values, which may have counted. */
  static final String GUESSED = "guessed";

  /** The table already holds the row, so its key has passed them. */
  static final String NEEDLESS = "needless";

  /**
   * @param whole whether no part of the key is null
   */
  private record Answer(int turn, String key, boolean whole, boolean changed) {}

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
      statements.add("ALTER TABLE %s ALTER %s DROP NOT NULL".formatted(copy, column.quoted()));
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
        CREATE INDEX ON %s (reprise_turn); CREATE INDEX ON %1$s (reprise_key, reprise_turn)\
        """
            .formatted(StoredKeys.TABLE));
    hasCopy = works(() -> Sql.run(connection, String.join("; ", statements)), "RELEASE keys");
  }

  /** Answers for the rows with these turns. */
  void run(int from, int to) throws SQLException {
    if (!hasCopy) {
      return;
    }
    record(byHalves(unanswered(from, to, false), null), CERTAIN);
    followEarlierRows(from, to);
    List<Integer> deletions = new ArrayList<>(unanswered(from, to, true));
    List<Answer> bare = insert(deletions, null).orElse(List.of());
    deletions.removeAll(bare.stream().map(Answer::turn).collect(toSet()));
    List<Answer> answers = new ArrayList<>(bare);
    answers.addAll(byHalves(deletions, sample("true")));
    if (answers.isEmpty()) {
      return;
    } else if (TriggerCode.makesKeysOfKeysAlone(connection, table, fit.key())) {
      record(answers, CERTAIN);
    } else {
      record(steady(answers), GUESSED);
    }
  }

  private List<Integer> unanswered(int from, int to, boolean deletions) throws SQLException {
    return Sql.query(
        connection,
        "SELECT reprise_turn FROM %s WHERE reprise_turn >= ? AND reprise_turn < ? AND reprise_deleted = ? AND reprise_answer IS NULL ORDER BY 1"
            .formatted(StoredKeys.TABLE),
        row -> row.getInt(1),
        from,
        to,
        deletions);
  }

  /** A deletion names the row that its key has just written. */
  private void followEarlierRows(int from, int to) throws SQLException {
    String earlier =
        "FROM %s e WHERE e.reprise_key = k.reprise_key AND e.reprise_turn < k.reprise_turn AND e.reprise_answer = '%s'"
            .formatted(StoredKeys.TABLE, CERTAIN);
    Sql.update(
        connection,
        """
        UPDATE %s k SET (%s, reprise_answer) = (SELECT %2$s, reprise_answer %s ORDER BY reprise_turn DESC LIMIT 1)
        WHERE reprise_turn >= ? AND reprise_turn < ? AND reprise_deleted AND EXISTS (SELECT %3$s)\
        """
            .formatted(StoredKeys.TABLE, Sql.each(fit.key(), "%s", ", "), earlier),
        from,
        to);
  }

  /** Leaves out the deletions whose keys come out otherwise with other values. */
  private List<Answer> steady(List<Answer> answers) throws SQLException {
    Map<Integer, Answer> changed = new HashMap<>();
    answers.stream().filter(Answer::changed).forEach(it -> changed.put(it.turn, it));
    for (String lender : lenders()) {
      for (Answer other : byHalves(List.copyOf(changed.keySet()), lender)) {
        changed.computeIfPresent(other.turn, (_, it) -> it.equals(other) ? it : null);
      }
    }
    return answers.stream().filter(it -> !it.changed || changed.containsKey(it.turn)).toList();
  }

  /** The row that has the key as it was given, and rows that differ in each part of their keys. */
  private List<String> lenders() {
    List<String> lenders = new ArrayList<>();
    lenders.add(
        "%s t WHERE %s".formatted(table.quoted(), Sql.each(fit.key(), "t.%1$s = k.%1$s", " AND ")));
    lenders.add(sample("true"));
    for (Column column : fit.key()) {
      lenders.add(sample("%s <> (SELECT %1$s FROM %s)".formatted(column.quoted(), sample("true"))));
    }
    return lenders;
  }

  /** The search may read the whole table, so it is not repeated for each deletion. */
  private String sample(String condition) {
    return "(WITH found AS MATERIALIZED (SELECT %s FROM %s WHERE %s LIMIT 1) TABLE found) sampled"
        .formatted(Sql.each(fit.columns(), "%s", ", "), table.quoted(), condition);
  }

  /** Passes over the rows that the triggers refuse. */
  private List<Answer> byHalves(List<Integer> turns, @Nullable String lender) throws SQLException {
    Optional<List<Answer>> all = insert(turns, lender);
    if (all.isPresent() || turns.size() == 1) {
      return all.orElse(List.of());
    }
    List<Answer> answers = new ArrayList<>(byHalves(turns.subList(0, turns.size() / 2), lender));
    answers.addAll(byHalves(turns.subList(turns.size() / 2, turns.size()), lender));
    return answers;
  }

  /**
   * Returns nothing if the triggers refuse any of the rows.
   *
   * @param lender SQL from which to select the columns other than the key, which may refer to the
   *     row as {@code k}. A row for which it has none is left out. With null, each has its own
   */
  private Optional<List<Answer>> insert(List<Integer> turns, @Nullable String lender)
      throws SQLException {
    if (turns.isEmpty()) {
      return Optional.of(List.of());
    }
    List<Column> key = fit.key();
    String columns = Sql.each(fit.columns(), "%s", ", ");
    String spelling = Sql.each(key, "%s::text COLLATE \"C\"", ", ");
    String rows =
        "SELECT %s, reprise_turn FROM %s k%s WHERE reprise_turn = ANY (?) ORDER BY reprise_turn OFFSET 0"
            .formatted(
                fit.columns().stream()
                    .map(it -> (lender == null || key.contains(it) ? "k." : "lent.") + it.quoted())
                    .collect(joining(", ")),
                StoredKeys.TABLE,
                lender == null
                    ? ""
                    : ", LATERAL (SELECT %s FROM %s) lent".formatted(columns, lender));
    // The rows pass one by one, and settings carry each one's turn and key past the triggers.
    String insert =
        """
        INSERT INTO %s (%s) SELECT %2$s FROM (%s) tried
        WHERE set_config('reprise.turn', reprise_turn::text, true) || set_config('reprise.key', ARRAY[%s]::text, true) IS NOT NULL
        RETURNING current_setting('reprise.turn')::int, ARRAY[%4$s]::text, num_nulls(%s) = 0, current_setting('reprise.key')\
        """
            .formatted(copy, columns, rows, spelling, Sql.each(key, "%s", ", "));
    List<Answer> answers = new ArrayList<>();
    boolean works =
        works(
            () ->
                answers.addAll(
                    Sql.query(
                        connection,
                        insert,
                        row ->
                            new Answer(
                                row.getInt(1),
                                row.getString(2),
                                row.getBoolean(3),
                                !row.getString(2).equals(row.getString(4))),
                        (Object) turns.stream().mapToInt(it -> it).toArray())),
            "ROLLBACK TO keys; RELEASE keys");
    return works ? Optional.of(answers) : Optional.empty();
  }

  private void record(List<Answer> found, String how) throws SQLException {
    List<Answer> answers = found.stream().filter(Answer::whole).toList();
    if (answers.isEmpty()) {
      return;
    }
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
