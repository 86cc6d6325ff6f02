package dev.reprise.plugins.lake.parquet;

import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.Field;
import dev.reprise.api.connect.RowSchema.TypeName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.parquet.io.api.Converter;
import org.apache.parquet.io.api.GroupConverter;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapKeyValueTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapLogicalTypeAnnotation;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Type.Repetition;
import org.jspecify.annotations.Nullable;

/** Puts the fields of one of Parquet's groups together again, as a list of their values. */
final class RowAssembler extends GroupConverter {
  /** What takes a field's values from the library, and the type that it makes of them. */
  record Reading(Converter converter, RowSchema.Type type) {}

  private final Consumer<List<@Nullable Object>> done;
  private final WriterCalendar calendar;
  private final Converter[] converters;
  private final List<Field> fields = new ArrayList<>();
  private final List<Integer> repeated = new ArrayList<>();
  private @Nullable Object[] values = new Object[0];

  RowAssembler(GroupType group, WriterCalendar calendar, Consumer<List<@Nullable Object>> done) {
    this.calendar = calendar;
    this.done = done;
    converters = new Converter[group.getFieldCount()];
    for (Type field : group.getFields()) {
      int at = fields.size();
      boolean many = field.isRepetition(Repetition.REPEATED);
      Reading reading =
          reading(field, many ? it -> list(values[at]).add(it) : it -> values[at] = it);
      converters[at] = reading.converter;
      RowSchema.Type type = reading.type;
      if (many) {
        repeated.add(at);
        type = nested(TypeName.LIST, List.of(new Field("element", type, false)));
      }
      fields.add(new Field(field.getName(), type, field.isRepetition(Repetition.OPTIONAL)));
    }
  }

  private Reading reading(Type type, Consumer<Object> into) {
    if (type.isPrimitive()) {
      return ScalarReader.of(type.asPrimitiveType(), calendar, into);
    }
    GroupType group = type.asGroupType();
    return switch (type.getLogicalTypeAnnotation()) {
      case ListLogicalTypeAnnotation _ -> listReading(group, into);
      case MapLogicalTypeAnnotation _ -> mapReading(group, into);
      // Some writers put this on the map, and others on its entries.
      case MapKeyValueTypeAnnotation _ when !type.isRepetition(Repetition.REPEATED) ->
          mapReading(group, into);
      case null, default -> {
        var row = new RowAssembler(group, calendar, into::accept);
        yield new Reading(row, nested(TypeName.ROW, row.fields));
      }
    };
  }

  /** By the format's rules for old files, the repeated field is sometimes the element itself. */
  private Reading listReading(GroupType group, Consumer<Object> into) {
    Type item = group.getType(0);
    boolean wrapped =
        !item.isPrimitive()
            && item.asGroupType().getFieldCount() == 1
            && !item.asGroupType().getType(0).isRepetition(Repetition.REPEATED)
            && !item.getName().equals("array")
            && !item.getName().equals(group.getName() + "_tuple");
    var outer =
        new RowAssembler(
            group,
            calendar,
            values -> {
              List<@Nullable Object> items = list(values.getFirst());
              if (wrapped) {
                items.replaceAll(it -> list(it).getFirst());
              }
              into.accept(items);
            });
    return new Reading(
        outer,
        wrapped ? nested(TypeName.LIST, outer.itemFields()) : outer.fields.getFirst().type());
  }

  private Reading mapReading(GroupType group, Consumer<Object> into) {
    var outer =
        new RowAssembler(
            group,
            calendar,
            values -> {
              Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
              list(values.getFirst())
                  .forEach(it -> map.put(list(it).getFirst(), list(it).getLast()));
              into.accept(map);
            });
    return new Reading(outer, nested(TypeName.MAP, outer.itemFields()));
  }

  /** The fields of the repeated group that is this one's only field. */
  private List<Field> itemFields() {
    return fields.getFirst().type().parts().getFirst().type().parts();
  }

  private static RowSchema.Type nested(TypeName name, List<Field> parts) {
    return new RowSchema.Type(name, 0, 0, parts);
  }

  @SuppressWarnings({"unchecked", "NullAway"}) // Only this class's own lists are passed.
  private static List<@Nullable Object> list(@Nullable Object made) {
    return (List<@Nullable Object>) made;
  }

  List<Field> fields() {
    return fields;
  }

  List<@Nullable Object> values() {
    return Arrays.asList(values);
  }

  @Override
  public Converter getConverter(int field) {
    return converters[field];
  }

  @Override
  public void start() {
    values = new Object[converters.length];
    for (int at : repeated) {
      values[at] = new ArrayList<>();
    }
  }

  @Override
  public void end() {
    done.accept(values());
  }
}
