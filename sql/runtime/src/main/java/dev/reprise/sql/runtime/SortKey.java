package dev.reprise.sql.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.Arrays;

/**
 * Builds bytes whose unsigned order is that of the values in them. No value's bytes begin with
 * those of another value of its type, so values can follow each other.
 */
public final class SortKey {
  private byte[] bytes = new byte[32];
  private int size;

  public SortKey ascending(long value) {
    // A first byte gives the sign and the length, so that small numbers are short.
    int length = (71 - Long.numberOfLeadingZeros(value < 0 ? ~value : value)) / 8;
    put(value < 0 ? 0x7f - length : 0x80 + length);
    for (int shift = 8 * (length - 1); shift >= 0; shift -= 8) {
      put((int) (value >> shift));
    }
    return this;
  }

  /** False comes first. For a value that may be null, add whether it is, and then any value. */
  public SortKey ascending(boolean value) {
    put(value ? 1 : 0);
    return this;
  }

  /** In the order of {@link Double#compare}. */
  public SortKey ascending(double value) {
    long bits = Double.doubleToLongBits(value);
    return ascending(bits < 0 ? bits ^ Long.MAX_VALUE : bits);
  }

  /** In the order of code points. */
  public SortKey ascending(String value) {
    return ascending(value.getBytes(UTF_8));
  }

  public SortKey ascending(byte[] value) {
    for (byte b : value) {
      put(b);
      if (b == 0) {
        put(0xff);
      }
    }
    put(0);
    put(0);
    return this;
  }

  /** By value, whatever the scale. */
  public SortKey ascending(BigDecimal value) {
    put(value.signum() + 1);
    if (value.signum() == 0) {
      return this;
    }
    int start = size;
    BigDecimal magnitude = value.abs().stripTrailingZeros();
    ascending((long) magnitude.precision() - magnitude.scale());
    ascending(magnitude.unscaledValue().toString());
    return value.signum() < 0 ? invertFrom(start) : this;
  }

  public SortKey descending(long value) {
    int start = size;
    return ascending(value).invertFrom(start);
  }

  public SortKey descending(boolean value) {
    return ascending(!value);
  }

  public SortKey descending(double value) {
    int start = size;
    return ascending(value).invertFrom(start);
  }

  public SortKey descending(String value) {
    int start = size;
    return ascending(value).invertFrom(start);
  }

  public SortKey descending(byte[] value) {
    int start = size;
    return ascending(value).invertFrom(start);
  }

  public SortKey descending(BigDecimal value) {
    int start = size;
    return ascending(value).invertFrom(start);
  }

  /** How many bytes it has so far. */
  public int size() {
    return size;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  private SortKey invertFrom(int start) {
    for (int i = start; i < size; i++) {
      bytes[i] = (byte) ~bytes[i];
    }
    return this;
  }

  private void put(int b) {
    if (size == bytes.length) {
      bytes = Arrays.copyOf(bytes, size * 2);
    }
    bytes[size++] = (byte) b;
  }
}
