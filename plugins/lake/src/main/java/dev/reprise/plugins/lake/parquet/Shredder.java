package dev.reprise.plugins.lake.parquet;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * Spreads a value over the columns of its type, with Parquet's levels of repetition and definition.
 */
@FunctionalInterface
interface Shredder {
  void write(Object value, int repeated, int defined);

  /** Takes whole rows. */
  static Shredder of(MessageType schema, ColumnWriteStore store) {
    return new Builder(schema, store).row(schema, new String[0]);
  }

  /** A field, which writes its own nulls. */
  record Slot(String name, boolean optional, Shredder present, List<ColumnWriter> leaves) {
    void write(@Nullable Object value, int repeated, int defined) {
      if (value != null) {
        present.write(value, repeated, optional ? defined + 1 : defined);
      } else if (optional) {
        leaves.forEach(leaf -> leaf.writeNull(repeated, defined));
      } else {
        throw new IllegalArgumentException(name + " is null, but is required");
      }
    }
  }

  record Builder(MessageType schema, ColumnWriteStore store) {
    private Shredder row(GroupType type, String[] path) {
      Slot[] slots =
          type.getFields().stream()
              .map(field -> {
                String[] own = child(path, field);
                return new Slot(
                    field.getName(),
                    field.isRepetition(Type.Repetition.OPTIONAL),
                    value(field, own),
                    leaves(own));
              })
              .toArray(Slot[]::new);
      return (row, repeated, defined) -> {
        List<?> values = (List<?>) row;
        for (int i = 0; i < slots.length; i++) {
          slots[i].write(values.get(i), repeated, defined);
        }
      };
    }

    private Shredder value(Type type, String[] path) {
      if (type.isPrimitive()) {
        return ScalarWriters.of(type.asPrimitiveType(), leaves(path).getFirst());
      }
      GroupType group = type.asGroupType();
      return switch (type.getLogicalTypeAnnotation()) {
        case ListLogicalTypeAnnotation _ ->
            repeated(
                group,
                path,
                list -> (List<?>) list,
                element -> Arrays.asList(new Object[] {element}));
        case MapLogicalTypeAnnotation _ ->
            repeated(
                group,
                path,
                map -> ((Map<?, ?>) map).entrySet(),
                it ->
                    Arrays.asList(
                        ((Map.Entry<?, ?>) it).getKey(), ((Map.Entry<?, ?>) it).getValue()));
        case null, default -> row(group, path);
      };
    }

    /** A list or a map has one repeated group, with an element or with a key and a value. */
    private Shredder repeated(
        GroupType type,
        String[] path,
        Function<Object, Collection<?>> items,
        UnaryOperator<Object> asRow) {
      String[] inner = child(path, type.getType(0));
      Shredder item = row(type.getType(0).asGroupType(), inner);
      List<ColumnWriter> leaves = leaves(path);
      int again = schema.getMaxRepetitionLevel(inner);
      return (value, repeated, defined) -> {
        Collection<?> all = items.apply(value);
        if (all.isEmpty()) {
          leaves.forEach(leaf -> leaf.writeNull(repeated, defined));
        }
        int level = repeated;
        for (Object each : all) {
          item.write(asRow.apply(each), level, defined + 1);
          level = again;
        }
      };
    }

    private List<ColumnWriter> leaves(String[] path) {
      Type type = schema.getType(path);
      if (type.isPrimitive()) {
        return List.of(store.getColumnWriter(schema.getColumnDescription(path)));
      }
      List<ColumnWriter> all = new ArrayList<>();
      type.asGroupType().getFields().forEach(field -> all.addAll(leaves(child(path, field))));
      return all;
    }

    private static String[] child(String[] path, Type field) {
      String[] longer = Arrays.copyOf(path, path.length + 1);
      longer[path.length] = field.getName();
      return longer;
    }
  }
}
