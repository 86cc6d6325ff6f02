package dev.reprise.plugins.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.RowFinder;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.plugins.postgres.PostgresTable.Column;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers a lookup from a table or a view. */
final class PostgresFinder implements RowFinder {
  /** They go with each query, in its transaction, as a pooler may lend the session to others. */
  private static final String SETTINGS =
      """
      SELECT set_config('timezone', 'UTC', true), set_config('extra_float_digits', '1', true),
        set_config('bytea_output', 'hex', true), set_config('array_nulls', 'on', true);
      """;

  private final TableUrl url;
  private final ConnectionPool pool;
  private final RowSchema question;
  private final List<Column> matched;
  private final String query;

  /** Which of the question's values each of the query's parameters is. */
  private final List<Integer> parameters = new ArrayList<>();

  PostgresFinder(Address address, RowSchema question, RowSchema answer) throws IOException {
    this.question = question;
    url = new TableUrl(address, "connections", "digits");
    String connections = requireNonNullElse(url.option("connections"), "8");
    if (!connections.matches("[1-9]\\d{0,3}")) {
      throw new IllegalArgumentException("connections takes a number from 1 to 9999");
    }
    Map<String, Integer> digits = digits(url.option("digits"));
    pool = ConnectionPool.join(url, Integer.parseInt(connections));
    try {
      PostgresTable table = ask(connection -> PostgresTable.read(connection, url.table));
      matched = question.columns().stream().map(it -> table.column(it.name())).toList();
      query =
          "SELECT row_to_json(found.*) FROM (SELECT %s FROM %s WHERE %s) found"
              .formatted(
                  answer.columns().stream()
                      .map(it ->
                          answerWith(table.column(it.name()), it.type())
                              + " AS "
                              + Sql.quote(it.name()))
                      .collect(joining(", ")),
                  table.quoted(),
                  IntStream.range(0, matched.size())
                      .mapToObj(i -> matches(i, digits.get(question.columns().get(i).name())))
                      .collect(joining(" AND ")));
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Reads {@code digits=COLUMN:3,...}: how many digits of a second count in those columns. */
  private static Map<String, Integer> digits(@Nullable String option) {
    Map<String, Integer> digits = new HashMap<>();
    for (String entry : option == null ? new String[0] : option.split(",", -1)) {
      if (!entry.matches(".+:[0-6]")) {
        throw new IllegalArgumentException("digits takes columns with their digits, such as at:3");
      }
      int colon = entry.length() - 2;
      digits.put(
          URLDecoder.decode(entry.substring(0, colon), UTF_8),
          Integer.valueOf(entry.substring(colon + 1)));
    }
    return digits;
  }

  /** The condition on one of the question's columns. A range of times can still use an index. */
  private String matches(int index, @Nullable Integer digits) {
    Column column = matched.get(index);
    parameters.add(index);
    if (digits == null || !column.typeName().matches("time|timestamp|timestamptz")) {
      return column.quoted() + " = ?";
    }
    parameters.add(index);
    return "%s BETWEEN ? AND ?::%s + interval '%d microseconds'"
        .formatted(column.quoted(), column.typeName(), (long) Math.pow(10, 6 - digits) - 1);
  }

  /**
   * A list to select, whose JSON is that of the rows that an output wrote. Each value is one that
   * its column takes back unchanged, or else fits no field.
   */
  static String asPublished(ColumnFit fit) {
    var list = new StringJoiner(", ");
    for (int i = 0; i < fit.schema().columns().size(); i++) {
      RowSchema.Field field = fit.schema().columns().get(i);
      Column column = fit.columns().get(i);
      String value =
          column.category().equals("S")
              ? fromText(column, field.type())
              : fromOwnType(column, field.type());
      if (column.typeName().matches("_?float[48]")) {
        // A session's extra_float_digits may make the server round as it prints.
        value =
            "CASE WHEN %1$s::text::%2$s <> %1$s THEN '{}' ELSE to_json(%3$s) END"
                .formatted(column.quoted(), column.typeName(), value);
      }
      list.add(value + " AS " + Sql.quote(field.name()));
    }
    return list.toString();
  }

  /** A text column takes any field, and keeps digits that the server's own types would drop. */
  private static String fromText(Column column, RowSchema.Type wanted) {
    String text = column.quoted() + "::text";
    return switch (wanted.name()) {
      case BOOLEAN -> text + "::boolean";
      case INT, LONG -> whole(text + "::numeric");
      case FLOAT, DOUBLE ->
          "CASE WHEN %1$s ~ '^-?(NaN|Inf)' THEN to_json(%1$s) ELSE %1$s::json END".formatted(text);
      case DECIMAL, LIST, MAP, ROW, JSON -> text + "::json";
      case TIMESTAMP, INSTANT ->
          "regexp_replace(%s, '(T[0-9]{2}:[0-9]{2})(Z?)$', E'\\\\1:00\\\\2')".formatted(text);
      // The cast drops padding, and so all of a character that is a space.
      case STRING -> column.type().equals("character(1)") ? "rpad(" + text + ", 1)" : text;
      case BYTES -> select(column, wanted);
      case UUID, DATE, TIME -> text;
    };
  }

  private static String fromOwnType(Column column, RowSchema.Type wanted) {
    String name = column.quoted();
    if (column.typeName().equals("_bytea")) {
      return "CASE WHEN %1$s IS NOT NULL THEN ARRAY(SELECT translate(encode(reprise_item, 'base64'), E'\\n', '') FROM unnest(%1$s) reprise_item) END"
          .formatted(name);
    }
    if (column.typeName().equals("interval") && wanted.name() == RowSchema.TypeName.STRING) {
      // Both the column and a Duration, which a schema has as text, take this spelling.
      return "CASE WHEN date_trunc('day', %1$s)::text = interval '0'::text THEN format('PT%%sH%%sM%%sS', extract(hour FROM %1$s)::bigint, extract(minute FROM %1$s), extract(second FROM %1$s)::numeric) ELSE %1$s::text END"
          .formatted(name);
    }
    boolean floats = column.typeName().startsWith("float");
    // A direct cast keeps only 6 or 15 of a float's digits.
    String number = name + (floats ? "::text::numeric" : "::numeric");
    return switch (wanted.name()) {
      case INT, LONG -> column.isInteger() ? name : whole(number);
      case DECIMAL -> number;
      case FLOAT, DOUBLE -> floats ? name : number;
      case DATE -> name + "::date";
      case BOOLEAN, LIST, MAP, ROW, JSON -> name;
      case STRING, BYTES, UUID, TIME, TIMESTAMP, INSTANT -> select(column, wanted);
    };
  }

  /** Drops a fraction only if it is nothing but zeros. */
  private static String whole(String number) {
    return "CASE WHEN %1$s = trunc(%1$s) THEN trunc(%1$s) ELSE %1$s END".formatted(number);
  }

  private String answerWith(Column column, RowSchema.Type wanted) {
    if (column.typeName().equals("bpchar")
        && wanted.name() == RowSchema.TypeName.STRING
        && matched.contains(column)) {
      // The server ignores its padding, and the pipeline does not, so it gets that of the question.
      parameters.add(matched.indexOf(column));
      return "?::text";
    }
    return select(column, wanted);
  }

  /** An expression whose JSON is that of the wanted type. A time with no zone counts as UTC. */
  private static String select(Column column, RowSchema.Type wanted) {
    if (wanted.name() != RowSchema.TypeName.LIST || !column.category().equals("A")) {
      return select(column.quoted(), column.typeName(), wanted);
    }
    RowSchema.Type inside = wanted.parts().getFirst().type();
    // An array's type is named for its elements', after an underscore.
    String element = select("e", column.typeName().substring(1), inside);
    return element.equals("e") || inside.name() == RowSchema.TypeName.STRING
        ? column.quoted()
        : ("CASE WHEN array_ndims(%1$s) = 1 THEN to_json(ARRAY(SELECT %2$s FROM unnest(%1$s)"
                + " WITH ORDINALITY AS elements (e, n) ORDER BY n)) ELSE to_json(%1$s) END")
            .formatted(column.quoted(), element);
  }

  private static String select(String name, String typeName, RowSchema.Type wanted) {
    return switch (wanted.name()) {
      // The cast of an inet adds a mask that the type's own text lacks.
      case STRING -> typeName.equals("inet") ? "abbrev(" + name + ")" : name + "::text";
      case DECIMAL, FLOAT, DOUBLE -> typeName.equals("money") ? name + "::numeric" : name;
      case BYTES -> "translate(encode(%s::bytea, 'base64'), E'\\n', '')".formatted(name);
      case TIMESTAMP -> name + "::timestamp";
      case INSTANT -> name + "::timestamptz";
      default -> name;
    };
  }

  @Override
  public List<String> find(List<@Nullable Object> values) throws IOException {
    Object[] texts = new Object[parameters.size()];
    for (int at = 0; at < texts.length; at++) {
      int i = parameters.get(at);
      Object value = values.get(i);
      if (value == null || (value instanceof String text && text.indexOf(0) >= 0)) {
        return List.of();
      }
      texts[at] = text(value, question.columns().get(i).type(), matched.get(i));
    }
    return ask(connection -> {
      try {
        return answers(connection, query, texts);
      } catch (SQLException e) {
        if (Sql.errorClass(e).equals("22") && !fitColumns(connection, texts)) {
          return List.of();
        }
        throw e;
      }
    });
  }

  /** A column of JSON keeps its own line ends, which stand between its tokens. */
  private static List<String> answers(Connection connection, String query, Object[] texts)
      throws SQLException {
    return Sql.query(
        connection, SETTINGS + query, row -> row.getString(1).replace('\n', ' '), texts);
  }

  /** The server does not read 5.0 as a whole number. */
  private static String text(Object value, RowSchema.Type type, Column column) {
    if (value instanceof Number number
        && column.isInteger()
        && Math.abs(number.doubleValue()) < 1e19) {
      var exact = new BigDecimal(number.toString()).stripTrailingZeros();
      return exact.scale() <= 0 ? exact.toPlainString() : exact.toString();
    }
    return ValueText.of(
        value instanceof LocalDateTime time ? time.toInstant(ZoneOffset.UTC) : value, type, column);
  }

  /** No row has a value that its column's type can't hold, such as text that is no UUID. */
  private boolean fitColumns(Connection connection, Object[] texts) throws SQLException {
    try {
      answers(connection, query + " LIMIT 0", texts);
      return true;
    } catch (SQLException e) {
      if (Sql.errorClass(e).equals("22")) {
        return false;
      }
      throw e;
    }
  }

  private <T> T ask(ConnectionPool.Query<T> asked) throws IOException {
    try {
      return pool.run(asked);
    } catch (SQLException e) {
      throw url.failure(e);
    }
  }

  @Override
  public void close() throws IOException {
    try {
      pool.leave();
    } catch (SQLException e) {
      throw url.failure(e);
    }
  }
}
