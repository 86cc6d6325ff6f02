package dev.reprise.plugins.postgres;

import dev.reprise.plugins.postgres.PostgresTable.Column;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the text of a table's triggers suggests that they do to a column. It only raises a doubt,
 * and never chooses a row.
 *
 * @param statements in lower case, with no comments or quotation marks
 * @param foreign the code and the arguments of each trigger that is not in PL/pgSQL. PostgreSQL's
 *     own for text search write only their first argument, so the others are left out
 * @param readers the names of procedures, none of which gives an argument back
 */
record TriggerText(List<String> statements, List<String> foreign, List<String> readers) {
  private static final String IS_READABLE =
      "prolang IN (SELECT oid FROM pg_language WHERE lanname = 'plpgsql')";

  /** The whole of the new row, and not one of its fields. */
  private static final String ROW = "\\bnew(?!\\w|\\.[^*])";

  /** The end of a statement that returns nothing but the new row, the old one or none. */
  private static final String PLAIN_RETURN =
      "\\breturn\\b(?>[\\s(),=<>!]|'[^']*'|(new|old|null|coalesce|case|when|then|else|end|in|tg_op)\\b)*+$";

  /** The condition of a branch of {@code CASE}, which can't change what is returned. */
  private static final String CONDITION =
      "\\bwhen\\b(?>'[^']*'|(?!\\b(case|then|return)\\b)[^'])*+then\\b";

  static TriggerText of(Connection connection, PostgresTable table) throws SQLException {
    return new TriggerText(
        Sql.texts(
                connection,
                "SELECT DISTINCT prosrc FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE %s AND %s"
                    .formatted(KeyForms.SEES_NEW_ROWS, IS_READABLE),
                table.oid(),
                table.oid())
            .stream()
            .map(it -> it.replaceAll("(?s)('[^']*')|--[^\\n]*|/\\*.*?\\*/|\"", "$1"))
            .flatMap(it -> Pattern.compile(";").splitAsStream(it.toLowerCase(Locale.ROOT)))
            .toList(),
        Sql.texts(
            connection,
            """
            SELECT lower(CASE WHEN prosrc IN ('tsvector_update_trigger_byid', 'tsvector_update_trigger_bycolumn')
              THEN split_part(encode(tgargs, 'escape'), '\\000', 1)
              ELSE prosrc || ' ' || replace(encode(tgargs, 'escape'), '\\000', ' ') END)
            FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid WHERE %s AND NOT %s\
            """
                .formatted(KeyForms.SEES_NEW_ROWS, IS_READABLE),
            table.oid(),
            table.oid()),
        Sql.texts(
            connection,
            "SELECT lower(proname) FROM pg_proc WHERE prokind = 'p' GROUP BY 1 HAVING NOT"
                + " bool_or(coalesce(proargmodes && '{o,b}', false))"));
  }

  private static String field(Column column) {
    return "\\bnew\\." + name(column);
  }

  private static String name(Column column) {
    return Pattern.quote(column.name().toLowerCase(Locale.ROOT)) + "(?!\\w)";
  }

  private static boolean has(String statement, String pattern) {
    return Pattern.compile(pattern, Pattern.DOTALL).matcher(statement).find();
  }

  /** A pattern for the column, or the whole row, where it is given a value. */
  private static String target(Column column) {
    return "(^|\\b(begin|then|else|loop)\\b)\\s*(%1$s|new)\\s*:?=|\\bfor(each)?\\s+(%1$s|new\\s)|\\binto\\s+(strict\\s+)?([\\w.]+\\s*,\\s*)*(%1$s|\\bnew(?![\\w.]))"
        .formatted(field(column));
  }

  /** Whether a statement gives the column a value, and not just in place of a null. */
  private static boolean sets(String statement, Column column) {
    return has(statement, target(column))
        && !has(statement, "\\bif[\\s(]+%s\\s+is\\s+null[\\s)]+then".formatted(field(column)))
        && !endsInDefault(statement, column);
  }

  /**
   * Whether the statement ends in {@code = coalesce(NEW.column, ...)}, with at most a cast after
   * that.
   */
  private static boolean endsInDefault(String statement, Column column) {
    Matcher call =
        Pattern.compile(
                "=\\s*coalesce\\s*\\(\\s*%s\\s*,(.*)\\)\\s*(::\\s*\\w+\\s*)?$"
                    .formatted(field(column)),
                Pattern.DOTALL)
            .matcher(statement.replaceAll("'[^']*'", "''"));
    if (!call.find()) {
      return false;
    }
    int depth = 0;
    String rest = call.group(1);
    for (int i = 0; i < rest.length() && depth >= 0; i++) {
      depth += rest.charAt(i) == '(' ? 1 : rest.charAt(i) == ')' ? -1 : 0;
    }
    return depth == 0;
  }

  boolean sets(Column column) {
    return mayHideAChange(column) || statements.stream().anyMatch(it -> sets(it, column));
  }

  /**
   * Whether the text can't show what becomes of the column: they return another row, reach the new
   * one by another name or through a procedure, or name the column in another language.
   */
  private boolean mayHideAChange(Column column) {
    String indirect = "\\balias\\s+for\\s+new\\b|\\bcall\\s.*(%s|%s)".formatted(ROW, field(column));
    return foreign.stream().anyMatch(it -> has(it, "(?<!\\w)" + name(column)))
        || statements.stream()
            .anyMatch(it ->
                has(withoutCallsThatOnlyRead(it), indirect)
                    || has(
                        it.replaceAll(CONDITION, "when then")
                            .replaceAll(PLAIN_RETURN, "")
                            .replaceAll("'[^']*'", ""),
                        "(^|\\b(begin|then|else|loop))\\s*return\\b"));
  }

  private String withoutCallsThatOnlyRead(String statement) {
    return Pattern.compile("\\bcall\\s+(?:\\w+\\.)?(\\w+)\\s*\\(")
        .matcher(statement)
        .replaceAll(it -> readers.contains(it.group(1)) ? "perform (" : "$0");
  }

  /** Whether they read the column and then set it, beyond changing its case or outer spaces. */
  boolean rewrites(Column column) {
    String tidies =
        "=\\s*((lower|upper|btrim|trim)\\s*\\(\\s*)+%s[\\s)]*$".formatted(field(column));
    String takesAnother =
        "json(b)?\\s*\\(\\s*new\\s*\\)\\s*->>?\\s*'(?!%s')".formatted(name(column));
    boolean read = false;
    for (String statement : statements) {
      String rest =
          statement
              .replaceAll(target(column), "")
              .replaceAll(PLAIN_RETURN, "")
              .replaceAll(takesAnother, "");
      read |= has(rest, field(column)) || has(rest, ROW);
      if (read && sets(statement, column) && !has(statement, tidies)) {
        return true;
      }
    }
    return mayHideAChange(column);
  }
}
