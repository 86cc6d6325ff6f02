package dev.reprise.formats;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.reprise.store.Json;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The Avro schema that other programs are given for an output. */
final class PublishedSchema {
  private PublishedSchema() {}

  /**
   * That of a generated class, or else the type's own. There a nullable sealed type is a union that
   * ends in null, which before Avro 1.12 may not have null as its default.
   */
  static String of(String own, @Nullable String generated) throws IOException {
    if (generated != null) {
      return generated;
    }
    JsonNode schema = Json.MAPPER.readTree(own);
    return removeDefaults(schema) ? schema.toString() : own;
  }

  private static boolean removeDefaults(JsonNode node) {
    JsonNode type = node.path("type");
    boolean removed =
        node instanceof ObjectNode field
            && type.isArray()
            && !type.path(0).asText().equals("null")
            && field.remove("default") != null;
    for (JsonNode inside : node) {
      removed |= removeDefaults(inside);
    }
    return removed;
  }
}
