package dev.reprise.plugins.postgres;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** A slot's messages, from where it is. It confirms nothing by itself. */
final class SlotStream {
  private static final Duration PAUSE = Duration.ofMillis(10);

  private final ReplicationSlot slot;
  private final Connection control;
  private final PGReplicationStream stream;
  private final Duration patience;
  private long heardAt = System.nanoTime();

  SlotStream(ReplicationSlot slot, Connection replication, Connection control) throws SQLException {
    this.slot = slot;
    this.control = control;
    patience = Duration.ofMillis(replication.getNetworkTimeout());
    slot.evictEarlierReader(control);
    Sql.run(replication, "SET wal_sender_timeout = " + patience.toMillis());
    stream =
        replication
            .unwrap(PGConnection.class)
            .getReplicationAPI()
            .replicationStream()
            .logical()
            .withSlotName(slot.name())
            .withStartPosition(LogSequenceNumber.INVALID_LSN)
            .withSlotOption("proto_version", 1)
            .withSlotOption("publication_names", slot.publication())
            .withSlotOption("messages", true)
            .withAutomaticFlush(false)
            .start();
  }

  /** The next message, or null after a short pause. */
  @Nullable ByteBuffer poll() throws SQLException, InterruptedException {
    long before = reached();
    ByteBuffer message = stream.readPending();
    if (message != null || reached() != before) {
      heardAt = System.nanoTime();
    } else {
      Thread.sleep(PAUSE);
    }
    return message;
  }

  /** The server's keepalives say how far it has looked, so other tables' changes pass too. */
  long reached() {
    return stream.getLastReceiveLSN().asLong();
  }

  /**
   * Lets the server forget its log up to there, or returns false if it can't. A server that takes
   * any name for that of a synchronous standby would count this stream as one, once it had
   * confirmed anything.
   */
  boolean confirm(long lsn) throws SQLException {
    boolean safe = !Sql.texts(control, "SHOW synchronous_standby_names").getFirst().contains("*");
    stream.setFlushedLSN(safe ? LogSequenceNumber.valueOf(lsn) : LogSequenceNumber.INVALID_LSN);
    stream.forceUpdateStatus();
    return safe;
  }

  boolean isBehind(long lsn) throws SQLException {
    return slot.confirmed(control).orElse(lsn) < lsn;
  }

  /**
   * A stream just falls silent if the network loses it, as it does while the server is busy. So the
   * server is asked whether it has given up, or waits after sending what has not arrived.
   */
  void checkServed() throws SQLException {
    List<Boolean> ahead =
        Sql.query(
            control,
            """
            SELECT wait_event_type = 'Client' AND sent_lsn - '0/0' > ? FROM pg_replication_slots
              LEFT JOIN (pg_stat_replication JOIN pg_stat_activity USING (pid)) ON pid = active_pid
            WHERE slot_name = ? AND active\
            """,
            row -> row.getBoolean(1),
            reached(),
            slot.name());
    if (ahead.isEmpty()) {
      throw new SQLException("the server has given up the stream of changes");
    } else if (!ahead.getFirst()) {
      heardAt = System.nanoTime();
    } else if (patience.isPositive() && System.nanoTime() - heardAt > patience.toNanos()) {
      throw new SQLException("the stream of changes has fallen silent");
    }
  }
}
