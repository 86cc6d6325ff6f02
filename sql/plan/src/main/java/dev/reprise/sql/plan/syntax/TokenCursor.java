package dev.reprise.sql.plan.syntax;

import static java.util.stream.Collectors.joining;

import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.calcite.sql.parser.SqlAbstractParserImpl;
import org.apache.calcite.sql.parser.impl.SqlParserImpl;
import org.apache.calcite.sql.parser.impl.SqlParserImplConstants;
import org.apache.calcite.sql.parser.impl.Token;
import org.apache.calcite.sql.parser.impl.TokenMgrError;

/** A position in the tokens that Calcite's lexer has cut a script into. */
final class TokenCursor {
  static final String OPEN_COMMENT =
      "the text from here on can't be read; a comment or a quote may not be closed";

  private static final Pattern ODD_CHARACTER =
      Pattern.compile("line (\\d+), column (\\d+)\\. +Encountered: \".+?\" \\((\\d+)\\)");

  private final List<Token> tokens;
  private int next;

  /** The last token must be the end of the text. */
  TokenCursor(List<Token> tokens) {
    this.tokens = tokens;
  }

  static TokenCursor of(String text) {
    var lexer = new SqlParserImpl(new StringReader(text.replaceFirst("^\uFEFF", "") + "\n"));
    lexer.setTabSize(1);
    lexer.switchTo(SqlAbstractParserImpl.LexicalState.BTID);
    List<Token> tokens = new ArrayList<>();
    try {
      do {
        tokens.add(lexer.token_source.getNextToken());
      } while (tokens.getLast().kind != SqlParserImplConstants.EOF);
    } catch (TokenMgrError e) {
      Matcher odd = ODD_CHARACTER.matcher(String.valueOf(e.getMessage()));
      if (odd.find() && tokens.stream().noneMatch(it -> it.image.equals("'"))) {
        int character = Integer.parseInt(odd.group(3));
        throw new SqlRefused(
            new Place(Integer.parseInt(odd.group(1)), Integer.parseInt(odd.group(2))),
            "the character U+%04X (%s) can stand only in text or a comment"
                .formatted(character, Character.getName(character)));
      }
      Place last =
          tokens.isEmpty()
              ? new Place(1, 1)
              : new Place(tokens.getLast().endLine, tokens.getLast().endColumn + 1);
      throw new SqlRefused(last, OPEN_COMMENT, e);
    }
    return new TokenCursor(tokens);
  }

  static Token token(int kind, String image, Token at) {
    var token = new Token();
    token.kind = kind;
    token.image = image;
    token.beginLine = at.beginLine;
    token.beginColumn = at.beginColumn;
    token.endLine = at.endLine;
    token.endColumn = at.endColumn;
    return token;
  }

  static String describe(Token token) {
    return token.image.isEmpty() ? "the end of the script" : token.image;
  }

  TokenCursor fromStart() {
    return new TokenCursor(tokens);
  }

  Token peek() {
    return tokens.get(next);
  }

  Token take() {
    return atEnd() ? peek() : tokens.get(next++);
  }

  boolean atEnd() {
    return next == tokens.size() - 1;
  }

  Place place() {
    return new Place(peek().beginLine, peek().beginColumn);
  }

  /** Whether these words or signs come next, in any case. A quoted name matches none. */
  boolean sees(String... words) {
    for (int i = 0; i < words.length; i++) {
      if (next + i >= tokens.size() - 1 || !tokens.get(next + i).image.equalsIgnoreCase(words[i])) {
        return false;
      }
    }
    return true;
  }

  boolean accept(String... words) {
    boolean seen = sees(words);
    next += seen ? words.length : 0;
    return seen;
  }

  void expect(String... words) {
    for (String word : words) {
      if (!accept(word)) {
        throw expected(word);
      }
    }
  }

  SqlRefused expected(String what) {
    return new SqlRefused(place(), "expected " + what + ", but found " + describe(peek()));
  }

  String name() {
    String image = peek().image;
    if (peek().kind == SqlParserImplConstants.BACK_QUOTED_IDENTIFIER) {
      take();
      return image.substring(1, image.length() - 1).replace("``", "`");
    } else if (atEnd()
        || !image.codePoints().allMatch(Character::isJavaIdentifierPart)
        || Character.isDigit(image.charAt(0))) {
      throw expected("a name");
    }
    return take().image;
  }

  boolean seesString() {
    return peek().kind == SqlParserImplConstants.QUOTED_STRING;
  }

  String string() {
    if (!seesString()) {
      throw expected("text in single quotes");
    }
    String image = take().image;
    return image.substring(1, image.length() - 1).replace("''", "'");
  }

  int number(int least, int most) {
    String image = peek().image;
    if (!image.matches("[0-9]{1,10}")
        || Long.parseLong(image) < least
        || Long.parseLong(image) > most) {
      throw expected("a number from " + least + " to " + most);
    }
    return Integer.parseInt(take().image);
  }

  /** The text of the tokens that a rule takes. */
  String textOf(Runnable rule) {
    int from = next;
    rule.run();
    return tokens.subList(from, next).stream().map(it -> it.image).collect(joining(" "));
  }

  /** One or more items with commas between them, in parentheses. */
  <T> List<T> list(Supplier<T> item) {
    expect("(");
    List<T> items = new ArrayList<>();
    do {
      items.add(item.get());
    } while (accept(","));
    expect(")");
    return items;
  }

  /** Takes the tokens up to the end of the statement, or to one of these outside any brackets. */
  TokenCursor until(String... ends) {
    List<Token> taken = new ArrayList<>();
    for (int depth = 0;
        !atEnd() && !sees(";") && !(depth == 0 && Stream.of(ends).anyMatch(this::sees)); ) {
      depth += sees("(") || sees("[") ? 1 : sees(")") || sees("]") ? -1 : 0;
      taken.add(take());
    }
    taken.add(token(SqlParserImplConstants.EOF, peek().image, peek()));
    return new TokenCursor(taken);
  }
}
