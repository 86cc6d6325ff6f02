package dev.reprise.replay.describe;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.reprise.state.collection.TreeSchemas;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Plan;
import java.util.List;
import org.apache.avro.Schema;

/** A key's state as its pipeline's code sees it, without the engine's own bookkeeping. */
final class PlainState {
  private PlainState() {}

  /** Changes a cell's JSON, whose lists and maps have been spelt out. */
  static JsonNode of(JsonNode json, Plan.Kind kind, Schema schema) {
    var cell = (ObjectNode) json;
    cell.remove("elements");
    if (!(cell.get("state") instanceof ObjectNode state)) {
      return cell;
    }
    if (TreeSchemas.isWithFields(schema)) {
      cell.set("timer", state.get(TreeSchemas.WAKE));
      cell.set("state", ofFields(state));
    } else if (kind != Plan.Kind.PROCESS && kind != Plan.Kind.BROADCAST) {
      state.remove("next_part");
      for (var field : state.properties()) {
        if (field.getValue().has("next_part") && field.getValue().has("tree")) {
          field.setValue(field.getValue().get("tree"));
        }
      }
    }
    return cell;
  }

  /** The key's value alone, or if the operator has fields, that and each of them. */
  private static JsonNode ofFields(ObjectNode state) {
    JsonNode written = state.remove("_value");
    JsonNode value = written.isNull() ? written : written.get("value");
    state.remove(List.of("_next_part", "_on_end", TreeSchemas.WAKE));
    if (state.isEmpty()) {
      return value;
    }
    ObjectNode plain = Json.MAPPER.createObjectNode();
    if (!value.isNull()) {
      plain.set(state.has("value") ? "_value" : "value", value);
    }
    return plain.setAll(state);
  }
}
