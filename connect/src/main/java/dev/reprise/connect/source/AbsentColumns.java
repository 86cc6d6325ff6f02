package dev.reprise.connect.source;

import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.Field;
import dev.reprise.api.internal.Scripted;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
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
    absent.removeIf(it -> it.endsWith(Scripted.MAP_MARK));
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
      absent.removeIf(it -> new Search(it, source.expected).isAmong("", columns));
    }
    if (!absent.isEmpty() && !found.isEmpty()) {
      throw new IllegalArgumentException(
          "no file in %s has the column %s, so it would be NULL in every row. They have %s. Mend its name, or write CAST(NULL AS its type) in its place"
              .formatted(source.folder.url(), absent.iterator().next(), found));
    }
  }

  /** Asks whether a file has one of the paths that a script expects. */
  private record Search(String path, List<String> expected) {
    boolean isAmong(String prefix, List<Field> fields) {
      return fields.stream().anyMatch(it -> isIn(prefix + it.name(), it.type(), 0));
    }

    /**
     * A file does not declare the fields within JSON, or a map's keys, so it may have any.
     *
     * @param maps how many of the file's maps, or rows read as maps, at this path the type lies in
     */
    private boolean isIn(String at, RowSchema.Type type, int maps) {
      if (!path.startsWith(at + ".")) {
        return path.equals(at);
      }
      boolean readAsMap = maps < Collections.frequency(expected, at + Scripted.MAP_MARK);
      return switch (type.name()) {
        case JSON -> true;
        case LIST -> isIn(at, type.parts().getLast().type(), maps);
        case MAP -> {
          RowSchema.Type values = type.parts().getLast().type();
          yield !endsInRows(values)
              || isIn(at, values, maps + 1)
              || (!readAsMap && isBeneathKey(at, values));
        }
        default ->
            isAmong(at + ".", type.parts())
                || (readAsMap
                    && type.parts().stream().anyMatch(it -> isIn(at, it.type(), maps + 1)));
      };
    }

    /** A script that reads a map as a row names a key, and then something within its value. */
    private boolean isBeneathKey(String map, RowSchema.Type values) {
      String key =
          expected.stream()
              .filter(it -> it.startsWith(map + ".") && path.startsWith(it + "."))
              .min(Comparator.comparingInt(String::length))
              .orElse(null);
      return key == null
          ? expected.contains(path + Scripted.MAP_MARK)
              || expected.stream().anyMatch(it -> it.startsWith(path + "."))
          : isIn(key, values, 0);
    }

    private static boolean endsInRows(RowSchema.Type type) {
      return switch (type.name()) {
        case LIST, MAP -> endsInRows(type.parts().getLast().type());
        default -> type.name() == RowSchema.TypeName.ROW;
      };
    }
  }
}
