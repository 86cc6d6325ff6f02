package dev.reprise.data.bytes;

import java.util.Arrays;

/** A growing array that is written at its end. A write may overwrite bytes beyond the new end. */
public final class ByteWriter {
  /**
   * What a task's buffer may keep between uses. One large record must not cost its size for ever.
   */
  public static final int ORDINARY_BYTES = 256 << 10;

  private static final int FIRST_BYTES = 64;

  private byte[] array;
  private int size;

  public ByteWriter() {
    this(FIRST_BYTES);
  }

  public ByteWriter(int capacity) {
    array = new byte[capacity];
  }

  /** The backing array, valid until the next write. */
  public byte[] array() {
    return array;
  }

  public int size() {
    return size;
  }

  /** Moves the end, back to drop bytes or forward over bytes written into {@link #reserve}. */
  public void size(int newSize) {
    size = newSize;
  }

  public void clear() {
    size = 0;
  }

  /** Clears, and gives up the array if it held more than {@link #ORDINARY_BYTES}. */
  public void release() {
    release(ORDINARY_BYTES);
  }

  /** Clears, and gives up the array if it held more than {@code mostBytes}. */
  public void release(long mostBytes) {
    if (size > mostBytes) {
      array = new byte[FIRST_BYTES];
    }
    size = 0;
  }

  /** Makes room for {@code bytes} more, and returns the backing array. */
  public byte[] reserve(int bytes) {
    if (bytes > array.length - size) {
      grow(bytes);
    }
    return array;
  }

  private void grow(int bytes) {
    array = Arrays.copyOf(array, Math.max(Math.addExact(size, bytes), array.length * 2));
  }

  public void writeByte(int value) {
    int at = size;
    Unchecked.putByte(reserve(1), at, value);
    size = at + 1;
  }

  public void writeFixedInt(int value) {
    Unchecked.putInt(reserve(4), size, value);
    size += 4;
  }

  public void writeFixedLong(long value) {
    Unchecked.putLong(reserve(8), size, value);
    size += 8;
  }

  /** Writes an unsigned number, seven bits a byte, lowest first. It is fastest below 128. */
  public void writeVarint(long value) {
    size = Varints.put(value, reserve(Varints.MAX_BYTES), size);
  }

  /** Puts a number in the byte that was left for it, moving what follows if it needs more. */
  public void fillInVarint(int at, long value) {
    if (value < 0x80) {
      array[at] = (byte) value;
      return;
    }
    int more = (Long.SIZE - 1 - Long.numberOfLeadingZeros(value)) / 7;
    byte[] to = reserve(more);
    System.arraycopy(to, at + 1, to, at + 1 + more, size - at - 1);
    size += more;
    for (int i = 0; i <= more; i++) {
      to[at + i] = (byte) (value >>> (7 * i) | (i < more ? 0x80 : 0));
    }
  }

  /** Writes a signed number as Avro does. */
  public void writeZigzag(long value) {
    size = Varints.putZigzag(value, reserve(Varints.MAX_BYTES), size);
  }

  /** Writes the lowest {@code count} bytes of a word, lowest first. */
  public void writeLowBytes(long word, int count) {
    Unchecked.putLong(reserve(8), size, word);
    size += count;
  }

  public void write(byte[] bytes, int offset, int length) {
    System.arraycopy(bytes, offset, reserve(length), size, length);
    size += length;
  }

  /** As {@link #write(byte[], int, int)}, for what is mostly 32 bytes or fewer. */
  public void writeFew(byte[] bytes, int offset, int length) {
    byte[] to = array;
    int at = size;
    if ((offset | length | (32 - length) | (bytes.length - 32 - offset) | (to.length - 32 - at))
        < 0) {
      write(bytes, offset, length);
      return;
    }
    Unchecked.putLong(to, at, Unchecked.getLong(bytes, offset));
    Unchecked.putLong(to, at + 8L, Unchecked.getLong(bytes, offset + 8L));
    Unchecked.putLong(to, at + 16L, Unchecked.getLong(bytes, offset + 16L));
    Unchecked.putLong(to, at + 24L, Unchecked.getLong(bytes, offset + 24L));
    size = at + length;
  }

  public void write(byte[] bytes) {
    write(bytes, 0, bytes.length);
  }

  public byte[] toArray() {
    return Arrays.copyOf(array, size);
  }
}
