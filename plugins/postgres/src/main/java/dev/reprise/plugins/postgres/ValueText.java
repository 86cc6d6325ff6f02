package dev.reprise.plugins.postgres;

import static java.util.stream.Collectors.joining;

import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.TypeName;
import dev.reprise.plugins.postgres.PostgresTable.Column;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Spells a row's values as PostgreSQL reads them. */
final class ValueText {
  private ValueText() {}

  /** A list is an array if its column is one. All else that is nested is JSON. */
  static String of(Object value, RowSchema.Type type, Column column) {
    return of(value, type, column.category().equals("A"));
  }

  private static String of(Object value, RowSchema.Type type, boolean asArray) {
    return switch (type.name()) {
      case BYTES -> "\\x" + HexFormat.of().formatHex((byte[]) value);
      case LIST -> asArray ? array((List<?>) value, part(type, 0)) : json(value, type);
      case INSTANT -> LocalDateTime.ofInstant((Instant) value, ZoneOffset.UTC) + "Z";
      case MAP, ROW -> json(value, type);
      default -> value.toString();
    };
  }

  static String textArray(List<String> elements) {
    return array(elements, RowSchema.Type.of(TypeName.STRING));
  }

  private static RowSchema.Type part(RowSchema.Type type, int index) {
    return type.parts().get(index).type();
  }

  private static String array(List<?> elements, RowSchema.Type type) {
    var text = new StringJoiner(",", "{", "}");
    for (Object element : elements) {
      if (element == null) {
        text.add("NULL");
      } else if (type.name() == TypeName.LIST) {
        text.add(of(element, type, true));
      } else {
        text.add('"' + of(element, type, false).replace("\\", "\\\\").replace("\"", "\\\"") + '"');
      }
    }
    return text.toString();
  }

  private static String json(@Nullable Object value, RowSchema.Type type) {
    if (value == null) {
      return "null";
    }
    return switch (type.name()) {
      case BOOLEAN, INT, LONG, DECIMAL, JSON -> value.toString();
      case FLOAT, DOUBLE ->
          Double.isFinite(((Number) value).doubleValue())
              ? value.toString()
              : jsonString(value.toString());
      case BYTES -> jsonString(Base64.getEncoder().encodeToString((byte[]) value));
      case TIME -> jsonString(DateTimeFormatter.ISO_LOCAL_TIME.format((LocalTime) value));
      case TIMESTAMP ->
          jsonString(DateTimeFormatter.ISO_LOCAL_DATE_TIME.format((LocalDateTime) value));
      case STRING, UUID, DATE, INSTANT -> jsonString(value.toString());
      case LIST ->
          ((List<?>) value)
              .stream().map(it -> json(it, part(type, 0))).collect(joining(",", "[", "]"));
      case MAP -> {
        var object = new StringJoiner(",", "{", "}");
        ((Map<?, ?>) value)
            .forEach((key, held) -> {
              String name = json(key, part(type, 0));
              object.add(
                  (name.startsWith("\"") ? name : jsonString(name))
                      + ":"
                      + json(held, part(type, 1)));
            });
        yield object.toString();
      }
      case ROW -> jsonObject((List<?>) value, type.parts());
    };
  }

  static String jsonObject(List<?> values, List<RowSchema.Field> fields) {
    var object = new StringJoiner(",", "{", "}");
    for (int i = 0; i < fields.size(); i++) {
      object.add(
          jsonString(fields.get(i).name()) + ":" + json(values.get(i), fields.get(i).type()));
    }
    return object.toString();
  }

  /** The same JSON, in characters that every database's encoding has. */
  static String inAscii(String json) {
    return json.chars()
        .mapToObj(it ->
            it < 0x80 ? Character.toString(it) : "\\u" + HexFormat.of().toHexDigits((char) it))
        .collect(joining());
  }

  static String jsonString(String text) {
    return appendJsonString(new StringBuilder(text.length() + 2), text).toString();
  }

  static StringBuilder appendJsonString(StringBuilder json, String text) {
    json.append('"');
    int plain = 0;
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (next == '"' || next == '\\') {
        json.append(text, plain, i).append('\\');
        plain = i;
      } else if (next < ' ' || Character.isSurrogate(next)) {
        json.append(text, plain, i).append("\\u").append(HexFormat.of().toHexDigits(next));
        plain = i + 1;
      }
    }
    return json.append(text, plain, text.length()).append('"');
  }
}
