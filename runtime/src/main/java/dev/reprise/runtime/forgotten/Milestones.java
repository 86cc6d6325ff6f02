package dev.reprise.runtime.forgotten;

import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Short checksums of a file up to many lengths, which tell a shorter file from a part of it. Each
 * length is the first end of a line that is over a sixteenth beyond the last, so the bytes alone
 * decide them. Checksums that differ prove that the files do; equal ones prove nothing.
 *
 * @param next the least length that the next checksum may have
 * @param sums two digits for each
 */
public record Milestones(long next, String sums) {
  public static final Milestones NONE = new Milestones(1, "");

  private static final int SPACING = 16;
  private static final int RADIX = 36;
  private static final int PIECE_BYTES = 1 << 20;

  public static Milestones parse(String note) {
    int colon = note.indexOf(':');
    return new Milestones(Long.parseLong(note, 0, colon, 10), note.substring(colon + 1));
  }

  public String note() {
    return next + ":" + sums;
  }

  /**
   * Moves on over more of the file. Once any bytes have been left out, it adds no more.
   *
   * @param from how many bytes came before these, whose checksum is {@code crc32c}
   * @param lines false if any length will do for the end of a line
   */
  public Milestones plus(
      long from, int crc32c, byte[] array, int start, int length, boolean lines) {
    if (next <= from || next > from + length) {
      return this;
    }
    var more = new StringBuilder(sums);
    int crc = crc32c;
    int summed = 0;
    long end = next - from;
    for (; end <= length; end++) {
      if (!lines || array[start + (int) end - 1] == '\n') {
        int piece = (int) end - summed;
        crc = Checked.concatenate(crc, Checked.crc32c(array, start + summed, piece), piece);
        summed += piece;
        int sum = Math.floorMod(crc, RADIX * RADIX);
        more.append(Character.forDigit(sum / RADIX, RADIX));
        more.append(Character.forDigit(sum % RADIX, RADIX));
        end += (from + end) / SPACING;
      }
    }
    return new Milestones(from + end, more.toString());
  }

  /** Compares a file with the milestones of another, and reads each byte once as it grows. */
  public static final class Comparison {
    private Milestones found = NONE;
    private long at;
    private int crc32c;

    public boolean differs(Milestones old, Store folder, String name, long length, boolean lines)
        throws IOException {
      while (at < length && old.sums.startsWith(found.sums) && !old.sums.equals(found.sums)) {
        var piece = ByteBuffer.allocate((int) Math.min(PIECE_BYTES, length - at));
        int got = folder.read(name, at, piece);
        if (got <= 0) {
          break;
        }
        found = found.plus(at, crc32c, piece.array(), 0, got, lines);
        crc32c = Checked.concatenate(crc32c, Checked.crc32c(piece.array(), 0, got), got);
        at += got;
      }
      return !old.sums.startsWith(found.sums) && !found.sums.startsWith(old.sums);
    }
  }
}
