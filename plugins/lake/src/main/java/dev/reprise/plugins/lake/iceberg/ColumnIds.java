package dev.reprise.plugins.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Says which of a table's fields each field of some rows goes to. A submission or an upgrade
 * matches them by name, and notes their ids in a property of the table. So the rows follow their
 * columns, whatever another engine then calls those.
 */
final class ColumnIds {
  /** Noted for a field that the table has yet to get. */
  private static final int NONE = -1;

  final RowSchema rows;
  private final Table table;
  private final String property;
  private final List<List<String>> paths = new ArrayList<>();
  private final Map<List<String>, Integer> ids = new HashMap<>();

  private ColumnIds(Table table, String writer, RowSchema rows) {
    this.table = table;
    this.rows = rows;
    list(rows.columns(), List.of());
    property =
        "reprise.columns."
            + writer
            + "."
            + UUID.nameUUIDFromBytes(paths.toString().getBytes(UTF_8));
  }

  static ColumnIds byName(Table table, String writer, RowSchema rows) {
    var made = new ColumnIds(table, writer, rows);
    made.match();
    return made;
  }

  /** A field that has no note, or whose column has gone, is matched by its name. */
  static ColumnIds asNoted(Table table, String writer, RowSchema rows) {
    var made = new ColumnIds(table, writer, rows);
    String[] words = table.properties().getOrDefault(made.property, "").split(" ", -1);
    // A table may have been made with another's properties.
    if (words[0].equals(table.uuid().toString())) {
      for (int i = 1; i < words.length; i++) {
        made.ids.put(made.paths.get(i - 1), Integer.valueOf(words[i]));
      }
    }
    made.match();
    return made;
  }

  static List<String> child(List<String> path, Field field) {
    return Stream.concat(path.stream(), Stream.of(field.name())).toList();
  }

  private void list(List<Field> fields, List<String> parent) {
    for (Field field : fields) {
      paths.add(child(parent, field));
      list(field.type().parts(), paths.getLast());
    }
  }

  private void match() {
    match(rows.columns(), table.schema().asStruct(), List.of());
  }

  private void match(List<Field> fields, Type.NestedType owner, List<String> parent) {
    for (int i = 0; i < fields.size(); i++) {
      List<String> path = child(parent, fields.get(i));
      NestedField column = owner.field(idOf(path));
      if (column == null) {
        column =
            owner.isStructType()
                ? owner.asStructType().field(path.getLast())
                : owner.fields().get(Math.min(i, owner.fields().size() - 1));
        if (column == null || ids.containsValue(column.fieldId())) {
          continue;
        }
        ids.put(path, column.fieldId());
      }
      if (column.type().isNestedType()) {
        match(fields.get(i).type().parts(), column.type().asNestedType(), path);
      }
    }
  }

  /** The id of the field that it goes to, or went to until that was dropped. */
  int idOf(List<String> path) {
    return ids.getOrDefault(path, NONE);
  }

  boolean isNew(List<String> path) {
    return idOf(path) == NONE;
  }

  /** Whether any of the rows' fields goes to it. */
  boolean isWritten(NestedField column) {
    return ids.containsValue(column.fieldId());
  }

  /** What the table calls the columns of the rows' key. */
  List<String> key() {
    List<String> names = new ArrayList<>();
    for (String name : rows.key()) {
      String own = isNew(List.of(name)) ? name : table.schema().findColumnName(idOf(List.of(name)));
      if (own == null) {
        throw new IllegalArgumentException(
            "the table no longer has the key's column '" + name + "'");
      }
      names.add(own);
    }
    return names;
  }

  /**
   * Refuses a match that would change the note by which a running version writes. That version goes
   * on if this one is refused, and nothing says which of the two columns this one means.
   */
  void refuseToChange(ColumnIds noted) {
    for (List<String> path : paths) {
      if (!noted.isNew(path) && noted.idOf(path) != idOf(path)) {
        String now = table.schema().findColumnName(noted.idOf(path));
        throw new IllegalArgumentException(
            "the column that '%s' went to %s. To send the rows' fields to the columns that have their names now, remove the table's property %s"
                .formatted(
                    String.join(".", path),
                    now == null ? "has been dropped" : "is now called '" + now + "'",
                    property));
      }
    }
  }

  void note() {
    String text =
        paths.stream().map(it -> " " + idOf(it)).collect(joining("", table.uuid().toString(), ""));
    if (!text.equals(table.properties().get(property))) {
      table.updateProperties().set(property, text).commit();
    }
  }
}
