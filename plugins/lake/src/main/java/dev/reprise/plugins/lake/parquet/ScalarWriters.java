package dev.reprise.plugins.lake.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.ColumnLimit;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;

/** Writes a row's scalar values in the ways that their columns' types ask. */
public final class ScalarWriters {
  private ScalarWriters() {}

  static Shredder of(PrimitiveType type, ColumnWriter column) {
    return switch (type.getLogicalTypeAnnotation()) {
      case DecimalLogicalTypeAnnotation digits -> decimal(type, digits, column);
      case DateLogicalTypeAnnotation _ -> whole(type, column, it -> ((LocalDate) it).toEpochDay());
      case TimeLogicalTypeAnnotation time ->
          whole(type, column, it -> ((LocalTime) it).toNanoOfDay() / nanosIn(time.getUnit()));
      case TimestampLogicalTypeAnnotation time ->
          whole(type, column, it -> ticks(it, nanosIn(time.getUnit())));
      case UUIDLogicalTypeAnnotation _ -> bytes(column, it -> bytesOf((UUID) it));
      case null, default ->
          switch (type.getPrimitiveTypeName()) {
            case BOOLEAN ->
                (it, repeated, defined) -> column.write((boolean) it, repeated, defined);
            case INT32, INT64 -> whole(type, column, it -> ((Number) it).longValue());
            case FLOAT -> (it, repeated, defined) -> column.write((float) it, repeated, defined);
            case DOUBLE ->
                (it, repeated, defined) ->
                    column.write(((Number) it).doubleValue(), repeated, defined);
            case BINARY, FIXED_LEN_BYTE_ARRAY, INT96 ->
                bytes(
                    column,
                    it -> it instanceof byte[] bytes ? bytes : it.toString().getBytes(UTF_8));
          };
    };
  }

  private static Shredder whole(
      PrimitiveType type, ColumnWriter column, ToLongFunction<Object> number) {
    return type.getPrimitiveTypeName() == PrimitiveType.PrimitiveTypeName.INT32
        ? (it, repeated, defined) ->
            column.write(Math.toIntExact(number.applyAsLong(it)), repeated, defined)
        : (it, repeated, defined) -> column.write(number.applyAsLong(it), repeated, defined);
  }

  private static Shredder bytes(ColumnWriter column, Function<Object, byte[]> bytes) {
    return (it, repeated, defined) ->
        column.write(Binary.fromConstantByteArray(bytes.apply(it)), repeated, defined);
  }

  private static Shredder decimal(
      PrimitiveType type, DecimalLogicalTypeAnnotation digits, ColumnWriter column) {
    Function<Object, BigInteger> unscaled =
        it -> {
          BigDecimal value =
              ColumnLimit.rescaled((BigDecimal) it, digits.getScale(), RoundingMode.HALF_UP);
          if (value.scale() != digits.getScale() || value.precision() > digits.getPrecision()) {
            throw new ArithmeticException(
                "its %s does not fit %s".formatted(type.getName(), digits));
          }
          return value.unscaledValue();
        };
    return type.getPrimitiveTypeName() == PrimitiveType.PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY
        ? bytes(column, it -> signExtended(unscaled.apply(it), type.getTypeLength()))
        : whole(type, column, it -> unscaled.apply(it).longValue());
  }

  private static byte[] signExtended(BigInteger number, int length) {
    byte[] own = number.toByteArray();
    var all = new byte[length];
    Arrays.fill(all, (byte) (number.signum() < 0 ? -1 : 0));
    System.arraycopy(own, 0, all, length - own.length, own.length);
    return all;
  }

  private static byte[] bytesOf(UUID id) {
    return ByteBuffer.allocate(16)
        .putLong(id.getMostSignificantBits())
        .putLong(id.getLeastSignificantBits())
        .array();
  }

  static long nanosIn(TimeUnit unit) {
    return switch (unit) {
      case MILLIS -> 1_000_000;
      case MICROS -> 1_000;
      case NANOS -> 1;
    };
  }

  /** An {@link Instant} or a {@link LocalDateTime}, as whole ticks of that length since 1970. */
  public static long ticks(Object time, long tickNanos) {
    Instant instant =
        time instanceof LocalDateTime local ? local.toInstant(ZoneOffset.UTC) : (Instant) time;
    return Math.addExact(
        Math.multiplyExact(instant.getEpochSecond(), 1_000_000_000 / tickNanos),
        instant.getNano() / tickNanos);
  }
}
