package dev.reprise.plugins.postgres;

import dev.reprise.plugins.postgres.PostgresTable.Column;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * What the text of a table's triggers suggests that they do to a column. It only raises a doubt,
 * and never chooses a row.
 *
 * @param statements in lower case, with no comments or quotation marks
 */
record TriggerText(List<String> statements) {
  static TriggerText of(Connection connection, PostgresTable table) throws SQLException {
    return new TriggerText(
        Sql.texts(
                connection,
                "SELECT DISTINCT prosrc FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE "
                    + KeyForms.SEES_NEW_ROWS,
                table.oid(),
                table.oid())
            .stream()
            .map(it -> it.replaceAll("(?s)('[^']*')|--[^\\n]*|/\\*.*?\\*/|\"", "$1"))
            .flatMap(it -> Pattern.compile(";").splitAsStream(it.toLowerCase(Locale.ROOT)))
            .toList());
  }

  private static String field(Column column) {
    return "\\bnew\\." + Pattern.quote(column.name().toLowerCase(Locale.ROOT)) + "(?!\\w)";
  }

  private static boolean has(String statement, String pattern) {
    return Pattern.compile(pattern, Pattern.DOTALL).matcher(statement).find();
  }

  /** A pattern for the column, or the whole row, where it is given a value. */
  private static String target(Column column) {
    return "(^|\\b(begin|then|else|loop)\\b)\\s*(%1$s|new)\\s*:?=|\\binto\\s[\\w.,\\s]*?(%1$s|\\bnew(?![\\w.]))"
        .formatted(field(column));
  }

  /** Whether a statement gives the column a value, and not just in place of a null. */
  private static boolean sets(String statement, Column column) {
    return has(statement, target(column))
        && !has(
            statement,
            "\\bif[\\s(]+%1$s\\s+is\\s+null[\\s)]+then|=\\s*coalesce\\s*\\(\\s*%1$s\\s*,"
                .formatted(field(column)));
  }

  boolean sets(Column column) {
    return statements.stream().anyMatch(it -> sets(it, column));
  }

  /** Whether they read the column and then set it, beyond changing its case or outer spaces. */
  boolean rewrites(Column column) {
    String tidies =
        "=\\s*((lower|upper|btrim|trim)\\s*\\(\\s*)+%s[\\s)]*$".formatted(field(column));
    boolean read = false;
    for (String statement : statements) {
      read |= has(statement.replaceAll(target(column), ""), field(column));
      if (read && sets(statement, column) && !has(statement, tidies)) {
        return true;
      }
    }
    return false;
  }
}
