package dev.reprise.replay.describe;

import dev.reprise.state.collection.TreeSchemas;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.avro.Schema;

/** Names every field that a type's values can hold, however deep, as in {@code items.price}. */
public final class FieldPaths {
  private final Set<String> paths = new LinkedHashSet<>();

  /** The records on the way to the field at hand, since a type may hold itself. */
  private final List<Schema> within = new ArrayList<>();

  private FieldPaths() {}

  /** In words, such as "the fields id, customer.name". */
  public static String of(Schema schema) {
    var all = new FieldPaths();
    all.add("", schema);
    return all.paths.isEmpty()
        ? "values of type " + schema.getName()
        : "the fields " + String.join(", ", all.paths);
  }

  private void add(String path, Schema schema) {
    switch (schema.getType()) {
      case NULL -> {}
      case UNION ->
          (TreeSchemas.holdsATree(schema)
                  ? TreeSchemas.entryTypes(schema.getTypes().getLast())
                  : schema.getTypes())
              .forEach(type -> add(path, type));
      case ARRAY -> add(path, schema.getElementType());
      case MAP -> add(path, schema.getValueType());
      case RECORD -> addRecord(path, schema);
      default -> addLeaf(path);
    }
  }

  private void addLeaf(String path) {
    if (!path.isEmpty()) {
      paths.add(path);
    }
  }

  private void addRecord(String path, Schema record) {
    if (within.contains(record)) {
      addLeaf(path);
      return;
    }
    within.add(record);
    if (TreeSchemas.isWithFields(record)) {
      add(path, TreeSchemas.valueType(record));
      record.getFields().stream()
          .filter(it -> TreeSchemas.holdsATree(it.schema()))
          .forEach(it -> add(it.name(), it.schema()));
    } else {
      record
          .getFields()
          .forEach(it -> add(path.isEmpty() ? it.name() : path + "." + it.name(), it.schema()));
    }
    within.removeLast();
  }
}
