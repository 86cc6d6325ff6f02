package dev.reprise.plugins.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.reprise.api.connect.Sink;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.stream.Gatherers;

/**
 * The sum of the hashes of a table's rows. Each output notes what its own writes have added to it,
 * so the notes of one publisher add up to the table's only if nobody else has changed a row.
 */
record RowChecksum(OwnTables own, String publisher) {
  private static final String FAMILIES = "rows of ";

  /** Of the marks that say how others' notes stood when a publisher first wrote. */
  private static final String ARRIVALS = "rows before ";

  /** A function takes 100 arguments, and one is the separator. */
  private static final int COLUMNS_A_CALL = 99;

  private String arrival() {
    return ARRIVALS + Sink.Output.writerOf(publisher);
  }

  private String family() {
    return FAMILIES + Sink.Output.writerOf(publisher);
  }

  /** Whether a family's marks are this class's. */
  static boolean isNotedIn(String family) {
    return holdsSums(family) || family.startsWith(ARRIVALS);
  }

  private static boolean holdsSums(String family) {
    return family.startsWith(FAMILIES);
  }

  /**
   * What no output's writes account for of the sum over these columns. Only other writers change
   * it.
   */
  static long unexplained(OwnTables own, List<PostgresTable.Column> columns) throws SQLException {
    return sum(own, columns) - total(own.marksOf(RowChecksum::holdsSums));
  }

  private static long total(List<String> notes) {
    return notes.stream().mapToLong(it -> new BigInteger(it).longValue()).sum();
  }

  /** SQL for the hash of a row. A column that is added, and is null, leaves it as it was. */
  static String hashOf(String row, List<PostgresTable.Column> columns) {
    return columns.stream()
        .filter(it -> !it.generated())
        .map(it -> row + "." + it.quoted())
        .gather(Gatherers.windowFixed(COLUMNS_A_CALL))
        .map(it ->
            "CASE WHEN num_nonnulls(%s) > 0 THEN concat_ws('|', %1$s) END"
                .formatted(String.join(", ", it)))
        .collect(joining(", ", "hashtextextended(concat_ws('|', ", ") COLLATE \"C\", 0)"));
  }

  /** Runs a query for such a sum, which wraps round at 64 bits. */
  static long query(Connection connection, String sql) throws SQLException {
    return Sql.query(connection, sql, row -> row.getBigDecimal(1).longValue()).getFirst();
  }

  void add(long change) throws SQLException {
    if (own.marks(family()).isEmpty()) {
      String others = othersNotes();
      if (!others.isEmpty()) {
        own.mark(arrival(), own.output(), others);
      }
    }
    own.addToMark(family(), change);
  }

  /** It changes whenever another publisher writes, and is empty if none ever has. */
  private String othersNotes() throws SQLException {
    List<String> versions = own.versionsOfMarks(it -> holdsSums(it) && !it.equals(family()));
    return versions.isEmpty()
        ? ""
        : UUID.nameUUIDFromBytes(versions.toString().getBytes(UTF_8)).toString();
  }

  /**
   * Reads the whole table. Any later write of another publisher counts, since writing a row as it
   * already is adds nothing. Earlier ones show in the sum, unless their rows were gone by then.
   */
  boolean matches(PostgresTable table) throws SQLException {
    List<String> before = own.marks(arrival());
    String others = othersNotes();
    return (before.isEmpty() ? others.isEmpty() : before.stream().allMatch(others::equals))
        && total(own.marks(family())) == sum(own, table.columns());
  }

  private static long sum(OwnTables own, List<PostgresTable.Column> columns) throws SQLException {
    return query(
        own.connection(),
        "SELECT coalesce(sum(%s), 0) FROM %s t"
            .formatted(hashOf("t", columns), own.table().quoted()));
  }
}
