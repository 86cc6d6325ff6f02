package dev.reprise.plugins.postgres;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Source;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.SecureRandom;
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
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Two partitions: a table's rows, and once those have committed, its changes. See {@link
 * ChangePosition}.
 */
final class ChangeSource implements Source {
  private static final String ROWS = "rows";
  private static final String CHANGES = "changes";
  private static final Duration RETRY = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final String CANNOT_BEGIN =
      "the server gives no changes until the transactions that are open have ended, so an input"
          + " with snapshot=false can't begin yet. Their sessions have a backend_xid in"
          + " pg_stat_activity";
  private static final Map<String, String> FOR_REPLICATION =
      Map.of(
          "replication", "database", "preferQueryMode", "simple", "assumeMinServerVersion", "14");

  private final TableUrl url;
  private final ReplicationSlot slot;
  private final String input;
  private final boolean copies;
  private final TableWatch watch;
  private final Duration patience;
  private final AtomicLong committed = new AtomicLong();
  private ExpectedColumns expected = new ExpectedColumns(List.of());
  private boolean carriesOn;
  private volatile @Nullable String holdUp;
  private final List<Thread> reading = new ArrayList<>();
  private final List<ChangeQueue> queues = new ArrayList<>();

  /** Where the rows ended, and so where the changes begin. */
  private final CompletableFuture<ChangePosition> handOver = new CompletableFuture<>();

  ChangeSource(Address address) {
    this(address, PATIENCE);
  }

  /** {@code patience} is how long open transactions may hold it up before it says so. */
  ChangeSource(Address address, Duration patience) {
    this.patience = patience;
    url =
        new TableUrl(address, "slot", "publication", "snapshot", "truncate", "altered", "slot-at");
    input = address.toString();
    slot = ReplicationSlot.of(address);
    slot.checkNames();
    copies = url.oneOf("snapshot", "true", "false").equals("true");
    watch =
        new TableWatch(
            url.table,
            slot.publication(),
            url.oneOf("truncate", "stop", "ignore").equals("ignore"),
            url.oneOf("altered", "stop", "ignore").equals("ignore"));
  }

  /** Each value must have one text in the rows and in the log, or a retraction would not match. */
  static Connection connect(TableUrl url, Map<String, String> more) throws SQLException {
    Map<String, String> all = new HashMap<>(more);
    all.putAll(Map.of("binaryTransfer", "false", "targetServerType", "primary"));
    return url.connect(
        all,
        """
        SET timezone = 'UTC'; SET bytea_output = hex; SET intervalstyle = iso_8601;
        SET extra_float_digits = 1; SET row_security = off; SET synchronous_commit = local;
        SET statement_timeout = 0; SET idle_in_transaction_session_timeout = 0;
        SET lock_timeout = '20s'; SET jit = off\
        """);
  }

  @Override
  public boolean bounded() {
    return false;
  }

  @Override
  public void expect(List<String> columns) {
    expected = new ExpectedColumns(columns);
  }

  @Override
  public void carryOn() {
    carriesOn = true;
  }

  private ChangePosition startAt(ChangePosition stored) {
    return carriesOn ? stored : watch.atFirstEpoch(stored);
  }

  /** The slot is made later, since a pipeline that is refused would leave it holding the log. */
  @Override
  public List<Partition> plan() throws IOException {
    try (Connection connection = connect(url, Map.of())) {
      PostgresTable table = PostgresTable.read(connection, url.table).stored();
      PrimaryKey key = PrimaryKey.of(connection, table);
      if (copies) {
        key.refuseIfGenerated(table);
      }
      Sql.run(connection, "TABLE " + table.quoted() + " LIMIT 0");
      expected.check(table);
      slot.check(connection, table);
      var _ = watch.first(connection);
      connect(url, FOR_REPLICATION).close();
      if (!copies && !OpenTransactions.now(connection).endWithin(patience)) {
        throw new IllegalArgumentException(CANNOT_BEGIN);
      }
    } catch (SQLException e) {
      throw url.failure(e);
    } catch (InterruptedException _) {
      throw interrupted();
    }
    // A cursor with no note is at the start, whatever its offset. This one's is the slot's owner.
    var start = new Cursor(new SecureRandom().nextInt(1, Integer.MAX_VALUE), "");
    return List.of(
        new Partition(ROWS, start, Long.MAX_VALUE),
        new Partition(CHANGES, Cursor.START, Long.MAX_VALUE));
  }

  /** A task may be making the slot or the publication too, and then one of the two fails. */
  @Override
  public void begin(List<Partition> planned) throws IOException {
    SlotOrigin origin = originOf(planned.getFirst());
    Thread maker = Thread.ofVirtual().start(() -> keepMaking(origin));
    reading.add(maker);
    awaitEnd(maker);
  }

  private void keepMaking(SlotOrigin origin) {
    while (!Thread.currentThread().isInterrupted()) {
      try (Connection control = connect(url, Map.of())) {
        slot.publish(control, PostgresTable.read(control, url.table), true);
        if (!origin.isMade(control)) {
          var _ = origin.create(control);
        }
        return;
      } catch (SQLException | IllegalArgumentException e) {
        holdUp = e.getMessage();
        LockSupport.parkNanos(RETRY.toNanos() / 10);
      }
    }
  }

  /** Release 0.5.0 drew no number for an input, so its name stands for one. */
  private SlotOrigin originOf(Partition rows) {
    long drawn = rows.start().offset();
    return new SlotOrigin(slot, drawn != 0 ? drawn : input.hashCode(), url.option("slot-at"));
  }

  private static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException();
  }

  /** Its state is the last cursor of the rows, once they have all been read. */
  @Override
  public Coordinator coordinator() {
    return new Coordinator() {
      private boolean sawRows;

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
          var end = ChangePosition.of(new Cursor(Long.parseLong(parts[0]), parts[1]));
          // If this version has read rows, it has had its excuse for them.
          handOver.complete(sawRows ? end : startAt(end));
        } else {
          sawRows = true;
        }
      }
    };
  }

  @Override
  public Reader open(Partition partition, Cursor from) throws IOException {
    var queue = new ChangeQueue(startAt(ChangePosition.of(from)), partition.name().equals(ROWS));
    queues.add(queue);
    var origin = originOf(partition);
    Thread thread =
        Thread.ofVirtual()
            .name(partition.name() + " of " + url.table)
            .start(() -> keepReading(queue, origin));
    reading.add(thread);
    if (queue.ofRows && !copies) {
      awaitEnd(thread);
      queue.checkFailure();
    }
    return queue;
  }

  /**
   * With no snapshot, a change from before the slot is lost. So no epoch ends without the slot, and
   * the reader of the rows ends as soon as it has that.
   */
  private void awaitEnd(Thread reader) throws IOException {
    try {
      if (!reader.join(patience)) {
        throw new IOException(holdUp().orElse(CANNOT_BEGIN));
      }
    } catch (InterruptedException _) {
      throw interrupted();
    }
  }

  /** A server that is away holds up this input, and does not fail the pipeline. */
  private void keepReading(ChangeQueue queue, SlotOrigin origin) {
    try {
      if (!queue.ofRows && queue.end().isStart()) {
        ChangePosition start = handOver.get();
        queue.offer(new byte[0], () -> start);
      }
      while (!queue.ofRows || queue.end().copying()) {
        try (Connection control = connect(url, Map.of())) {
          if (!queue.end().isStart()) {
            ChangePosition now = watch.follow(control, queue.end());
            while (!now.equals(queue.end()) && !queue.offer(new byte[0], () -> now)) {}
          }
          PostgresTable table = PostgresTable.read(control, url.table);
          expected.check(table);
          slot.publish(control, table, queue.end().isStart());
          if (queue.end().isStart()) {
            begin(control, origin, queue);
          } else if (queue.ofRows) {
            checkHistory(control, queue.end());
            holdUp = null;
            new TableSnapshot(url, control, watch, queue).run(table.quoted());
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

  private void begin(Connection control, SlotOrigin origin, ChangeQueue queue)
      throws SQLException, InterruptedException {
    var start = ChangePosition.first(copies, takeSlot(control, origin), watch.first(control));
    if (copies) {
      // A commit is in the log before snapshots have it, and one may lie just before the slot.
      for (var open = OpenTransactions.now(control); !open.endWithin(patience); ) {
        holdUp = "it waits for the database's open transactions to end";
      }
    }
    queue.offer(new byte[0], () -> start);
    holdUp = null;
  }

  private long takeSlot(Connection control, SlotOrigin origin)
      throws SQLException, InterruptedException {
    if (!origin.isMade(control)) {
      return origin.create(control);
    }
    try (Connection replication = connect(url, FOR_REPLICATION)) {
      return origin.checkUnused(new SlotStream(slot, replication, control), control);
    }
  }

  private void readLog(Connection control, PostgresTable table, ChangeQueue queue)
      throws SQLException, InterruptedException {
    PrimaryKey key = PrimaryKey.of(control, table);
    checkHistory(control, queue.end());
    long done;
    try (Connection replication = connect(url, FOR_REPLICATION)) {
      var stream = new SlotStream(slot, replication, control);
      // Only now can nobody else move it.
      slot.checkHolds(control, queue.end());
      holdUp = null;
      done = new ChangeLog(stream, control, table, key, queue, committed, watch, expected).run();
    }
    slot.advance(control, done);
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
        var stream = new SlotStream(slot, replication, control);
        // An earlier reader may have moved it meanwhile.
        if (!slot.hasPassed(control, read.last())) {
          slot.checkShows(stream, read.last());
        }
      }
    }
  }

  /** Refuses a slot that lacks changes which follow these cursors. */
  void checkSlot(Map<String, Cursor> cursors) throws IOException {
    ChangePosition read = positionIn(cursors);
    if (!read.isStart()) {
      try (Connection connection = connect(url, Map.of())) {
        slot.checkHolds(connection, read);
      } catch (SQLException e) {
        throw url.failure(e);
      }
    }
  }

  private static ChangePosition positionIn(Map<String, Cursor> cursors) {
    var changes = ChangePosition.of(cursors.getOrDefault(CHANGES, Cursor.START));
    return changes.isStart()
        ? ChangePosition.of(cursors.getOrDefault(ROWS, Cursor.START))
        : changes;
  }

  boolean dropSlotLeftAt(Map<String, Cursor> cursors) throws IOException {
    try (Connection connection = connect(url, Map.of())) {
      return slot.dropIfLeftAt(connection, positionIn(cursors).lsn());
    } catch (SQLException e) {
      throw url.failure(e);
    }
  }

  void dropSlot() throws IOException {
    try (Connection connection = connect(url, Map.of())) {
      slot.drop(connection);
    } catch (SQLException e) {
      throw url.failure(e);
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
  public void close() throws IOException {
    reading.forEach(Thread::interrupt);
    for (ChangeQueue queue : queues) {
      queue.close();
    }
  }
}
