package dev.reprise.replay.describe;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.store.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Users' records as JSON trees, with their numbers exact. */
public final class Trees {
  private static final ObjectReader READER =
      Json.MAPPER
          .reader()
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

  private Trees() {}

  /**
   * A broker's message becomes an object, and other text that is not JSON, such as CSV, a string.
   */
  public static JsonNode of(String text) {
    try {
      JsonNode tree = READER.readTree(text);
      return tree.isMissingNode() ? TextNode.valueOf(text) : tree;
    } catch (JsonProcessingException notJson) {
      return Objects.requireNonNullElseGet(MessageTrees.of(text), () -> TextNode.valueOf(text));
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
    return line.equals(tree.textValue()) || tree.isObject() ? tree.toString() : line;
  }

  /** Whether two names are those of one field, as {@code hopsLeft} and {@code hops_left} are. */
  public static boolean sameName(String one, String other) {
    return one.replace("_", "").equalsIgnoreCase(other.replace("_", ""));
  }

  /** The values of the fields with a name, at any depth. A name with dots is a path of fields. */
  public static List<JsonNode> fields(JsonNode tree, String name) {
    List<JsonNode> found = new ArrayList<>(at(tree, name));
    tree.forEach(child -> found.addAll(fields(child, name)));
    return found;
  }

  private static List<JsonNode> at(JsonNode tree, String path) {
    int dot = path.indexOf('.');
    List<JsonNode> found = new ArrayList<>();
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
