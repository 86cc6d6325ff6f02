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
    long first = LittleEndian.getPartialLong(array, from, Math.min(width, to - from));
    int start = out.size();
    // Most columns fit, so each is packed in that hope, while its varying bits are found.
    out.writeByte(0);
    long varying = LittleEndian.lowBytes(pack(array, from, to, width, first, out), width);
    long own = usable(varying);
    long widened = usable(mask | varying | (first ^ base));
    long waste =
        (Long.bitCount(widened) - Long.bitCount(own)) * Math.ceilDiv(to - (long) from, width);
    if (widened != mask || waste > WASTE_BITS) {
      mask = mask == 0 || waste > WASTE_BITS ? own : widened;
      base = first & ~mask;
      out.size(start);
      out.writeByte(1);
      out.writeVarint(mask);
      out.writeVarint(base);
      pack(array, from, to, width, first, out);
    }
  }

  /** Returns the bits in which some word differs from the first. */
  private long pack(byte[] array, int from, int to, int width, long first, ByteWriter out) {
    long kept = mask;
    int bits = Long.bitCount(kept);
    byte[] packed = out.reserve(Math.toIntExact((to - from + 8L) / width * bits / 8 + 24));
    long next = out.size();
    long varying = 0;
    long pending = 0;
    long used = 0;
    long at = from;
    long lastPair = to - Long.BYTES - (long) width;
    if (bits <= Integer.SIZE && bits % 4 == 0) { // As with digits, two words make whole bytes.
      for (; at <= lastPair; at += 2L * width, next += bits >>> 2) {
        long one = Unchecked.getLong(array, at);
        long other = Unchecked.getLong(array, at + width);
        varying |= (one ^ first) | (other ^ first);
        Unchecked.putLong(
            packed, next, Long.compress(one, kept) | Long.compress(other, kept) << bits);
      }
    } else if (bits <= MOST_BITS / 2) {
      for (; at <= lastPair; at += 2L * width) {
        long one = Unchecked.getLong(array, at);
        long other = Unchecked.getLong(array, at + width);
        varying |= (one ^ first) | (other ^ first);
        pending |= (Long.compress(one, kept) | Long.compress(other, kept) << bits) << used;
        Unchecked.putLong(packed, next, pending);
        used += 2L * bits;
        next += used >>> 3;
        pending >>>= used & MOST_BITS;
        used &= 7;
      }
    }
    for (; at < to; at += width) {
      long word =
          at + Long.BYTES <= to ? Unchecked.getLong(array, at) : padded(array, (int) at, to, first);
      varying |= word ^ first;
      pending |= Long.compress(word, kept) << used;
      Unchecked.putLong(packed, next, pending);
      used += bits;
      next += used >>> 3;
      pending = bits == Long.SIZE ? 0 : pending >>> (used & MOST_BITS);
      used &= 7;
    }
    out.size((int) (next + (used + 7) / 8));
    Unchecked.putLong(packed, next, pending);
    return varying;
  }

  /** What the last word lacks is taken from the first, so that it does not seem to vary. */
  private static long padded(byte[] array, int at, int to, long first) {
    return LittleEndian.getPartialLong(array, at, to - at)
        | (first ^ LittleEndian.lowBytes(first, to - at));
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
