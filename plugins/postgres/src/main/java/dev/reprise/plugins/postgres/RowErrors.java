package dev.reprise.plugins.postgres;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Tells a row's refusal from a failure that any other row would have met too. */
final class RowErrors {
  /**
   * Two keys that become one, bad data, a constraint, a view's check, a value past a limit, and
   * what a trigger raises.
   */
  private static final Set<String> CLASSES = Set.of("21", "22", "23", "44", "54", "P0");

  /**
   * What types such as ltree, hstore and regclass say of text that they can't parse. From a
   * trigger, each means that it is broken.
   */
  private static final Set<String> OF_PARSERS =
      Set.of("42601", "42602", "42622", "42704", "42883", "42P01", "3F000", "0A000", "XX000");

  /** Something that is done to the rows from one index up to another. */
  interface Step {
    void run(int from, int to) throws SQLException, IOException;
  }

  private RowErrors() {}

  /** Takes a step for all the rows but those that the server refuses alone. */
  static void passOver(Connection connection, int from, int to, Step step)
      throws SQLException, IOException {
    if (from == to) {
      return;
    }
    Sql.run(connection, "SAVEPOINT halves");
    try {
      step.run(from, to);
      Sql.run(connection, "RELEASE halves");
    } catch (SQLException e) {
      if (!include(e)) {
        throw e;
      }
      Sql.run(connection, "ROLLBACK TO halves; RELEASE halves");
      if (to - from > 1) {
        passOver(connection, from, (from + to) >>> 1, step);
        passOver(connection, (from + to) >>> 1, to, step);
      }
    }
  }

  static boolean include(SQLException failure) {
    if (CLASSES.contains(Sql.errorClass(failure))) {
      return true;
    }
    ServerErrorMessage said =
        failure instanceof PSQLException it ? it.getServerErrorMessage() : null;
    return said != null && (isOfAPolicy(said) || isOfAParser(said));
  }

  /** Whether an upsert has met a row which it had just written. */
  static boolean isOfOneRowTwice(SQLException failure) {
    ServerErrorMessage said =
        failure instanceof PSQLException it ? it.getServerErrorMessage() : null;
    return said != null
        && "21000".equals(said.getSQLState())
        && "ExecOnConflictUpdate".equals(said.getRoutine());
  }

  /** It has the state of a missing right. */
  private static boolean isOfAPolicy(ServerErrorMessage said) {
    return "ExecWithCheckOptions".equals(said.getRoutine());
  }

  /** The innermost context is the copy itself, and no function that it called. */
  private static boolean isOfAParser(ServerErrorMessage said) {
    String context = said.getWhere();
    return OF_PARSERS.contains(said.getSQLState())
        && context != null
        && context.lines().limit(1).anyMatch(it -> it.contains("COPY"));
  }
}
