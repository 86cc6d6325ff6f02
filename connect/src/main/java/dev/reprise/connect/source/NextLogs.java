package dev.reprise.connect.source;

import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.connect.ledger.FileEnd;
import dev.reprise.connect.ledger.Ledger;
import dev.reprise.connect.ledger.RotatedName;
import dev.reprise.connect.source.FolderListing.Entry;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.Gate;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The files that have the name of a {@link LeavingLog}, and can't be opened until that has been
 * read. Their bytes have been seen, so they are owed, under the partitions that they would have if
 * they were rotated. The ledger has them as of a commit, and {@link SeenFiles} since then.
 */
final class NextLogs {
  private final FolderSource source;
  private final Ledger ledger;
  private final SeenFiles seen;
  private final RotatedLogs rotated;
  private final boolean inLedger;
  private final Map<String, ReadSoFar> waiting = new HashMap<>();

  NextLogs(FolderSource source, FolderSource.Following means, RotatedLogs rotated) {
    this.source = source;
    this.ledger = means.ledger();
    this.seen = means.seen();
    this.rotated = rotated;
    this.inLedger = !source.remote && Gate.ACCOUNTED_FILES.isOpenAt(means.level());
  }

  /** Has an attempt's first listing seek the file that waited for that name at the last commit. */
  void restore(String name) throws IOException {
    for (FileRead file : inLedger ? ledger.waitingFor(name) : List.<FileRead>of()) {
      seen.expect(file);
      ledger.noteWaiting(name, List.of());
    }
  }

  /** Notes what waits for a leaving log's name, and throws if what waited before has been lost. */
  void watch(FollowedFile leaving, FolderListing listing) throws IOException {
    String name = leaving.name;
    ReadSoFar last = waiting.get(name);
    if (last != null && !isSafe(name, last, listing)) {
      String partition = partitionOf(name, last);
      seen.gone(partition); // Or an earlier note of this epoch, with fewer bytes, would do.
      seen.saw(partition, last);
      source.goOnWithout(
          partition,
          "was deleted again, cut or renamed while the last file of its name was being read");
    }
    Entry now = listing.inputs.get(name);
    if (now == null || now.length() == 0) {
      forget(name);
      return;
    }
    FileEnd end = endOf(name, now.id(), now.length());
    if (end == null && last != null && last.traits().id().equals(now.id())) {
      return; // The next listing shows where it went.
    }
    var traits =
        new FileTraits(
            now.id(),
            now.modifiedMillis(),
            0,
            0,
            now.length(),
            0,
            end == null ? FileEnd.UNKNOWN : end,
            List.of(),
            FileTraits.NONE.trail());
    ReadSoFar next =
        ReadSoFar.of(Cursor.START).with(leaving.read.version() + 1, false).with(traits);
    seen.saw(partitionOf(name, next), next);
    if (!next.equals(waiting.put(name, next)) && inLedger) {
      ledger.noteWaiting(name, List.of(unread(partitionOf(name, next), next)));
    }
  }

  /** Call it once the name is free for what has it. */
  void forget(String name) {
    if (waiting.remove(name) != null && inLedger) {
      ledger.noteWaiting(name, List.of());
    }
  }

  /** Whether its bytes will still be read. If it has been rotated, that begins now. */
  private boolean isSafe(String name, ReadSoFar file, FolderListing listing) throws IOException {
    FileTraits was = file.traits();
    String path = OwedFiles.nameOf(was.id(), source, listing);
    if (path == null) {
      return false;
    }
    FileEnd end = was.end().isKnown() ? endOf(path, was.id(), was.end().length()) : null;
    if (end != null && !end.equals(was.end())) {
      return false;
    } else if (listing.inputs.containsKey(path)) {
      return true;
    } else if (rotated.pathOf(name, file, listing) == null) {
      return false;
    }
    rotated.adopt(unread(name, file), path, listing);
    return true;
  }

  /** Null if that file has left the name since it was listed. */
  private @Nullable FileEnd endOf(String name, FileId id, long length) throws IOException {
    try {
      FileEnd end = FileEnd.of(source.folder, name, length);
      return source.lister.entryNow(name).id().equals(id) ? end : null;
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  private static String partitionOf(String name, ReadSoFar file) {
    return RotatedName.of(name, file.version(), file.traits().id().number());
  }

  private static FileRead unread(String name, ReadSoFar file) {
    return new FileRead(name, 0, file.cursor().note(), 0, 0);
  }
}
