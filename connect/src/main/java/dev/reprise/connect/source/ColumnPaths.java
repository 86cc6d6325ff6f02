package dev.reprise.connect.source;

import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.Field;
import dev.reprise.api.connect.RowSchema.TypeName;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Names the fields within rows as a folder's options do: with dots between the names, nothing for a
 * list's items or a map's values, and {@code .key} for a map's keys.
 */
final class ColumnPaths {
  private ColumnPaths() {}

  /** Gives each path with the type of what it names, which is never a list or a map. */
  static void visit(List<Field> columns, BiConsumer<String, RowSchema.Type> visitor) {
    columns.forEach(it -> visit(it.name(), it.type(), visitor));
  }

  private static void visit(
      String path, RowSchema.Type type, BiConsumer<String, RowSchema.Type> visitor) {
    if (type.name() == TypeName.MAP) {
      visit(path + ".key", type.parts().getFirst().type(), visitor);
    }
    if (type.name() == TypeName.MAP || type.name() == TypeName.LIST) {
      visit(path, type.parts().getLast().type(), visitor);
    } else {
      visitor.accept(path, type);
      type.parts().forEach(it -> visit(path + "." + it.name(), it.type(), visitor));
    }
  }
}
