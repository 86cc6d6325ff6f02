package dev.reprise.connect.ledger;

import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Reads what release 0.4.0 kept in place of a {@link Trail}: two digits of the file's checksum at
 * each first end of a line that is over a sixteenth beyond the last.
 */
public final class Milestones {
  private static final int SPACING = 16;
  private static final int RADIX = 36;
  private static final int PIECE_BYTES = 1 << 20;

  private Milestones() {}

  /**
   * Whether a file's first bytes are proved not to be the start of the one that had these sums.
   *
   * @param lines false if any length will do for the end of a line
   */
  public static boolean differ(String sums, Store folder, String name, long length, boolean lines)
      throws IOException {
    var crc = new CRC32C();
    long next = 1;
    int digit = 0;
    for (long at = 0; at < length && digit < sums.length(); ) {
      var piece = ByteBuffer.allocate((int) Math.min(PIECE_BYTES, length - at));
      if (folder.read(name, at, piece) < piece.capacity()) {
        return false;
      }
      for (byte each : piece.array()) {
        crc.update(each);
        at++;
        if (at >= next && digit < sums.length() && (!lines || each == '\n')) {
          int sum = Math.floorMod((int) crc.getValue(), RADIX * RADIX);
          if (sum != Integer.parseInt(sums, digit, digit + 2, RADIX)) {
            return true;
          }
          digit += 2;
          next = at + at / SPACING + 1;
        }
      }
    }
    return false;
  }
}
