package dev.reprise.state;

import dev.reprise.state.memory.CellTable;
import java.util.Arrays;

/**
 * A copy of one of a key's parts, which is edited in place and knows which of its bytes changed.
 */
public final class PartBuffer {
  /** The array goes on for this long after the part, so that it can be read a word at a time. */
  public static final int PADDING = 32;

  /** An array up to this size is used again for the next part. */
  private static final int KEPT_BYTES = 4096;

  private static final byte[] NOTHING = new byte[PADDING];

  private long id;
  private byte[] array = NOTHING;
  private int length;
  private int changedFrom = Integer.MAX_VALUE;
  private int changedTo;

  /** Where in its task's table it was read from, as {@link CellTable#mark} gives that, or 0. */
  long origin;

  public long id() {
    return id;
  }

  /** The backing array, valid until the next change. */
  public byte[] array() {
    return array;
  }

  public int length() {
    return length;
  }

  /** Becomes an unchanged part of so many bytes, and returns the array to copy them to. */
  public byte[] open(long newId, int newLength) {
    id = newId;
    origin = 0;
    length = newLength;
    changedFrom = Integer.MAX_VALUE;
    changedTo = 0;
    if (newLength > array.length - PADDING || array.length > KEPT_BYTES) {
      array = new byte[capacityFor(newLength)];
    }
    return array;
  }

  /** Becomes an unchanged part with these bytes. */
  public PartBuffer open(long newId, byte[] bytes, int offset, int count) {
    System.arraycopy(bytes, offset, open(newId, count), 0, count);
    return this;
  }

  /** A new buffer with a copy of a part. */
  public static PartBuffer of(long id, byte[] bytes) {
    return new PartBuffer().open(id, bytes, 0, bytes.length);
  }

  /** Lets go of its bytes, and keeps its id. */
  public void release() {
    array = NOTHING;
    open(id, 0);
  }

  private static int capacityFor(int bytes) {
    return bytes + Math.min(bytes, KEPT_BYTES / 4) + PADDING;
  }

  /** Puts {@code count} bytes of another array in the place of a range. */
  public void replace(int from, int to, byte[] bytes, int offset, int count) {
    int end = from + count;
    if (end != to) {
      moveTail(to, end);
    }
    System.arraycopy(bytes, offset, array, from, count);
    changedFrom = Math.min(changedFrom, from);
    changedTo = Math.max(changedTo, end);
  }

  public void delete(int from, int to) {
    replace(from, to, NOTHING, 0, 0);
  }

  private void moveTail(int from, int to) {
    int newLength = length - from + to;
    if (newLength > array.length - PADDING) {
      array = Arrays.copyOf(array, capacityFor(newLength));
    }
    System.arraycopy(array, from, array, to, length - from);
    length = newLength;
    changedTo = newLength;
  }

  /** The bytes before this are as they were when it was opened. */
  public int changedFrom() {
    return Math.min(changedFrom, changedTo);
  }

  /** So are those from this on. */
  public int changedTo() {
    return changedTo;
  }

  public byte[] toArray() {
    return Arrays.copyOf(array, length);
  }
}
