package dev.reprise.plugins.postgres;

import static java.util.stream.Collectors.joining;

import dev.reprise.plugins.postgres.PostgresTable.Column;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Gives the rows in {@link StoredKeys} the keys under which a table has them, once its triggers
 * have been seen to change a key. Nothing is predicted: a written row has the key that its own
 * upsert returned, and any other is that of the one row which its key is known to have written.
 */
final class TriggeredKeys {
  private static final int WRITTEN_AT_ONCE = 5_000;
  private static final int PLACED_AT_ONCE = 100_000;

  /** What triggers commonly make of a text. It only raises a doubt, and never chooses a row. */
  private static final List<String> TIDYINGS =
      List.of("lower(%s)", "upper(%s)", "btrim(%s)", "lower(btrim(%s))", "upper(btrim(%s))");

  /** The spelling with which a row's key is stored. */
  private record Answer(int turn, String stored) {}

  private record Unknown(int turn, String given, boolean deletes, boolean lasts) {}

  private final Connection connection;
  private final RowLoader loader;
  private final KeyForms forms;
  private final SpellingNotes notes;
  private final int count;

  TriggeredKeys(OwnTables own, RowLoader loader, StoredKeys keys) throws SQLException {
    connection = own.connection();
    this.loader = loader;
    forms = loader.forms;
    notes = new SpellingNotes(own);
    count = keys.count();
    // With no statistics, the server would search the table from its start for each key.
    Sql.run(
        connection,
        """
        CREATE INDEX ON %s (reprise_turn); CREATE INDEX ON %1$s (reprise_key, reprise_turn);
        CREATE INDEX ON %1$s (reprise_name); ANALYZE %1$s (reprise_turn, reprise_key)\
        """
            .formatted(StoredKeys.TABLE));
  }

  /** The start of a message, which names the triggers. */
  static String blame(OwnTables own) throws SQLException {
    List<String> names =
        Sql.texts(
            own.connection(),
            "SELECT DISTINCT tgname FROM pg_trigger WHERE %s ORDER BY 1"
                .formatted(KeyForms.SEES_NEW_ROWS),
            own.table().oid(),
            own.table().oid());
    return "the trigger %s may change keys".formatted(String.join(" or ", names));
  }

  private static String hasRow(RowLoader loader) {
    return "(SELECT true FROM %s reprise_target WHERE %s LIMIT 1)"
        .formatted(loader.table.quoted(), loader.hasKeyOf("reprise_last"));
  }

  /** Whether the table has rows, but none with the key of one of these that meets the condition. */
  private static boolean lacksAKey(
      Connection connection, RowLoader loader, String rows, String condition) throws SQLException {
    return !Sql.texts(
            connection,
            "SELECT 1 FROM %s WHERE %s AND EXISTS (SELECT FROM %s) AND %s IS NULL LIMIT 1"
                .formatted(rows, condition, loader.table.quoted(), hasRow(loader)))
        .isEmpty();
  }

  /**
   * Whether one of these rows, just written, may have met another under a changed key. An upsert
   * with nothing to replace does not return such a row.
   */
  static boolean mayHaveMetARow(Connection connection, RowLoader loader, String rows)
      throws SQLException {
    return loader.fit.key().stream().anyMatch(TriggerText.of(connection, loader.table)::sets)
        && lacksAKey(connection, loader, rows, "NOT reprise_deleted");
  }

  /**
   * Whether one of these deletions finds no row, and may mean one that a trigger has given another
   * key. No load has shown what triggers did to others' rows.
   */
  static boolean mayMeanAnotherRow(Connection connection, RowLoader loader, String rows)
      throws SQLException {
    return loader.fit.key().stream().anyMatch(TriggerText.of(connection, loader.table)::rewrites)
        ? lacksAKey(connection, loader, rows, "reprise_deleted")
        : mayMeanATidiedRow(connection, loader, rows);
  }

  /** It would find one in another case or without its spaces, and a trigger mentions the column. */
  private static boolean mayMeanATidiedRow(Connection connection, RowLoader loader, String rows)
      throws SQLException {
    List<Column> key = loader.fit.key();
    String hasRow = hasRow(loader);
    for (Column text : key.stream().filter(it -> it.category().equals("S")).toList()) {
      String tidied =
          TIDYINGS.stream()
              .map(it ->
                  "(%s::%s)".formatted(it.formatted("reprise_last." + text.quoted()), text.type()))
              .collect(joining(", "));
      String others =
          key.stream()
              .filter(it -> !it.equals(text))
              .map(it -> ", reprise_last." + it.quoted())
              .collect(joining());
      if (!Sql.texts(
              connection,
              """
              SELECT 1 FROM %s WHERE reprise_deleted
                AND EXISTS (SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
                  WHERE %s AND strpos(lower(prosrc || encode(tgargs, 'escape')), lower(?)) > 0)
                AND CASE WHEN %s IS NULL THEN EXISTS (
                  SELECT FROM (SELECT tidy AS %s%s FROM (VALUES %s) forms (tidy)) reprise_last WHERE %3$s) END LIMIT 1\
              """
                  .formatted(rows, KeyForms.SEES_NEW_ROWS, hasRow, text.quoted(), others, tidied),
              loader.table.oid(),
              loader.table.oid(),
              text.name())
          .isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Runs each key's last upsert, and takes it back, since the deletions among them must be placed
   * first. One that the table refuses stays unknown.
   */
  void learnFromWrites() throws SQLException, IOException {
    // The rows pass one by one, and a setting carries each one's turn past the triggers.
    String upsert =
        loader.upsert(
                loader.columnsToTouch(),
                """
                (SELECT * FROM %s k WHERE reprise_turn >= ? AND reprise_turn < ? AND NOT reprise_deleted
                  AND (SELECT true FROM %1$s e WHERE e.reprise_key = k.reprise_key AND e.reprise_turn > k.reprise_turn
                    AND NOT e.reprise_deleted LIMIT 1) IS NULL
                  ORDER BY reprise_turn OFFSET 0) reprise_last
                WHERE set_config('reprise.turn', reprise_turn::text, true) IS NOT NULL\
                """
                    .formatted(StoredKeys.TABLE))
            + " RETURNING current_setting('reprise.turn')::int, "
            + forms.spellingIn("reprise_target");
    for (int first = 0; first < count; first += WRITTEN_AT_ONCE) {
      List<Answer> answers = new ArrayList<>();
      Sql.run(connection, "SAVEPOINT keys");
      RowErrors.passOver(
          connection,
          first,
          Math.min(count, first + WRITTEN_AT_ONCE),
          (from, to) ->
              answers.addAll(
                  Sql.query(
                      connection,
                      upsert,
                      row -> new Answer(row.getInt(1), row.getString(2)),
                      from,
                      to)));
      Sql.run(connection, "ROLLBACK TO keys; RELEASE keys");
      record(answers);
    }
  }

  /**
   * Throws if a row that is still unknown may have met another, which its upsert could not show.
   */
  void refuseUnseenWrites() throws SQLException {
    String unknown =
        "NOT reprise_deleted AND NOT EXISTS (SELECT FROM %s e WHERE e.reprise_key = reprise_last.reprise_key AND e.reprise_known)"
            .formatted(StoredKeys.TABLE);
    if (loader.columnsToTouch().isEmpty()
        && lacksAKey(connection, loader, StoredKeys.TABLE + " reprise_last", unknown)) {
      throw new SQLException(
          blame(notes.own())
              + ", and nothing shows which row a key names unless this user may update the key's"
              + " columns. Grant UPDATE on them, or give keys as the table stores them");
    }
  }

  /**
   * Places the rows that are still unknown, and returns the turns of the deletions that may miss
   * their rows.
   *
   * @param learnt more spellings, each with its stored one
   */
  BitSet place(Map<String, String> learnt) throws SQLException {
    var unplaced = new BitSet();
    for (int from = 0; from < count; from += PLACED_AT_ONCE) {
      List<Unknown> unknown =
          Sql.query(
              connection,
              """
              SELECT reprise_turn, %s, reprise_deleted, (SELECT true FROM %s e
                WHERE e.reprise_key = k.reprise_key AND e.reprise_turn > k.reprise_turn AND NOT e.reprise_deleted LIMIT 1) IS NULL
              FROM %2$s k WHERE reprise_turn >= ? AND reprise_turn < ? AND NOT reprise_known\
              """
                  .formatted(forms.givenSpelling(), StoredKeys.TABLE),
              row ->
                  new Unknown(
                      row.getInt(1), row.getString(2), row.getBoolean(3), row.getBoolean(4)),
              from,
              from + PLACED_AT_ONCE);
      var written = rowsOf(unknown.stream().map(Unknown::given).toArray(String[]::new));
      List<Answer> answers = new ArrayList<>();
      for (Unknown each : unknown) {
        Map<String, String> rows = written.getOrDefault(each.given, Map.of());
        if (learnt.containsKey(each.given)) {
          answers.add(new Answer(each.turn, learnt.get(each.given)));
        } else if (rows.size() == 1) {
          answers.add(new Answer(each.turn, rows.values().iterator().next()));
        } else if (each.deletes && (each.lasts || !rows.isEmpty())) {
          unplaced.set(each.turn);
        }
      }
      record(answers);
    }
    Sql.run(
        connection,
        "UPDATE %s k SET reprise_name = %s; ANALYZE %1$s (reprise_name)"
            .formatted(StoredKeys.TABLE, forms.nameIn("k")));
    return unplaced;
  }

  /**
   * For each spelling, the stored keys of the rows that it has written, by their names. A row with
   * no note was written as it is stored.
   */
  private Map<String, Map<String, String>> rowsOf(String[] spellings) throws SQLException {
    Map<String, Map<String, String>> found = new HashMap<>();
    if (spellings.length == 0) {
      return found;
    }
    Sql.query(
        connection,
        """
        SELECT given, stored, %s FROM (
          SELECT given, stored FROM (%s) noted UNION ALL
          SELECT %s, %s FROM %s k
          WHERE CASE WHEN reprise_known THEN true
            ELSE (SELECT %s IS NULL FROM %s reprise_target WHERE %s LIMIT 1) END) written
        WHERE given = ANY (?) OR stored = ANY (?)\
        """
            .formatted(
                forms.nameOf("stored"),
                notes.writers(),
                forms.givenSpelling(),
                forms.spellingIn("k"),
                StoredKeys.TABLE,
                notes.of(forms.nameIn("k")),
                loader.table.quoted(),
                loader.hasKeyOf("k")),
        row -> {
          String given = row.getString(1);
          String stored = row.getString(2);
          String name = row.getString(3);
          // A row's own key names it, unless a trigger might make more of that, as by a prefix.
          Stream.of(given, folded(given).equals(folded(stored)) ? stored : given)
              .forEach(it -> found.computeIfAbsent(it, _ -> new HashMap<>()).put(name, stored));
          return true;
        },
        spellings,
        spellings);
    return found;
  }

  private static String folded(String spelling) {
    return spelling.toLowerCase(Locale.ROOT).replace(" ", "").replace("\"", "");
  }

  private void record(List<Answer> answers) throws SQLException {
    if (!answers.isEmpty()) {
      Sql.update(
          connection,
          "UPDATE %s SET (%s, reprise_known) = (SELECT %s, true) FROM unnest(?::int[], ?::text[]) answers (reprise_number, reprise_found) WHERE reprise_turn = reprise_number"
              .formatted(
                  StoredKeys.TABLE,
                  Sql.each(loader.fit.key(), "%s", ", "),
                  forms.columnsOf("reprise_found")),
          answers.stream().mapToInt(Answer::turn).toArray(),
          answers.stream().map(Answer::stored).toArray(String[]::new));
    }
  }
}
