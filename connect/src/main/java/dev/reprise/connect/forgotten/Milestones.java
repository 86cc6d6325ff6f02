package dev.reprise.connect.forgotten;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.formats.framing.Framing;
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
 * @param records the same at the ends of the first records, if each follows its length. A small
 *     file of those may well differ from the last only in its final bytes
 */
public record Milestones(long next, String sums, String records) {
  public static final Milestones NONE = new Milestones(1, "", "");

  private static final int FIRST_RECORDS = 32;
  private static final int FIRST_RECORDS_BYTES = 4096;

  private static final int SPACING = 16;
  private static final int RADIX = 36;
  private static final int PIECE_BYTES = 1 << 20;

  public static Milestones parse(String note) {
    String[] parts = note.split(":", 3);
    return new Milestones(Long.parseLong(parts[0]), parts[1], parts.length > 2 ? parts[2] : "");
  }

  public String note() {
    return next + ":" + sums + (records.isEmpty() ? "" : ":" + records);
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
        more.append(digits(crc));
        end += (from + end) / SPACING;
      }
    }
    return new Milestones(from + end, more.toString(), records);
  }

  /** Call it before {@link #plus}, with bytes that start at a record which follows its length. */
  public Milestones plusRecords(long from, int crc32c, Bytes bytes, Framing framing)
      throws IOException {
    if (next <= from || from >= FIRST_RECORDS_BYTES || (from > 0 && records.isEmpty())) {
      return this;
    }
    var more = new StringBuilder(records);
    int to = bytes.from() + (int) Math.min(bytes.length(), FIRST_RECORDS_BYTES - from);
    int crc = crc32c;
    for (int at = bytes.from(); at < to && more.length() < 2 * FIRST_RECORDS; ) {
      long length = framing.lengthOfFirst(new Bytes(bytes.array(), at, to));
      if (length <= 0 || length > to - at) {
        break;
      }
      crc = Checked.concatenate(crc, Checked.crc32c(bytes.array(), at, (int) length), length);
      more.append(digits(crc));
      at += (int) length;
    }
    return new Milestones(next, sums, more.toString());
  }

  /** Whether the first records of a file prove that it is another. */
  public boolean recordsDiffer(Store folder, String name, Framing framing) throws IOException {
    var start = ByteBuffer.allocate(FIRST_RECORDS_BYTES);
    var bytes = new Bytes(start.array(), 0, folder.read(name, 0, start));
    return differ(records, NONE.plusRecords(0, 0, bytes, framing).records);
  }

  private static String digits(int crc32c) {
    int sum = Math.floorMod(crc32c, RADIX * RADIX);
    return "" + Character.forDigit(sum / RADIX, RADIX) + Character.forDigit(sum % RADIX, RADIX);
  }

  private static boolean differ(String sums, String others) {
    return !sums.startsWith(others) && !others.startsWith(sums);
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
      return differ(old.sums, found.sums);
    }
  }
}
