package dev.reprise.capture.log;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.bytes.Unchecked;
import java.util.Objects;

/**
 * Packs a column of words by keeping only the bits that vary among them. Which those are is said
 * once, and holds for later columns that fit, so a writer and its reader each keep one of these.
 *
 * <pre>
 * column = 0, or 1 | varying bits: varint | the other bits' values: varint
 *          | each word's varying bits, lowest first, padded to a byte
 * </pre>
 */
final class VaryingBits {
  /** About what it takes to name other bits, and so the most that a column wastes instead. */
  private static final int WASTE_BITS = 128;

  /** More than this would not fit one word beside the rest of a byte. */
  private static final int MOST_BITS = 56;

  /**
   * 0 before the first column. It has a bit even where none varies, which bounds a reader's work.
   */
  private long mask;

  private long base;

  /** Packs bytes, of which there is at least one, as words of {@code width} bytes each. */
  void write(byte[] array, int from, int to, int width, ByteWriter out) {
    Objects.checkFromToIndex(from, to, array.length);
    // The last words are read with care, and what the very last lacks is taken from the first.
    int words = Math.ceilDiv(to - from, width);
    int quick = Math.max(0, Math.floorDiv(to - from - Long.BYTES, width) + 1);
    long first = LittleEndian.getPartialLong(array, from, Math.min(width, to - from));
    long end = from + (long) quick * width;
    long varying = 0;
    for (long at = from; at != end; at += width) {
      varying |= Unchecked.getLong(array, at) ^ first;
    }
    for (int at = (int) end; at < to; at += width) {
      varying |= padded(array, at, to, first) ^ first;
    }
    fit(first, LittleEndian.lowBytes(varying, width), words, out);

    long kept = mask;
    int bits = Long.bitCount(kept);
    byte[] packed = out.reserve(Math.toIntExact((long) words * bits / 8 + 16));
    long next = out.size();
    long pending = 0;
    long used = 0;
    for (long at = from; at != end; at += width) {
      pending |= Long.compress(Unchecked.getLong(array, at), kept) << used;
      Unchecked.putLong(packed, next, pending);
      used += bits;
      next += used >>> 3;
      pending = bits == Long.SIZE ? 0 : pending >>> (used & MOST_BITS);
      used &= 7;
    }
    for (int at = (int) end; at < to; at += width) {
      pending |= Long.compress(padded(array, at, to, first), kept) << used;
      Unchecked.putLong(packed, next, pending);
      used += bits;
      next += used >>> 3;
      pending = bits == Long.SIZE ? 0 : pending >>> (used & MOST_BITS);
      used &= 7;
    }
    Unchecked.putLong(packed, next, pending);
    out.size((int) (next + (used + 7) / 8));
  }

  private static long padded(byte[] array, int at, int to, long first) {
    return LittleEndian.getPartialLong(array, at, to - at)
        | (first ^ LittleEndian.lowBytes(first, to - at));
  }

  private void fit(long first, long varying, int words, ByteWriter out) {
    long own = usable(varying);
    long widened = usable(mask | varying | (first ^ base));
    long waste = (long) (Long.bitCount(widened) - Long.bitCount(own)) * words;
    if (widened == mask && waste <= WASTE_BITS) {
      out.writeByte(0);
      return;
    }
    mask = mask == 0 || waste > WASTE_BITS ? own : widened;
    base = first & ~mask;
    out.writeByte(1);
    out.writeVarint(mask);
    out.writeVarint(base);
  }

  private static long usable(long bits) {
    return bits == 0 ? 1 : Long.bitCount(bits) > MOST_BITS ? -1 : bits;
  }

  /** Unpacks {@code length} bytes into an array that has 8 more. */
  byte[] read(ByteReader in, long length, int width) {
    if (in.readByte() != 0) {
      mask = in.readVarint();
      base = in.readVarint();
    }
    if (mask != usable(mask) || length < 0 || length > Integer.MAX_VALUE - 16) {
      throw new Malformed("a log has a column that can't be unpacked");
    }
    int bits = Long.bitCount(mask);
    long bit = 8L * in.skip(Math.ceilDiv(Math.ceilDiv(length, width) * bits, 8));
    byte[] words = new byte[(int) length + Long.BYTES];
    for (int at = 0; at < length; at += width, bit += bits) {
      long packed = LittleEndian.getPartialLong(in.array(), (int) (bit >>> 3), 8) >>> (bit & 7);
      LittleEndian.putLong(words, at, Long.expand(packed, mask) | base);
    }
    return words;
  }
}
