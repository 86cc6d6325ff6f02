package dev.reprise.api;

import dev.reprise.api.internal.decimal.Rescaling;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/**
 * Converters for the times and decimals in Debezium's default JSON, for use with {@link StoredAs}.
 * Each has the name of the type that Debezium's schema gives the column.
 */
public final class Debezium {
  private Debezium() {}

  /** Days since 1970 began. */
  public static final class Date implements Converter<LocalDate, Long> {
    @Override
    public Long toStored(LocalDate date) {
      return date.toEpochDay();
    }

    @Override
    public LocalDate fromStored(Long days) {
      return LocalDate.ofEpochDay(days);
    }
  }

  /** Microseconds of a day. */
  public static final class MicroTime implements Converter<LocalTime, Long> {
    @Override
    public Long toStored(LocalTime time) {
      return time.toNanoOfDay() / 1000;
    }

    @Override
    public LocalTime fromStored(Long micros) {
      return LocalTime.ofNanoOfDay(Math.multiplyExact(micros, 1000));
    }
  }

  /** Milliseconds since 1970 began, for a column with up to three digits of fraction. */
  public static final class Timestamp implements Converter<LocalDateTime, Long> {
    @Override
    public Long toStored(LocalDateTime time) {
      return time.toInstant(ZoneOffset.UTC).toEpochMilli();
    }

    @Override
    public LocalDateTime fromStored(Long millis) {
      return LocalDateTime.ofInstant(Instant.ofEpochMilli(millis), ZoneOffset.UTC);
    }
  }

  /** Microseconds since 1970 began, as for PostgreSQL's plain {@code timestamp}. */
  public static final class MicroTimestamp implements Converter<LocalDateTime, Long> {
    @Override
    public Long toStored(LocalDateTime time) {
      return ChronoUnit.MICROS.between(Instant.EPOCH, time.toInstant(ZoneOffset.UTC));
    }

    @Override
    public LocalDateTime fromStored(Long micros) {
      return LocalDateTime.ofInstant(Instant.EPOCH.plus(micros, ChronoUnit.MICROS), ZoneOffset.UTC);
    }
  }

  /** A decimal's digits in Base64. They come without the column's scale, so a subclass gives it. */
  public abstract static class Decimal implements Converter<BigDecimal, byte[]> {
    protected abstract int scale();

    @Override
    public byte[] toStored(BigDecimal number) {
      BigDecimal scaled = Rescaling.to(scale(), number, RoundingMode.UNNECESSARY);
      if (scaled.scale() != scale()) {
        throw new ArithmeticException("no column can hold " + number);
      }
      return scaled.unscaledValue().toByteArray();
    }

    @Override
    public BigDecimal fromStored(byte[] digits) {
      return new BigDecimal(new BigInteger(digits), scale());
    }
  }

  /** For a column that declares no scale. */
  public static final class VariableScaleDecimal
      implements Converter<BigDecimal, VariableScaleDecimal.Parts> {
    @SuppressWarnings("ArrayRecordComponent") // They are never compared.
    public record Parts(int scale, byte[] value) {}

    @Override
    public Parts toStored(BigDecimal number) {
      return new Parts(number.scale(), number.unscaledValue().toByteArray());
    }

    @Override
    public BigDecimal fromStored(Parts parts) {
      return new BigDecimal(new BigInteger(parts.value), parts.scale);
    }
  }
}
