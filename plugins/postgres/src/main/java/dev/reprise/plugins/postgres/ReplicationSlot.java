package dev.reprise.plugins.postgres;

import dev.reprise.api.connect.Address;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * The slot by which the server keeps its log for one input, and the publication that names the
 * table.
 */
record ReplicationSlot(String name, String publication) {
  static final String ADVICE =
      ", so changes may be missing. Read the table anew, in a new pipeline or as a new input";
  static final String LOST_CHANGES =
      "the database has lost changes that were read, as after a restore from an earlier copy"
          + ADVICE;

  static ReplicationSlot of(Address address) {
    String usual =
        ("reprise_" + address.pipeline() + "_" + address.name())
            .toLowerCase(Locale.ROOT)
            .replaceAll("\\W", "_");
    String name = address.options().getOrDefault("slot", usual);
    String publication = address.options().getOrDefault("publication", name);
    return new ReplicationSlot(name, publication);
  }

  void checkNames() {
    for (String each : List.of(name, publication)) {
      if (!each.matches("[a-z0-9_]{1,63}")) {
        throw new IllegalArgumentException(
            "slot and publication take up to 63 small letters, digits and underscores, and not "
                + each);
      }
    }
  }

  /** Refuses a table whose changes could not be read. It leaves nothing in the database. */
  void check(Connection connection, PostgresTable table) throws SQLException {
    require(
        table.kind().equals("r"),
        "the log does not say which rows come and go with a partition; read each as a table of its"
            + " own");
    require(
        connection.getMetaData().getDatabaseMajorVersion() >= 14,
        "reading changes needs PostgreSQL 14 or later");
    require(
        Sql.texts(connection, "SHOW wal_level").contains("logical"),
        "the server needs wal_level = logical");
    require(
        Sql.texts(
                connection,
                "SELECT 1 FROM pg_class WHERE relreplident <> 'f' AND oid = ?::oid",
                table.oid())
            .isEmpty(),
        "the log must have each row's old values; run ALTER TABLE %s REPLICA IDENTITY FULL"
            .formatted(table.quoted()));
    require(
        confirmed(connection).isEmpty(),
        "the slot %s exists, and may be another pipeline's; choose another, or run SELECT pg_drop_replication_slot('%1$s')"
            .formatted(name));
    connection.setAutoCommit(false);
    publish(connection, table, true);
    connection.rollback();
    connection.setAutoCommit(true);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  /**
   * Refuses a publication that lacks any of the table's changes, as after the table is replaced.
   */
  void publish(Connection connection, PostgresTable table, boolean mayCreate) throws SQLException {
    if (mayCreate
        && Sql.texts(connection, "SELECT 1 FROM pg_publication WHERE pubname = ?", publication)
            .isEmpty()) {
      Sql.run(
          connection,
          "CREATE PUBLICATION %s FOR TABLE ONLY %s"
              .formatted(Sql.quote(publication), table.quoted()));
    }
    // Servers before 15 have no column for a filter.
    require(
        !Sql.texts(
                connection,
                """
                SELECT 1 FROM pg_publication JOIN pg_publication_tables t USING (pubname)
                WHERE pubname = ? AND schemaname = ? AND tablename = ? AND pubinsert AND pubupdate
                  AND pubdelete AND pubtruncate AND to_jsonb(t) ->> 'rowfilter' IS NULL
                  AND coalesce(jsonb_array_length(to_jsonb(t) -> 'attnames') >= ?, true)\
                """,
                publication,
                table.schema(),
                table.name(),
                table.columns().stream().filter(it -> !it.generated()).count())
            .isEmpty(),
        "the publication %s does not have every change of %s".formatted(publication, table.name()));
  }

  Optional<Long> confirmed(Connection connection) throws SQLException {
    return Sql.query(
            connection,
            "SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots WHERE slot_name = ? AND"
                + " confirmed_flush_lsn IS NOT NULL",
            row -> row.getLong(1),
            name)
        .stream()
        .findFirst();
  }

  /** The server would give what it still has, and no error. */
  void checkHolds(Connection connection, ChangePosition read) throws SQLException {
    Optional<Long> confirmed = confirmed(connection);
    require(confirmed.isPresent(), "the slot " + name + " has gone" + ADVICE);
    require(
        Sql.texts(
                connection,
                "SELECT 1 FROM pg_replication_slots WHERE slot_name = ? AND wal_status = 'lost'",
                name)
            .isEmpty(),
        "the server has given up the slot " + name + ", as under max_slot_wal_keep_size" + ADVICE);
    require(
        confirmed.get() <= read.lsn(),
        "the slot "
            + name
            + " has moved beyond this pipeline, as after a step back, a fork or a restore"
            + ADVICE);
    long end = logEnd(connection);
    require(read.lsn() <= end && read.last().lsn() < end, LOST_CHANGES);
  }

  /** Only a reader that has seen the landmark moves the slot beyond it. */
  boolean hasPassed(Connection connection, Landmark landmark) throws SQLException {
    return confirmed(connection).orElse(0L) > landmark.lsn();
  }

  /** Reads the stream up to the landmark, and refuses a log that has something else there. */
  void checkShows(SlotStream stream, Landmark landmark) throws SQLException, InterruptedException {
    while (true) {
      ByteBuffer message = stream.poll();
      if (message != null && landmark.isShownBy(message)) {
        return;
      }
      require(stream.reached() <= landmark.lsn(), LOST_CHANGES);
      if (message == null) {
        stream.checkServed();
      }
    }
  }

  static long logEnd(Connection connection) throws SQLException {
    return Sql.query(connection, "SELECT pg_current_wal_flush_lsn() - '0/0'", row -> row.getLong(1))
        .getFirst();
  }

  /** Ends an earlier session that still has the slot, as a paused attempt's does, and waits. */
  void evictEarlierReader(Connection connection) throws SQLException {
    Sql.texts(
        connection,
        """
        SELECT pg_terminate_backend(pid, 10000) FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
        WHERE slot_name = ? AND application_name = current_setting('application_name')\
        """,
        name);
  }

  /** Lets the server forget its log up to there, once the stream has been closed. */
  void advance(Connection connection, long lsn) throws SQLException {
    evictEarlierReader(connection);
    Sql.texts(
        connection, "SELECT pg_replication_slot_advance(?, '0/0'::pg_lsn + ?::numeric)", name, lsn);
  }

  /**
   * Drops it, unless it is in use or lies beyond that place, as one does that was made again or
   * that another reader has gone on with. Returns whether it has gone.
   */
  boolean dropIfLeftAt(Connection connection, long lsn) throws SQLException {
    Sql.texts(
        connection,
        """
        SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
        WHERE slot_name = ? AND database = current_database() AND NOT active
          AND ?::numeric BETWEEN confirmed_flush_lsn - '0/0' AND pg_current_wal_flush_lsn() - '0/0'\
        """,
        name,
        lsn);
    return confirmed(connection).isEmpty();
  }

  /** Drops it, and the publication if that was named for it. */
  void drop(Connection connection) throws SQLException {
    evictEarlierReader(connection);
    Sql.texts(
        connection,
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ?",
        name);
    if (publication.equals(name)) {
      Sql.run(connection, "DROP PUBLICATION IF EXISTS " + Sql.quote(publication));
    }
  }
}
