package dev.reprise.connect.source;

import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.connect.ledger.FileGeneration;
import dev.reprise.connect.ledger.Trail;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.FileRead;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32C;

/**
 * How far a file has been read, with checksums that show whether that part has since changed.
 *
 * @param from where {@code crc32c} starts, which is 0 unless release 0.1.0 read the file's start
 * @param tailBytes how many of the last bytes are in {@code tailCrc32c}. They are read again with
 *     what follows them, which shows at once a file that has been replaced
 * @param version a hash of the version that a bounded file had before any of it was read. For a
 *     followed file, a count of the earlier files of its name that gave records, which tells it
 *     from an equal one
 * @param all whether a followed file had no more when it was last looked at
 * @param taken what has been read of the block at {@code offset}, as {@link BlockShare} notes it
 */
record ReadSoFar(
    long offset,
    long from,
    int crc32c,
    int tailBytes,
    int tailCrc32c,
    long version,
    boolean all,
    long taken,
    FileTraits traits) {
  static final int MAX_TAIL_BYTES = 256;

  private static final int PIECE_BYTES = 1 << 20;

  static ReadSoFar of(Cursor cursor) {
    if (cursor.note().isEmpty()) {
      return new ReadSoFar(cursor.offset(), cursor.offset(), 0, 0, 0, 0, false, 0, FileTraits.NONE);
    }
    String[] parts = cursor.note().split("/", 2);
    long[] note = Arrays.stream(parts[0].split(" ")).mapToLong(Long::parseLong).toArray();
    return new ReadSoFar(
        cursor.offset(),
        note[0],
        (int) note[1],
        (int) note[2],
        (int) note[3],
        note[4],
        note[5] > 0,
        Math.max(0, -note[5]),
        FileTraits.of(note, 6, Trail.inNote(cursor.note())));
  }

  /** Whether a cursor is one of these. That of any other kind of file has three words at most. */
  static boolean isIn(Cursor cursor) {
    return cursor.note().split(" ", -1).length > 3;
  }

  static ReadSoFar of(FileRead file) {
    return of(new Cursor(file.offset(), file.note()));
  }

  static ReadSoFar of(FileGeneration read) {
    return of(new Cursor(read.length(), read.note()));
  }

  FileGeneration generation(long lines, boolean gaveRecords) {
    return new FileGeneration(offset, crc32c, lines, cursor().note(), gaveRecords);
  }

  Cursor cursor() {
    var note = new StringBuilder();
    note.append(from).append(' ').append(crc32c).append(' ').append(tailBytes).append(' ');
    note.append(tailCrc32c).append(' ').append(version).append(' ').append(all ? 1 : -taken);
    traits.appendTo(note);
    return new Cursor(offset, note.toString());
  }

  ReadSoFar with(long newVersion, boolean newAll) {
    return new ReadSoFar(
        offset, from, crc32c, tailBytes, tailCrc32c, newVersion, newAll, taken, traits);
  }

  ReadSoFar withAll(boolean newAll) {
    return with(version, newAll);
  }

  ReadSoFar with(FileTraits newTraits) {
    return new ReadSoFar(
        offset, from, crc32c, tailBytes, tailCrc32c, version, all, taken, newTraits);
  }

  ReadSoFar havingTaken(long newTaken) {
    return new ReadSoFar(
        offset, from, crc32c, tailBytes, tailCrc32c, version, false, newTaken, traits);
  }

  /** Moves on over bytes that follow this place's tail in the array. */
  ReadSoFar plus(byte[] array, int start, int length) {
    int tail = Math.min(tailBytes + length, MAX_TAIL_BYTES);
    return new ReadSoFar(
        offset + length,
        from,
        Checked.concatenate(crc32c, Checked.crc32c(array, start, length), length),
        tail,
        Checked.crc32c(array, start + length - tail, tail),
        version,
        false,
        0,
        traits);
  }

  /** Whether a later place can be in the same file. */
  boolean leadsTo(ReadSoFar later) {
    int starts = traits.starts().size();
    return later.version == version
        && later.offset >= offset
        && later.traits.starts().size() >= starts
        && later.traits.starts().subList(0, starts).equals(traits.starts());
  }

  /** Whether a file has the bytes that came last before this place. */
  boolean endsIn(Store folder, String file) throws IOException {
    var tail = ByteBuffer.allocate(tailBytes);
    return folder.read(file, offset - tailBytes, tail) == tailBytes
        && Checked.crc32c(tail.array()) == tailCrc32c;
  }

  /** The same, and false if the file is missing. */
  boolean isLastIn(Store folder, String file) throws IOException {
    try {
      return endsIn(folder, file);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Whether none of a file was read, and it lacks the bytes that it was seen to have. */
  boolean wasCutUnreadIn(Store folder, String file) throws IOException {
    return offset == 0 && traits.end().isMissingFrom(folder, file);
  }

  /** Whether a file is there, and starts with all that was read. */
  boolean startsFile(Store folder, String file) throws IOException {
    try {
      return endsIn(folder, file) && isStillIn(folder, file, 0);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** The same for what was read after an earlier place. */
  boolean followsIn(Store folder, String file, ReadSoFar earlier) throws IOException {
    try {
      return endsIn(folder, file)
          && crc32c
              == Checked.concatenate(
                  earlier.crc32c,
                  crc32cIn(folder, file, earlier.offset, 0),
                  offset - earlier.offset);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Reads it all again, with a pause after each megabyte. */
  boolean isStillIn(Store folder, String file, long pauseNanos) throws IOException {
    return crc32cIn(folder, file, from, pauseNanos) == crc32c;
  }

  private int crc32cIn(Store folder, String file, long start, long pauseNanos) throws IOException {
    var crc = new CRC32C();
    var piece = ByteBuffer.allocate((int) Math.min(PIECE_BYTES, offset - start));
    for (long at = start; at < offset; at += piece.limit()) {
      piece.clear().limit((int) Math.min(piece.capacity(), offset - at));
      crc.update(piece.array(), 0, folder.read(file, at, piece.slice()));
      LockSupport.parkNanos(pauseNanos);
    }
    return (int) crc.getValue();
  }
}
