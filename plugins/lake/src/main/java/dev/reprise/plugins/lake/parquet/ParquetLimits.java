package dev.reprise.plugins.lake.parquet;

import dev.reprise.api.connect.ColumnLimit;
import dev.reprise.api.connect.RowSchema;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/** Finds the values that {@link ScalarWriters} could not write. */
public final class ParquetLimits {
  private ParquetLimits() {}

  /** {@code spelling} gives the name that a field of the rows has in the file. */
  public static List<ColumnLimit> of(
      RowSchema rows, MessageType file, UnaryOperator<String> spelling) {
    List<ColumnLimit> limits = new ArrayList<>();
    ColumnLimit.forEachScalar(
        rows.columns(),
        (path, type) -> {
          if (type.name() == RowSchema.TypeName.STRING) {
            limits.add(ColumnLimit.utf8(path));
          }
          switch (find(file, path.stream().map(spelling).toList()).getLogicalTypeAnnotation()) {
            case DecimalLogicalTypeAnnotation it ->
                limits.add(ColumnLimit.digits(path, it.getPrecision(), it.getScale()));
            case DateLogicalTypeAnnotation _ ->
                limits.add(around1970(path, Duration.ofDays(Integer.MAX_VALUE)));
            case TimestampLogicalTypeAnnotation it -> {
              long ticksASecond = 1_000_000_000 / ScalarWriters.nanosIn(it.getUnit());
              limits.add(around1970(path, Duration.ofSeconds(Long.MAX_VALUE / ticksASecond)));
            }
            case null, default -> {}
          }
        });
    return limits;
  }

  private static ColumnLimit around1970(List<String> path, Duration most) {
    return ColumnLimit.times(path, Instant.EPOCH.minus(most), Instant.EPOCH.plus(most));
  }

  private static Type find(Type type, List<String> path) {
    if (path.isEmpty()) {
      return type;
    }
    GroupType group = type.asGroupType();
    // A list or a map has its parts in one repeated group.
    GroupType owner =
        group.getLogicalTypeAnnotation() == null ? group : group.getType(0).asGroupType();
    return find(owner.getType(path.getFirst()), path.subList(1, path.size()));
  }
}
