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
      columns.forEach(it -> removeUndeclared(it.name(), it.type(), absent));
    }
    if (!absent.isEmpty() && !found.isEmpty()) {
      throw new IllegalArgumentException(
          "no file in %s has the column %s, so it would be NULL in every row. They have %s. Mend its name, or write CAST(NULL AS its type) in its place"
              .formatted(source.folder.url(), absent.iterator().next(), found));
    }
  }

  /** A file does not declare the fields within JSON or a map, so it may have any. */
  private static void removeUndeclared(String path, RowSchema.Type type, Set<String> absent) {
    switch (type.name()) {
      case JSON, MAP -> absent.removeIf(it -> it.startsWith(path + "."));
      case LIST -> removeUndeclared(path, type.parts().getLast().type(), absent);
      default ->
          type.parts().forEach(it -> removeUndeclared(path + "." + it.name(), it.type(), absent));
    }
  }
}
