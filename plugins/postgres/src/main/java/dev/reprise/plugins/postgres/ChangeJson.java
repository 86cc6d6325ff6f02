package dev.reprise.plugins.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes a change in Debezium's envelope, from the text that the server has for each value. Values
 * are spelt as in any other JSON that Reprise reads, so a replay needs no database.
 */
final class ChangeJson {
  /** {@code name} is the type's, or its elements' if it is an array. */
  private record ColumnType(String name, boolean array) {}

  final List<String> names;
  private final List<ColumnType> types = new ArrayList<>();
  private final String source;
  private final StringBuilder json = new StringBuilder();

  ChangeJson(Connection connection, PostgresTable table, List<String> names, List<Long> typeIds)
      throws SQLException {
    this.names = names;
    for (long id : typeIds) {
      types.add(type(connection, id, false));
    }
    source =
        ",\"db\":%s,\"schema\":%s,\"table\":%s}}\n"
            .formatted(
                ValueText.jsonString(connection.getCatalog()),
                ValueText.jsonString(table.schema()),
                ValueText.jsonString(table.name()));
  }

  private static ColumnType type(Connection connection, long id, boolean array)
      throws SQLException {
    List<ColumnType> found =
        Sql.query(
            connection,
            "SELECT typname, typbasetype, typelem, typoutput = 'array_out'::regproc AND typdelim ="
                + " ',' FROM pg_type WHERE oid = ?::oid",
            row ->
                row.getLong(2) != 0
                    ? type(connection, row.getLong(2), array)
                    : row.getBoolean(4) && !array
                        ? type(connection, row.getLong(3), true)
                        : new ColumnType(row.getString(1), array),
            id);
    return found.isEmpty() ? new ColumnType("text", array) : found.getFirst();
  }

  /** A whole line. {@code operation} is r, c, u or d. */
  byte[] line(
      char operation,
      @Nullable List<@Nullable String> before,
      @Nullable List<@Nullable String> after,
      long millis) {
    json.setLength(0);
    json.append("{\"before\":");
    appendRow(before);
    json.append(",\"after\":");
    appendRow(after);
    json.append(",\"op\":\"").append(operation).append("\",\"ts_ms\":").append(millis);
    return json.append(",\"source\":{\"ts_ms\":")
        .append(millis)
        .append(source)
        .toString()
        .getBytes(UTF_8);
  }

  private void appendRow(@Nullable List<@Nullable String> row) {
    if (row == null) {
      json.append("null");
      return;
    }
    for (int i = 0; i < row.size(); i++) {
      ValueText.appendJsonString(json.append(i == 0 ? '{' : ','), names.get(i)).append(':');
      String text = row.get(i);
      if (text != null && types.get(i).array) {
        appendArray(text, types.get(i).name);
      } else {
        appendScalar(text, types.get(i).name);
      }
    }
    json.append('}');
  }

  private void appendScalar(@Nullable String text, String type) {
    if (text == null) {
      json.append("null");
      return;
    }
    switch (type) {
      case "bool" -> json.append(text.equals("t"));
      case "int2", "int4", "int8", "oid", "float4", "float8", "numeric" ->
          json.append(Character.isDigit(text.charAt(text.length() - 1)) ? text : '"' + text + '"');
      case "bytea" ->
          ValueText.appendJsonString(
              json,
              Base64.getEncoder().encodeToString(HexFormat.of().parseHex(text, 2, text.length())));
      case "timestamp", "timestamptz" ->
          ValueText.appendJsonString(json, text.replace(' ', 'T').replace("+00", "Z"));
      default -> ValueText.appendJsonString(json, text);
    }
  }

  /** Any bounds that come before the first brace are left out. */
  private void appendArray(String text, String type) {
    var element = new StringBuilder();
    for (int at = text.indexOf('{'); at < text.length(); at++) {
      element.setLength(0);
      switch (text.charAt(at)) {
        case '{' -> json.append('[');
        case '}' -> json.append(']');
        case ',' -> json.append(',');
        case '"' -> {
          while (text.charAt(++at) != '"') {
            element.append(text.charAt(text.charAt(at) == '\\' ? ++at : at));
          }
          appendScalar(element.toString(), type);
        }
        default -> {
          element.append(text.charAt(at));
          while (text.charAt(at + 1) != ',' && text.charAt(at + 1) != '}') {
            element.append(text.charAt(++at));
          }
          appendScalar("NULL".contentEquals(element) ? null : element.toString(), type);
        }
      }
    }
  }
}
