package dev.reprise.plugins.postgres;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Makes a slot, and knows it again until the input has committed a place in it. The statement that
 * makes it writes to the log whose it is and where it began.
 *
 * @param owner the number that the input drew when it was planned
 * @param vouchedAt the place at which the user says that the slot is this input's own, if any
 */
record SlotOrigin(ReplicationSlot slot, long owner, @Nullable String vouchedAt) {
  /** Whether it exists. An earlier attempt's statement may still be making it. */
  boolean isMade(Connection connection) throws SQLException {
    boolean exists = slot.confirmed(connection).isPresent();
    if (Sql.texts(connection, "SELECT 1 WHERE pg_try_advisory_xact_lock(?, ?::int)", lock(), owner)
        .isEmpty()) {
      throw new SQLException("its slot waits for the transactions that are open to end");
    }
    return exists;
  }

  /** Returns where its log begins. It waits for the transactions that are open. */
  long create(Connection connection) throws SQLException {
    // The server goes on if this reader gives up, so the next need not wait for newer ones.
    Sql.run(connection, "SET lock_timeout = 0; SET client_connection_check_interval = 0");
    return Sql.query(
            connection,
            """
            SELECT lsn - '0/0', pg_current_xact_id(),
              pg_logical_emit_message(false, 'reprise', ?::text || (lsn - '0/0'))
            FROM pg_create_logical_replication_slot((SELECT ? FROM pg_advisory_xact_lock(?, ?::int)), 'pgoutput')\
            """,
            row -> row.getLong(1),
            words(),
            slot.name(),
            lock(),
            owner)
        .getFirst();
  }

  /** The first half of the advisory lock that the statement holds. The owner is the second. */
  private int lock() {
    return slot.name().hashCode();
  }

  private String words() {
    return "input " + owner + " made its slot at ";
  }

  /** Refuses the slot unless an earlier attempt made it and it has not moved. Returns its place. */
  long checkUnused(SlotStream stream, Connection control)
      throws SQLException, InterruptedException {
    long place = slot.confirmed(control).orElseThrow();
    String spelt = LogSequenceNumber.valueOf(place).asString();
    if (spelt.equals(vouchedAt)) {
      return place;
    }
    long end = Landmark.write(control).lsn();
    ByteBuffer origin = US_ASCII.encode(words() + place);
    while (stream.reached() <= end) {
      ByteBuffer message = stream.poll();
      if (message == null) {
        stream.checkServed();
      } else if (message.get() == 'M'
          && message.remaining() >= origin.limit()
          && message.position(message.limit() - origin.limit()).equals(origin)) {
        return place;
      }
    }
    throw new IllegalArgumentException(
        "the slot %s is not as this input made it: it is another's, has moved, as after a restore, or was made by release 0.5.0. If it is this input's own, add slot-at=%2$s to the input's URL to read on from where it is. To begin from now, give the input another slot, or if nothing reads this one, run SELECT pg_drop_replication_slot('%1$s')"
            .formatted(slot.name(), spelt));
  }
}
