package dev.reprise.plugins.postgres;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.plugins.postgres.SpeltRow.Spelling;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rule of {@link SpeltRow} to some epochs' rows. A loader gets them with one key for
 * each row of the table, and without the deletions that take no effect.
 */
final class Spellings {
  /** The rows whose keys have, or have had, another spelling than the table's. */
  private static final String ODD = "pg_temp.reprise_odd";

  private static final int AT_ONCE = 2_000;

  /** An epoch's rows as a loader should get them. */
  record Epoch(CopyWriter.Rows all, CopyWriter.Rows last) {
    static Epoch asGiven(List<Sink.Part> parts) {
      return new Epoch(
          receiver -> {
            for (Sink.Part part : parts) {
              part.readRows(receiver);
            }
          },
          receiver -> {
            for (Sink.Part part : parts) {
              part.readLastRows(receiver);
            }
          });
    }
  }

  private record Change(int turn, String id, String key, boolean deletes, Spelling spelling) {}

  /** Follows one row of the table at a time. */
  private interface Follower {
    void take(SpeltRow row, Change change);

    void end(String name, SpeltRow row, List<String> note) throws SQLException, IOException;
  }

  private final OwnTables own;
  private final Connection connection;
  private final RowLoader loader;
  private final SpellingNotes notes;
  private final List<Epoch> epochs = new ArrayList<>();

  /** The turns of the deletions that take no effect. */
  private final BitSet idle = new BitSet();

  /** By their digests, the keys that share a row, each with the one that stands for it. */
  private final Map<String, String> shared = new HashMap<>();

  /** The id of a deletion that is its key's last change, and whose row the table did not have. */
  private final Optional<String> missing;

  Spellings(OwnTables own, RowLoader loader, List<Epoch> given, RowBatches.Refusal refusal)
      throws SQLException, IOException {
    this.own = own;
    connection = own.connection();
    this.loader = loader;
    notes = new SpellingNotes(own);
    var keys = new StoredKeys(connection, loader);
    List<Integer> starts = new ArrayList<>();
    for (Epoch epoch : given) {
      starts.add(keys.count());
      epoch.all.readInto(keys::add);
    }
    keys.finish();
    if (loader.followsTriggers) {
      followTriggers(new TriggeredKeys(own, loader, keys), given, refusal);
    }
    missing = loader.followsTriggers ? findMissing() : Optional.empty();
    findOdd();
    plan();
    nameShared(given);
    for (int i = 0; i < given.size(); i++) {
      epochs.add(
          idle.isEmpty() && shared.isEmpty() ? given.get(i) : settled(given.get(i), starts.get(i)));
    }
  }

  List<Epoch> epochs() {
    return epochs;
  }

  /** Refuses the deletions that may miss their rows. */
  private void followTriggers(TriggeredKeys keys, List<Epoch> given, RowBatches.Refusal refusal)
      throws SQLException, IOException {
    keys.learnFromWrites();
    idle.or(keys.place(Map.of()));
    keys.refuseUnseenWrites();
    List<TableRow> unplaced = new ArrayList<>();
    int[] turn = {0};
    for (Epoch epoch : idle.isEmpty() ? List.<Epoch>of() : given) {
      epoch.all.readInto(row -> {
        if (idle.get(turn[0]++)) {
          unplaced.add(row);
        }
      });
    }
    String reason = unplaced.isEmpty() ? "" : doubt();
    for (TableRow deletion : unplaced) {
      refusal.of(deletion, reason);
    }
    Sql.update(
        connection,
        "DELETE FROM %s WHERE reprise_turn = ANY (?)".formatted(StoredKeys.TABLE),
        (Object) idle.stream().toArray());
  }

  private String doubt() throws SQLException {
    return TriggeredKeys.blame(own)
        + ", and nothing shows which row this deletion names; if it has one, delete that yourself";
  }

  /** The spellings that share a row with another key, each with its stored one. */
  Map<String, String> sharing() throws SQLException {
    Map<String, String> found = new HashMap<>();
    if (!shared.isEmpty()) {
      Sql.query(
              connection,
              "SELECT DISTINCT given, stored FROM %s WHERE key = ANY (?)".formatted(ODD),
              row -> Map.entry(row.getString(1), row.getString(2)),
              (Object) shared.keySet().toArray(String[]::new))
          .forEach(it -> found.put(it.getKey(), it.getValue()));
    }
    return found;
  }

  private Optional<String> findMissing() throws SQLException {
    return Sql.texts(
            connection,
            """
            SELECT reprise_record FROM %s k WHERE reprise_deleted
              AND NOT EXISTS (SELECT FROM %1$s e WHERE e.reprise_key = k.reprise_key AND e.reprise_turn > k.reprise_turn)
              AND NOT EXISTS (SELECT FROM %s reprise_target WHERE %s) LIMIT 1\
            """
                .formatted(StoredKeys.TABLE, loader.table.quoted(), loader.hasKeyOf("k")))
        .stream()
        .findFirst();
  }

  private void findOdd() throws SQLException {
    KeyForms forms = loader.forms;
    Sql.run(
        connection,
        """
        CREATE TEMP TABLE %s ON COMMIT DROP AS SELECT * FROM (
          SELECT *, bool_and(given = stored AND coalesce(held, given) = given AND note IS NULL) OVER alike
            AND min(key) OVER alike = max(key) OVER alike AS plain
          FROM (SELECT *, %s AS note FROM (
            SELECT %s AS name, reprise_turn AS turn, reprise_record AS id, reprise_key::text COLLATE "C" AS key,
              reprise_deleted AS deletes, %s AS given, %s AS stored,
              (SELECT %s FROM %s reprise_target WHERE %s) AS held
            FROM %s k OFFSET 0) named OFFSET 0) noted
          WINDOW alike AS (PARTITION BY name)) judged
        WHERE NOT plain\
        """
            .formatted(
                ODD,
                notes.of("name"),
                forms.nameIn("k"),
                forms.givenSpelling(),
                forms.spellingIn("k"),
                forms.spellingIn("reprise_target"),
                loader.table.quoted(),
                loader.hasKeyOf("k"),
                StoredKeys.TABLE));
  }

  private void plan() throws SQLException, IOException {
    follow(
        new Follower() {
          private @Nullable String usual;

          @Override
          public void take(SpeltRow row, Change change) {
            if (usual == null) {
              usual = change.key;
            } else if (!usual.equals(change.key)) {
              shared.put(usual, usual);
              shared.put(change.key, usual);
            }
            if (change.deletes) {
              idle.set(change.turn, !row.delete(change.spelling));
            } else {
              row.write(change.spelling);
            }
          }

          @Override
          public void end(String name, SpeltRow row, List<String> note) {
            usual = null;
          }
        });
  }

  /** Of the keys that share a row, the first in the epochs stands for all. */
  private void nameShared(List<Epoch> given) throws IOException {
    Map<String, String> texts = new HashMap<>();
    for (Epoch epoch : shared.isEmpty() ? List.<Epoch>of() : given) {
      epoch.all.readInto(row -> {
        String digest = StoredKeys.digest(row.key());
        if (digest.equals(shared.get(digest))) {
          texts.put(digest, requireNonNull(row.key()));
        }
      });
    }
    shared.replaceAll((_, usual) -> requireNonNull(texts.get(usual)));
  }

  private Epoch settled(Epoch given, int start) {
    CopyWriter.Rows rows =
        receiver -> {
          int[] turn = {start};
          given.all.readInto(row -> {
            if (!idle.get(turn[0]++)) {
              String usual = shared.isEmpty() ? null : shared.get(StoredKeys.digest(row.key()));
              receiver.accept(
                  usual == null ? row : new TableRow(row.change(), row.id(), usual, row.values()));
            }
          });
        };
    return new Epoch(rows, rows);
  }

  /** Notes who has written each row, now that all are loaded but those with these ids. */
  void finish(Set<String> refused) throws SQLException, IOException {
    if (loader.followsTriggers) {
      noteWhatTriggersHide();
    }
    Map<String, List<String>> changed = new HashMap<>();
    List<String> respelt = new ArrayList<>();
    follow(
        new Follower() {
          @Override
          public void take(SpeltRow row, Change change) {
            if (refused.contains(change.id) || (change.deletes && isKept(row, change))) {
              return;
            } else if (change.deletes) {
              var _ = row.delete(change.spelling);
            } else {
              row.write(change.spelling);
            }
          }

          // The write that was to make this deletion idle may have been refused.
          private boolean isKept(SpeltRow row, Change deletion) {
            return idle.get(deletion.turn) && !row.hasOverwritten(deletion.spelling);
          }

          @Override
          public void end(String name, SpeltRow row, List<String> note)
              throws SQLException, IOException {
            if (!row.note().equals(note)) {
              changed.put(name, row.note());
            }
            if (row.respelt() != null) {
              respelt.add(requireNonNull(row.respelt()));
            }
            if (changed.size() + respelt.size() >= AT_ONCE) {
              save(changed, respelt);
            }
          }
        });
    save(changed, respelt);
    Sql.run(connection, "DROP TABLE %s, %s".formatted(ODD, StoredKeys.TABLE));
  }

  private void noteWhatTriggersHide() throws SQLException {
    if (loader.metUnforeseenKey) {
      notes.noteUnforeseenKeys();
    }
    if (missing.isPresent() && notes.showUnforeseenKeys()) {
      throw new SQLException(
          "%s, and not always in one way, so nothing shows which row the deletion %s names. Have it make each key from the row's values alone, or leave keys as they are"
              .formatted(TriggeredKeys.blame(own), missing.get()));
    }
    // A row's note goes with it.
    if (!Sql.texts(
            connection,
            """
            SELECT 1 FROM %s GROUP BY name
            HAVING bool_or(deletes) AND bool_or(note IS NOT NULL OR %s <> name) LIMIT 1\
            """
                .formatted(ODD, loader.forms.nameOf("given")))
        .isEmpty()) {
      notes.noteForgottenKeys();
    }
  }

  private void save(Map<String, List<String>> changed, List<String> respelt)
      throws SQLException, IOException {
    notes.replace(changed);
    loader.respell(respelt);
    changed.clear();
    respelt.clear();
  }

  private void follow(Follower follower) throws SQLException, IOException {
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(AT_ONCE);
      ResultSet rows = statement.executeQuery("SELECT * FROM " + ODD + " ORDER BY name, turn");
      for (boolean more = rows.next(); more; ) {
        String name = rows.getString("name");
        List<String> note = SpellingNotes.read(rows.getArray("note"));
        var row = new SpeltRow(rows.getString("held"), note);
        for (; more && rows.getString("name").equals(name); more = rows.next()) {
          follower.take(
              row,
              new Change(
                  rows.getInt("turn"),
                  rows.getString("id"),
                  rows.getString("key"),
                  rows.getBoolean("deletes"),
                  new Spelling(rows.getString("given"), rows.getString("stored"))));
        }
        follower.end(name, row, note);
      }
    }
  }
}
