package dev.reprise.data.bytes;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;

/** A view of part of an array. Views are equal if their contents are. */
@SuppressWarnings("ArrayRecordComponent")
public record Bytes(byte[] array, int from, int to) {
  public static final Bytes EMPTY = of(new byte[0]);

  public static Bytes of(byte[] array) {
    return new Bytes(array, 0, array.length);
  }

  /** What the writer holds, until it is next written to. */
  public static Bytes of(ByteWriter writer) {
    return new Bytes(writer.array(), 0, writer.size());
  }

  public int length() {
    return to - from;
  }

  public byte[] toArray() {
    return Arrays.copyOfRange(array, from, to);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Bytes that
        && Arrays.equals(array, from, to, that.array, that.from, that.to);
  }

  @Override
  public int hashCode() {
    return Hashing.wyhashFinal4().hashBytesToInt(array, from, length());
  }
}
