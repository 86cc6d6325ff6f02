package dev.reprise.connect.source;

import static java.util.Objects.requireNonNull;

import dev.reprise.connect.forgotten.Milestones;
import dev.reprise.connect.source.FolderListing.Entry;
import dev.reprise.store.manifest.FileRead;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The followed files that were read and then went missing. A mount that drops or a file that is
 * moved away looks just like a deletion, so one that comes back under its name, starting with the
 * bytes that were read, is read on from there.
 *
 * <p>Every commit holds them, so their number is bounded. A task keeps its own for as long as they
 * are among the whole input's last, and one is forgotten only to make room for a new file. A file
 * that has the name and the digest of a forgotten one waits. So does an unknown file in a directory
 * that is no newer than a forgotten one, since it could be that one renamed.
 */
final class DeletedFiles {
  static final int KEPT_BY_AN_INPUT = 500;

  private static final Logger LOG = LoggerFactory.getLogger(DeletedFiles.class);

  /** How long a file that was read on in doubt is named. */
  private static final long NAMED_NANOS = Duration.ofMinutes(10).toNanos();

  private record Judged(
      ReturnedFile kind, long version, long nanos, Milestones.Comparison comparison) {}

  /** A file as it was listed, and how much of it is all that was read of a forgotten one. */
  private record Compared(Entry entry, long knownBytes) {}

  private final FolderSource source;

  /** The names of all tasks, oldest first. */
  private final Set<String> order = new LinkedHashSet<>();

  private final Map<String, FileRead> own = new HashMap<>();

  /** Those that no snapshot has yet. A step back finds each file in one. */
  private final Set<String> unsaved = new HashSet<>();

  /** The files that came back, and that are not read or are in doubt. */
  private final Map<String, Judged> returned = new HashMap<>();

  private final Set<String> tooOld = new HashSet<>();

  /** The files that wait since they could be forgotten ones. */
  private final Map<String, Compared> readLongAgo = new HashMap<>();

  /** Sentences about those that have grown under names that are not input, by those names. */
  private final Map<String, String> grown = new HashMap<>();

  /** Of the files that were forgotten, the latest times at which one was written and went. */
  private long forgottenModified;

  private long forgottenGone;

  /** The new files for which no room has been made. */
  private int arrivals;

  DeletedFiles(FolderSource source, Predicate<String> owns, List<FileRead> restored) {
    this.source = source;
    List<FileRead> files = new ArrayList<>();
    for (FileRead file : restored) {
      if (file.standsForForgotten()) {
        forgottenModified = Math.max(forgottenModified, Long.parseLong(file.note()));
        forgottenGone = Math.max(forgottenGone, file.goneMillis());
      } else if (!file.waits()) {
        files.add(file);
      }
    }
    files.sort(Comparator.comparingLong(FileRead::goneMillis));
    for (FileRead file : files) {
      order.add(file.name());
      if (owns.test(file.name())) {
        own.put(file.name(), file);
      }
    }
  }

  boolean has(String name) {
    return order.contains(name);
  }

  @Nullable ReadSoFar readOf(String name) {
    FileRead file = own.get(name);
    return file == null ? null : ReadSoFar.of(file);
  }

  Stream<ReadSoFar> readings() {
    return own.values().stream().map(ReadSoFar::of);
  }

  /** A file of any task has left the folder. */
  void left(String name) {
    order.add(name);
  }

  void add(String name, ReadSoFar read, long lines, long nowMillis) {
    if (read.offset() > 0) {
      order.add(name);
      own.put(name, new FileRead(name, read.offset(), read.cursor().note(), lines, nowMillis));
      unsaved.add(name);
    }
  }

  /** What the next snapshot holds. */
  List<FileRead> save() {
    unsaved.clear();
    List<FileRead> files = new ArrayList<>();
    if (forgottenGone > 0) {
      files.add(FileRead.forgotten(forgottenModified, forgottenGone));
    }
    order.stream().filter(own::containsKey).forEach(name -> files.add(own.get(name)));
    return files;
  }

  /** Takes a listing, in which some names are new. */
  void listed(FolderListing listing, Predicate<String> isNew) {
    returned.keySet().retainAll(listing.inputs.keySet());
    tooOld.clear();
    readLongAgo
        .entrySet()
        .removeIf(it -> !it.getValue().entry.equals(listing.inputs.get(it.getKey())));
    listing.inputs.forEach((name, entry) -> {
      if (!own.containsKey(name) && !order.remove(name) && isNew.test(name) && !isTooOld(entry)) {
        arrivals++;
      }
    });
  }

  /**
   * Call it once the listing's files are admitted, since they are none of those that it forgets.
   */
  void makeRoom(FolderListing listing) {
    var names = order.iterator();
    while (arrivals > 0 && order.size() > KEPT_BY_AN_INPUT && names.hasNext()) {
      String name = names.next();
      if (!unsaved.contains(name) && listing.entry(name) == null && !listing.hides(name)) {
        names.remove();
        arrivals--;
        FileRead file = own.remove(name);
        if (file != null) {
          forget(file);
        }
      }
    }
    arrivals = 0;
  }

  private boolean isTooOld(Entry entry) {
    return forgottenModified > 0 && entry.modifiedMillis() <= forgottenModified;
  }

  private void forget(FileRead file) {
    forgottenGone = Math.max(forgottenGone, file.goneMillis());
    ReadSoFar read = ReadSoFar.of(file);
    if (read.from() == 0 && file.lines() > (source.hasHeaders() ? 1 : 0)) {
      source.forgotten().add(file.name(), read.offset(), read.crc32c());
    }
    if (!source.remote) {
      long modified = read.traits().modifiedMillis();
      long latest = modified == 0 ? file.goneMillis() : Math.min(modified, file.goneMillis());
      forgottenModified = Math.max(forgottenModified, latest);
    }
  }

  /** Where to open a file that has been found, or null if it is not to be opened yet. */
  @Nullable FileRead startOf(String name, Entry entry) throws IOException {
    var start = new FileRead(name, 0, "", 0, 0);
    FileRead was = own.get(name);
    if (was == null) {
      Compared before = readLongAgo.get(name);
      long known =
          before != null
              ? before.knownBytes
              : source.forgotten().knownStartOf(source.folder, name, entry.length());
      if (isTooOld(entry) && entry.length() > 0) {
        tooOld.add(name);
      }
      if (known > 0 || tooOld.contains(name)) {
        readLongAgo.put(name, new Compared(entry, known));
        return null;
      }
      // A copy that is being put back starts empty.
      return entry.length() == 0 && source.forgotten().mayHave(name) ? null : start;
    }
    long version = source.version(name);
    Judged last = returned.get(name);
    if (last != null && last.version == version && last.kind != ReturnedFile.LONGER_COPY) {
      return null;
    }
    var comparison =
        last != null && last.kind == ReturnedFile.PART
            ? last.comparison
            : new Milestones.Comparison();
    ReturnedFile kind = ReturnedFile.of(source, was, entry, comparison);
    returned.put(name, new Judged(kind, version, System.nanoTime(), comparison));
    if (kind.doubt != null && (last == null || last.kind != kind)) {
      LOG.warn("{} in {} {}", name, source.folder.url(), kind.doubt);
    }
    if (kind == ReturnedFile.EMPTY || kind == ReturnedFile.PART || kind == ReturnedFile.COPY) {
      return null;
    }
    if (kind != ReturnedFile.LONGER_COPY) {
      returned.remove(name);
    }
    own.remove(name);
    order.remove(name);
    if (kind != ReturnedFile.NEW) {
      return was;
    }
    forgottenGone = Math.max(forgottenGone, was.goneMillis());
    return start;
  }

  /** What a file is that {@link #startOf} has just held back: a copy, a part, or empty. */
  ReturnedFile heldAs(String name) {
    Compared old = readLongAgo.get(name);
    if (old != null) {
      return old.knownBytes == old.entry.length() ? ReturnedFile.COPY : ReturnedFile.PART;
    }
    Judged last = returned.get(name);
    return last == null ? ReturnedFile.EMPTY : last.kind;
  }

  private static String howMany(int waiting) {
    return waiting == 1 ? "" : "; " + waiting + " such files wait";
  }

  /** Adds a sentence for each file that the operator should look at. */
  void addNotices(FolderListing listing, Map<String, String> notices) throws IOException {
    String in = " in " + source.folder.url() + " ";
    long now = System.nanoTime();
    returned.forEach((name, it) -> {
      if (it.kind.doubt != null
          && (it.kind != ReturnedFile.LONGER_COPY || now - it.nanos < NAMED_NANOS)) {
        notices.put(name, name + in + it.kind.doubt);
      }
    });
    for (String name : tooOld) {
      notices.put(
          name,
          "%s%sis not read, as it is no newer than deleted files that were read and have been forgotten%s. If its records are new, touch it; if not, delete it, and add lost= if the pipeline then asks for that"
              .formatted(name, in, howMany(tooOld.size())));
    }
    for (String name : readLongAgo.keySet()) {
      notices.putIfAbsent(
          name,
          "%s%sis not read, as it starts with the bytes of a file of that name that was read and deleted%s. Put any new records in a file of another name, delete it, and add lost= if the pipeline then asks for that"
              .formatted(name, in, howMany(readLongAgo.size())));
    }
    grown.keySet().removeIf(name -> listing.deep || !FolderLister.isInHiddenFolder(name));
    for (FileRead file : listing.others.isEmpty() ? List.<FileRead>of() : own.values()) {
      ReadSoFar read = ReadSoFar.of(file);
      for (String other : listing.withInodeOf(read.traits().id())) {
        if (!other.equals(file.name())
            && !listing.inputs.containsKey(other)
            && requireNonNull(listing.entry(other)).length() > file.offset()
            && read.isLastIn(source.folder, other)) {
          grown.put(
              other,
              "%s%swas renamed %s, which is not input, and has grown since: rename it back to have the rest read"
                  .formatted(file.name(), in, other));
        }
      }
    }
    notices.putAll(grown);
  }
}
