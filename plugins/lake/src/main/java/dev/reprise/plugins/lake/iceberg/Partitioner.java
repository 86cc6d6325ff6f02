package dev.reprise.plugins.lake.iceberg;

import dev.reprise.plugins.lake.parquet.ScalarWriters;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Works out the partition of a row that has a table's columns, or some of them. */
final class Partitioner {
  /** {@code path} leads through nested rows to the field's column. */
  private record Source(List<Integer> path, Type type, Function<Object, ?> transform) {}

  private final List<Source> sources = new ArrayList<>();

  @SuppressWarnings("unchecked") // Each transform is given its own type's internal values.
  Partitioner(PartitionSpec spec, Schema columns) {
    Map<Integer, Integer> parents = TypeUtil.indexParents(columns.asStruct());
    for (PartitionField field : spec.fields()) {
      List<Integer> path = new ArrayList<>();
      for (Integer id = field.sourceId(); id != null; id = parents.get(id)) {
        Integer parent = parents.get(id);
        Types.StructType owner =
            parent == null ? columns.asStruct() : columns.findType(parent).asStructType();
        path.addFirst(owner.fields().indexOf(owner.field(id)));
      }
      Type type = columns.findType(field.sourceId());
      sources.add(new Source(path, type, ((Transform<Object, ?>) field.transform()).bind(type)));
    }
  }

  List<@Nullable Object> partitionOf(List<@Nullable Object> row) {
    @Nullable Object[] partition = new Object[sources.size()];
    for (int i = 0; i < partition.length; i++) {
      Source source = sources.get(i);
      Object value = row;
      for (int place : source.path) {
        value = value == null ? null : ((List<?>) value).get(place);
      }
      partition[i] = value == null ? null : source.transform.apply(internal(value, source.type));
    }
    return Arrays.asList(partition);
  }

  private static Object internal(Object value, Type type) {
    return switch (type.typeId()) {
      case DATE -> Math.toIntExact(((LocalDate) value).toEpochDay());
      case TIME -> ((LocalTime) value).toNanoOfDay() / 1_000;
      case TIMESTAMP -> ScalarWriters.ticks(value, 1_000);
      case TIMESTAMP_NANO -> ScalarWriters.ticks(value, 1);
      case BINARY -> ByteBuffer.wrap((byte[]) value);
      default -> value;
    };
  }
}
