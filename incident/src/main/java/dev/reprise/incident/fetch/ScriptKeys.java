package dev.reprise.incident.fetch;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.SchemaJson;
import dev.reprise.replay.describe.Trees;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;

/**
 * The forms in which a script may have stored a key that was typed as its input has it. The plan
 * says neither a decimal's scale, nor which texts are digests.
 */
final class ScriptKeys {
  private static final int LARGEST_SCALE = 38;

  /** Enough for every scale of two decimals. Columns beyond that stay as they were typed. */
  private static final int MOST_FORMS = 8192;

  private static final int LONGEST_TEXT = 1000;

  private ScriptKeys() {}

  static boolean isOfAScript(Schema key) {
    return key.getFullName().startsWith("script.Script");
  }

  /** The ways to read what was typed for a script's key. */
  static List<String> readingsOf(String text, Schema key) {
    if (text.equals("null") && key.getFields().size() == 1) {
      String column = Shape.of(key).member(0).jsonName();
      return List.of(text, JsonNodeFactory.instance.objectNode().putNull(column).toString());
    }
    return List.of(text);
  }

  /**
   * Whether what was typed may be a row, an array or a map of which the key has only the digest.
   * That depends on types that the plan lacks.
   */
  static boolean mayBeDigested(String text, Schema key) {
    JsonNode typed = Trees.of(text);
    Map<String, Shape> columns = new LinkedHashMap<>();
    Shape.of(key).members().forEach(it -> columns.put(it.jsonName(), it.shape()));
    return typed.isArray()
        ? columns.values().stream().allMatch(ScriptKeys::isText)
        : typed.properties().stream()
            .anyMatch(it -> {
              Shape column = columns.get(it.getKey());
              return column == null
                  ? columns.keySet().stream().noneMatch(typed::has)
                  : it.getValue().isContainerNode() && isText(column);
            });
  }

  private static boolean isText(Shape column) {
    return (column.kind() == Kind.NULLABLE ? column.element() : column).kind() == Kind.STRING;
  }

  /** The key itself comes first. */
  static List<byte[]> formsOf(byte[] key, Schema schema) {
    if (!isOfAScript(schema)
        || !(Trees.of(SchemaJson.print(schema, new ByteReader(key))) instanceof ObjectNode typed)) {
      return List.of(key);
    }
    Map<Bytes, ObjectNode> forms = new LinkedHashMap<>(Map.of(Bytes.of(key), typed));
    for (var column : typed.properties()) {
      Map<Bytes, ObjectNode> more = new LinkedHashMap<>(forms);
      for (JsonNode value : othersOf(column.getValue())) {
        try {
          for (ObjectNode form : forms.values()) {
            ObjectNode other = form.deepCopy().set(column.getKey(), value);
            more.putIfAbsent(Bytes.of(SchemaJson.encode(schema, other.toString())), other);
          }
        } catch (IllegalArgumentException _) {
          // The column has another type.
        }
      }
      forms = more.size() > MOST_FORMS ? forms : more;
    }
    return forms.keySet().stream().map(Bytes::toArray).toList();
  }

  private static List<JsonNode> othersOf(JsonNode value) {
    List<JsonNode> others = new ArrayList<>();
    if (value.isNumber()) {
      BigDecimal number = value.decimalValue().stripTrailingZeros();
      for (int scale = Math.max(0, number.scale());
          scale <= LARGEST_SCALE && number.scale() >= -LARGEST_SCALE;
          scale++) {
        others.add(new DecimalNode(number.setScale(scale)));
      }
    } else if (value.isTextual()) {
      String text = value.textValue();
      if (text.length() > LONGEST_TEXT || text.startsWith("\0")) {
        others.add(TextNode.valueOf("\0" + digest(text)));
      }
      try {
        others.add(
            TextNode.valueOf(digest(HexFormat.of().formatHex(Base64.getDecoder().decode(text)))));
      } catch (IllegalArgumentException _) {
        // It is not how bytes are written.
      }
    }
    return others;
  }

  /** As SQL's {@code LongValues} has it, which is in each script's own jar. */
  private static String digest(String text) {
    try {
      return HexFormat.of()
          .formatHex(
              MessageDigest.getInstance("SHA-256")
                  .digest(("=" + text).getBytes(StandardCharsets.UTF_16BE)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }
}
