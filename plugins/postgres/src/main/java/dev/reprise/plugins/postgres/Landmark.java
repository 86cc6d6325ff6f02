package dev.reprise.plugins.postgres;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * An entry of the server's log that follows all that has been read: a commit, or the message that
 * was written after a snapshot. A server that was put back from an earlier copy lacks it.
 *
 * @param lsn a place within the entry
 * @param stamp the commit's time in microseconds, or the message's random content
 */
record Landmark(long lsn, long stamp) {
  static final Landmark NONE = new Landmark(0, 0);

  private static final String PREFIX = "reprise";

  /**
   * Writes a message. Its statement takes an id and so commits, which makes all before it durable:
   * no crash can then lose a transaction that a snapshot has, and give out its id again.
   */
  static Landmark write(Connection connection) throws SQLException {
    long stamp = new SecureRandom().nextLong();
    return Sql.query(
            connection,
            "SELECT pg_logical_emit_message(false, ?, int8send(?)) - '0/0', pg_current_xact_id()",
            row -> new Landmark(row.getLong(1) - 1, stamp),
            PREFIX,
            stamp)
        .getFirst();
  }

  /** Whether a message of {@code pgoutput} is this one, or begins this commit's transaction. */
  boolean isShownBy(ByteBuffer message) {
    byte kind = message.get();
    if (kind == 'B') {
      return message.getLong() == lsn && message.getLong() == stamp;
    }
    return kind == 'M'
        && message.equals(
            ByteBuffer.allocate(64)
                .put((byte) 0) // It is in no transaction.
                .putLong(lsn + 1)
                .put((PREFIX + '\0').getBytes(US_ASCII))
                .putInt(Long.BYTES)
                .putLong(stamp)
                .flip());
  }

  Landmark orLater(Landmark other) {
    return other.lsn >= lsn ? other : this;
  }
}
