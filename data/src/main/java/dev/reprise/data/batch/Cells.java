package dev.reprise.data.batch;

import dev.reprise.data.codec.Kind;
import java.time.Instant;
import java.util.List;
import java.util.UUID;

/**
 * The types that a row holds in words of their own. Generated codecs call these methods by name.
 * The words' {@link Column}s turn them into the bytes that the type's codec writes.
 */
final class Cells {
  private Cells() {}

  /** None if the type takes a piece. */
  static List<Column> columns(Kind kind, Class<?> type) {
    return switch (kind) {
      case BOOLEAN, INT, LONG -> type.isPrimitive() ? List.of(Column.NUMBER) : List.of();
      case FLOAT -> type.isPrimitive() ? List.of(Column.FLOAT) : List.of();
      case DOUBLE -> type.isPrimitive() ? List.of(Column.FIXED) : List.of();
      case ENUM -> List.of(Column.NUMBER);
      case INSTANT -> List.of(Column.NUMBER, Column.NUMBER);
      case UUID -> List.of(Column.FIXED, Column.FIXED);
      default -> List.of();
    };
  }

  /** True is the byte 1, which is how zigzag writes -1. */
  static void putBoolean(Rows rows, int column, boolean value) {
    rows.put(column, value ? -1 : 0);
  }

  static boolean getBoolean(Rows rows, int column) {
    return rows.word(column) != 0;
  }

  static void putInt(Rows rows, int column, int value) {
    rows.put(column, value);
  }

  static int getInt(Rows rows, int column) {
    return (int) rows.word(column);
  }

  static void putLong(Rows rows, int column, long value) {
    rows.put(column, value);
  }

  static long getLong(Rows rows, int column) {
    return rows.word(column);
  }

  static void putFloat(Rows rows, int column, float value) {
    rows.put(column, Float.floatToIntBits(value));
  }

  static float getFloat(Rows rows, int column) {
    return Float.intBitsToFloat((int) rows.word(column));
  }

  static void putDouble(Rows rows, int column, double value) {
    rows.put(column, Double.doubleToLongBits(value));
  }

  static double getDouble(Rows rows, int column) {
    return Double.longBitsToDouble(rows.word(column));
  }

  @SuppressWarnings("EnumOrdinal")
  static void putEnum(Rows rows, int column, Object value) {
    rows.put(column, ((Enum<?>) value).ordinal());
  }

  static Object getEnum(Rows rows, int column, Object[] constants) {
    return constants[(int) rows.word(column)];
  }

  static void putInstant(Rows rows, int column, Object value) {
    Instant instant = (Instant) value;
    rows.put(column, instant.getEpochSecond());
    rows.put(column + 1, instant.getNano());
  }

  static Object getInstant(Rows rows, int column) {
    return Instant.ofEpochSecond(rows.word(column), rows.word(column + 1));
  }

  static void putUUID(Rows rows, int column, Object value) {
    rows.put(column, Long.reverseBytes(((UUID) value).getMostSignificantBits()));
    rows.put(column + 1, Long.reverseBytes(((UUID) value).getLeastSignificantBits()));
  }

  static Object getUUID(Rows rows, int column) {
    return new UUID(Long.reverseBytes(rows.word(column)), Long.reverseBytes(rows.word(column + 1)));
  }
}
