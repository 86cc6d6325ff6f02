package dev.reprise.connect.source;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.connect.ledger.FileGeneration;
import dev.reprise.connect.ledger.Ledger;
import dev.reprise.connect.ledger.RotatedName;
import dev.reprise.connect.ledger.Trail;
import dev.reprise.connect.source.FolderListing.Entry;
import dev.reprise.store.manifest.FileRead;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows a task's logs by their ids once they have names that are not input.
 *
 * <p>The ledger has how far each was read. One that has more is a partition until a listing finds
 * it read to its end, so old logs hold no watermark, and cost nothing while they stay as they are.
 */
final class RotatedLogs {
  private final FolderSource source;
  private final Ledger ledger;
  private final SeenFiles seen;
  private final RecentlyDeleted deleted;
  private final OpenLogs held;
  private final boolean declared;

  private final Consumer<String> gone;
  private final Map<FileId, RotatedFile> open = new HashMap<>();

  /** The logs that are in the folder and have been read to their ends, as far as it holds them. */
  private final Set<FileId> resting = new HashSet<>();

  /** Those that have no partition yet. */
  private final List<RotatedFile> begun = new ArrayList<>();

  /**
   * @param declared whether the input's files are logs. If not, it only finishes those it had begun
   * @param gone takes each partition that is over
   */
  RotatedLogs(
      FolderSource source,
      FolderSource.Following means,
      RecentlyDeleted deleted,
      OpenLogs held,
      boolean declared,
      Consumer<String> gone) {
    this.source = source;
    this.ledger = means.ledger();
    this.seen = means.seen();
    this.deleted = deleted;
    this.held = held;
    this.declared = declared && !source.remote;

    this.gone = gone;
  }

  boolean areDeclared() {
    return declared;
  }

  RotatedFile open(String partition, Cursor from) {
    ReadSoFar read = ReadSoFar.of(from);
    return open.computeIfAbsent(
        read.traits().id(), _ -> new RotatedFile(source, seen, partition, read, 0));
  }

  Stream<ReadSoFar> readings() {
    return open.values().stream().map(it -> it.read);
  }

  /** How far each open partition has been read. */
  Stream<FileRead> places() {
    return open.values().stream().map(it -> place(it.name, it.read, it.linesRead));
  }

  boolean mayNeed(FileId id) {
    return open.containsKey(id) || resting.contains(id);
  }

  boolean readsRemains() {
    return open.values().stream().anyMatch(RotatedFile::readsRemains);
  }

  boolean lacksAny(FolderListing listing) {
    return open.keySet().stream().anyMatch(id -> listing.withId(id).isEmpty());
  }

  /**
   * The name to which a log was rotated, if it still has what was read. With no time of birth, a
   * log that grows can't be told from another file that was given its inode.
   */
  @Nullable String pathOf(String log, ReadSoFar read, FolderListing listing) throws IOException {
    List<String> names = listing.withId(read.traits().id());
    if (!declared
        || names.isEmpty()
        || !source.lister.isInput(log)
        || names.stream().anyMatch(listing.inputs::containsKey)) {
      return null;
    }
    String path = names.getFirst();
    try {
      boolean sound = source.lister.knowsBirthOf(path) && read.endsIn(source.folder, path);
      // If it has moved on since the listing, its reader checks the same bytes.
      return sound || !source.lister.entryNow(path).id().equals(read.traits().id()) ? path : null;
    } catch (NoSuchFileException _) {
      return path;
    }
  }

  /** Takes over a log that has just been found rotated. The ledger's place in it prevails. */
  void adopt(FileRead log, String path, FolderListing listing) throws IOException {
    FileId id = ReadSoFar.of(log).traits().id();

    held.hold(path, id);
    resting.add(id);
    if (ledger.traceOf(log.name()) == Ledger.Trace.DELETED) {
      ledger.noteTrace(log.name(), Ledger.Trace.FOUND);
    }
    FileRead known = ledger.readingOf(id.key());
    // A log that was truncated in place has left its id to the next.
    if (known == null || ReadSoFar.of(known).version() < ReadSoFar.of(log).version()) {
      known = log;
      ledger.noteReading(id.key(), log);
    }
    if (!open.containsKey(id) && !readOn(known, path, listing)) {
      // Its last lines may have been written after the listing whose time the reading has.
      Entry entry = requireNonNull(listing.entry(path));
      ReadSoFar read = ReadSoFar.of(known);
      remember(
          partitionOf(known),
          entry.length() == read.offset()
              ? read.with(read.traits().with(entry.length(), entry.modifiedMillis()))
              : read,
          known.lines());
    }
  }

  /**
   * Takes over the logs that were found and rotated since the commit that the attempt starts at.
   */
  void adoptUndone(Predicate<String> owns, FolderListing listing) throws IOException {
    for (var each : seen.expectedOf(owns).entrySet()) {
      String log = RotatedName.logOf(each.getKey());
      for (ReadSoFar reached : each.getValue()) {
        String path = pathOf(log, reached, listing);
        if (path != null
            && !(RotatedName.is(each.getKey()) && reached.wasCutUnreadIn(source.folder, path))) {
          FileTraits traits = reached.traits().unread();
          ReadSoFar unread = ReadSoFar.of(Cursor.START).with(reached.version(), false).with(traits);
          adopt(new FileRead(log, 0, unread.cursor().note(), 0, 0), path, listing);
          seen.excuse(each.getKey(), reached);
        }
      }
    }
  }

  /** Whether it reads the rest of a log that has grown, as the ledger has that. */
  boolean follows(FileRead log, FolderListing listing) throws IOException {
    ReadSoFar read = ReadSoFar.of(log);
    FileId id = read.traits().id();
    String lastName = ledger.nameOf(id.key());
    if (open.containsKey(id) || (lastName != null && !lastName.equals(log.name()))) {
      return open.containsKey(id);
    }
    String path = pathOf(log.name(), read, listing);
    return path != null && readOn(log, path, listing);
  }

  private boolean readOn(FileRead log, String path, FolderListing listing) {
    Entry entry = requireNonNull(listing.entry(path));
    if (entry.length() <= log.offset()) {
      return false;
    }
    RotatedFile file = begin(log, entry);
    file.isAt(path);
    held.hold(path, file.id());
    return true;
  }

  private RotatedFile begin(FileRead log, Entry entry) {
    ReadSoFar read = asListed(ReadSoFar.of(log), entry);
    var file = new RotatedFile(source, seen, partitionOf(log), read, log.lines());
    open.put(file.id(), file);
    begun.add(file);
    deleted.taken(file.name, true);
    seen.saw(file.name, file.read);
    return file;
  }

  /** Begins the logs that have gone with lines which came after they were last read. */
  private void wakeThoseThatHaveGone(FolderListing listing) throws IOException {
    for (FileId id : List.copyOf(resting)) {
      if (listing.withId(id).isEmpty() && resting.remove(id) && !open.containsKey(id)) {
        FileRead log = ledger.readingOf(id.key());
        Remains rest = held.of(id);
        long length = log == null || rest == null ? 0 : rest.lengthIfBeyond(ReadSoFar.of(log));
        if (log != null && length > 0) {
          var _ = begin(log, new Entry(length, id, ReadSoFar.of(log).traits().modifiedMillis()));
        }
      }
    }
  }

  private static String partitionOf(FileRead log) {
    ReadSoFar read = ReadSoFar.of(log);
    return RotatedName.of(log.name(), read.version(), read.traits().id().number());
  }

  private static ReadSoFar asListed(ReadSoFar read, Entry entry) {
    return read.with(read.traits().with(Trail.NONE).with(entry.length(), entry.modifiedMillis()));
  }

  /** The partitions that the caller must now open. */
  List<FileRead> takeBegun() {
    List<FileRead> partitions =
        begun.stream()
            .filter(it -> !it.gone)
            .map(it -> place(it.name, it.read, it.linesRead))
            .toList();
    begun.clear();
    return partitions;
  }

  /** Finds each open log in a listing, and lets go of those that need no more reading. */
  void judge(FolderListing listing) throws IOException {
    // One that has its name again is followed by that.
    resting.removeIf(id -> listing.withId(id).stream().anyMatch(listing.inputs::containsKey));
    if (listing.deep && listing.unusable.isEmpty()) {
      wakeThoseThatHaveGone(listing);
    }
    for (RotatedFile file : List.copyOf(open.values())) {
      String log = RotatedName.logOf(file.name);
      List<String> names = listing.withId(file.id());
      String path = names.isEmpty() ? null : names.getFirst();
      file.isAt(path);
      if (!source.lister.isInput(log)) {
        close(file);
      } else if (path != null) {
        held.hold(path, file.id());
        resting.add(file.id());
        judge(file, log, path, listing);
      } else if (listing.unusable.isEmpty()
          && !file.goesOnIn(held.of(file.id()))) { // Or it may be among what can't be looked at.
        if (file.read.offset() < file.read.traits().length()) {
          source.goOnWithout(file.name, "was deleted before all of it had been read");
        }
        close(file);
      }
    }
  }

  private void judge(RotatedFile file, String log, String path, FolderListing listing)
      throws IOException {
    Entry entry = requireNonNull(listing.entry(path));
    boolean isInput = listing.inputs.containsKey(path);
    if (isInput && !path.equals(log) && file.read.offset() > 0 && !source.lost.contains(log)) {
      throw FileFate.renamed(source, log, path);
    }
    if (entry.length() < file.read.traits().length()) {
      source.goOnWithout(file.name, "was cut before all of it had been read");
    }
    file.read = asListed(file.read, entry);
    if (isInput || entry.length() <= file.read.offset()) {
      close(file);
    }
  }

  private void close(RotatedFile file) throws IOException {
    file.gone = true;
    open.remove(file.id());
    gone.accept(file.name);
    seen.gone(file.name);
    source.holdUps.remove(file.name);
    source.ended(file.name);
    note(file);
    remember(file.name, file.read, file.linesRead);

    String log = RotatedName.logOf(file.name);
    FileGeneration last = ledger.use(log).last();
    ledger.readFurther(
        log,
        file.read.generation(file.linesRead, source.gaveRecords(file.linesRead)),
        last != null && ReadSoFar.of(last).traits().id().equals(file.id()));
  }

  /** The latest files to go are sought even in hidden folders, and a step back owes them. */
  private void remember(String partition, ReadSoFar read, long lines) {
    deleted.addRotated(
        new FileRead(
            partition, read.offset(), read.cursor().note(), lines, System.currentTimeMillis()));
  }

  /** Brings the ledger up to date, for a snapshot. */
  void save() {
    open.values().forEach(this::note);
  }

  private void note(RotatedFile file) {
    ledger.noteReading(
        file.id().key(), place(RotatedName.logOf(file.name), file.read, file.linesRead));
  }

  private static FileRead place(String name, ReadSoFar read, long lines) {
    return new FileRead(name, read.offset(), read.cursor().note(), lines, 0);
  }
}
