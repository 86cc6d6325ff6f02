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
      throw tooShort(bytes);
    }
    position = start + (int) bytes;
    return start;
  }

  private Malformed tooShort(long bytes) {
    return new Malformed("needed " + bytes + " bytes, but only " + remaining() + " are left");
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

  /** Reads an unsigned number. It is fastest below 128, as lengths mostly are. */
  public long readVarint() {
    int at = position;
    if (at < limit && array[at] >= 0) {
      position = at + 1;
      return array[at];
    }
    return readVarintWord();
  }

  /** Reads a signed number as Avro does, with no branch on its size for the CPU to mispredict. */
  public long readZigzag() {
    long value = readVarintWord();
    return (value >>> 1) ^ -(value & 1);
  }

  private long readVarintWord() {
    int at = position;
    if (at <= array.length - 8) {
      long word = LittleEndian.getLong(array, at);
      long stops = ~word & LittleEndian.HIGH_BITS;
      int end = at + (Long.numberOfTrailingZeros(stops) >>> 3) + 1;
      if (stops != 0 && end <= limit) {
        position = end;
        return Long.compress(word & (stops ^ (stops - 1)), ~LittleEndian.HIGH_BITS);
      }
    }
    return readVarintBytes();
  }

  private long readVarintBytes() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = readByte();
      if (shift == 63 && next > 1) {
        throw new Malformed("a number is longer than 64 bits");
      }
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
  }
}
