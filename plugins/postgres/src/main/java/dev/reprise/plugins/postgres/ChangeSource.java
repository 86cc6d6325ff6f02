package dev.reprise.plugins.postgres;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Source;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Two partitions: a table's rows, and once those have committed, its changes. See {@link
 * ChangePosition}.
 */
final class ChangeSource implements Source {
  private static final String ROWS = "rows";
  private static final String CHANGES = "changes";
  private static final Duration RETRY = Duration.ofSeconds(1);
  private static final Map<String, String> FOR_REPLICATION =
      Map.of(
          "replication", "database", "preferQueryMode", "simple", "assumeMinServerVersion", "14");

  private final TableUrl url;
  private final ReplicationSlot slot;
  private final boolean copies;
  private final ChangeLog.Ignored ignored;
  private final AtomicLong committed = new AtomicLong();
  private volatile @Nullable String holdUp;
  private final List<Thread> reading = new ArrayList<>();

  /** Where the rows ended, and so where the changes begin. */
  private final CompletableFuture<ChangePosition> handOver = new CompletableFuture<>();

  ChangeSource(Address address) {
    url = new TableUrl(address, "slot", "publication", "snapshot", "truncate", "altered");
    slot = ReplicationSlot.of(address);
    slot.checkNames();
    copies = url.oneOf("snapshot", "true", "false").equals("true");
    ignored =
        new ChangeLog.Ignored(
            url.oneOf("truncate", "stop", "ignore").equals("ignore"),
            url.oneOf("altered", "stop", "ignore").equals("ignore"));
  }

  /** Each value must have one text in the rows and in the log, or a retraction would not match. */
  static Connection connect(TableUrl url, Map<String, String> more) throws SQLException {
    Map<String, String> all = new HashMap<>(more);
    all.putAll(Map.of("binaryTransfer", "false", "targetServerType", "primary"));
    Connection connection = url.connect(all);
    try {
      Sql.run(
          connection,
          """
          SET timezone = 'UTC'; SET bytea_output = hex; SET intervalstyle = iso_8601;
          SET extra_float_digits = 1; SET row_security = off; SET synchronous_commit = local;
          SET statement_timeout = 0; SET idle_in_transaction_session_timeout = 0\
          """);
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
    return connection;
  }

  @Override
  public boolean bounded() {
    return false;
  }

  /** The slot is made later, since a pipeline that is refused would leave it holding the log. */
  @Override
  public List<Partition> plan() throws IOException {
    try (Connection connection = connect(url, Map.of())) {
      PostgresTable table = PostgresTable.read(connection, url.table).stored();
      var _ = PrimaryKey.of(connection, table);
      Sql.run(connection, "TABLE " + table.quoted() + " LIMIT 0");
      slot.check(connection, table);
      connect(url, FOR_REPLICATION).close();
    } catch (SQLException e) {
      throw url.failure(e);
    }
    return Stream.of(ROWS, CHANGES)
        .map(it -> new Partition(it, Cursor.START, Long.MAX_VALUE))
        .toList();
  }

  /** Its state is the last cursor of the rows, once they have all been read. */
  @Override
  public Coordinator coordinator() {
    return new Coordinator() {
      @Override
      public String advance(String state, Map<String, Cursor> cursors) {
        Cursor rows = cursors.getOrDefault(ROWS, Cursor.START);
        return ChangePosition.of(rows).copying() ? state : rows.offset() + " " + rows.note();
      }

      @Override
      public boolean isLoaded(String state) {
        return !state.isEmpty();
      }

      @Override
      public void committed(String state) {
        if (isLoaded(state)) {
          String[] parts = state.split(" ", 2);
          handOver.complete(ChangePosition.of(new Cursor(Long.parseLong(parts[0]), parts[1])));
        }
      }
    };
  }

  @Override
  public Reader open(Partition partition, Cursor from) {
    var queue = new ChangeQueue(ChangePosition.of(from), partition.name().equals(ROWS));
    reading.add(
        Thread.ofVirtual()
            .name(partition.name() + " of " + url.table)
            .start(() -> keepReading(queue)));
    return queue;
  }

  /** A server that is away holds up this input, and does not fail the pipeline. */
  private void keepReading(ChangeQueue queue) {
    try {
      if (!queue.ofRows && queue.end().isStart()) {
        ChangePosition start = handOver.get();
        queue.offer(new byte[0], () -> start);
      }
      while (!queue.ofRows || queue.end().copying()) {
        try (Connection control = connect(url, Map.of())) {
          if (!queue.end().isStart()) {
            var _ =
                queue
                    .end()
                    .table()
                    .followedBy(TableVersion.read(control, url.table), ignored.alterations());
          }
          PostgresTable table = PostgresTable.read(control, url.table);
          slot.publish(control, table, queue.end().isStart());
          if (queue.ofRows) {
            readRows(control, table, queue);
          } else {
            readLog(control, table, queue);
          }
        } catch (SQLException e) {
          queue.caughtUpAt = Instant.MIN;
          holdUp = url.failure(e).getMessage();
          Thread.sleep(RETRY);
        }
      }
    } catch (Throwable e) {
      queue.failure = e;
    }
  }

  private void readRows(Connection control, PostgresTable table, ChangeQueue queue)
      throws SQLException, InterruptedException {
    if (queue.end().isStart()) {
      var start =
          ChangePosition.first(
              copies, slot.create(control), TableVersion.read(control, table.quoted()));
      awaitOpenTransactions(control);
      queue.offer(new byte[0], () -> start);
    }
    if (queue.end().copying()) {
      checkHistory(control, queue.end());
      holdUp = null;
      new TableSnapshot(url, control, table, PrimaryKey.of(control, table), queue).run();
    }
    holdUp = null;
  }

  private void readLog(Connection control, PostgresTable table, ChangeQueue queue)
      throws SQLException, InterruptedException {
    PrimaryKey key = PrimaryKey.of(control, table);
    checkHistory(control, queue.end());
    try (Connection replication = connect(url, FOR_REPLICATION)) {
      var stream = slot.stream(replication, control);
      // Only now can nobody else move it.
      slot.checkHolds(control, queue.end());
      holdUp = null;
      new ChangeLog(stream, slot, control, table, key, queue, committed, ignored).run();
    }
  }

  /**
   * Refuses a server that lacks anything that was read. This takes a pass of its own over the log,
   * since changes that are yet to be given may come before a snapshot's landmark. The answer holds
   * while {@code control} lasts, as no connection survives a restore.
   */
  private void checkHistory(Connection control, ChangePosition read)
      throws SQLException, InterruptedException {
    slot.checkHolds(control, read);
    if (!slot.hasPassed(control, read.last())) {
      try (Connection replication = connect(url, FOR_REPLICATION)) {
        var stream = slot.stream(replication, control);
        // An earlier reader may have moved it meanwhile.
        if (!slot.hasPassed(control, read.last())) {
          slot.checkShows(stream, control, read.last());
        }
      }
    }
  }

  /**
   * A commit is in the log before snapshots have it, and one may lie just before the slot's start.
   */
  private void awaitOpenTransactions(Connection control) throws SQLException, InterruptedException {
    String newest = Sql.texts(control, "SELECT pg_current_xact_id()").getFirst();
    for (int tries = 0;
        Sql.texts(
                control, "SELECT 1 WHERE pg_snapshot_xmin(pg_current_snapshot()) > ?::xid8", newest)
            .isEmpty();
        tries++) {
      holdUp = tries < 100 ? null : "it waits for the database's open transactions to end";
      Thread.sleep(100);
    }
  }

  @Override
  public Optional<String> holdUp() {
    return Optional.ofNullable(holdUp);
  }

  @Override
  public void committed(Map<String, Cursor> cursors) {
    committed.accumulateAndGet(cursors.getOrDefault(CHANGES, Cursor.START).offset(), Math::max);
  }

  /** Interrupting a virtual thread also ends its wait for the network. */
  @Override
  public void close() {
    reading.forEach(Thread::interrupt);
  }
}
