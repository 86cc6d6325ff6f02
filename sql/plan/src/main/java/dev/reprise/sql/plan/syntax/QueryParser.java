package dev.reprise.sql.plan.syntax;

import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.impl.ParseException;
import org.apache.calcite.sql.parser.impl.SimpleCharStream;
import org.apache.calcite.sql.parser.impl.SqlParserImpl;
import org.apache.calcite.sql.parser.impl.SqlParserImplConstants;
import org.apache.calcite.sql.parser.impl.SqlParserImplTokenManager;
import org.apache.calcite.sql.parser.impl.Token;
import org.apache.calcite.sql.validate.SqlAbstractConformance;
import org.apache.calcite.sql.validate.SqlConformance;
import org.jspecify.annotations.Nullable;

/**
 * Has Calcite parse a query or an expression. Calcite's grammar lacks Flink's types, so the type of
 * each cast is passed to it as one name, which {@link #typeNamed} turns back into the type.
 */
public final class QueryParser {
  public static final SqlConformance DIALECT =
      new SqlAbstractConformance() {
        @Override
        public boolean isBangEqualAllowed() {
          return true;
        }

        @Override
        public boolean isPercentRemainderAllowed() {
          return true;
        }
      };

  private static final String TYPE_PREFIX = "type ";

  /** Calcite reserves these, and Flink does not. */
  private static final Set<String> PLAIN_WORDS =
      Set.of("ASOF", "MATCH_CONDITION", "MEASURE", "ORDINAL", "UNSIGNED", "UUID");

  private QueryParser() {}

  /** The type that stands behind a name in a cast, or null for any other name. */
  public static @Nullable RelDataType typeNamed(String name) {
    return name.startsWith(TYPE_PREFIX)
        ? TypeParser.parse(name.substring(TYPE_PREFIX.length()))
        : null;
  }

  static SqlNode query(TokenCursor in) {
    return parse(in, true);
  }

  static SqlNode expression(TokenCursor in) {
    return parse(in, false);
  }

  private static SqlNode parse(TokenCursor in, boolean query) {
    Place start = in.place();
    List<Token> adapted = new ArrayList<>();
    while (!in.atEnd()) {
      adapt(in, adapted);
    }
    adapted.add(in.peek());
    var tokens = new TokenCursor(adapted);
    var parser =
        new SqlParserImpl(
            new SqlParserImplTokenManager(new SimpleCharStream(new StringReader(""))) {
              @Override
              public Token getNextToken() {
                Token token = tokens.take();
                return TokenCursor.token(token.kind, token.image, token);
              }
            });
    parser.setQuotedCasing(Casing.UNCHANGED);
    parser.setUnquotedCasing(Casing.UNCHANGED);
    parser.setIdentifierMaxLength(Integer.MAX_VALUE);
    parser.setConformance(DIALECT);
    try {
      return query ? parser.SqlQueryEof() : parser.SqlExpressionEof();
    } catch (ParseException e) {
      if (e.currentToken == null) {
        throw new SqlRefused(start, String.valueOf(e.getMessage()), e);
      }
      // Calcite looks past a dot before it takes it, and so blames the dot for what follows.
      Token first = e.currentToken.next;
      Token found = first.image.equals(".") && first.next != null ? first.next : first;
      boolean keyword =
          found.kind != SqlParserImplConstants.IDENTIFIER && found.image.matches("[A-Za-z_]+");
      throw new SqlRefused(
          new Place(found.beginLine, found.beginColumn),
          "did not expect "
              + TokenCursor.describe(found)
              + (keyword ? " here; if it is a name, put it in backticks" : " here"),
          e);
    } catch (CalciteContextException e) {
      throw refusal(e);
    }
  }

  public static SqlRefused refusal(CalciteContextException e) {
    return new SqlRefused(
        new Place(e.getPosLine(), e.getPosColumn()),
        String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage())
            .replace("VARCHAR(2147483647)", "STRING"),
        e);
  }

  /** Moves one token, or one whole cast. */
  private static void adapt(TokenCursor in, List<Token> out) {
    in.accept("default_catalog", ".");
    in.accept("default_database", ".");
    if (in.sees("CAST", "(") || in.sees("TRY_CAST", "(")) {
      out.add(in.take());
      out.add(in.take());
      for (TokenCursor value = in.until("AS", ")"); !value.atEnd(); ) {
        adapt(value, out);
      }
      if (in.sees("AS") && !in.sees("AS", "INTERVAL")) {
        out.add(in.take());
        out.add(typeAsName(in));
      }
    } else if (in.sees("RETURNING")) {
      out.add(in.take());
      out.add(typeAsName(in));
    } else if (in.sees("MATCH_RECOGNIZE")) {
      throw SqlRefused.unsupported(in.place(), "MATCH_RECOGNIZE");
    } else {
      Token token = in.take();
      out.add(
          PLAIN_WORDS.contains(token.image.toUpperCase(Locale.ROOT))
              ? TokenCursor.token(SqlParserImplConstants.IDENTIFIER, token.image, token)
              : token);
    }
  }

  private static Token typeAsName(TokenCursor in) {
    Token first = in.peek();
    return TokenCursor.token(
        SqlParserImplConstants.IDENTIFIER,
        TYPE_PREFIX + in.textOf(new TypeParser(in)::type),
        first);
  }
}
