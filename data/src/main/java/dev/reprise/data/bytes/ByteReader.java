package dev.reprise.data.bytes;

/** A reusable cursor over part of an array. Reading past the limit throws {@link Malformed}. */
public final class ByteReader {
  /** Reading is fastest where the array, if not the limit, goes on for this many bytes. */
  public static final int LOOK_AHEAD = 16;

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

  @SuppressWarnings("ReferenceEquality")
  public ByteReader reset(byte[] newArray, int newPosition, int newLimit) {
    if (array != newArray) { // Spares the collector's write barrier.
      array = newArray;
    }
    position(newPosition);
    limit = newLimit;
    return this;
  }

  public byte[] array() {
    return array;
  }

  public int position() {
    return position;
  }

  /** The cursor is never negative, so {@link Unchecked} reads need to check only the far end. */
  public void position(int newPosition) {
    if (newPosition < 0) {
      throw new Malformed("an offset is negative");
    }
    position = newPosition;
  }

  /** Moves on over bytes that were read straight from the array. */
  public void advanceTo(int newPosition) {
    if (newPosition > limit) {
      throw tooShort(newPosition - position);
    }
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
    return Varints.unzigzag(readVarintWord());
  }

  /** Passes over one or more numbers, by counting their last bytes a word at a time. */
  public void skipVarints(int count) {
    int left = count;
    for (int at = position; at <= array.length - 8; at += 8) {
      long stops = ~Unchecked.getLong(array, at) & LittleEndian.HIGH_BITS;
      if (Long.bitCount(stops) >= left) {
        long last = Long.expand(1L << (left - 1), stops);
        advanceTo(at + (Long.numberOfTrailingZeros(last) >>> 3) + 1);
        return;
      }
      left -= Long.bitCount(stops);
    }
    for (int i = 0; i < count; i++) {
      readVarintBytes();
    }
  }

  private long readVarintWord() {
    int at = position;
    if (at <= array.length - 8) {
      long word = Unchecked.getLong(array, at);
      int end = at + Varints.width(word);
      if (Varints.endsIn(word) && end <= limit) {
        position = end;
        return Varints.take(word);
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
