package dev.reprise.engine.state.memory;

import dev.reprise.engine.bytes.ByteWriter;
import dev.reprise.engine.bytes.LittleEndian;
import dev.reprise.engine.state.KeyedState;

/**
 * One key's cell in memory, by address.
 *
 * <pre>
 * 0       8       16              20       24
 * | hash  | wake  | value length  | shape  | key | value | spare, to a multiple of 8 |
 *
 * shape: 3 flags | spare bytes (12 bits) | key length (17 bits)
 * </pre>
 *
 * A value length of -1 means no value. An entry with neither value nor wake time is <em>empty</em>:
 * it says that the key is absent, whatever older runs hold.
 */
final class Entry {
  static final int HEADER_BYTES = 24;
  static final int MAX_SPARE = 4095;

  /** No run holds a live cell for the key, so its removal need not be written. */
  static final int FRESH = 1 << 29;

  /** The index no longer points here. A frozen entry may gain this flag, and no other change. */
  static final int DEAD = 1 << 30;

  /** It died before it was frozen, so it belongs in no run. */
  static final int UNWRITTEN = 1 << 31;

  private static final int KEY_BITS = 17;

  private Entry() {}

  static long hash(long entry) {
    return Native.getLong(entry);
  }

  static long wake(long entry) {
    return Native.getLong(entry + 8);
  }

  static void wake(long entry, long time) {
    Native.putLong(entry + 8, time);
  }

  /** The value length and the shape, which are read and written as one word. */
  static long layout(long entry) {
    return Native.getLong(entry + 16);
  }

  static void layout(long entry, long layout) {
    Native.putLong(entry + 16, layout);
  }

  static long layout(int keyLength, int valueLength, int spare, int flags) {
    return (long) (flags | spare << KEY_BITS | keyLength) << 32 | (valueLength & 0xFFFFFFFFL);
  }

  static int valueLength(long layout) {
    return (int) layout;
  }

  static int keyLength(long layout) {
    return (int) (layout >>> 32) & ((1 << KEY_BITS) - 1);
  }

  static int flags(long layout) {
    return (int) (layout >>> 32) & (FRESH | DEAD | UNWRITTEN);
  }

  static boolean has(long layout, int flag) {
    return ((int) (layout >>> 32) & flag) != 0;
  }

  /** The longest value that fits. */
  static int capacity(long layout) {
    return Math.max(valueLength(layout), 0) + ((int) (layout >>> (32 + KEY_BITS)) & MAX_SPARE);
  }

  static int size(long layout) {
    return HEADER_BYTES + keyLength(layout) + capacity(layout);
  }

  static boolean isEmpty(long entry, long layout) {
    return valueLength(layout) < 0 && wake(entry) == KeyedState.NO_WAKE;
  }

  /** Copies the value to the start of an array of at least eight bytes. */
  static void readValue(long entry, int keyLength, byte[] to, int length) {
    long end = entry + HEADER_BYTES + keyLength + length;
    if (length < 8) { // The word that ends with a short value is inside the entry.
      LittleEndian.putLong(to, 0, Native.getLong(end - 8) >>> 8 >>> (56 - 8 * length));
    } else {
      Native.read(end - length, to, 0, length);
    }
  }

  /** Writes the value of an entry that no other thread reads. */
  static void writeValue(long entry, int keyLength, byte[] from, int length) {
    long end = entry + HEADER_BYTES + keyLength + length;
    if (length < 8) {
      long before = LittleEndian.lowBytes(Native.getLong(end - 8), 8 - length);
      long value = LittleEndian.getPartialLong(from, 0, length);
      Native.putLong(end - 8, before | value << 8 << (56 - 8 * length));
    } else {
      Native.write(end - length, from, 0, length);
    }
  }

  static void appendKey(long entry, ByteWriter out) {
    int length = keyLength(layout(entry));
    Native.read(entry + HEADER_BYTES, out.reserve(length), out.size(), length);
    out.size(out.size() + length);
  }

  static byte[] key(long entry) {
    var key = new byte[keyLength(layout(entry))];
    Native.read(entry + HEADER_BYTES, key, 0, key.length);
    return key;
  }
}
