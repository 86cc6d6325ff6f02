package dev.reprise.runtime.planning;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.SchemaJson;
import dev.reprise.store.Json;
import java.io.IOException;
import java.util.stream.IntStream;
import org.apache.avro.Schema;

/** What an aggregate made of some records in a {@link DryRun}. It is empty if that threw. */
record TrialTotal(Schema schema, Bytes bytes) {
  /** Whether another version gave another total. Fields that only one has don't count. */
  boolean differsFrom(TrialTotal other) throws IOException {
    if (bytes.length() == 0 || other.bytes.length() == 0) {
      return false;
    }
    return schema.equals(other.schema)
        ? !bytes.equals(other.bytes)
        : differ(Json.MAPPER.readTree(print()), Json.MAPPER.readTree(other.print()));
  }

  String print() {
    return SchemaJson.print(schema, new ByteReader(bytes.toArray()));
  }

  private static boolean differ(JsonNode one, JsonNode other) {
    if (one.isObject() && other.isObject()) {
      return one.properties().stream()
          .anyMatch(it -> other.has(it.getKey()) && differ(it.getValue(), other.get(it.getKey())));
    } else if (one.isArray() && other.isArray()) {
      return one.size() != other.size()
          || IntStream.range(0, one.size()).anyMatch(i -> differ(one.get(i), other.get(i)));
    } else if (one.isNumber() && other.isNumber()) {
      return one.decimalValue().compareTo(other.decimalValue()) != 0;
    }
    return !one.equals(other);
  }
}
