package dev.reprise.connect.source;

import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.Field;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Refuses a script that reads a column which none of a folder's files of rows has. An old file may
 * lack a column, but one that is in no file is probably misspelt, and would be NULL in every row.
 */
final class AbsentColumns {
  private AbsentColumns() {}

  /** It starts with the last of {@code files}, since the newest usually has every column. */
  static void refuse(FolderSource source, Map<String, FolderListing.Entry> files) {
    Set<String> absent = new LinkedHashSet<>(source.expected);
    Set<String> found = new TreeSet<>();
    for (var file : List.copyOf(files.entrySet()).reversed()) {
      String name = file.getKey();
      long length = file.getValue().length();
      if (absent.isEmpty() || (length > 0 && !source.choices.hasRows(name))) {
        return;
      }
      List<Field> columns;
      try {
        columns =
            length == 0
                ? List.of()
                : RowFile.columnsOf(source, PlannedEnd.plan(source.folder, name, length));
      } catch (IOException | RuntimeException _) {
        return; // Its task will stop at it, and say why.
      }
      ColumnPaths.visit(columns, (path, _) -> found.add(path));
      absent.removeAll(found);
      columns.forEach(it -> removeUndeclared(it.name(), it.type(), source.expected, absent));
    }
    if (!absent.isEmpty() && !found.isEmpty()) {
      throw new IllegalArgumentException(
          "no file in %s has the column %s, so it would be NULL in every row. They have %s. Mend its name, or write CAST(NULL AS its type) in its place"
              .formatted(source.folder.url(), absent.iterator().next(), found));
    }
  }

  /** A file does not declare the fields within JSON, or a map's keys, so it may have any. */
  private static void removeUndeclared(
      String path, RowSchema.Type type, List<String> expected, Set<String> absent) {
    switch (type.name()) {
      case JSON -> absent.removeIf(it -> it.startsWith(path + "."));
      case MAP -> removeKeys(path, type.parts().getLast().type(), expected, absent);
      case LIST -> removeUndeclared(path, type.parts().getLast().type(), expected, absent);
      default ->
          type.parts()
              .forEach(it -> removeUndeclared(path + "." + it.name(), it.type(), expected, absent));
    }
  }

  /**
   * A script that reads a map as a row names its keys. If the values are rows, a name is a key only
   * where one of their fields follows it, and is otherwise meant for such a field.
   */
  private static void removeKeys(
      String map, RowSchema.Type values, List<String> expected, Set<String> absent) {
    switch (values.name()) {
      case LIST -> removeKeys(map, values.parts().getLast().type(), expected, absent);
      case ROW -> {
        removeUndeclared(map, values, expected, absent);
        for (String key : expected) {
          if (key.startsWith(map + ".")
              && values.parts().stream().anyMatch(it -> expected.contains(key + "." + it.name()))) {
            absent.removeIf(it -> it.equals(key) || it.startsWith(key + "."));
          }
        }
      }
      default -> absent.removeIf(it -> it.startsWith(map + "."));
    }
  }
}
