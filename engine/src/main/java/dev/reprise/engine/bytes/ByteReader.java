package dev.reprise.engine.bytes;

/** A reusable cursor over part of an array. Reading past the limit throws {@link Malformed}. */
public final class ByteReader {
  private byte[] array;
  private int position;
  private int limit;

  public ByteReader() {
    this(new byte[0]);
  }

  public ByteReader(byte[] array) {
    this.array = array;
    this.limit = array.length;
  }

  public ByteReader reset(byte[] newArray, int newPosition, int newLimit) {
    array = newArray;
    position = newPosition;
    limit = newLimit;
    return this;
  }

  public byte[] array() {
    return array;
  }

  public int position() {
    return position;
  }

  public void position(int newPosition) {
    position = newPosition;
  }

  public int limit() {
    return limit;
  }

  public int remaining() {
    return limit - position;
  }

  /** Passes over {@code bytes}, and returns where they start. */
  public int skip(long bytes) {
    int start = position;
    if (bytes < 0 || bytes > limit - start) {
      throw new Malformed("needed " + bytes + " bytes, but only " + remaining() + " are left");
    }
    position = start + (int) bytes;
    return start;
  }

  public int readByte() {
    return array[skip(1)] & 0xFF;
  }

  public int readFixedInt() {
    return LittleEndian.getInt(array, skip(4));
  }

  public long readFixedLong() {
    return LittleEndian.getLong(array, skip(8));
  }

  public long readVarint() {
    long value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new Malformed("a number is longer than 10 bytes");
  }

  public long readZigzag() {
    long value = readVarint();
    return (value >>> 1) ^ -(value & 1);
  }
}
