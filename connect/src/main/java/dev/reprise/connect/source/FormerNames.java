package dev.reprise.connect.source;

import dev.reprise.connect.ledger.Ledger;
import dev.reprise.connect.ledger.RotatedName;
import dev.reprise.connect.source.FolderListing.Entry;
import dev.reprise.store.manifest.FileRead;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The name under which any task may have read each file of a followed directory.
 *
 * <p>A task does not know how far the others have read since the attempt began. So when one of
 * their files turns up under a name of its own, it fails. The next attempt knows every committed
 * position, and goes on if none of that file was committed.
 *
 * <p>The files that are listed are on the heap, and those that have left are in the ledger.
 */
final class FormerNames {
  /** {@code committed} is null unless some of the file had been when the attempt began. */
  private record Former(String name, @Nullable ReadSoFar committed, long barriersBefore) {}

  /** Every task lists at each barrier, so after so many all have listed what this one had. */
  static final int BARRIERS_TO_AGREE = 3;

  private final FolderSource source;
  private final Predicate<String> owns;
  private final Ledger ledger;
  private final Function<String, @Nullable ReadSoFar> openReading;
  private final Map<FileId, Former> byId = new HashMap<>();

  /**
   * The first of each listed inode's names. With no times of birth, an id changes at each write.
   */
  private final Map<Long, Former> byInode = new HashMap<>();

  private long barriers;
  private boolean hasListed;

  FormerNames(
      FolderSource source,
      Predicate<String> owns,
      Ledger ledger,
      Function<String, @Nullable ReadSoFar> openReading) {
    this.source = source;
    this.owns = owns;
    this.ledger = ledger;
    this.openReading = openReading;
  }

  void restore(FileRead file) {
    if (file.offset() > 0 && !source.remote) {
      ReadSoFar read = ReadSoFar.of(file);
      if (read.traits().id().isKnown()) {
        var former = new Former(RotatedName.logOf(file.name()), read, 0);
        byId.put(read.traits().id(), former);
        byInode.put(read.traits().id().number(), former);
      }
    }
  }

  /**
   * Takes a name under which some task had a file open as this one moved. That task goes on with
   * it, though none of the file has been read and it may since have got another.
   */
  void agreeTo(FileRead file) {
    FileId id = ReadSoFar.of(file).traits().id();
    if (id.isKnown() && !source.remote) {
      byInode.putIfAbsent(id.number(), new Former(file.name(), null, -BARRIERS_TO_AGREE));
    }
  }

  /** Learns what any task had committed of the files that the attempt's first listing shows. */
  void recall(FolderListing first) throws IOException {
    List<String> unknown =
        first.inputs.entrySet().stream()
            .filter(it -> owns.test(it.getKey()))
            .map(it -> it.getValue().id())
            .filter(id -> id.isKnown() && !byId.containsKey(id))
            .map(FileId::key)
            .toList();
    for (FileRead file : ledger.committedReadings(unknown)) {
      ReadSoFar read = ReadSoFar.of(file);
      var former = new Former(file.name(), read, 0);
      // A file that was given up under one name and read under another has a row for each.
      if (!byId.containsKey(read.traits().id()) || stillHas(former, read.traits().id(), first)) {
        byId.put(read.traits().id(), former);
      }
    }
  }

  /** Records how far one of the task's own files was read before it went. */
  void left(FileRead file) {
    FileId id = ReadSoFar.of(file).traits().id();
    if (id.isKnown() && !source.remote) {
      ledger.noteReading(id.key(), file);
    }
  }

  private @Nullable ReadSoFar ownReading(String name, FileId id) throws IOException {
    ReadSoFar open = openReading.apply(name);
    if (open != null && open.traits().id().equals(id)) {
      return open;
    }
    FileRead left = ledger.readingOf(id.key());
    return left == null ? null : ReadSoFar.of(left);
  }

  void barrier() {
    barriers++;
  }

  /**
   * Of two names that a task first lists together, it reads the first in order. One that had listed
   * the other alone would disagree, so it fails, and in the next attempt all list them together.
   */
  private void checkAgreed(String name, Former former) throws IOException {
    if (former.committed == null
        && barriers - former.barriersBefore < BARRIERS_TO_AGREE
        && name.compareTo(former.name) < 0
        && owns.test(name) != owns.test(former.name)
        && source.lister.areOneFile(name, former.name)) {
      throw new IOException(
          "%s in %s became another name of %s, which is new, so the tasks must start again to agree on which to read. If that is usual, leave one of the names out with files=PATTERN"
              .formatted(name, source.folder.url(), former.name));
    }
  }

  /** Takes the files that are new. */
  void learn(FolderListing listing) throws IOException {
    byInode
        .entrySet()
        .removeIf(it -> {
          Entry entry = listing.inputs.get(it.getValue().name);
          return entry == null || entry.id().number() != it.getKey();
        });
    for (var each : listing.inputs.entrySet()) {
      FileId id = each.getValue().id();
      if (id.isKnown()) {
        var own = new Former(each.getKey(), null, barriers);
        Former first = byInode.computeIfAbsent(id.number(), _ -> own);
        if (!first.name.equals(own.name)) {
          checkAgreed(own.name, first);
        }
        if (!byId.containsKey(id)) {
          // For the first listing, recall has said exactly which files were read.
          String left = hasListed && owns.test(own.name) ? ledger.nameOf(id.key()) : null;
          String name = left != null ? left : isSecondName(own.name, first) ? first.name : own.name;
          byId.put(id, new Former(name, null, barriers));
        }
      }
    }
    hasListed = true;
  }

  private boolean isSecondName(String name, Former first) throws IOException {
    return !first.name.equals(name) && source.lister.areOneFile(name, first.name);
  }

  /**
   * Throws if a new name is that of a file that was read under another.
   *
   * @return the other name if the file still has that too, and otherwise null
   */
  @Nullable String check(String name, Entry entry, FolderListing listing) throws IOException {
    Former first = byInode.get(entry.id().number());
    if (first != null && isSecondName(name, first)) {
      return first.name;
    }
    Former former = byId.get(entry.id());
    if (former == null || former.name.equals(name)) {
      return null;
    }
    if (stillHas(former, entry.id(), listing)) {
      return source.lister.areOneFile(name, former.name) ? former.name : null;
    }
    ReadSoFar read =
        owns.test(former.name) ? ownReading(former.name, entry.id()) : former.committed;
    boolean wasRead =
        read == null
            ? !owns.test(former.name)
            : read.offset() > 0
                && read.traits().id().equals(entry.id())
                && read.startsFile(source.folder, name);
    if (wasRead && !source.lost.contains(former.name)) {
      throw FileFate.renamed(source, former.name, name);
    }
    return null;
  }

  /** Follows the renames that did no harm, and moves the files that have left to the ledger. */
  void settle(FolderListing listing) throws IOException {
    listing.inputs.forEach((name, entry) -> {
      Former former = byId.get(entry.id());
      if (former != null && !stillHas(former, entry.id(), listing)) {
        byId.put(entry.id(), new Former(name, null, barriers));
      }
    });
    for (var files = byId.entrySet().iterator(); files.hasNext(); ) {
      var file = files.next();
      FileId id = file.getKey();
      String name = file.getValue().name;
      Entry now = listing.inputs.get(name);
      if (now == null || now.id().number() != id.number()) {
        ledger.noteName(id.key(), name);
      }
      if (now == null || !now.id().equals(id)) {
        files.remove();
      }
    }
  }

  private static boolean stillHas(Former former, FileId id, FolderListing listing) {
    Entry entry = listing.inputs.get(former.name);
    return entry != null && entry.id().equals(id);
  }
}
