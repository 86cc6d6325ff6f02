package dev.reprise.plugins.lake.iceberg;

import static java.time.temporal.ChronoUnit.MICROS;
import static java.util.Objects.requireNonNullElse;

import dev.reprise.api.connect.ColumnLimit;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.Field;
import dev.reprise.api.connect.RowSchema.TypeName;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Turns rows into the values that a table will hold, in the order of its columns. A column that
 * some value might not fit is refused at once.
 */
final class ColumnMapping {
  private static final UnaryOperator<Object> SAME = UnaryOperator.identity();

  /** For each of the table's fields, that of the rows, or -1. */
  private final int[] sources;

  private final ColumnIds ids;

  private final List<UnaryOperator<Object>> conversions = new ArrayList<>();

  ColumnMapping(ColumnIds ids, List<Field> fields, Types.StructType table, List<String> parent) {
    this.ids = ids;
    List<List<String>> paths = fields.stream().map(it -> ColumnIds.child(parent, it)).toList();
    for (List<String> path : paths) {
      if (ids.isNew(path)) {
        throw new IllegalArgumentException(
            "the table has no column '%s'; add it%s"
                .formatted(
                    String.join(".", path),
                    parent.isEmpty()
                        ? ", or set the table's property " + TableMaker.ADDS_COLUMNS + " to true"
                        : ""));
      }
    }
    List<Integer> targets = paths.stream().map(ids::idOf).toList();
    sources = table.fields().stream().mapToInt(it -> targets.indexOf(it.fieldId())).toArray();
    for (NestedField column : table.fields()) {
      int source = sources[conversions.size()];
      if (source < 0 && (column.isRequired() || column.writeDefault() != null)) {
        throw new IllegalArgumentException(
            "the table needs a value for '%s%s', which the rows lack"
                .formatted(parent.isEmpty() ? "" : String.join(".", parent) + ".", column.name()));
      }
      conversions.add(source < 0 ? SAME : conversion(fields.get(source), column, parent));
    }
  }

  List<@Nullable Object> apply(List<?> row) {
    @Nullable Object[] values = new Object[sources.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = sources[i] < 0 ? null : convert(conversions.get(i), row.get(sources[i]));
    }
    return Arrays.asList(values);
  }

  private static @Nullable Object convert(
      UnaryOperator<Object> conversion, @Nullable Object value) {
    return value == null ? null : conversion.apply(value);
  }

  private UnaryOperator<Object> conversion(Field field, NestedField column, List<String> parent) {
    List<String> own = ColumnIds.child(parent, field);
    String path = String.join(".", own);
    if (field.nullable() && column.isRequired()) {
      throw new IllegalArgumentException(
          "'%s' may be null, but the table requires it".formatted(path));
    }
    UnaryOperator<Object> conversion =
        column.type().isNestedType()
            ? nested(field.type(), column.type(), own)
            : scalar(field.type(), column.type());
    if (conversion == null) {
      throw new IllegalArgumentException(
          "'%s' is %s in the table, which can't hold the rows' %s"
              .formatted(path, column.type(), IcebergSchemas.typeOf(field.type())));
    }
    return conversion;
  }

  private @Nullable UnaryOperator<Object> nested(RowSchema.Type from, Type to, List<String> path) {
    if (from.name() == TypeName.ROW && to.isStructType()) {
      var fields = new ColumnMapping(ids, from.parts(), to.asStructType(), path);
      return row -> fields.apply((List<?>) row);
    }
    if (to.isStructType() || from.name() != (to.isListType() ? TypeName.LIST : TypeName.MAP)) {
      return null;
    }
    List<NestedField> parts = to.asNestedType().fields();
    var first = conversion(from.parts().getFirst(), parts.getFirst(), path);
    if (to.isListType()) {
      return list -> ((List<?>) list).stream().map(it -> convert(first, it)).toList();
    }
    var second = conversion(from.parts().getLast(), parts.getLast(), path);
    return map -> {
      Map<@Nullable Object, @Nullable Object> converted = new LinkedHashMap<>();
      ((Map<?, ?>) map)
          .forEach((key, value) -> converted.put(convert(first, key), convert(second, value)));
      return converted;
    };
  }

  /** Whether a column may take two values of this type for one. */
  static boolean mayRound(RowSchema.Type type) {
    return switch (type.name()) {
      case DECIMAL, TIME, TIMESTAMP, INSTANT -> true;
      default -> false;
    };
  }

  /** What a key's column makes of its values. {@code to} is null if it has yet to be added. */
  static UnaryOperator<Object> ofKey(RowSchema.Type from, @Nullable Type to) {
    return to == null ? SAME : requireNonNullElse(scalar(from, to), SAME);
  }

  private static @Nullable UnaryOperator<Object> scalar(RowSchema.Type from, Type to) {
    TypeName name = from.name();
    return switch (to) {
      case Types.DecimalType digits -> decimal(from, digits);
      case Types.LongType _ when name == TypeName.INT -> it -> ((Integer) it).longValue();
      case Types.DoubleType _ when name == TypeName.FLOAT -> it -> ((Float) it).doubleValue();
      case Types.StringType _ when name == TypeName.UUID -> Object::toString;
      case Types.TimeType _ when name == TypeName.TIME ->
          it -> ((LocalTime) it).truncatedTo(MICROS);
      case Types.TimestampType time when name == timestamp(time.shouldAdjustToUTC()) ->
          it ->
              it instanceof Instant at
                  ? at.truncatedTo(MICROS)
                  : ((LocalDateTime) it).truncatedTo(MICROS);
      case Types.TimestampNanoType time when name == timestamp(time.shouldAdjustToUTC()) -> SAME;
      default -> IcebergSchemas.typeOf(from).equals(to) ? SAME : null;
    };
  }

  static TypeName timestamp(boolean hasZone) {
    return hasZone ? TypeName.INSTANT : TypeName.TIMESTAMP;
  }

  /** A decimal whose digits were not declared takes the table's. */
  private static @Nullable UnaryOperator<Object> decimal(
      RowSchema.Type from, Types.DecimalType to) {
    boolean fits =
        from.scale() <= to.scale()
            && from.precision() - from.scale() <= to.precision() - to.scale();
    return from.name() == TypeName.DECIMAL && fits
        ? it -> ColumnLimit.rescaled((BigDecimal) it, to.scale(), RoundingMode.HALF_UP)
        : null;
  }
}
