package dev.reprise.runtime.planning;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.json.SchemaJson;
import dev.reprise.store.Json;
import java.io.IOException;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** What an aggregate made of some records in a {@link DryRun}. It has no bytes if that threw. */
record TrialTotal(Schema schema, Bytes bytes) {
  boolean canBeComparedWith(TrialTotal other) {
    return bytes.length() > 0 && other.bytes.length() > 0;
  }

  /** Whether another version gave another total. Fields that only one has don't count. */
  boolean differsFrom(TrialTotal other) throws IOException {
    if (!canBeComparedWith(other)) {
      return false;
    }
    if (schema.equals(other.schema)) {
      return !bytes.equals(other.bytes);
    }
    JsonNode own = tree();
    TrialTotal converted = as(other.schema);
    return differ(own, converted == null ? own : converted.tree(), other.tree());
  }

  /** This value as an upgrade would convert it to another version of its type, or null. */
  @Nullable TrialTotal as(Schema newer) {
    if (schema.equals(newer)) {
      return this;
    }
    try {
      Codecs.refuseRenames(schema, newer);
      return new TrialTotal(newer, Bytes.of(Codecs.upgrade(schema, newer).apply(bytes.toArray())));
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  private JsonNode tree() throws IOException {
    return Json.MAPPER.readTree(print());
  }

  String print() {
    return SchemaJson.print(schema, new ByteReader(bytes.toArray()));
  }

  /**
   * {@code converted} is {@code one} in the type of {@code other}, where it may print otherwise.
   */
  private static boolean differ(JsonNode one, JsonNode converted, JsonNode other) {
    if (converted.equals(other)) {
      return false;
    } else if (one.isObject() && other.isObject()) {
      return one.properties().stream()
          .anyMatch(it ->
              other.has(it.getKey())
                  && differ(it.getValue(), converted.path(it.getKey()), other.get(it.getKey())));
    } else if (one.isArray() && other.isArray()) {
      return one.size() != other.size()
          || IntStream.range(0, one.size())
              .anyMatch(i -> differ(one.get(i), converted.path(i), other.get(i)));
    } else if (one.isNumber() && other.isNumber()) {
      return one.decimalValue().compareTo(other.decimalValue()) != 0;
    }
    return !one.equals(other);
  }
}
