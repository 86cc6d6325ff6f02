package dev.reprise.plugins.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.plugins.postgres.ChangePosition.Stretch;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one table's changes from a stream of {@code pgoutput}'s messages, version 1. */
final class ChangeLog {
  private static final long MILLIS_BEFORE_2000 = 946_684_800_000L;
  private static final Duration PULSE = Duration.ofMillis(500);
  private static final Duration BETWEEN_MOVES = Duration.ofSeconds(5);

  private final SlotStream stream;
  private final Connection control;
  private final PostgresTable table;
  private final PrimaryKey key;
  private final ChangeQueue queue;
  private final AtomicLong committed;
  private final TableWatch watch;
  private final ExpectedColumns expected;
  private ChangePosition position;
  private @Nullable ChangeJson json;
  private @Nullable LoggedColumns logged;

  private boolean inTransaction;
  private Landmark commit;

  /** The stream starts where the slot is, and agrees with what was read up to here. */
  private long compared;

  /** The catalog has been looked at since every commit before this place. */
  private long watched;

  /** Whether this transaction is from before the position. */
  private boolean repeated;

  private long changes;

  /** Whether the last message had this table's columns. */
  private boolean describedOurs;

  /** Whether each stretch's snapshot has this transaction. */
  private List<Boolean> copied = List.of();

  /** {@code committed} is the place up to which the server may forget its log. */
  ChangeLog(
      SlotStream stream,
      Connection control,
      PostgresTable table,
      PrimaryKey key,
      ChangeQueue queue,
      AtomicLong committed,
      TableWatch watch,
      ExpectedColumns expected) {
    this.expected = expected;
    this.stream = stream;
    this.control = control;
    this.table = table;
    this.key = key;
    this.queue = queue;
    this.committed = committed;
    this.watch = watch;
    position = queue.end();
    commit = position.last();
  }

  /** Returns only a place to which the slot must be moved, and which the stream can't confirm. */
  long run() throws SQLException, InterruptedException {
    Instant askedAt = Instant.now();
    long end = ReplicationSlot.logEnd(control);
    Instant mayEndAt = askedAt.plus(BETWEEN_MOVES);
    for (Instant pulse = askedAt; ; ) {
      ByteBuffer message = stream.poll();
      if (message != null) {
        take(message);
      } else {
        moveTo(stream.reached());
      }
      if (position.lsn() >= end) {
        queue.caughtUpAt = askedAt;
      }
      if (Instant.now().isAfter(pulse)) {
        pulse = Instant.now().plus(PULSE);
        boolean confirmed = stream.confirm(done());
        stream.checkServed();
        checkTable();
        if (position.lsn() >= end) {
          if (!confirmed && Instant.now().isAfter(mayEndAt) && stream.isBehind(done())) {
            return done();
          }
          askedAt = Instant.now();
          end = ReplicationSlot.logEnd(control);
        }
      }
    }
  }

  private long done() {
    return Math.min(compared, committed.get());
  }

  /** The stream says nothing of an altered table. */
  private void checkTable() throws SQLException, InterruptedException {
    watched = ReplicationSlot.logEnd(control);
    ChangePosition now = watch.follow(control, position);
    if (!now.equals(position)) {
      add(new byte[0], now);
    }
  }

  private void take(ByteBuffer message) throws SQLException, InterruptedException {
    byte kind = message.get();
    boolean followsOurColumns = describedOurs;
    describedOurs = false;
    switch (kind) {
      case 'B' -> {
        commit = new Landmark(message.getLong(), message.getLong());
        repeated = commit.lsn() < position.lsn();
        boolean early = commit.lsn() <= position.horizon();
        int transaction = message.getInt();
        copied =
            early
                ? position.stretches().stream().map(it -> it.has(transaction)).toList()
                : List.of();
        inTransaction = true;
        changes = 0;
      }
      case 'C' -> {
        inTransaction = false;
        position = changes > 0 ? position.afterChanges(0, commit) : position;
        moveTo(message.getLong(message.position() + 1 + Long.BYTES));
      }
      case 'R' -> {
        if (isOurs(message)) {
          readColumns(message);
          describedOurs = true;
        }
      }
      case 'I', 'U', 'D' -> {
        if (!isOurs(message)) {
          refuseIfOurs(followsOurColumns);
        } else if (countChange()) {
          if (commit.lsn() >= watched) {
            checkTable();
          }
          readChange(kind, message);
        }
      }
      case 'T' -> readTruncation(message);
      default -> {}
    }
  }

  /** Returns whether the change has yet to be read. None that was read follows the landmark. */
  private boolean countChange() {
    if (repeated && commit.lsn() > position.last().lsn()) {
      throw new IllegalArgumentException(ReplicationSlot.LOST_CHANGES);
    }
    return !repeated && ++changes > position.skip();
  }

  /**
   * The server describes a table just before the first change since it was altered, as by {@code
   * ATTACH PARTITION}. If that change bears another id, it is a parent's, and nothing tells the
   * table's later changes from its siblings'. The catalog has no trace of this after a detach.
   */
  private void refuseIfOurs(boolean followsOurColumns) {
    if (followsOurColumns && !repeated && !isAllCopied()) {
      throw new IllegalArgumentException(
          "the publication %s has given changes of %s as those of a partitioned table, by publish_via_partition_root%s"
              .formatted(watch.publication(), table.name(), ReplicationSlot.ADVICE));
    }
  }

  private boolean isOurs(ByteBuffer message) {
    return Integer.toUnsignedLong(message.getInt()) == table.oid();
  }

  private void moveTo(long lsn) throws SQLException, InterruptedException {
    compared = inTransaction ? compared : Math.max(compared, lsn);
    if (!inTransaction && position.skip() == 0 && lsn > position.lsn()) {
      add(new byte[0], position.at(lsn));
    }
  }

  /**
   * The server ends a connection that is silent for long. One that is shutting down waits for the
   * stream, but has ended the other session.
   */
  private void add(byte[] line, ChangePosition after) throws SQLException, InterruptedException {
    while (!queue.offer(line, () -> after)) {
      var _ = stream.confirm(done());
    }
    position = after;
  }

  private void readColumns(ByteBuffer message) throws SQLException {
    readName(message);
    readName(message);
    message.get();
    List<String> names = new ArrayList<>();
    List<Long> types = new ArrayList<>();
    for (int left = message.getShort(); left > 0; left--) {
      message.get();
      names.add(readName(message));
      types.add(Integer.toUnsignedLong(message.getInt()));
      message.getInt();
    }
    logged = new LoggedColumns(names, types, expected.names(), position.table(), table, control);
    json = new ChangeJson(control, table, logged.names(), types);
    if (!repeated && !isExcused() && !isAllCopied() && changes >= position.skip()) {
      List<String> columns =
          IntStream.range(0, names.size())
              .mapToObj(i -> names.get(i) + " " + types.get(i))
              .toList();
      watch.checkColumns(position.table(), columns);
      position = position.with(position.table().withColumns(columns));
    }
  }

  private boolean isExcused() {
    Excuse excuse = position.table().excuse();
    return excuse != null && commit.lsn() < excuse.until();
  }

  private boolean isAllCopied() {
    return copied.contains(true) && !copied.contains(false);
  }

  private static String readName(ByteBuffer message) {
    var name = new ByteArrayOutputStream();
    for (byte next; (next = message.get()) != 0; ) {
      name.write(next);
    }
    return name.toString(UTF_8);
  }

  private void readChange(byte kind, ByteBuffer message) throws SQLException, InterruptedException {
    if (kind != 'I' && message.get(message.position()) != 'O') {
      throw new IllegalArgumentException(
          "the log lacks a row's old values, as %s lost its REPLICA IDENTITY FULL"
              .formatted(table.name()));
    }
    List<@Nullable String> before = kind == 'I' ? null : readRow(message, null);
    List<@Nullable String> after = kind == 'D' ? null : readRow(message, before);
    // A row whose key changes may move from one stretch to another.
    before = wasCopied(before) ? null : before;
    after = wasCopied(after) ? null : after;
    if (before != null || after != null) {
      requireNonNull(logged).check(before);
      logged.check(after);
      char operation = before == null ? 'c' : after == null ? 'd' : 'u';
      add(
          requireNonNull(json)
              .line(operation, before, after, commit.stamp() / 1000 + MILLIS_BEFORE_2000),
          position.afterChanges(changes, commit));
    }
  }

  /** A large value that has not changed is only in the old row. */
  private static List<@Nullable String> readRow(
      ByteBuffer message, @Nullable List<@Nullable String> old) {
    message.get();
    int count = message.getShort();
    List<@Nullable String> row = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      switch (message.get()) {
        case 'n' -> row.add(null);
        case 'u' -> row.add(requireNonNull(old).get(i));
        default -> {
          var text = new byte[message.getInt()];
          message.get(text);
          row.add(new String(text, UTF_8));
        }
      }
    }
    return row;
  }

  /** Whether this transaction had committed for the snapshot in which the row's key was read. */
  private boolean wasCopied(@Nullable List<@Nullable String> row) throws SQLException {
    if (row == null || !copied.contains(true) || !copied.contains(false)) {
      return copied.contains(true);
    }
    List<String> own = key.in(requireNonNull(json).names, row);
    // A later snapshot has all that an earlier one has.
    Stretch lastWithout = position.stretches().get(copied.lastIndexOf(false));
    return !key.isAtMost(control, own, lastWithout.lastKey());
  }

  private void readTruncation(ByteBuffer message) {
    int count = message.getInt();
    message.get();
    for (int i = 0; i < count; i++) {
      if (isOurs(message) && countChange() && !isAllCopied() && !watch.ignoresTruncation()) {
        throw new IllegalArgumentException(
            "%s was truncated, and the log does not say which rows it had. To go on as if it still had them, add truncate=ignore to the input's URL"
                .formatted(table.name()));
      }
    }
  }
}
