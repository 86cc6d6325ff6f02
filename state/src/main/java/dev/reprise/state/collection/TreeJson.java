package dev.reprise.state.collection;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.codec.SortKeys;
import dev.reprise.data.json.SchemaJson;
import dev.reprise.store.Json;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Spells out, in a state's JSON, the lists, maps, timers and joined records that its trees hold.
 */
public final class TreeJson {
  private static final int ENTRIES_AT_AN_END = 20;

  /**
   * By the field of the state that holds a tree, and the one field that the tree has. 0.1.0 did not
   * record their entries' types.
   */
  private final Map<List<String>, Types> trees = new HashMap<>();

  private final UnaryOperator<Schema> marked;
  private final Function<String, JsonNode> parser;

  /** A set of timers has a key and no values. */
  private record Types(@Nullable Schema key, @Nullable SortKeys sortKeys, List<Schema> values) {
    boolean areTimers() {
      return key != null && values.isEmpty();
    }
  }

  /** A tree as {@link PartTree#write} leaves it. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Stored(Types types, long size, byte[] root) {
    static Stored of(Types types, JsonNode base64) {
      var in = new ByteReader(Base64.getDecoder().decode(base64.textValue()));
      long size = in.readVarint();
      in.readVarint();
      return new Stored(types, size, Arrays.copyOfRange(in.array(), in.position(), in.limit()));
    }
  }

  /** A timer of the set in a state's field. Its id is JSON. */
  public record Timer(String field, String id, long time) {}

  /** {@code marked} gives an entry's schema as it is to be shown. */
  public TreeJson(Schema state, UnaryOperator<Schema> marked, Function<String, JsonNode> parser) {
    this.marked = marked;
    this.parser = parser;
    findTrees("", state, new HashSet<>());
  }

  private void findTrees(String holder, Schema schema, Set<String> seen) {
    if (TreeUpgrade.isTree(schema)) {
      Schema.Field entries = schema.getFields().getFirst();
      List<Schema> values = TreeUpgrade.values(entries);
      String key = entries.getProp(TreeSchemas.KEY);
      if (values != null) {
        trees.put(
            List.of(holder, entries.name()),
            new Types(
                key == null ? null : marked.apply(new Schema.Parser().parse(key)),
                key != null && schema.getName().startsWith(TreeSchemas.SORTED_MAP)
                    ? SortKeys.of(new Schema.Parser().parse(key))
                    : null,
                values.stream().map(marked).toList()));
      }
    } else if (schema.isUnion()) {
      schema.getTypes().forEach(branch -> findTrees(holder, branch, seen));
    } else if (schema.getType() == Schema.Type.RECORD && seen.add(schema.getFullName())) {
      schema.getFields().forEach(field -> findTrees(field.name(), field.schema(), seen));
    }
  }

  public boolean hasTrees() {
    return !trees.isEmpty();
  }

  /**
   * Replaces each tree in {@code json} with an array of its entries. One with more than {@code
   * most} keeps its two ends, with a count and a digest of the rest between them.
   */
  public JsonNode expand(JsonNode json, Map<Long, byte[]> parts, long most) {
    for (var field : json.properties()) {
      Stored tree = treeIn(field);
      field.setValue(
          tree == null ? expand(field.getValue(), parts, most) : entries(tree, parts, most));
    }
    return json;
  }

  /** The entries of every set of timers in {@code json}. */
  public Set<Timer> timers(JsonNode json, Map<Long, byte[]> parts) {
    Set<Timer> found = new HashSet<>();
    for (var field : json.properties()) {
      Stored tree = treeIn(field);
      if (tree == null) {
        found.addAll(timers(field.getValue(), parts));
      } else if (tree.types.areTimers()) {
        for (JsonNode it : entries(tree, parts, Long.MAX_VALUE)) {
          found.add(new Timer(field.getKey(), it.path("id").toString(), it.path("time").asLong()));
        }
      }
    }
    return found;
  }

  private @Nullable Stored treeIn(Map.Entry<String, JsonNode> holder) {
    for (var field : holder.getValue().properties()) {
      Types types = trees.get(List.of(holder.getKey(), field.getKey()));
      if (types != null && field.getValue().isTextual()) {
        return Stored.of(types, field.getValue());
      }
    }
    return null;
  }

  private ArrayNode entries(Stored tree, Map<Long, byte[]> parts, long most) {
    Types types = tree.types;
    long size = types.areTimers() ? tree.size / 2 : tree.size;
    long omitted = size > most ? size - 2 * ENTRIES_AT_AN_END : 0;
    ArrayNode entries = Json.MAPPER.createArrayNode();
    HashStream64 digest = Hashing.wyhashFinal4().hashStream();
    long[] seen = {0};
    walk(
        tree.root,
        new HashMap<>(parts),
        at -> {
          if (types.areTimers() && at.key().length == 0) {
            throw new Malformed("a set of timers has an entry with no key");
          } else if (types.areTimers() && at.key()[0] != TimerSet.BY_ID) {
            return;
          }
          long past = seen[0]++ - ENTRIES_AT_AN_END;
          if (past < 0 || past >= omitted) {
            entries.add(entry(types, at));
            return;
          }
          ByteReader value = at.value();
          digest
              .putByteArray(at.key())
              .putBytes(value.array(), value.position(), value.remaining());
          if (past == omitted - 1) {
            entries
                .addObject()
                .put("omitted", omitted)
                .put("digest", "%016x".formatted(digest.getAsLong()));
          }
        });
    return entries;
  }

  private static void walk(byte[] node, Map<Long, byte[]> unread, Consumer<TreeNode> each) {
    for (var at = new TreeNode(node); at.next(); ) {
      if (at.height() == 0) {
        each.accept(at);
        continue;
      }
      byte[] child = unread.remove(at.child());
      if (child == null) {
        throw new Malformed("part " + at.child() + " of the key's state is missing");
      }
      walk(child, unread, each);
    }
  }

  private JsonNode entry(Types types, TreeNode at) {
    if (types.key == null) {
      return values(types, at.value());
    }
    var key = new ByteReader(at.key());
    if (types.sortKeys != null) {
      var avro = new ByteWriter();
      types.sortKeys.decode(key, avro);
      key = new ByteReader(avro.toArray());
    }
    ObjectNode entry = Json.MAPPER.createObjectNode();
    if (types.areTimers()) {
      key.readByte();
      return entry.<ObjectNode>set("id", read(types.key, key)).put("time", at.value().readZigzag());
    }
    return entry
        .<ObjectNode>set("key", read(types.key, key))
        .set("value", values(types, at.value()));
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
