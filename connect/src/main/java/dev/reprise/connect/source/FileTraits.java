package dev.reprise.connect.source;

import dev.reprise.connect.ledger.FileEnd;
import dev.reprise.connect.ledger.Trail;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;

/**
 * What a cursor notes of a followed file, so that it is known under another name, or in part.
 * Releases up to 0.3.0 noted none of it.
 *
 * @param directory the inode of the input's folder, by which an empty mount point is told from it
 * @param volume the id of its {@link FolderListing.Entry#volume}, or 0. Any other comes last in a
 *     note
 * @param length as it was last listed
 * @param alike the names that could be this file's too, at the last barrier; see {@link
 *     RenamedFiles}
 * @param end how it ended when it was first seen to have bytes, which an unread file is known by
 * @param starts checksums of the file up to the ends of its first lines
 */
record FileTraits(
    FileId id,
    long modifiedMillis,
    long directory,
    long volume,
    long length,
    long alike,
    FileEnd end,
    List<Start> starts,
    Trail trail) {
  static final FileTraits NONE =
      new FileTraits(FileId.UNKNOWN, 0, 0, 0, 0, 0, FileEnd.UNKNOWN, List.of(), Trail.NONE);

  /** A header, and a row that other files are not likely to share. */
  static final int STARTS = 2;

  record Start(int length, int crc32c) {}

  static FileTraits of(long[] note, int from, Trail trail) {
    if (note.length == from) {
      return NONE;
    }
    List<Start> starts = new ArrayList<>();
    for (int at = from + 8; at + 1 < note.length; at += 2) {
      starts.add(new Start((int) note[at], (int) note[at + 1]));
    }
    var id = new FileId(note[from], (int) note[from + 1]);
    var end = new FileEnd(note[from + 6], (int) note[from + 7]);
    long volume = (note.length - from) % 2 == 0 ? 0 : note[note.length - 1];
    return new FileTraits(
        id,
        note[from + 2],
        note[from + 3],
        volume,
        note[from + 4],
        note[from + 5],
        end,
        starts,
        trail);
  }

  void appendTo(StringBuilder note) {
    if (!equals(NONE)) {
      note.append(' ').append(id.number()).append(' ').append(id.stamp());
      note.append(' ')
          .append(modifiedMillis)
          .append(' ')
          .append(directory)
          .append(' ')
          .append(length);
      note.append(' ')
          .append(alike)
          .append(' ')
          .append(end.length())
          .append(' ')
          .append(end.crc32c());
      starts.forEach(it -> note.append(' ').append(it.length).append(' ').append(it.crc32c));
      note.append(volume == 0 ? "" : " " + volume).append(trail.note());
    }
  }

  /**
   * Whether another file that has this unread one's name may be a later batch, and neither a copy
   * of it nor a mended one. An object's end may have been read after it was replaced.
   */
  boolean mayBeSucceededBy(FolderListing.Entry now, FolderSource source, String name)
      throws IOException {
    try {
      return end.isKnown()
          && (source.remote
              ? now.version().isKnown() && !now.version().equals(id)
              : now.length() > length)
          && !end.isMissingFrom(source.folder, name);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** How much of the file the starts cover. */
  int startsEnd() {
    return starts.isEmpty() ? 0 : starts.getLast().length;
  }

  FileTraits plus(Start start) {
    List<Start> more = new ArrayList<>(starts);
    more.add(start);
    return new FileTraits(id, modifiedMillis, directory, volume, length, alike, end, more, trail);
  }

  FileTraits withAlike(long names) {
    return new FileTraits(id, modifiedMillis, directory, volume, length, names, end, starts, trail);
  }

  FileTraits with(Trail more) {
    return new FileTraits(id, modifiedMillis, directory, volume, length, alike, end, starts, more);
  }

  FileTraits withChecksumsOf(FileTraits other) {
    return new FileTraits(
        id, modifiedMillis, directory, volume, length, alike, end, other.starts, other.trail);
  }

  FileTraits with(long newLength, long newModifiedMillis) {
    return new FileTraits(
        id, newModifiedMillis, directory, volume, newLength, alike, end, starts, trail);
  }

  /** Without the checksums that reading gives. */
  FileTraits unread() {
    return withChecksumsOf(NONE);
  }

  FileTraits with(FileEnd newEnd) {
    return new FileTraits(
        id, modifiedMillis, directory, volume, length, alike, newEnd, starts, trail);
  }
}
