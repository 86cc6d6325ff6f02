package dev.reprise.replay.describe;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.store.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/** Users' records as JSON trees, with their numbers exact. */
public final class Trees {
  private static final ObjectReader READER =
      Json.MAPPER
          .reader()
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);
  private static final Pattern LONE_SURROGATE = Pattern.compile("\\p{Cs}");

  private Trees() {}

  /**
   * A broker's message becomes an object, and other text that is not JSON, such as CSV, a string.
   */
  public static JsonNode of(String text) {
    try (JsonParser json =
        READER.createParser(text.startsWith("\uFEFF") ? text.substring(1) : text)) {
      JsonNode tree = json.nextToken() == null ? null : read(json);
      return tree == null || json.nextToken() != null ? TextNode.valueOf(text) : tree;
    } catch (IOException | NumberFormatException notJson) {
      return Objects.requireNonNullElseGet(MessageTrees.of(text), () -> TextNode.valueOf(text));
    }
  }

  private static JsonNode read(JsonParser json) throws IOException {
    return switch (json.currentToken()) {
      case START_OBJECT -> {
        ObjectNode object = Json.MAPPER.createObjectNode();
        for (String name; (name = json.nextFieldName()) != null; ) {
          json.nextToken();
          object.set(name, read(json));
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array = Json.MAPPER.createArrayNode();
        while (json.nextToken() != JsonToken.END_ARRAY) {
          array.add(read(json));
        }
        yield array;
      }
      case VALUE_NUMBER_FLOAT -> new PrintedNumber(json.getText(), json.getDecimalValue());
      default -> READER.readTree(json);
    };
  }

  /** A tree's JSON, in which half of a surrogate pair is escaped, since no file can hold it. */
  public static String print(JsonNode tree) {
    return LONE_SURROGATE
        .matcher(tree.toString())
        .replaceAll(it -> "\\\\u%04x".formatted((int) it.group().charAt(0)));
  }

  /**
   * The same, with numbers spelt as approved files have always had them where they come from a
   * tree.
   */
  public static String printForApproval(JsonNode tree) {
    try {
      return print(READER.readTree(tree.toString()));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static JsonNode of(Bytes text) {
    return of(new String(text.array(), text.from(), text.length(), UTF_8));
  }

  /** A line as it is if it is JSON, and otherwise its tree. */
  public static String asJson(String line) {
    if (line.startsWith("{")) {
      return line;
    }
    JsonNode tree = of(line);
    if (tree.isObject()) {
      tree = Objects.requireNonNullElse(MessageTrees.forApproval(line), tree);
    }
    return line.equals(tree.textValue()) || tree.isObject() ? printForApproval(tree) : line;
  }

  /** Whether two names are those of one field, as {@code hopsLeft} and {@code hops_left} are. */
  public static boolean sameName(String one, String other) {
    return one.replace("_", "").equalsIgnoreCase(other.replace("_", ""));
  }

  /**
   * The values of the fields with a name, at any depth. A name with dots is a path, which goes
   * through lists.
   */
  public static List<JsonNode> fields(JsonNode tree, String name) {
    List<JsonNode> found = new ArrayList<>(tree.isArray() ? List.of() : at(tree, name));
    tree.forEach(child -> found.addAll(fields(child, name)));
    return found;
  }

  private static List<JsonNode> at(JsonNode tree, String path) {
    int dot = path.indexOf('.');
    List<JsonNode> found = new ArrayList<>();
    if (tree.isArray()) {
      tree.forEach(item -> found.addAll(at(item, path)));
    }
    for (var field : tree.properties()) {
      if (sameName(field.getKey(), path)) {
        found.add(field.getValue());
      } else if (dot > 0 && sameName(field.getKey(), path.substring(0, dot))) {
        found.addAll(at(field.getValue(), path.substring(dot + 1)));
      }
    }
    return found;
  }
}
