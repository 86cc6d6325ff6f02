package dev.reprise.data.batch;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.bytes.Varints;
import org.jspecify.annotations.Nullable;

/**
 * The text that all of a column's strings start and end with, as URLs, paths and addresses do.
 *
 * @param from where the text of one of them starts
 * @param to where that ends
 */
record Affixes(int from, int to, int prefixBytes, int suffixBytes) {
  /** Null unless each piece is empty or one canonical string, and the strings share some text. */
  static @Nullable Affixes of(Stripe places, byte[] pieces) {
    int from = -1;
    int to = 0;
    int prefix = 0;
    int suffix = 0;
    int shortest = Integer.MAX_VALUE;
    for (long at = places.first(), last = places.end(); at != last; at += places.stride()) {
      long place = Unchecked.getLong(places.array(), at);
      if (InlineBytes.length(place) == 0) {
        continue;
      }
      long head = Unchecked.getLong(pieces, InlineBytes.offset(place));
      int start = InlineBytes.offset(place) + Varints.width(head);
      int length = InlineBytes.length(place) - Varints.width(head);
      if (length < 0 || (head ^ Varints.word(2L * length)) << (-8 * Varints.width(head)) != 0) {
        return null;
      }
      if (from < 0) {
        from = start;
        to = start + length;
        prefix = Math.min(length, RowPacker.MAX_AFFIX_BYTES);
        suffix = prefix;
      }
      shortest = Math.min(shortest, length);
      prefix = sharedAfter(pieces, from, start, Math.min(prefix, length));
      suffix = sharedBefore(pieces, to, start + length, Math.min(suffix, length));
    }
    return prefix + suffix == 0
        ? null
        : new Affixes(from, to, prefix, Math.min(suffix, shortest - prefix));
  }

  private static int sharedAfter(byte[] array, long one, long other, int most) {
    for (long same = 0; same < most; same += Long.BYTES) {
      long differ = Unchecked.getLong(array, one + same) ^ Unchecked.getLong(array, other + same);
      if (differ != 0) {
        return Math.min(most, (int) same + Long.numberOfTrailingZeros(differ) / 8);
      }
    }
    return most;
  }

  private static int sharedBefore(byte[] array, long one, long other, int most) {
    for (long same = 0; same < most; same += Long.BYTES) {
      long differ = wordBefore(array, one - same) ^ wordBefore(array, other - same);
      if (differ != 0) {
        return Math.min(most, (int) same + Long.numberOfLeadingZeros(differ) / 8);
      }
    }
    return most;
  }

  private static long wordBefore(byte[] array, long end) {
    return end >= Long.BYTES
        ? Unchecked.getLong(array, end - Long.BYTES)
        : Unchecked.getLong(array, 0) << (-8 * end);
  }

  /** Writes the affixes and what lies between them in each piece, and gathers those lengths. */
  void write(Stripe places, byte[] pieces, ByteWriter out, ByteWriter lengths) {
    out.writeByte(prefixBytes);
    out.write(pieces, from, prefixBytes);
    out.writeByte(suffixBytes);
    out.write(pieces, to - suffixBytes, suffixBytes);
    int total = out.size();
    out.writeFixedInt(0);
    for (long at = places.first(), last = places.end(); at != last; at += places.stride()) {
      long place = Unchecked.getLong(places.array(), at);
      int start = InlineBytes.offset(place);
      int before = Varints.width(Unchecked.getLong(pieces, start)) + prefixBytes;
      int length = Math.max(-1, InlineBytes.length(place) - before - suffixBytes);
      lengths.writeFixedLong(length + 1L);
      out.writeFew(pieces, start + (before & ~(length >> 31)), Math.max(0, length));
    }
    Unchecked.putInt(out.array(), total, out.size() - total - Integer.BYTES);
  }
}
