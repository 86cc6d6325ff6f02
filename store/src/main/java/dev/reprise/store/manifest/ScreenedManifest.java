package dev.reprise.store.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.reprise.store.Store;
import java.io.IOException;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The manifest as it is served to a token that may see no records: with no parameter's value, and
 * none of what a crash quoted. A value is replaced by its digest, so a file can still be compared.
 */
public final class ScreenedManifest {
  private ScreenedManifest() {}

  /** Reads a change or a summary, and seals it anew in the same form and version. */
  public static byte[] read(Store store, String name) throws IOException {
    byte[] sealed = store.read(name);
    var level = new FeatureLevel(FeatureLevel.Supported.BY_THIS_RELEASE);
    if (!SectionedJson.isIn(sealed)) {
      return level.seal(screen(level.open(name, sealed, JsonNode.class)));
    }
    var object = SectionedJson.open(store, name, sealed, level);
    return object.with(screen(object.head(JsonNode.class)), level);
  }

  /** Whether a manifest, screened or not, has this value for a parameter. */
  public static boolean has(@Nullable String stored, @Nullable String value) {
    return Objects.equals(stored, value) || (value != null && digest(value).equals(stored));
  }

  private static String digest(String value) {
    return "(hidden, with the digest " + UUID.nameUUIDFromBytes(value.getBytes(UTF_8)) + ")";
  }

  private static JsonNode screen(JsonNode node) {
    if (node instanceof ObjectNode object) {
      object.properties().forEach(it -> it.setValue(screened(it.getKey(), it.getValue(), object)));
    }
    node.forEach(ScreenedManifest::screen);
    return node;
  }

  private static JsonNode screened(String field, JsonNode value, ObjectNode parent) {
    if (value.isObject() && (field.equals("parameters") || field.equals("fixed"))) {
      value.properties().stream()
          .filter(it -> it.getValue().isTextual())
          .forEach(it -> it.setValue(new TextNode(digest(it.getValue().asText()))));
    } else if (value.isTextual() && parent.has("attempt")) {
      return switch (field) {
        case "exception" -> new TextNode(QuotedRecords.classOf(value.asText()));
        case "event" -> NullNode.getInstance();
        case "reason" -> new TextNode(QuotedRecords.cutFrom(value.asText()));
        default -> value;
      };
    }
    return value;
  }
}
