package dev.reprise.connect.source;

import dev.reprise.connect.ledger.Digest;
import dev.reprise.connect.ledger.FileGeneration;
import dev.reprise.connect.ledger.Ledger;
import dev.reprise.connect.ledger.Milestones;
import dev.reprise.connect.ledger.Trail;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a file compares with everything that was ever read under its name. A mismatch proves that it
 * is another file, and a match proves nothing.
 *
 * @param extended the longest generation with all of whose bytes it starts
 * @param mayBePart whether it may be the start of a longer generation
 */
record Likeness(@Nullable FileGeneration extended, boolean mayBePart) {
  boolean provesNew() {
    return extended == null && !mayBePart;
  }

  static Likeness of(FileScan file, @Nullable FileGeneration last, Ledger ledger)
      throws IOException {
    Ledger.Earlier earlier = ledger.earlier(file.name, file::trail);
    List<FileGeneration> generations = new ArrayList<>(earlier.generations());
    if (last != null && last.gaveRecords()) {
      generations.add(last);
    }
    // The sort is stable, so the last generation wins over an earlier one that equals it.
    generations.sort(Comparator.comparingLong(FileGeneration::length));
    FileGeneration extended = null;
    Trail cut = file.beforeCut();
    boolean mayBePart =
        earlier.more() || (cut != null && ledger.mayBeCutFromEarlier(file.name, cut));
    for (FileGeneration old : generations) {
      if (old.length() > file.length()) {
        mayBePart = mayBePart || mayBeStartOf(ReadSoFar.of(old), file);
      } else if (startsWith(ReadSoFar.of(old), file)) {
        extended = old;
      }
    }
    for (Digest old : ledger.digests(file.name)) {
      if (old.length() > file.length()) {
        mayBePart = true;
      } else if ((extended == null || extended.length() < old.length())
          && file.upTo(old.length()).read().crc32c() == old.crc32c(file.name)) {
        extended = file.asRead(old.length());
      }
    }
    return new Likeness(extended, mayBePart);
  }

  static boolean startsWith(ReadSoFar old, FileScan file) throws IOException {
    if (file.trail(1).contradicts(old.traits().trail())) {
      return false;
    }
    if (old.from() > 0) {
      return old.startsFile(file.source.folder, file.name);
    }
    ReadSoFar own = file.upTo(old.offset()).read();
    return own.crc32c() == old.crc32c() && own.tailCrc32c() == old.tailCrc32c();
  }

  private static boolean mayBeStartOf(ReadSoFar old, FileScan file) throws IOException {
    Trail trail = old.traits().trail();
    if (file.contradicts(trail)) {
      Trail cut = file.beforeCut();
      return cut != null && cut.mayBeCutFrom(trail);
    }
    if (trail.covered() == old.offset()) {
      return file.trail(trail.count() + 1).count() <= trail.count();
    }
    for (FileTraits.Start start : old.traits().starts()) {
      if (start.length() <= file.length()
          && file.upTo(start.length()).read().crc32c() != start.crc32c()) {
        return false;
      }
    }
    FolderSource source = file.source;
    return !Milestones.differ(
        trail.milestones(), source.folder, file.name, file.length(), source.isText());
  }
}
