package dev.reprise.plugins.postgres;

import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Loads rows in batches of a bounded size, and finds those that the database refuses. */
final class RowBatches {
  private static final int ROWS_A_STATEMENT = 1_000_000;

  /** How much longer the server may be silent for each row of a statement. */
  private static final int MILLIS_A_ROW = 5;

  interface Refusal {
    void of(TableRow row, String reason) throws SQLException;
  }

  private final Connection connection;
  private final RowLoader loader;
  private final Refusal refusal;

  RowBatches(Connection connection, RowLoader loader, Refusal refusal) throws SQLException {
    this.connection = connection;
    this.loader = loader;
    this.refusal = refusal;
    // A constraint that failed only at the commit would not say which row broke it.
    Sql.run(connection, "SET CONSTRAINTS ALL IMMEDIATE");
  }

  /** Rows stream through, and are held in memory only to find one that is refused. */
  void load(List<List<Sink.Part>> epochs) throws SQLException, IOException {
    int usual = connection.getNetworkTimeout();
    for (int to = 0; to < epochs.size(); ) {
      int from = to;
      long rows = 0;
      for (; to < epochs.size() && rows < ROWS_A_STATEMENT; to++) {
        rows += epochs.get(to).stream().mapToLong(Sink.Part::records).sum();
      }
      connection.setNetworkTimeout(
          Runnable::run,
          usual == 0 ? 0 : Math.clamp(usual + rows * MILLIS_A_ROW, 1, Integer.MAX_VALUE));
      List<List<Sink.Part>> batch = epochs.subList(from, to);
      SQLException refused =
          loader.tryToLoad(
              receiver -> {
                for (List<Sink.Part> epoch : batch) {
                  for (Sink.Part part : epoch) {
                    part.readLastRows(receiver);
                  }
                }
              },
              true);
      if (refused != null) {
        for (List<Sink.Part> epoch : batch) {
          new RowSieve(connection, loader, refusal, epoch).load();
        }
      }
    }
    connection.setNetworkTimeout(Runnable::run, usual);
  }
}
