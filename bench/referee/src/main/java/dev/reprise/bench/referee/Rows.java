package dev.reprise.bench.referee;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/**
 * Rows of {@code width} bytes, which start as zeros. A column is an offset in the row. Keeping an
 * event's numbers together makes a visit to it one cache miss.
 */
record Rows(MemorySegment bytes, int width) {
  private static final VarHandle INTS = JAVA_INT.varHandle();

  static Rows inMemory(long count, int width) {
    var words = new long[Math.toIntExact(Math.ceilDiv(count * width, Long.BYTES))];
    return new Rows(MemorySegment.ofArray(words).asSlice(0, count * width), width);
  }

  int count() {
    return Math.toIntExact(bytes.byteSize() / width);
  }

  int getByte(long row, int column) {
    return bytes.get(JAVA_BYTE, row * width + column);
  }

  void setByte(long row, int column, int value) {
    bytes.set(JAVA_BYTE, row * width + column, (byte) value);
  }

  int getInt(long row, int column) {
    return bytes.get(JAVA_INT_UNALIGNED, row * width + column);
  }

  void setInt(long row, int column, int value) {
    bytes.set(JAVA_INT_UNALIGNED, row * width + column, value);
  }

  /** Sets an int unless some thread already has, and returns whether it did. */
  boolean claim(long row, int column, int value) {
    return INTS.compareAndSet(bytes, row * width + column, 0, value);
  }

  long getLong(long row, int column) {
    return bytes.get(JAVA_LONG_UNALIGNED, row * width + column);
  }

  void setLong(long row, int column, long value) {
    bytes.set(JAVA_LONG_UNALIGNED, row * width + column, value);
  }
}
