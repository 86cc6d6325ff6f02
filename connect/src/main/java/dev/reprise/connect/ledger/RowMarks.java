package dev.reprise.connect.ledger;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.store.Checked;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of a {@link Trail} that tells whether an object's last row, if it has no line feed, may
 * be the start of a longer one. Only objects of text have it, and only for their first lines.
 *
 * @param gaps how far each line's end is beyond the last, in base 36 and with a full stop after it
 * @param sums checksums of the object up to lengths that are a sixteenth apart
 */
public record RowMarks(String gaps, String sums) {
  static final RowMarks NONE = new RowMarks("", "");

  private static final int SUM_CHARS = 2;

  String note() {
    return equals(NONE) ? "" : "," + gaps + "," + sums;
  }

  /** Where the first so many lines end, without the last line feed. */
  public long endOfLines(int lines) {
    long end = 0;
    for (int line = 0, from = 0; line < lines && from < gaps.length(); line++) {
      int stop = gaps.indexOf('.', from);
      end += Long.parseLong(gaps, from, stop, Character.MAX_RADIX);
      from = stop + 1;
    }
    return end;
  }

  RowMarks withLineEndingAt(long end) {
    long gap = end - endOfLines(Integer.MAX_VALUE);
    return new RowMarks(gaps + Long.toString(gap, Character.MAX_RADIX) + ".", sums);
  }

  /** Adds the sums up to {@code end}. The bytes start at {@code from}, after that checksum's. */
  RowMarks withSumsOf(Bytes bytes, long from, int crc32c, long end) {
    var all = new StringBuilder(sums);
    for (long at = 1; at <= end; at = after(at)) {
      if (at > from) {
        int length = (int) (at - from);
        int piece = Checked.crc32c(bytes.array(), bytes.from(), length);
        all.append(Trail.mark(Checked.concatenate(crc32c, piece, length)), 0, SUM_CHARS);
      }
    }
    return new RowMarks(gaps, all.toString());
  }

  /** The sums that the object would have if it were cut at each place in a line, counted from 0. */
  List<String> sumsOfCutsIn(int line) {
    long start = endOfLines(line);
    long end = endOfLines(line + 1);
    List<String> cuts = new ArrayList<>();
    int chars = SUM_CHARS;
    for (long at = 1; at < end; at = after(at), chars += SUM_CHARS) {
      if (after(at) > start) {
        cuts.add(sums.substring(0, chars));
      }
    }
    return cuts;
  }

  private static long after(long length) {
    return length + 1 + length / Trail.SPACING;
  }
}
