package dev.reprise.engine.record;

import dev.reprise.engine.bytes.ByteReader;
import dev.reprise.engine.bytes.ByteWriter;
import dev.reprise.engine.bytes.LittleEndian;
import dev.reprise.engine.bytes.Varints;
import java.util.Arrays;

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

  private final ByteReader in = new ByteReader();
  private int start;
  private int keyOffset;
  private int keyLength;
  private long time;
  private int valueOffset;

  public Records reset(byte[] array, int from, int to) {
    in.reset(array, from, to);
    return this;
  }

  /** Moves to the next record, if there is one. */
  public boolean next() {
    if (in.remaining() == 0) {
      return false;
    }
    start = in.position();
    keyOffset = in.skip(in.readVarint());
    keyLength = in.position() - keyOffset;
    time = in.readFixedLong();
    valueOffset = in.skip(in.readVarint());
    return true;
  }

  public byte[] array() {
    return in.array();
  }

  public int start() {
    return start;
  }

  /** Where the record, and its value, end. */
  public int end() {
    return in.position();
  }

  public int keyOffset() {
    return keyOffset;
  }

  public int keyLength() {
    return keyLength;
  }

  public long keyHash() {
    return Keys.hash(in.array(), keyOffset, keyLength);
  }

  public long time() {
    return time;
  }

  public int valueOffset() {
    return valueOffset;
  }

  /** Writes a record up to its value, and returns what {@link #finish} needs after the value. */
  public static int begin(ByteWriter out, byte[] key, int keyOffset, int keyLength, long time) {
    byte[] to = out.reserve(Varints.MAX_BYTES + keyLength + 16);
    int at = Varints.put(keyLength, to, out.size());
    if (keyLength <= 16 && keyOffset <= key.length - 16) {
      LittleEndian.putLong(to, at, LittleEndian.getLong(key, keyOffset));
      LittleEndian.putLong(to, at + 8, LittleEndian.getLong(key, keyOffset + 8));
    } else {
      System.arraycopy(key, keyOffset, to, at, keyLength);
    }
    at += keyLength;
    LittleEndian.putLong(to, at, time);
    to[at + 8] = 0;
    out.size(at + 9);
    return at + 9;
  }

  /** Fills in the length of the value that was written since {@link #begin}. */
  public static void finish(ByteWriter out, int valueOffset) {
    int length = out.size() - valueOffset;
    if (length < 0x80) {
      out.array()[valueOffset - 1] = (byte) length;
    } else {
      widenLength(out, valueOffset, length);
    }
  }

  private static void widenLength(ByteWriter out, int valueOffset, int length) {
    byte[] value = Arrays.copyOfRange(out.array(), valueOffset, out.size());
    out.size(valueOffset - 1);
    out.writeVarint(length);
    out.write(value);
  }
}
