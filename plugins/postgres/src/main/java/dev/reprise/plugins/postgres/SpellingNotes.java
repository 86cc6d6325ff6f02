package dev.reprise.plugins.postgres;

import java.sql.Array;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain SpeltRow#note notes} on a table's rows, by the rows' {@linkplain KeyForms#nameIn
 * names}. They lie among the marks, so that they need no further rights. They are filed under no
 * table, with the table's name as their family, since a table's own marks are read whole.
 */
record SpellingNotes(OwnTables own) {
  static final String UNFORESEEN =
      "its triggers change keys in another way than they do in a trial";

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

  /** Finds one of these spellings that was the last to write a row which the table still has. */
  Optional<String> findWriter(Set<String> spellings, RowLoader loader) throws SQLException {
    if (spellings.isEmpty()) {
      return Optional.empty();
    }
    return Sql.texts(
            own.connection(),
            """
            SELECT reprise_note[1] FROM (SELECT mark::text[] AS reprise_note FROM %s WHERE %s OFFSET 0) notes
            WHERE CASE WHEN reprise_note[1] = ANY (?) THEN EXISTS (
              SELECT FROM %s reprise_target, (SELECT %s) k WHERE %s) END LIMIT 1\
            """
                .formatted(
                    marks(),
                    where(),
                    loader.table.quoted(),
                    loader.forms.columnsOf("reprise_note[2]"),
                    loader.hasKeyOf("k")),
            (Object) spellings.toArray(String[]::new))
        .stream()
        .findFirst();
  }

  static List<String> read(@Nullable Array note) throws SQLException {
    return note == null ? List.of() : List.of((String[]) note.getArray());
  }

  /**
   * Whether the triggers, as they are now, have ever given a row a key that their trial did not
   * foresee.
   */
  boolean showUnforeseenKeys() throws SQLException {
    return !Sql.texts(
            own.connection(),
            "SELECT 1 FROM %s WHERE %s AND writer = ?".formatted(marks(), where()),
            nameOfTriggers())
        .isEmpty();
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
