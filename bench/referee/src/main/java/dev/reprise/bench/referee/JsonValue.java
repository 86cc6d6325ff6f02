package dev.reprise.bench.referee;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.reprise.bench.referee.JsonLines.BadLine;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Any JSON value. Asking it for something that it is not rejects its line. */
record JsonValue(Object content) {
  static final JsonValue NULL = new JsonValue(JsonToken.VALUE_NULL);

  /** Reads the value that starts at the current token. */
  static JsonValue read(JsonParser json) throws IOException {
    return new JsonValue(
        switch (json.currentToken()) {
          case START_OBJECT -> {
            var members = new HashMap<String, JsonValue>();
            for (String name; (name = json.nextFieldName()) != null; ) {
              json.nextToken();
              if (members.put(name, read(json)) != null) {
                throw new BadLine("repeated field " + name);
              }
            }
            yield members;
          }
          case START_ARRAY -> {
            var elements = new ArrayList<JsonValue>();
            while (json.nextToken() != JsonToken.END_ARRAY) {
              elements.add(read(json));
            }
            yield elements;
          }
          case VALUE_STRING -> json.getText();
          case VALUE_NUMBER_INT -> (Object) json.getLongValue();
          case VALUE_NUMBER_FLOAT -> json.getDecimalValue();
          default -> json.currentToken();
        });
  }

  boolean isNull() {
    return content == JsonToken.VALUE_NULL;
  }

  /** A member that is absent is null. */
  JsonValue get(String name) {
    return as(Map.class, "an object").get(name) instanceof JsonValue member ? member : NULL;
  }

  @SuppressWarnings("unchecked")
  List<JsonValue> elements() {
    return as(List.class, "an array");
  }

  String text() {
    return as(String.class, "a string");
  }

  long whole() {
    return as(Long.class, "an integer");
  }

  long cents() {
    try {
      return content instanceof Long whole
          ? Math.multiplyExact(whole, 100)
          : as(BigDecimal.class, "a number").movePointRight(2).longValueExact();
    } catch (ArithmeticException _) {
      throw new BadLine(content + " is no amount of money");
    }
  }

  Instant time() {
    try {
      return Instant.parse(text());
    } catch (DateTimeException _) {
      throw new BadLine(content + " is no time");
    }
  }

  /** It is the same for any order of members, and any number of zeros at the end of a decimal. */
  long digest() {
    long digest = 0;
    switch (content) {
      case Map<?, ?> members -> {
        for (var member : members.entrySet()) {
          digest +=
              Dice.mix(
                  digest(1, member.getKey().toString()) + ((JsonValue) member.getValue()).digest());
        }
      }
      case List<?> _ -> {
        digest = 2;
        for (JsonValue element : elements()) {
          digest = Dice.mix(digest + element.digest());
        }
      }
      case String text -> digest = digest(3, text);
      case Long whole -> digest = new JsonValue(BigDecimal.valueOf(whole)).digest();
      case BigDecimal number -> digest = digest(4, number.stripTrailingZeros().toString());
      default -> digest = digest(5, content.toString());
    }
    return digest;
  }

  private static long digest(int kind, String text) {
    long digest = Dice.mix(kind);
    for (int i = 0; i < text.length(); i++) {
      digest = (digest ^ digest >>> 29) * 0x9E3779B97F4A7C15L + text.charAt(i);
    }
    return Dice.mix(digest);
  }

  private <T> T as(Class<T> type, String name) {
    if (!type.isInstance(content)) {
      throw new BadLine(content + " is not " + name);
    }
    return type.cast(content);
  }
}
