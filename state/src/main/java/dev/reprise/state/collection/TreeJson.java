package dev.reprise.state.collection;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.json.SchemaJson;
import dev.reprise.store.Json;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Spells out, in a state's JSON, the lists, maps, timers and joined records that its trees hold.
 */
public final class TreeJson {
  /** By the name of the one field that a tree has. 0.1.0 did not record their entries' types. */
  private final Map<String, Types> trees = new HashMap<>();

  private final Function<String, JsonNode> parser;

  /** A set of timers has a key and no values. */
  private record Types(@Nullable Schema key, List<Schema> values) {}

  public TreeJson(Schema state, Function<String, JsonNode> parser) {
    this.parser = parser;
    for (Schema.Field entries : TreeUpgrade.treesIn(state).values()) {
      List<Schema> values = TreeUpgrade.values(entries);
      String key = entries.getProp(TreeSchemas.KEY);
      if (values != null) {
        trees.merge(
            entries.name(),
            new Types(key == null ? null : new Schema.Parser().parse(key), values),
            (one, other) -> one.equals(other) ? one : null);
      }
    }
  }

  public boolean hasTrees() {
    return !trees.isEmpty();
  }

  /** Replaces each tree in {@code json} with an array of its entries. */
  public JsonNode expand(JsonNode json, Map<Long, byte[]> parts) {
    for (var field : json.properties()) {
      Types types = trees.get(field.getKey());
      if (types != null && field.getValue().isTextual()) {
        var stored = new ByteReader(Base64.getDecoder().decode(field.getValue().textValue()));
        stored.readVarint();
        stored.readVarint();
        ArrayNode entries = Json.MAPPER.createArrayNode();
        add(
            Arrays.copyOfRange(stored.array(), stored.position(), stored.limit()),
            types,
            new HashMap<>(parts),
            entries);
        return entries;
      }
      field.setValue(expand(field.getValue(), parts));
    }
    return json;
  }

  private void add(byte[] node, Types types, Map<Long, byte[]> unread, ArrayNode entries) {
    for (var at = new TreeNode(node); at.next(); ) {
      if (at.height() > 0) {
        byte[] child = unread.remove(at.child());
        if (child == null) {
          throw new Malformed("part " + at.child() + " of the key's state is missing");
        }
        add(child, types, unread, entries);
      } else if (types.key == null) {
        entries.add(values(types, at.value()));
      } else if (!types.values.isEmpty()) {
        entries
            .addObject()
            .<ObjectNode>set("key", read(types.key, new ByteReader(at.key())))
            .set("value", values(types, at.value()));
      } else {
        var key = new ByteReader(at.key());
        if (key.readByte() == TimerSet.BY_ID) {
          entries
              .addObject()
              .<ObjectNode>set("id", read(types.key, key))
              .put("time", at.value().readZigzag());
        }
      }
    }
  }

  private JsonNode values(Types types, ByteReader in) {
    ArrayNode all = Json.MAPPER.createArrayNode();
    types.values.forEach(schema -> all.add(read(schema, in)));
    return all.size() == 1 ? all.get(0) : all;
  }

  private JsonNode read(Schema schema, ByteReader in) {
    return parser.apply(SchemaJson.print(schema, in));
  }
}
