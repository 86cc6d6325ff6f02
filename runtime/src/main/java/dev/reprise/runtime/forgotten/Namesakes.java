package dev.reprise.runtime.forgotten;

import static java.util.Comparator.comparingLong;

import dev.reprise.runtime.forgotten.Digests.Digest;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/** Compares a file with the forgotten ones that had its name. */
public final class Namesakes {
  /** How much of a file its first block is. Programs that copy files write no less at a time. */
  public static final int BLOCK_BYTES = 4096;

  private static final int PIECE_BYTES = 1 << 20;

  /** What the file is. */
  public enum Likeness {
    NONE,

    /** It has no record yet, nor any part of one. */
    TOO_LITTLE,

    /** It could be half of a copy. */
    PART,

    /** It starts with all that was read of one. */
    WHOLE
  }

  private final Store folder;
  private final String name;
  private final int salt;
  private final List<Digest> digests;

  Namesakes(Store folder, String name, int salt, List<Digest> digests) {
    this.folder = folder;
    this.name = name;
    this.salt = salt;
    this.digests = digests;
  }

  /**
   * Reads as much of the file as it takes to tell.
   *
   * @param length the file's, as it was listed
   * @param mayBePart whether it could be a copy that is still being written
   * @param recordLines how many lines reach to the end of its first record, or 0 if it has no lines
   */
  public Likeness likeness(long length, boolean mayBePart, int recordLines) throws IOException {
    if (digests.isEmpty()) {
      return Likeness.NONE;
    } else if (length == 0) {
      return Likeness.TOO_LITTLE;
    }
    var block = ByteBuffer.allocate((int) Math.min(length, BLOCK_BYTES));
    var _ = folder.read(name, 0, block);
    int firstBlock = Checked.crc32c(block.array()) ^ salt;
    // A digest whose first block is unknown has only the salt there.
    if (startsWithOneOf(
        digests.stream()
            .filter(it -> it.length() <= length)
            .filter(it -> it.firstBlock() == firstBlock || it.firstBlock() == salt)
            .sorted(comparingLong(Digest::length))
            .toList())) {
      return Likeness.WHOLE;
    }
    List<Digest> longer = digests.stream().filter(it -> it.length() > length).toList();
    if (!mayBePart || longer.isEmpty()) {
      return Likeness.NONE;
    } else if (length >= BLOCK_BYTES) {
      return partIf(longer.stream().anyMatch(it -> it.firstBlock() == firstBlock));
    }
    return recordLines == 0 ? Likeness.NONE : ofFewLines(block.array(), recordLines, longer);
  }

  /** Many files share a first record, so one whose lines are all whole is taken to be new. */
  private Likeness ofFewLines(byte[] text, int recordLines, List<Digest> longer) {
    boolean cut = text[text.length - 1] != '\n';
    int end = 0;
    int lines = 0;
    while (lines < recordLines && end < text.length) {
      lines += text[end++] == '\n' ? 1 : 0;
    }
    if (lines < recordLines) {
      return cut ? Likeness.PART : Likeness.TOO_LITTLE;
    }
    int firstRecord = Checked.crc32c(text, 0, end) ^ salt;
    return partIf(cut && longer.stream().anyMatch(it -> it.firstRecord() == firstRecord));
  }

  private static Likeness partIf(boolean alike) {
    return alike ? Likeness.PART : Likeness.NONE;
  }

  private boolean startsWithOneOf(List<Digest> shortestFirst) throws IOException {
    var crc = new CRC32C();
    var piece = ByteBuffer.allocate(0);
    long at = 0;
    for (Digest old : shortestFirst) {
      while (at < old.length()) {
        if (!piece.hasRemaining()) {
          long left = shortestFirst.getLast().length() - at;
          piece = ByteBuffer.allocate((int) Math.min(PIECE_BYTES, left));
          var _ = folder.read(name, at, piece.slice());
        }
        int step = (int) Math.min(piece.remaining(), old.length() - at);
        crc.update(piece.array(), piece.position(), step);
        piece.position(piece.position() + step);
        at += step;
      }
      if (old.whole() == ((int) crc.getValue() ^ salt)) {
        return true;
      }
    }
    return false;
  }
}
