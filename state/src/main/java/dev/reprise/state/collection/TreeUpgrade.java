package dev.reprise.state.collection;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.codec.AvroSkip;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.SameBytes;
import dev.reprise.data.codec.Scalars;
import dev.reprise.state.Cell;
import dev.reprise.state.CellRewrite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the entries of the trees in a key's value for another version of their types. A tree
 * keeps its shape and its parts their ids. The parts of a tree that the new version lacks are left
 * behind.
 */
public final class TreeUpgrade {
  private record Column(Schema was, Schema now, UnaryOperator<byte[]> upgrade) {}

  private final Schema was;

  /** For each tree that stays, by name, its values; none if its entries stay as they are. */
  private final Map<String, List<Column>> trees = new HashMap<>();

  /** Throws {@link IllegalArgumentException}, naming the field, if some entry would not survive. */
  public TreeUpgrade(Schema was, Schema now) {
    this.was = was;
    Map<String, Schema.Field> lost = treesIn(was);
    Map<String, Schema.Field> gained = treesIn(now);
    for (String name : List.copyOf(lost.keySet())) {
      Schema.Field next = gained.remove(name);
      if (next != null) {
        trees.put(name, columns(name, Objects.requireNonNull(lost.remove(name)), next));
      }
    }
    if (lost.containsKey(TreeSchemas.WAITING)) {
      throw new IllegalArgumentException(
          "without inTimeOrder, the records that wait would be lost");
    }
    if (!lost.isEmpty() && !gained.isEmpty()) {
      throw new IllegalArgumentException(
          "%s is gone and %s is new, as if it had been renamed, which would lose what it holds. Keep its name, or remove and add them in separate versions"
              .formatted(
                  label(lost.keySet().iterator().next()),
                  label(gained.keySet().iterator().next())));
    }
  }

  private TreeUpgrade(Schema state, Function<Schema, UnaryOperator<byte[]>> edits) {
    was = state;
    treesIn(state)
        .forEach((name, entries) ->
            trees.put(
                name,
                Objects.requireNonNull(values(entries)).stream()
                    .map(it -> new Column(it, it, edits.apply(it)))
                    .toList()));
  }

  /** Rewrites the values in a state's trees, each by the edit for its type, which it keeps. */
  public static CellRewrite editing(Schema state, Function<Schema, UnaryOperator<byte[]>> edits) {
    var trees = new TreeUpgrade(state, edits);
    return (head, parts) -> {
      byte[] value = head.value();
      return value == null ? head : new Cell(head.key(), trees.apply(value, parts), head.wake());
    };
  }

  /** The schema that resolution can take from one version to another once this has been applied. */
  public static Schema withoutEntryTypes(Schema schema) {
    String text = schema.toString().replaceAll("\"entries_of_type_\\p{XDigit}{8}\"", "\"entries\"");
    return new Schema.Parser().parse(text);
  }

  private static String label(String tree) {
    return tree.replaceFirst("^" + TreeSchemas.SORTED_MAP, "the sorted map ")
        .replaceFirst("^(list|map|total|timers)_", "the $1 ");
  }

  static Map<String, Schema.Field> treesIn(Schema schema) {
    Map<String, Schema.Field> found = new TreeMap<>();
    findTrees(schema, found, new HashSet<>());
    return found;
  }

  private static void findTrees(Schema schema, Map<String, Schema.Field> found, Set<String> seen) {
    if (isTree(schema)) {
      found.put(schema.getName(), schema.getFields().getFirst());
    } else if (schema.isUnion()) {
      schema.getTypes().forEach(branch -> findTrees(branch, found, seen));
    } else if (schema.getType() == Schema.Type.RECORD && seen.add(schema.getFullName())) {
      schema.getFields().forEach(field -> findTrees(field.schema(), found, seen));
    }
  }

  static boolean isTree(Schema schema) {
    return schema.getType() == Schema.Type.RECORD
        && TreeSchemas.NAMESPACE.equals(schema.getNamespace());
  }

  private static List<Column> columns(String name, Schema.Field was, Schema.Field now) {
    List<Schema> before = values(was);
    List<Schema> after = Objects.requireNonNull(values(now));
    if (before == null && was.name().equals(now.name())) {
      return List.of();
    }
    if (before == null) {
      throw new IllegalArgumentException(
          "the type of what %s holds has changed, and release 0.1.0 did not record the old one. Upgrade first with that type as it was"
              .formatted(label(name)));
    }
    String key = was.getProp(TreeSchemas.KEY);
    if (key != null && !SameBytes.test(parse(key), parse(now.getProp(TreeSchemas.KEY)))) {
      throw new IllegalArgumentException("the type of the keys of " + label(name) + " has changed");
    }
    if (before.size() != after.size()) {
      throw new IllegalArgumentException(
          "the number of its aggregates has changed, and open windows have only the old ones");
    }
    List<Column> columns = new ArrayList<>();
    boolean same = true;
    for (int i = 0; i < before.size(); i++) {
      try {
        columns.add(
            new Column(before.get(i), after.get(i), Codecs.upgrade(before.get(i), after.get(i))));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("in " + label(name) + ": " + e.getMessage(), e);
      }
      same &= SameBytes.test(before.get(i), after.get(i));
    }
    return same ? List.of() : columns;
  }

  static @Nullable List<Schema> values(Schema.Field entries) {
    return entries.getObjectProp(TreeSchemas.VALUES) instanceof List<?> schemas
        ? schemas.stream().map(schema -> parse((String) schema)).toList()
        : null;
  }

  private static Schema parse(String schema) {
    return new Schema.Parser().parse(schema);
  }

  /** Gives the old and the new schema of each tree's values, if they are rewritten. */
  public void forEachType(BiConsumer<Schema, Schema> action) {
    trees.values().forEach(all -> all.forEach(it -> action.accept(it.was, it.now)));
  }

  /** Whether every tree that stays keeps its bytes. */
  public boolean keepsEntries() {
    return trees.values().stream().allMatch(List::isEmpty);
  }

  /**
   * Returns the value, still in its old schema, rewrites the parts that it uses, and removes the
   * others.
   */
  public byte[] apply(byte[] value, CellRewrite.PartMap parts) {
    if (parts.isEmpty() && keepsEntries()) {
      return value;
    }
    var out = new ByteWriter();
    var pass = new Pass(parts);
    pass.copy(was, new ByteReader(value), out);
    parts.retain(pass.used.build().sorted().toArray());
    return out.toArray();
  }

  private final class Pass {
    private final CellRewrite.PartMap parts;
    private final NodeEditor editor = new NodeEditor();
    private final LongStream.Builder used = LongStream.builder();

    Pass(CellRewrite.PartMap parts) {
      this.parts = parts;
    }

    void copy(Schema schema, ByteReader in, ByteWriter out) {
      List<Column> columns = isTree(schema) ? trees.get(schema.getName()) : null;
      if (columns != null) {
        copyTree(columns, new ByteReader((byte[]) Scalars.read(Kind.BYTES, in)), out);
      } else if (schema.isUnion()) {
        int branch = Scalars.readIndex(in, schema.getTypes().size());
        Scalars.writeIndex(branch, out);
        copy(schema.getTypes().get(branch), in, out);
      } else if (schema.getType() == Schema.Type.RECORD
          && "dev.reprise".equals(schema.getNamespace())) {
        schema.getFields().forEach(field -> copy(field.schema(), in, out));
      } else {
        out.write(take(schema, in));
      }
    }

    private void copyTree(List<Column> columns, ByteReader stored, ByteWriter out) {
      var tree = new ByteWriter();
      tree.writeVarint(stored.readVarint());
      tree.writeVarint(stored.readVarint());
      tree.write(
          node(columns, Arrays.copyOfRange(stored.array(), stored.position(), stored.limit())));
      Scalars.write(Kind.BYTES, tree.toArray(), out);
    }

    private byte[] node(List<Column> columns, byte[] bytes) {
      var at = new TreeNode(bytes);
      if (at.height() > 0) {
        while (at.next()) {
          byte[] child = parts.get(at.child());
          if (child == null || new TreeNode(child).height() >= at.height()) {
            throw new Malformed("part " + at.child() + " of the key's state is missing");
          }
          used.add(at.child());
          byte[] rewritten = node(columns, child);
          if (!Arrays.equals(rewritten, child)) {
            parts.set(at.child(), rewritten);
          }
        }
      }
      if (at.height() > 0 || columns.isEmpty()) {
        return bytes;
      }
      while (at.next()) {
        var value = new ByteWriter();
        ByteReader in = at.value();
        columns.forEach(column -> value.write(column.upgrade.apply(take(column.was, in))));
        editor.replace(at, at.time(), value.array(), 0, value.size());
      }
      return at.node.toArray();
    }

    private static byte[] take(Schema schema, ByteReader in) {
      int start = in.position();
      AvroSkip.skip(schema, in, 0);
      return Arrays.copyOfRange(in.array(), start, in.position());
    }
  }
}
