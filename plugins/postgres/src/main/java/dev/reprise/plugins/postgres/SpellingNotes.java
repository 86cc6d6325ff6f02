package dev.reprise.plugins.postgres;

import java.sql.Array;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain SpeltRow#note notes} on a table's rows, by the rows' {@linkplain KeyForms#nameIn
 * names}. They lie among the marks, so that they need no further rights. They are filed under no
 * table, with the table's name as their family, since a table's own marks are read whole.
 */
record SpellingNotes(OwnTables own) {
  /** The name of the note that rows whose keys triggers had changed may have gone with theirs. */
  private static final String FORGOTTEN = "forgotten keys";

  private String where() throws SQLException {
    return "table_name = '' AND family = " + Sql.literal(own.connection(), own.table().name());
  }

  private String marks() {
    return own.table().beside(OwnTables.MARKS);
  }

  boolean exist() throws SQLException {
    return !Sql.texts(
            own.connection(), "SELECT 1 FROM %s WHERE %s LIMIT 1".formatted(marks(), where()))
        .isEmpty();
  }

  /** SQL for the note on the row with a name, which is null if it has none. */
  String of(String name) throws SQLException {
    return exist()
        ? "(SELECT mark::text[] FROM %s WHERE %s AND writer = %s::text)"
            .formatted(marks(), where(), name)
        : "NULL::text[]";
  }

  /**
   * SQL for each spelling that has written a row, as {@code given}, with its {@code stored} one.
   */
  String writers() throws SQLException {
    return """
    SELECT writer AS name, given COLLATE "C" AS given, note[2] COLLATE "C" AS stored
    FROM (SELECT writer, mark::text[] AS note FROM %s WHERE %s OFFSET 0) notes, unnest(note[1:1] || note[3:]) given
    WHERE note[2] IS NOT NULL\
    """
        .formatted(marks(), where());
  }

  /** Whether triggers have made a key into one that the index takes for another. */
  boolean showChangedKeys(KeyForms forms) throws SQLException {
    return lackSomeKeys()
        || !Sql.texts(
                own.connection(),
                "SELECT 1 FROM (%s) writers WHERE CASE WHEN given <> stored THEN %s::text <> name END LIMIT 1"
                    .formatted(writers(), forms.nameOf("given")))
            .isEmpty();
  }

  /** Whether triggers have changed keys whose rows the notes do not show. */
  boolean lackSomeKeys() throws SQLException {
    return has(FORGOTTEN) || showUnforeseenKeys();
  }

  void noteForgottenKeys() throws SQLException {
    replace(Map.of(FORGOTTEN, List.of("forgotten")));
  }

  private boolean has(String name) throws SQLException {
    return !Sql.texts(
            own.connection(),
            "SELECT 1 FROM %s WHERE %s AND writer = ?".formatted(marks(), where()),
            name)
        .isEmpty();
  }

  static List<String> read(@Nullable Array note) throws SQLException {
    return note == null ? List.of() : List.of((String[]) note.getArray());
  }

  /** Whether the triggers, as they are now, have ever given one row different keys in two loads. */
  boolean showUnforeseenKeys() throws SQLException {
    return has(nameOfTriggers());
  }

  void noteUnforeseenKeys() throws SQLException {
    replace(Map.of(nameOfTriggers(), List.of("unforeseen")));
  }

  /**
   * It changes with their code, or if one moves to the table itself, but not with a new partition.
   */
  private String nameOfTriggers() throws SQLException {
    return Sql.texts(
            own.connection(),
            """
            SELECT concat('triggers ', md5(string_agg(said, ' ' ORDER BY said))) FROM (
              SELECT DISTINCT concat(tgrelid = ?::oid, prosrc) COLLATE "C" AS said
              FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE %s) each_one\
            """
                .formatted(KeyForms.SEES_NEW_ROWS),
            own.table().oid(),
            own.table().oid(),
            own.table().oid())
        .getFirst();
  }

  /** An empty note removes its row's. */
  void replace(Map<String, List<String>> notes) throws SQLException {
    String[] gone = names(notes, true);
    String[] kept = names(notes, false);
    if (gone.length > 0) {
      Sql.update(
          own.connection(),
          "DELETE FROM %s WHERE %s AND writer = ANY (?)".formatted(marks(), where()),
          (Object) gone);
    }
    if (kept.length > 0) {
      Sql.update(
          own.connection(),
          "INSERT INTO %s SELECT '', ?, * FROM unnest(?::text[], ?::text[]) ON CONFLICT (table_name, family, writer) DO UPDATE SET mark = excluded.mark"
              .formatted(marks()),
          own.table().name(),
          kept,
          notes.values().stream()
              .filter(it -> !it.isEmpty())
              .map(ValueText::textArray)
              .toArray(String[]::new));
    }
  }

  private static String[] names(Map<String, List<String>> notes, boolean empty) {
    return notes.keySet().stream()
        .filter(it -> List.of().equals(notes.get(it)) == empty)
        .toArray(String[]::new);
  }
}
