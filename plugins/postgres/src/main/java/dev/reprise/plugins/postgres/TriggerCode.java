package dev.reprise.plugins.postgres;

import static java.util.stream.Collectors.joining;

import dev.reprise.plugins.postgres.PostgresTable.Column;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Proves from their code that a table's triggers make a key of the given key alone. No trial can
 * show that, since the next row's values may always come out otherwise. Code that this does not
 * understand proves nothing.
 */
final class TriggerCode {
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          --[^\\n]*+ | /\\*[^*]*+\\*/ | [eE]'(?:[^'\\\\]++|\\\\.|'')*+' | '(?:[^']++|'')*+'
          | "[^"]*+" | [\\p{L}\\w]++ | := | \\S\
          """,
          Pattern.COMMENTS | Pattern.DOTALL);

  /** Tokens after which the others may have been read wrongly. */
  private static final Pattern OBSCURE = Pattern.compile(" (\\$|/ \\*|u &) ");

  private static final String ASIDE = "(raise|@other :?=) [^;]*+; ";

  /** A statement that only sets another column or raises, perhaps under a condition. */
  private static final Pattern ASIDES =
      Pattern.compile(
          "(?<=; | begin )(%s|if (?:(?!then )[^ ;]++ )++then (%1$s)++end if ; )".formatted(ASIDE));

  private static final Pattern NAME = Pattern.compile("(?<= )[\\p{L}_][^ ]*+");

  /** Words that bring in nothing from outside an expression. */
  private static final Set<String> SYNTAX =
      Set.of(
          """
          begin end if then elsif else case when and or not is null true false distinct from for
          like ilike in between trim both leading trailing coalesce nullif greatest least cast as
          collate int integer bigint tg_op\
          """
              .split("\\s"));

  /** The server's own trigger functions that set just the column which they are given first. */
  private static final Set<String> SETTERS =
      Set.of(
          "moddatetime",
          "insert_username",
          "tsvector_update_trigger_byid",
          "tsvector_update_trigger_bycolumn");

  private record Trigger(String language, String source, String condition, String argument) {}

  private final Connection connection;
  private final List<String> key;

  private TriggerCode(Connection connection, List<Column> key) {
    this.connection = connection;
    this.key = key.stream().map(Column::name).toList();
  }

  static boolean makesKeysOfKeysAlone(Connection connection, PostgresTable table, List<Column> key)
      throws SQLException {
    var code = new TriggerCode(connection, key);
    for (Trigger trigger :
        Sql.query(
            connection,
            """
            SELECT DISTINCT lanname, prosrc, split_part(encode(tgargs, 'escape'), E'\\\\000', 1),
              coalesce(substring(pg_get_triggerdef(t.oid) FROM ' FOR EACH ROW WHEN (.*) EXECUTE '), '')
            FROM pg_trigger t JOIN pg_proc p ON p.oid = tgfoid JOIN pg_language l ON l.oid = prolang WHERE %s\
            """
                .formatted(KeyForms.SEES_NEW_ROWS),
            row ->
                new Trigger(row.getString(1), row.getString(2), row.getString(4), row.getString(3)),
            table.oid(),
            table.oid())) {
      if (!code.usesKeyAlone(trigger)) {
        return false;
      }
    }
    return true;
  }

  private boolean usesKeyAlone(Trigger trigger) throws SQLException {
    if (!trigger.language.equals("plpgsql")) {
      return SETTERS.contains(trigger.source) && !key.contains(trigger.argument);
    }
    String body = tokens(trigger.source);
    if (OBSCURE.matcher(body).find()) {
      return false;
    }
    String rest = ASIDES.matcher(body).replaceAll("");
    if (Stream.of(" @key ", " new ", " return ").noneMatch(rest::contains)) {
      return true;
    }
    rest += tokens(trigger.condition);
    return !rest.contains("@other") && areImmutable(rest);
  }

  /**
   * The code's tokens, each between spaces. Strings become {@code 0}, the new row's columns {@code
   * @key} or {@code @other}, and the return of that row or of none {@code @return}.
   */
  private String tokens(String code) {
    String all =
        TOKEN
            .matcher(code)
            .results()
            .map(MatchResult::group)
            .filter(it -> !it.startsWith("--") && !it.startsWith("/*"))
            .map(TriggerCode::plain)
            .collect(joining(" ", " ", " "));
    for (String column : key) {
      all =
          all.replaceAll("(?<= )new \\. " + Pattern.quote(plain(Sql.quote(column))) + " ", "@key ");
    }
    return all.replaceAll("(?<= )new \\. [^ *]+ ", "@other ")
        .replaceAll("(?<= )return (new|null) ;", "@return ;");
  }

  private static String plain(String token) {
    if (token.startsWith("\"")) {
      return token.replace("\"", "").replaceAll("[^\\p{L}\\w]", "_");
    }
    return token.endsWith("'") ? "0" : token.toLowerCase(Locale.ROOT);
  }

  /** Whether each name is syntax, a type that is cast to, or an immutable function. */
  private boolean areImmutable(String code) throws SQLException {
    for (MatchResult found : NAME.matcher(code).results().toList()) {
      String name = found.group();
      if (SYNTAX.contains(name) || code.startsWith(": : ", found.start() - 4)) {
        continue;
      }
      if (!code.startsWith(" (", found.end())
          || Sql.texts(
                  connection,
                  "SELECT 1 FROM pg_proc WHERE proname = ? HAVING bool_and(provolatile = 'i' OR"
                      + " pronamespace = 'pg_catalog'::regnamespace) AND bool_or(provolatile ="
                      + " 'i')",
                  name)
              .isEmpty()) {
        return false;
      }
    }
    return true;
  }
}
