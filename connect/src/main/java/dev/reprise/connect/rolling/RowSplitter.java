package dev.reprise.connect.rolling;

import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.Field;
import dev.reprise.api.connect.RowSchema.TypeName;
import dev.reprise.api.connect.TableRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Splits rows into the values that name their folders, and those that their files hold. */
final class RowSplitter {
  private static final Set<TypeName> NOT_IN_A_NAME =
      Set.of(TypeName.BYTES, TypeName.LIST, TypeName.MAP, TypeName.ROW, TypeName.JSON);

  /** The columns of the files. */
  final RowSchema stored;

  private final int[] partitionColumns;
  private final int[] storedColumns;
  private final boolean addsId;

  RowSplitter(RowSchema schema, RollingOptions options) {
    List<Field> all = schema.columns();
    for (String column : options.partitionBy()) {
      int at = schema.indexOf(column);
      if (at < 0 || NOT_IN_A_NAME.contains(all.get(at).type().name())) {
        throw new IllegalArgumentException(
            "can't partition by '%s'; give a text, a number or a time among the columns %s"
                .formatted(column, all.stream().map(Field::name).toList()));
      }
    }
    partitionColumns = options.partitionBy().stream().mapToInt(schema::indexOf).toArray();
    storedColumns =
        IntStream.range(0, all.size())
            .filter(i -> !options.partitionBy().contains(all.get(i).name()))
            .toArray();
    List<Field> fields = new ArrayList<>(Arrays.stream(storedColumns).mapToObj(all::get).toList());
    String id = options.idColumn();
    addsId = id != null;
    if (id != null) {
      if (schema.indexOf(id) >= 0) {
        throw new IllegalArgumentException(
            "the rows have a column '" + id + "' already, so it can't be id-column");
      }
      fields.add(new Field(id, RowSchema.Type.of(TypeName.STRING), false));
    }
    stored = new RowSchema(fields, List.of());
  }

  List<@Nullable Object> partitionOf(TableRow row) {
    return Arrays.asList(values(row, partitionColumns, partitionColumns.length));
  }

  List<@Nullable Object> storedOf(TableRow row) {
    if (partitionColumns.length == 0 && !addsId) {
      return row.values();
    }
    @Nullable Object[] values = values(row, storedColumns, stored.columns().size());
    if (addsId) {
      values[storedColumns.length] = row.id();
    }
    return Arrays.asList(values);
  }

  private static @Nullable Object[] values(TableRow row, int[] columns, int room) {
    @Nullable Object[] values = new Object[room];
    for (int i = 0; i < columns.length; i++) {
      values[i] = row.values().get(columns[i]);
    }
    return values;
  }
}
