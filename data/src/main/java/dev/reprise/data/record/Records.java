package dev.reprise.data.record;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.bytes.Varints;
import java.util.Objects;

/**
 * A cursor over keyed records, as they cross an edge and stand in a log. A record's bytes don't
 * depend on its neighbours, so batches can be cut, joined and filtered by key without any codec.
 *
 * <pre>
 * key length: varint | key | event time: i64 | value length: varint | value
 * </pre>
 */
public final class Records {
  /** The limit on an encoded record, and on a line of input. */
  public static final int MAX_BYTES = 16 << 20;

  private byte[] array = Bytes.EMPTY.array();
  private int limit;
  private int start;
  private int keyOffset;
  private int keyLength;
  private int valueOffset;
  private int end;

  public Records reset(byte[] newArray, int from, int to) {
    Objects.checkFromToIndex(from, to, newArray.length);
    array = newArray;
    end = from;
    limit = to;
    return this;
  }

  /** Moves to the next record, if there is one. */
  public boolean next() {
    int at = end;
    if (at == limit) {
      return false;
    }
    start = at;
    int keyBytes = Unchecked.getByte(array, at);
    int room = limit - at - 10 - keyBytes;
    int valueBytes = (keyBytes | room) < 0 ? -1 : Unchecked.getByte(array, at + 9 + keyBytes);
    if (valueBytes < 0 || valueBytes > room) {
      readLongLengths();
      return true;
    }
    keyOffset = at + 1;
    keyLength = keyBytes;
    valueOffset = at + 10 + keyBytes;
    end = valueOffset + valueBytes;
    return true;
  }

  private void readLongLengths() {
    var in = new ByteReader(array).reset(array, start, limit);
    keyOffset = in.skip(in.readVarint());
    keyLength = in.position() - keyOffset;
    in.skip(Long.BYTES);
    valueOffset = in.skip(in.readVarint());
    end = in.position();
  }

  public byte[] array() {
    return array;
  }

  public int start() {
    return start;
  }

  /** Where the record, and its value, end. */
  public int end() {
    return end;
  }

  public int keyOffset() {
    return keyOffset;
  }

  public int keyLength() {
    return keyLength;
  }

  public long keyHash() {
    return Keys.hash(array, keyOffset, keyLength);
  }

  public long time() {
    return LittleEndian.getLong(array, keyOffset + keyLength);
  }

  public int valueOffset() {
    return valueOffset;
  }

  /** Writes a whole record. Most are copied as a fixed number of words, which takes no branch. */
  public static void write(ByteWriter out, ByteWriter key, long time, ByteWriter value) {
    byte[] keyBytes = key.array();
    byte[] valueBytes = value.array();
    int keyLength = key.size();
    int valueLength = value.size();
    if (keyLength > 16 || valueLength > 64 || keyBytes.length < 16 || valueBytes.length < 64) {
      int at = begin(out, keyBytes, 0, keyLength, time);
      out.write(valueBytes, 0, valueLength);
      finish(out, at);
      return;
    }
    byte[] to = out.reserve(96);
    long at = out.size();
    out.size((int) at + 10 + keyLength + valueLength);
    Unchecked.putByte(to, at, keyLength);
    copyTwoWords(keyBytes, 0, to, at + 1);
    at += keyLength;
    Unchecked.putLong(to, at + 1, time);
    Unchecked.putByte(to, at + 9, valueLength);
    copyTwoWords(valueBytes, 0, to, at + 10);
    if (valueLength > 16) {
      copyTwoWords(valueBytes, 16, to, at + 26);
      copyTwoWords(valueBytes, 32, to, at + 42);
      copyTwoWords(valueBytes, 48, to, at + 58);
    }
  }

  private static void copyTwoWords(byte[] from, long offset, byte[] to, long at) {
    Unchecked.putLong(to, at, Unchecked.getLong(from, offset));
    Unchecked.putLong(to, at + 8, Unchecked.getLong(from, offset + 8));
  }

  /** Writes a record up to its value, and returns what {@link #finish} needs after the value. */
  public static int begin(ByteWriter out, byte[] key, int keyOffset, int keyLength, long time) {
    byte[] to = out.reserve(Varints.MAX_BYTES + keyLength + 32);
    int at = Varints.put(keyLength, to, out.size());
    if (keyLength <= 16 && keyOffset >= 0 && keyOffset <= key.length - 16) {
      copyTwoWords(key, keyOffset, to, at);
    } else if (keyLength > 16
        && keyLength <= 48
        && keyOffset >= 0
        && keyOffset <= key.length - 48) {
      copyTwoWords(key, keyOffset, to, at);
      copyTwoWords(key, keyOffset + 16L, to, at + 16L);
      copyTwoWords(key, keyOffset + 32L, to, at + 32L);
    } else {
      System.arraycopy(key, keyOffset, to, at, keyLength);
    }
    at += keyLength;
    Unchecked.putLong(to, at, time);
    Unchecked.putByte(to, at + 8, 0);
    out.size(at + 9);
    return at + 9;
  }

  /** Fills in the length of the value that was written since {@link #begin}. */
  public static void finish(ByteWriter out, int valueOffset) {
    out.fillInVarint(valueOffset - 1, out.size() - valueOffset);
  }
}
