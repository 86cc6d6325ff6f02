package dev.reprise.api.connect;

import java.util.List;

/**
 * The columns of an output's {@link TableRow rows}, which are the fields of its records under their
 * JSON names.
 *
 * @param key the columns by which a row replaces an earlier one. It is empty if rows are only added
 */
public record RowSchema(List<Field> columns, List<String> key) {
  /** A column, or a part of a column's type. */
  public record Field(String name, Type type, boolean nullable) {}

  /**
   * What a field holds.
   *
   * @param precision a decimal's digits, or 0 if the pipeline did not declare them
   * @param scale how many of those follow the point. Each value has just that scale
   * @param parts a row's fields, a list's {@code element}, or a map's {@code key} and {@code value}
   * @param whole whether a decimal whose digits are not declared never has a fraction
   */
  public record Type(TypeName name, int precision, int scale, List<Field> parts, boolean whole) {
    public Type(TypeName name, int precision, int scale, List<Field> parts) {
      this(name, precision, scale, parts, false);
    }

    public static Type of(TypeName name) {
      return new Type(name, 0, 0, List.of());
    }
  }

  /** The types, each with the class of its values. */
  public enum TypeName {
    /** {@link Boolean}. */
    BOOLEAN,
    /** {@link Integer}, also for a byte or a short. */
    INT,
    /** {@link Long}. */
    LONG,
    /** {@link Float}. */
    FLOAT,
    /** {@link Double}. */
    DOUBLE,
    /** {@link java.math.BigDecimal}, also for a whole number that no long can hold. */
    DECIMAL,
    /** {@link String}, also for a character, an enum, and a time that is not listed here. */
    STRING,
    /** {@code byte[]}. */
    BYTES,
    /** {@link java.util.UUID}. */
    UUID,
    /** {@link java.time.LocalDate}. */
    DATE,
    /** {@link java.time.LocalTime}. */
    TIME,
    /** {@link java.time.LocalDateTime}. */
    TIMESTAMP,
    /** {@link java.time.Instant}, also for a time with an offset or a zone. */
    INSTANT,
    /** A {@link List}, also for a set or an array. */
    LIST,
    /** A {@link java.util.Map}. */
    MAP,
    /** A {@link List} with the value of each field. */
    ROW,
    /** A {@link String} of JSON, for a sealed or recursive type. */
    JSON
  }

  /** The column's place, or -1 if there is none of that name. */
  public int indexOf(String column) {
    return columns.stream().map(Field::name).toList().indexOf(column);
  }
}
