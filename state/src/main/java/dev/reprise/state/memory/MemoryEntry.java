package dev.reprise.state.memory;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.state.offheap.Native;
import dev.reprise.state.run.Timer;
import java.util.Arrays;

/**
 * One key's cell in memory, by address.
 *
 * <pre>
 * 0       8       16              20       24
 * | hash  | wake  | value length  | shape  | key, to a multiple of 8 | value | spare, likewise |
 *
 * shape: 3 flags | spare bytes (12 bits) | key length (17 bits)
 * </pre>
 *
 * A value length of -1 means no value. An entry with neither value nor wake time is <em>empty</em>:
 * it says that the key is absent, whatever older runs hold.
 */
final class MemoryEntry {
  static final int HEADER_BYTES = 24;
  static final int MAX_SPARE = 4095;
  static final int SHORT_BYTES = 511;

  /** The processor fetches the rest of a longer entry by itself, as it is read. */
  private static final int TOUCHED_BYTES = 640;

  /** A page goes on for this long after an entry, for {@link #touch} and reads of whole words. */
  static final int OVERRUN_BYTES = 32;

  /** No run holds a live cell for the key, so its removal need not be written. */
  static final int FRESH = 1 << 29;

  /** The index no longer points here. A frozen entry may gain this flag, and no other change. */
  static final int DEAD = 1 << 30;

  /** It died before it was frozen, so it belongs in no run. */
  static final int UNWRITTEN = 1 << 31;

  private static final int KEY_BITS = 17;

  private static final int SHORT_KEY_BYTES = 16;

  /** Read at 16 - n, this keeps the first n bytes of a pair of words. */
  private static final byte[] KEEP = new byte[2 * SHORT_KEY_BYTES];

  static {
    Arrays.fill(KEEP, 0, SHORT_KEY_BYTES, (byte) -1);
  }

  private MemoryEntry() {}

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
    // It would spill into the entry's size, and nothing checks an address.
    if (keyLength >>> KEY_BITS != 0) {
      throw new Malformed("a key of " + keyLength + " bytes is longer than any that a task writes");
    }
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

  /** Whether it is not dead, and has a key so long and a value of at most {@link #SHORT_BYTES}. */
  static boolean isLiveAndShort(long layout, int keyLength) {
    long shape = DEAD | ((1 << KEY_BITS) - 1);
    return (layout & (shape << 32 | (0xFFFFFFFFL - SHORT_BYTES))) == (long) keyLength << 32;
  }

  /** Likewise, with any value or none. */
  static boolean isLive(long layout, int keyLength) {
    return ((int) (layout >>> 32) & (DEAD | ((1 << KEY_BITS) - 1))) == keyLength;
  }

  /** Makes an entry that is no key's, and is empty. */
  static long nobody(long entry) {
    wake(entry, Timer.NO_WAKE);
    layout(entry, layout(0, -1, 0, DEAD));
    return entry;
  }

  /** The longest value that fits. */
  static int capacity(long layout) {
    return Math.max(valueLength(layout), 0) + ((int) (layout >>> (32 + KEY_BITS)) & MAX_SPARE);
  }

  static int size(long layout) {
    return valueOffset(keyLength(layout)) + capacity(layout);
  }

  static int valueOffset(int keyLength) {
    return (HEADER_BYTES + 7 + keyLength) & ~7;
  }

  /** Whether a value would leave no less than nothing spare, and no more than a layout can say. */
  static boolean fits(long layout, int length) {
    return ((capacity(layout) - Math.max(length, 0)) & ~MAX_SPARE) == 0;
  }

  static boolean hasKey(long entry, byte[] key, int offset, int length) {
    return keyLength(layout(entry)) == length
        && Native.matches(entry + HEADER_BYTES, key, offset, length);
  }

  /** Compares the entry's key, which is so long, with one of under 16 bytes in two words. */
  static boolean hasShortKey(long entry, long first, long second, int length) {
    long keep = SHORT_KEY_BYTES - (long) length;
    long inFirst = (Native.getLong(entry + HEADER_BYTES) ^ first) & Unchecked.getLong(KEEP, keep);
    long inSecond = Native.getLong(entry + HEADER_BYTES + 8) ^ second;
    return (inFirst | (inSecond & Unchecked.getLong(KEEP, keep + 8))) == 0;
  }

  /** Brings the first 64 bytes, which hold most entries, into the processor's cache. */
  static long touch(long entry) {
    return Native.getLong(entry) + Native.getLong(entry + 56);
  }

  /** Likewise the rest of a short key and value, once the header is there. */
  static long touchEnd(long entry) {
    long layout = layout(entry);
    int bytes = Math.min(keyLength(layout) + valueLength(layout) + 1, TOUCHED_BYTES);
    long sum = Native.getLong(entry + HEADER_BYTES + bytes);
    for (int at = bytes - 40; at > 56; at -= 64) {
      sum += Native.getLong(entry + at);
    }
    return sum;
  }

  static boolean isEmpty(long entry, long layout) {
    return valueLength(layout) < 0 && wake(entry) == Timer.NO_WAKE;
  }

  static void readValue(long entry, long layout, byte[] to) {
    Native.readWords(entry + valueOffset(keyLength(layout)), to, 0, valueLength(layout));
  }

  /** Sets a value that {@link #fits}, or with a length of -1 removes it. */
  static void writeValue(long entry, long layout, byte[] from, int offset, int length) {
    resize(entry, layout, length);
    Native.writeWords(entry + valueOffset(keyLength(layout)), from, offset, Math.max(length, 0));
  }

  /** Sets the length of a value that {@link #fits}. */
  static void resize(long entry, long layout, int length) {
    long grown = (long) Math.max(length, 0) - Math.max(valueLength(layout), 0);
    layout(entry, ((layout & -1L << 32) - (grown << (32 + KEY_BITS))) | (length & 0xFFFFFFFFL));
  }

  /** Copies the key and then the value, with no gap between them. */
  static void read(long entry, long layout, byte[] to) {
    int keyLength = keyLength(layout);
    Native.readWords(entry + HEADER_BYTES, to, 0, keyLength);
    Native.readWords(
        entry + valueOffset(keyLength), to, keyLength, Math.max(valueLength(layout), 0));
  }

  static void appendKey(long entry, ByteWriter out) {
    int length = keyLength(layout(entry));
    Native.readWords(entry + HEADER_BYTES, out.reserve(length), out.size(), length);
    out.size(out.size() + length);
  }

  static byte[] key(long entry) {
    var key = new byte[keyLength(layout(entry))];
    Native.readWords(entry + HEADER_BYTES, key, 0, key.length);
    return key;
  }
}
