package dev.reprise.plugins.postgres;

import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.plugins.postgres.Spellings.Epoch;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Loads rows in batches of a bounded size, and finds those that the database refuses. */
final class RowBatches {
  private static final int ROWS_A_STATEMENT = 1_000_000;

  /** How much longer the server may be silent for each row of a statement. */
  private static final int MILLIS_A_ROW = 5;

  interface Refusal {
    void of(TableRow row, String reason) throws SQLException;
  }

  private final Connection connection;
  private final OwnTables own;
  private final RowLoader loader;
  private final SeenKeys seen;
  private final Refusal refusal;
  private boolean rewinds;

  RowBatches(OwnTables own, RowLoader loader, SeenKeys seen, Refusal refusal) throws SQLException {
    connection = own.connection();
    this.own = own;
    this.loader = loader;
    this.seen = seen;
    this.refusal = refusal;
    // A constraint that failed only at the commit would not say which row broke it.
    Sql.run(connection, "SET CONSTRAINTS ALL IMMEDIATE");
  }

  /** Rows stream through, and are held in memory only to find one that is refused. */
  void load(List<List<Sink.Part>> epochs) throws SQLException, IOException {
    int usual = connection.getNetworkTimeout();
    rewinds = epochs.getFirst().getFirst().rewinds();
    for (int to = 0; to < epochs.size(); ) {
      int from = to;
      long rows = 0;
      for (; to < epochs.size() && rows < ROWS_A_STATEMENT; to++) {
        rows += epochs.get(to).stream().mapToLong(Sink.Part::records).sum();
      }
      connection.setNetworkTimeout(
          Runnable::run,
          usual == 0 ? 0 : Math.clamp(usual + rows * MILLIS_A_ROW, 1, Integer.MAX_VALUE));
      List<Epoch> batch = epochs.subList(from, to).stream().map(Epoch::asGiven).toList();
      if (!loader.forms.triggered) {
        loadBatch(batch);
      } else if (seen.triggersChangeKeys(new SpellingNotes(own), loader.forms)
          || !loadIfTriggersKeepKeys(batch)) {
        loader.followsTriggers = true;
        loadBySpellings(batch);
        loader.followsTriggers = false;
        loader.metUnforeseenKey = false;
      }
    }
    connection.setNetworkTimeout(Runnable::run, usual);
  }

  /** The load itself shows whether they do. If not, it is rolled back. */
  private boolean loadIfTriggersKeepKeys(List<Epoch> batch) throws SQLException, IOException {
    Sql.run(connection, "SAVEPOINT triggers");
    loadBatch(batch);
    boolean kept = !loader.metUnforeseenKey;
    Sql.run(connection, kept ? "RELEASE triggers" : "ROLLBACK TO triggers; RELEASE triggers");
    loader.metUnforeseenKey = false;
    return kept;
  }

  private void loadBatch(List<Epoch> batch) throws SQLException, IOException {
    if (loader.forms.keepsAllAsGiven()) {
      load(batch, refusal);
    } else if (!loadIfKeptAsGiven(batch)) {
      loadBySpellings(batch);
    }
  }

  private void loadBySpellings(List<Epoch> batch) throws SQLException, IOException {
    var spellings = new Spellings(own, loader, batch, refusal);
    if (loader.followsTriggers) {
      seen.noteChangedKeys(spellings.sharing());
    }
    Set<String> refused = new HashSet<>();
    load(
        spellings.epochs(),
        (row, reason) -> {
          refusal.of(row, reason);
          refused.add(row.id());
        });
    spellings.finish(refused);
  }

  private void load(List<Epoch> batch, Refusal onRefusal) throws SQLException, IOException {
    // A load that has to be done again for its triggers need not find what is refused.
    if (loader.tryToLoad(lastRows(batch), true) != null
        && (loader.followsTriggers || !loader.metUnforeseenKey)) {
      for (Epoch epoch : batch) {
        new RowSieve(connection, loader, onRefusal, epoch, rewinds).load();
      }
    }
  }

  private static CopyWriter.Rows lastRows(List<Epoch> batch) {
    return receiver -> {
      for (Epoch epoch : batch) {
        epoch.last().readInto(receiver);
      }
    };
  }

  /** Spares the questions about spellings where a table might respell keys, but never has. */
  private boolean loadIfKeptAsGiven(List<Epoch> batch) throws SQLException, IOException {
    if (!loader.forms.areKnown() || new SpellingNotes(own).exist()) {
      return false;
    }
    Sql.run(connection, "SAVEPOINT as_given");
    boolean loaded = loadAsGiven(batch);
    Sql.run(connection, loaded ? "RELEASE as_given" : "ROLLBACK TO as_given; RELEASE as_given");
    return loaded;
  }

  /** If it returns false, what it has loaded must be rolled back. */
  private boolean loadAsGiven(List<Epoch> batch) throws SQLException, IOException {
    boolean[] kept = {true};
    CopyWriter.Rows watched =
        receiver ->
            lastRows(batch)
                .readInto(row -> {
                  kept[0] = kept[0] && loader.forms.keepsAsGiven(row);
                  if (kept[0]) {
                    receiver.accept(row);
                  }
                });
    return loader.tryToLoad(watched, true) == null && kept[0];
  }
}
