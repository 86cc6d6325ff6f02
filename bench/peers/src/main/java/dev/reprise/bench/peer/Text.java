package dev.reprise.bench.peer;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;

/**
 * An opaque string that is cheap to hash, compare, serialize and print. Up to 15 characters of
 * plain ASCII are packed into two longs, a byte each, with the length in the top byte of {@code
 * low}. Any other string is kept in {@code escaped}, in its JSON form.
 */
public record Text(long low, long high, String escaped) {
  private static final int LOW_CHARS = 7;
  private static final int MAX_CHARS = 15;
  private static final long NOT_PACKED = -1;

  static Text of(char[] chars, int from, int length) {
    long low = (long) length << 56;
    long high = 0;
    for (int i = 0; i < length; i++) {
      long c = chars[from + i];
      if (i == MAX_CHARS || c < ' ' || c > '~' || c == '"' || c == '\\') {
        char[] json =
            JsonStringEncoder.getInstance().quoteAsString(CharBuffer.wrap(chars, from, length));
        return new Text(NOT_PACKED, 0, new String(json));
      } else if (i < LOW_CHARS) {
        low |= c << (8 * i);
      } else {
        high |= c << (8 * (i - LOW_CHARS));
      }
    }
    return new Text(low, high, null);
  }

  public static Text read(DataInput in) throws IOException {
    long low = in.readLong();
    return low == NOT_PACKED
        ? new Text(low, 0, in.readUTF())
        : new Text(low, low >>> 56 > LOW_CHARS ? in.readLong() : 0, null);
  }

  public void write(DataOutput out) throws IOException {
    out.writeLong(low);
    if (low == NOT_PACKED) {
      out.writeUTF(escaped);
    } else if (low >>> 56 > LOW_CHARS) {
      out.writeLong(high);
    }
  }

  /** Prints the inside of a JSON string into a little-endian buffer. */
  void print(ByteBuffer out) {
    if (low == NOT_PACKED) {
      out.put(escaped.getBytes(StandardCharsets.UTF_8));
    } else {
      int at = out.position();
      out.putLong(at, low).putLong(at + LOW_CHARS, high).position(at + (int) (low >>> 56));
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Text text
        && low == text.low
        && high == text.high
        && (low != NOT_PACKED || escaped.equals(text.escaped));
  }

  @Override
  public int hashCode() {
    long golden = 0x9E3779B97F4A7C15L;
    return low == NOT_PACKED ? escaped.hashCode() : Long.hashCode((low * golden + high) * golden);
  }
}
