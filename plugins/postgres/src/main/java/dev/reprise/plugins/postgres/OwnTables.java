package dev.reprise.plugins.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.BatchSink.PublishedEpoch;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/**
 * The tables that Reprise keeps beside an output's: its last epoch, its marks and its refused rows.
 */
record OwnTables(Connection connection, PostgresTable table, String output) {
  private static final String EPOCHS = "reprise_epochs";
  static final String MARKS = "reprise_marks";
  static final String REFUSED = "reprise_refused";

  private static final Map<String, String> COLUMNS =
      Map.of(
          EPOCHS,
          "table_name text, publisher text, output text, epoch bigint NOT NULL, committed"
              + " timestamptz NOT NULL, PRIMARY KEY (table_name, publisher, output)",
          MARKS,
          "table_name text, family text, writer text, mark text NOT NULL, PRIMARY KEY (table_name,"
              + " family, writer)",
          REFUSED,
          "table_name text, publisher text, id text, change text NOT NULL, record text NOT NULL,"
              + " reason text NOT NULL, refused_at timestamptz NOT NULL DEFAULT now(), PRIMARY KEY"
              + " (table_name, publisher, id)");

  /** It needs no right to create tables if they are there already. */
  void createMissing() throws SQLException {
    for (var own : new TreeMap<>(COLUMNS).entrySet()) {
      String name = table.beside(own.getKey());
      if (Sql.texts(connection, "SELECT 1 WHERE to_regclass(?) IS NOT NULL", name).isEmpty()) {
        // IF NOT EXISTS alone fails if two sessions create a table at once.
        lock(lockNumber(table.schema()));
        Sql.run(connection, "CREATE TABLE IF NOT EXISTS %s (%s)".formatted(name, own.getValue()));
      }
    }
  }

  /**
   * Its lock holds up no writer, but is logged, so that its transaction's commit waits as theirs
   * do.
   */
  @Nullable PublishedEpoch lastEpoch(String publisher) throws SQLException {
    List<PublishedEpoch> found =
        Sql.query(
            connection,
            "SELECT epoch, committed FROM %s WHERE (table_name, publisher, output) = (?, ?, ?) FOR KEY SHARE"
                .formatted(table.beside(EPOCHS)),
            row ->
                new PublishedEpoch(
                    row.getLong(1), row.getObject(2, OffsetDateTime.class).toInstant()),
            table.name(),
            publisher,
            output);
    return found.isEmpty() ? null : found.getFirst();
  }

  /**
   * Makes this transaction the output's only writer, and notes the epoch that it will bring the
   * table to. Any other writer's session is ended, since that may be paused with rows locked.
   */
  void advance(@Nullable PublishedEpoch after, Sink.Output last) throws SQLException {
    long lock = lockNumber(table.quoted(), last.publisher(), output);
    Sql.texts(
        connection,
        """
        SELECT pg_terminate_backend(pid) FROM pg_locks
        WHERE locktype = 'advisory' AND objsubid = 1 AND (classid::int8 << 32 | objid::int8) = ?
          AND database = (SELECT oid FROM pg_database WHERE datname = current_database())\
        """,
        lock);
    lock(lock);
    if (!Objects.equals(after, lastEpoch(last.publisher()))) {
      throw new SQLException("another node has written to it meanwhile");
    }
    Sql.update(
        connection,
        "INSERT INTO %s VALUES (?, ?, ?, ?, ?) ON CONFLICT (table_name, publisher, output) DO UPDATE SET epoch = excluded.epoch, committed = excluded.committed"
            .formatted(table.beside(EPOCHS)),
        table.name(),
        last.publisher(),
        output,
        last.epoch(),
        last.committed().atOffset(ZoneOffset.UTC));
  }

  private static long lockNumber(String... names) {
    return UUID.nameUUIDFromBytes(("reprise" + List.of(names)).getBytes(UTF_8))
            .getMostSignificantBits()
        >>> 1;
  }

  private void lock(long number) throws SQLException {
    Sql.texts(connection, "SELECT pg_advisory_xact_lock(?)", number);
  }

  List<String> marks(String family) throws SQLException {
    return Sql.texts(
        connection,
        "SELECT mark FROM %s WHERE (table_name, family) = (?, ?)".formatted(table.beside(MARKS)),
        table.name(),
        family);
  }

  void mark(String family, String writer, String mark) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO %s VALUES (?, ?, ?, ?) ON CONFLICT (table_name, family, writer) DO UPDATE SET mark = excluded.mark"
            .formatted(table.beside(MARKS)),
        table.name(),
        family,
        writer,
        mark);
  }

  /** Adds to the number that is this output's mark in a family. */
  void addToMark(String family, long number) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO %s AS was VALUES (?, ?, ?, ?) ON CONFLICT (table_name, family, writer) DO UPDATE SET mark = (was.mark::numeric + excluded.mark::numeric)::text"
            .formatted(table.beside(MARKS)),
        table.name(),
        family,
        output,
        Long.toString(number));
  }

  boolean hasSetAside() throws SQLException {
    return !Sql.texts(
            connection,
            "SELECT 1 FROM %s WHERE table_name = ? LIMIT 1".formatted(table.beside(REFUSED)),
            table.name())
        .isEmpty();
  }

  long countSetAside(String publisher, long epoch) throws SQLException {
    return Sql.query(
            connection,
            "SELECT count(*) FROM %s WHERE (table_name, publisher) = (?, ?) AND id ~ ?"
                .formatted(table.beside(REFUSED)),
            row -> row.getLong(1),
            table.name(),
            publisher,
            "[.]e" + epoch + "[.]r[0-9]+[.][0-9]+$")
        .getFirst();
  }

  /** The marks of the families whose names pass a test. */
  List<String> marksOf(Predicate<String> families) throws SQLException {
    return ofMarks("mark", families);
  }

  /** The transaction that last wrote each of those marks, even if it left the mark as it was. */
  List<String> versionsOfMarks(Predicate<String> families) throws SQLException {
    return ofMarks("xmin", families);
  }

  private List<String> ofMarks(String column, Predicate<String> families) throws SQLException {
    return Sql.query(
            connection,
            "SELECT family, %s FROM %s WHERE table_name = ? ORDER BY family, writer"
                .formatted(column, table.beside(MARKS)),
            row -> Map.entry(row.getString(1), row.getString(2)),
            table.name())
        .stream()
        .filter(it -> families.test(it.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }

  void setAside(String publisher, TableRow row, RowSchema schema, String reason)
      throws SQLException {
    String json = ValueText.jsonObject(row.values(), schema.columns());
    String encoding = connection.unwrap(PGConnection.class).getParameterStatus("server_encoding");
    Sql.update(
        connection,
        "INSERT INTO %s VALUES (?, ?, ?, ?, ?, ?)".formatted(table.beside(REFUSED)),
        table.name(),
        publisher,
        row.id(),
        row.change().name(),
        "UTF8".equals(encoding) ? json : ValueText.inAscii(json),
        reason);
  }
}
