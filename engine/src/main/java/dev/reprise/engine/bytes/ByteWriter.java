package dev.reprise.engine.bytes;

import java.util.Arrays;

/** A growing array that is written at its end. A write may overwrite bytes beyond the new end. */
public final class ByteWriter {
  private byte[] array;
  private int size;

  public ByteWriter() {
    this(64);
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
    reserve(1)[size++] = (byte) value;
  }

  public void writeFixedInt(int value) {
    LittleEndian.putInt(reserve(4), size, value);
    size += 4;
  }

  public void writeFixedLong(long value) {
    LittleEndian.putLong(reserve(8), size, value);
    size += 8;
  }

  /** Writes an unsigned number, seven bits a byte, lowest first. It is fastest below 128. */
  public void writeVarint(long value) {
    if ((value & ~0x7FL) == 0) {
      writeByte((int) value);
    } else {
      writeVarintWord(value);
    }
  }

  /** Writes a signed number as Avro does, with no branch on its size for the CPU to mispredict. */
  public void writeZigzag(long value) {
    writeVarintWord((value << 1) ^ (value >> 63));
  }

  private void writeVarintWord(long value) {
    long bits = (value & 0x000000000FFFFFFFL) | (value & 0x00FFFFFFF0000000L) << 4;
    bits = (bits & 0x00003FFF00003FFFL) | (bits & 0x0FFFC0000FFFC000L) << 2;
    bits = (bits & 0x007F007F007F007FL) | (bits & 0x3F803F803F803F80L) << 1;
    if (value >>> 56 != 0) {
      writeNineOrTen(bits, (int) (value >>> 56));
      return;
    }
    int lastByteShift = (63 - Long.numberOfLeadingZeros(bits | 1)) & ~7;
    long more = LittleEndian.HIGH_BITS & ((1L << lastByteShift) - 1);
    writeLowBytes(bits | more, (lastByteShift >>> 3) + 1);
  }

  private void writeNineOrTen(long firstEight, int top) {
    writeFixedLong(firstEight | LittleEndian.HIGH_BITS);
    writeLowBytes(top | 0x100, 1 + (top >>> 7));
  }

  /** Writes the lowest {@code count} bytes of a word, lowest first. */
  public void writeLowBytes(long word, int count) {
    LittleEndian.putLong(reserve(8), size, word);
    size += count;
  }

  public void write(byte[] bytes, int offset, int length) {
    System.arraycopy(bytes, offset, reserve(length), size, length);
    size += length;
  }

  public void write(byte[] bytes) {
    write(bytes, 0, bytes.length);
  }

  public byte[] toArray() {
    return Arrays.copyOf(array, size);
  }
}
