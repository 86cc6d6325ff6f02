package dev.reprise.connect.source;

import dev.reprise.connect.ledger.FileGeneration;
import dev.reprise.connect.ledger.Ledger;
import dev.reprise.connect.ledger.Ledger.Trace;
import dev.reprise.connect.ledger.Ledger.Verdict;
import dev.reprise.connect.ledger.RotatedName;
import dev.reprise.connect.source.FolderListing.Entry;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.LedgerSnapshot;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for the files of a followed directory that are not input, since any may hold lines that
 * no task has read. A file is accounted for if it is older than the input, has a log's id, or has
 * just what was read of a log that has gone. Each log excuses one file.
 *
 * <p>A file that continues one of the task's logs stops the input. So does, among rotated logs, any
 * other that is named after one. The rest may be other programs', and {@code status} names them.
 * Unless the input's files are logs, it names only those that look like archives.
 */
final class LogArchives {
  /** What any task has read is in the last commit after so many barriers. */
  private static final int BARRIERS_TO_COMMIT = 3;

  // They come before a log's key in the ledger.
  private static final String UNWATCHED = "unwatched ";
  private static final String GIVEN_UP = "given up ";

  private record Log(String name, String partition, ReadSoFar read, long lines) {
    static final Comparator<Log> FURTHEST_LAST =
        Comparator.<Log>comparingLong(it -> it.read.offset()).thenComparingLong(Log::writtenAt);

    static Log of(FileRead file) {
      return new Log(RotatedName.logOf(file.name()), file.name(), ReadSoFar.of(file), file.lines());
    }

    long writtenAt() {
      return read.traits().modifiedMillis();
    }

    FileId id() {
      return read.traits().id();
    }

    /** A log that is truncated in place leaves its id to the next. */
    String key() {
      return id().key() + " " + read.version();
    }
  }

  /** A file that is not input, for as long as it stays as it was listed. */
  private static final class Other {
    final String name;
    final Entry entry;
    final long listedAt;
    @Nullable Verdict verdict;
    @Nullable ArchiveScan whole;
    long judgedAt = -1;
    boolean named;

    Other(String name, Entry entry, long barriers) {
      this.name = name;
      this.entry = entry;
      this.listedAt = barriers;
    }

    boolean isOpen() {
      return verdict == null || verdict == Verdict.NAMED || verdict == Verdict.GROWN;
    }
  }

  private final FolderSource source;
  private final FolderSource.Following means;
  private final Ledger ledger;
  private final ArchiveAccounts accounts;
  private final Predicate<String> owns;
  private final Arrivals arrivals;
  private final boolean onlyLogs;

  /** Below feature level 8 no snapshot says that accounts are kept, so each attempt begins them. */
  private final boolean beginsAgain;

  private final Map<String, Other> others = new TreeMap<>();

  /** The logs of all tasks, by the commits that this one has read. The latest are last. */
  private final SequencedMap<FileId, Log> committed = new LinkedHashMap<>();

  private @Nullable FolderListing commitReadFor;
  private Set<String> sought = Set.of();
  private final SortedSet<String> unwatched = new TreeSet<>();
  private Set<FileId> listed = Set.of();
  private List<FileId> anotherTasksLogs = List.of();

  /** As {@link LedgerSnapshot#accountedScope}. */
  @Nullable String accountedScope;

  private long barriers;
  private boolean hasStopped;

  /** Up to this barrier, a file may be the archive of another task's log that no commit has. */
  private long doubtfulUntil = -1;

  LogArchives(
      FolderSource source,
      FolderSource.Following means,
      Predicate<String> owns,
      Arrivals arrivals,
      List<TaskSnapshot> restored) {
    this.source = source;
    this.means = means;
    this.ledger = means.ledger();
    this.accounts = new ArchiveAccounts(source, ledger);
    this.owns = owns;
    this.arrivals = arrivals;
    this.onlyLogs = means.answers().feed() == FileAnswers.Feed.LOGS;
    this.beginsAgain = !Gate.ACCOUNTED_FILES.isOpenAt(means.level());
    learn(restored);
    accountedScope =
        restored.stream()
            .map(TaskSnapshot::ledger)
            .filter(Objects::nonNull)
            .map(LedgerSnapshot::accountedScope)
            .filter(Objects::nonNull)
            .findAny()
            .orElse(null);
  }

  private void learn(List<TaskSnapshot> commit) {
    List<Log> logs =
        commit.stream()
            .flatMap(it -> Stream.concat(ReadInFolder.deleted(it), ReadInFolder.partitions(it)))
            .map(Log::of)
            .sorted(Log.FURTHEST_LAST)
            .toList();
    logs.forEach(it -> committed.putLast(it.id(), it));
    while (committed.size() > logs.size() + RecentlyDeleted.KEPT_BY_AN_INPUT) {
      committed.pollFirstEntry();
    }
  }

  /** Whether a file of that name must be accounted for, whatever has become of the logs. */
  boolean watches(String name) {
    return onlyLogs || ArchiveNames.suggestsArchive(name, source.lister);
  }

  void barrier() {
    barriers++;
  }

  /**
   * Call it once the logs that have left in this listing are in the ledger.
   *
   * @param departed the task's latest files to have left their names
   * @param anyLeaves whether a log that has gone is still being read. A new file may be its
   *     archive, so unless it is another's, it is judged afterwards
   */
  void check(FolderListing listing, Stream<FileRead> departed, boolean anyLeaves)
      throws IOException {
    if (!scope(onlyLogs).equals(accountedScope) && !begin(listing)) {
      return;
    }
    list(listing);
    List<Log> gone = listing.deep ? unarchived(departed.map(Log::of), listing) : List.of();
    List<Log> justGone = gone.stream().filter(it -> !sought.contains(it.key())).toList();
    boolean anyWent = listing.deep && anyWent(listing);
    if (anotherTasksLogs.stream().anyMatch(it -> listing.withId(it).isEmpty())) {
      doubtfulUntil = barriers + BARRIERS_TO_COMMIT;
    }
    anotherTasksLogs =
        onlyLogs
            ? listing.inputs.entrySet().stream()
                .filter(it -> !owns.test(it.getKey()))
                .map(it -> it.getValue().id())
                .toList()
            : List.of();
    Map<String, String> unread = new TreeMap<>();
    var search = new Search(listing, gone, justGone, unread);
    if (listing.deep) {
      search.matchAll();
    }
    if (anyLeaves) {
      others.values().removeIf(it -> it.isOpen() && it.judgedAt < 0);
    }
    if (listing.deep) {
      search.compareAll();
      sought = gone.stream().map(Log::key).collect(Collectors.toSet());
      findUnwatched(gone);
    }
    for (Other file : others.values()) {
      boolean young = barriers - file.listedAt <= BARRIERS_TO_COMMIT && barriers > file.judgedAt;
      if (file.isOpen() && (young || anyWent) && !unread.containsKey(file.name)) {
        try {
          file.named = judge(file, listing, unread);
        } catch (NoSuchFileException _) {
          continue; // The next listing has it under its new name.
        }
      }
      if (beginsAgain && file.named && !accounts.wasNamed(file.name, file.entry)) {
        accounts.noteNamed(file.name, file.entry);
      }
      file.judgedAt = listing.deep ? barriers : file.judgedAt;
    }
    if (!unread.isEmpty()) {
      for (Log log : justGone) {
        if (ledger.traceOf(log.name) == Trace.DISPLACED) {
          means.seen().changed(stopAt(log));
        }
      }
      throw stop(unread, List.of());
    }
  }

  /**
   * The bytes of a log that has gone, if just one file can be its archive, and that has more than
   * was read. The caller closes them.
   */
  @Nullable Remains restOf(String log, ReadSoFar read, FolderListing listing) throws IOException {
    if (!listing.deep || read.from() > 0 || !scope(onlyLogs).equals(accountedScope)) {
      return null;
    }
    list(listing);
    List<ArchiveScan> alike = new ArrayList<>();
    try {
      for (Other file : others.values()) {
        if (file.isOpen() && read.traits().modifiedMillis() <= file.entry.modifiedMillis()) {
          var scan = new ArchiveScan(source, file.name, List.of(read), false);
          if (scan.is(read) || scan.continues(read)) {
            alike.add(scan);
          }
        }
      }
      ArchiveScan found = alike.size() == 1 ? alike.getFirst() : null;
      return found != null
              && found.continues(read)
              && found.isCompressed()
              && ArchiveNames.logsOf(found.name, source.lister).contains(log)
          ? found.expanded()
          : null;
    } catch (InterruptedIOException | ClosedByInterruptException e) {
      throw e;
    } catch (IOException _) {
      return null; // The usual search then names it.
    }
  }

  /** Notes that nothing shows how a log ended, unless its archive is found. */
  void wentUnwatched(String log, ReadSoFar read) throws IOException {
    var _ = ledger.useUp(UNWATCHED + new Log(log, log, read, 0).key());
  }

  private void findUnwatched(List<Log> gone) throws IOException {
    unwatched.clear();
    for (Log log : gone) {
      if (source.lost.contains(log.name)) {
        var _ = ledger.useUp(GIVEN_UP + log.key());
      } else if (ledger.isUsedUp(UNWATCHED + log.key())
          && !ledger.isUsedUp(GIVEN_UP + log.key())
          && !ledger.isUsedUp(log.key())) {
        unwatched.add(log.name);
      }
    }
  }

  /**
   * Names the archives too, if logs have gone with lines that were seen and not committed.
   *
   * @param logs the task's files as the last commit has them
   */
  IOException explain(IOException failure, FolderListing listing, Stream<FileRead> logs)
      throws IOException {
    if (hasStopped || !listing.deep) {
      return failure;
    }
    list(listing);
    List<Log> gone = unarchived(logs.map(Log::of), listing);
    Map<String, String> unread = new TreeMap<>();
    var search = new Search(listing, gone, gone, unread);
    search.matchAll();
    search.compareAll();
    return unread.isEmpty() ? failure : stop(unread, search.cutShort);
  }

  /** {@code logs} must be given up too. */
  private IOException stop(Map<String, String> unread, Collection<String> logs) {
    hasStopped = true;
    List<String> names = List.copyOf(unread.keySet());
    return source.missing(
        Stream.concat(names.stream(), logs.stream()).toList(),
        unread.get(names.getFirst())
            + names.stream()
                .skip(1)
                .map(it -> "; " + it + " " + unread.get(it))
                .collect(Collectors.joining()),
        "put the unread lines in a new file that is input, and move %s out of the folder"
            .formatted(names.size() == 1 ? "this one" : "these"));
  }

  private String scope(boolean allFiles) {
    return (allFiles ? "all//" : "archives//") + source.choices.pattern();
  }

  /**
   * Passes over the files that were there before the input. If that ran before it kept these
   * accounts, those are the files that were written before its last line was, and not named. A
   * later attempt goes by the time that the first one noted.
   */
  private boolean begin(FolderListing listing) throws IOException {
    if (!listing.deep) {
      return false;
    }
    long noted = ledger.beginning(source.choices.pattern());
    long newest =
        noted != 0 && accountedScope == null
            ? noted
            : committed.values().stream().mapToLong(Log::writtenAt).reduce(noted, Math::max);
    if (beginsAgain && noted == 0) {
      long latest =
          listing.notInput().mapToLong(it -> it.getValue().modifiedMillis()).reduce(1, Math::max);
      ledger.noteBeginning(
          source.choices.pattern(),
          Math.min(latest, newest == 0 ? System.currentTimeMillis() : newest));
    }
    boolean keptSome = scope(!onlyLogs).equals(accountedScope);
    for (var file : listing.notInput().toList()) {
      String name = file.getKey();
      String log = ArchiveNames.logOf(name, source.lister, listing);
      long until = Math.max(newest, log == null ? 0 : ledger.archivedUntil(log));
      if (accounts.wasNamed(name, file.getValue())) {
        accounts.note(file.getValue(), Verdict.NAMED);
      } else if (watches(name)
          && (keptSome
              ? !ArchiveNames.suggestsArchive(name, source.lister)
              : newest == 0 || file.getValue().modifiedMillis() <= until)
          && ledger.readingOf(file.getValue().id().key()) == null) {
        accounts.passOver(name, file.getValue());
      }
    }
    accountedScope = scope(onlyLogs);
    return true;
  }

  private void list(FolderListing listing) throws IOException {
    others
        .values()
        .removeIf(it ->
            (listing.deep || !FolderLister.isInHiddenFolder(it.name))
                && !it.entry.equals(listing.entry(it.name)));
    for (var each : listing.notInput().toList()) {
      String name = each.getKey();
      Entry entry = each.getValue();
      if (!others.containsKey(name)
          && (entry.length() > 0 || ArchiveNames.isCompressed(name))
          && !means.answers().others().test(name)
          && listing.withInodeOf(entry.id()).stream().noneMatch(listing.inputs::containsKey)) {
        if (source.lost.contains(name)) {
          accounts.passOver(name, entry);
          accounts.endNotice(name, entry);
        }
        var file = new Other(name, entry, barriers);
        file.verdict = accounts.verdictOn(name, entry);
        others.put(name, file);
      }
    }
  }

  private boolean anyWent(FolderListing listing) {
    Set<FileId> before = listed;
    listed =
        others.values().stream().noneMatch(it -> it.isOpen() && watches(it.name))
            ? Set.of()
            : Stream.concat(listing.inputs.entrySet().stream(), listing.notInput())
                .map(it -> it.getValue().id())
                .collect(Collectors.toSet());
    return !listed.containsAll(before);
  }

  /** Those that have gone, and have yet to excuse a file. */
  private List<Log> unarchived(Stream<Log> logs, FolderListing listing) throws IOException {
    List<Log> gone = new ArrayList<>();
    Set<String> taken = new HashSet<>();
    // A log that was read on after its rotation is there twice.
    for (Log log : logs.sorted(Log.FURTHEST_LAST.reversed()).toList()) {
      if (log.id().isKnown()
          && hasGone(log, listing)
          && !listing.hides(log.name)
          && source.lister.isInput(log.name)
          && !ledger.isUsedUp(log.key())
          && taken.add(log.key())) {
        gone.add(log);
      }
    }
    return gone;
  }

  private boolean hasGone(Log log, FolderListing listing) throws IOException {
    List<String> names = listing.withId(log.id());
    return names.isEmpty()
        || (names.contains(log.name) && !log.read.isLastIn(source.folder, log.name));
  }

  /** Looks for the archives of the task's own logs. */
  private final class Search {
    private final FolderListing listing;
    private final List<Log> gone;
    private final Set<String> cutShort = new TreeSet<>();
    private final Set<Log> justGone;
    private final Map<String, String> unread;
    private final Map<Log, Other> archives = new LinkedHashMap<>();
    private final Map<Other, ArchiveScan> scans = new LinkedHashMap<>();

    Search(FolderListing listing, List<Log> gone, List<Log> justGone, Map<String, String> unread) {
      this.listing = listing;
      this.gone = gone;
      this.justGone = new LinkedHashSet<>(justGone);
      this.unread = unread;
    }

    /** A file that was last written before a log is left for {@link #judge}. */
    private List<Log> logsFor(Other file) {
      return (file.judgedAt < 0 && watches(file.name) ? gone : justGone)
          .stream().filter(it -> it.writtenAt() <= file.entry.modifiedMillis()).toList();
    }

    void matchAll() throws IOException {
      List<Other> files =
          others.values().stream()
              .filter(it -> it.isOpen() && !logsFor(it).isEmpty())
              .sorted(Comparator.comparingLong(it -> it.entry.modifiedMillis()))
              .toList();
      // A copy that is left beside an archive is the one to be named.
      for (boolean compressed : List.of(true, false)) {
        for (Other file : files) {
          if (ArchiveNames.isCompressed(file.name) == compressed) {
            match(file);
          }
        }
      }
    }

    void compareAll() throws IOException {
      for (var each : scans.entrySet()) {
        if (others.containsKey(each.getKey().name)) {
          compare(each.getKey(), each.getValue());
        }
      }
      for (Log log : justGone) {
        if (means.seen().sawChanged(stopAt(log))) {
          noteFound(log, Trace.FOUND);
        }
      }
      for (var each : archives.entrySet()) {
        // A plain copy may be a backup, of a log whose successor is the same one, grown.
        noteFound(
            each.getKey(),
            ArchiveNames.isCompressed(each.getValue().name) ? Trace.FOUND : Trace.DELETED);
      }
    }

    private void match(Other file) throws IOException {
      List<Log> logs = logsFor(file);
      try {
        Log log = archivedIn(file, logs.stream().filter(it -> !archives.containsKey(it)).toList());
        if (log != null) {
          archives.put(log, file);
          settle(file, Verdict.ARCHIVE);
        } else {
          scans.put(file, scan(file, logs));
        }
      } catch (NoSuchFileException _) {
        // The next listing has it under its new name.
      }
    }

    private void compare(Other file, ArchiveScan scan) throws IOException {
      for (Log log : logsFor(file)) {
        Other archive = archives.get(log);
        boolean continues = source.gaveRecords(log.lines) && scan.continues(log.read);
        boolean mayHide =
            file.verdict == null
                && (scan.isUnreadable() || (scan.isBinary() && source.isText()))
                && justGone.contains(log)
                && (archive == null || !ArchiveNames.isCompressed(archive.name));
        if ((!continues && !mayHide) || (scan.isUnreadable() && scan.isBeingCompressed())) {
          continue;
        }
        // Unless logs were declared, another name may be that of a bundle of files that were read.
        if ((onlyLogs
                || (watches(file.name)
                    && ArchiveNames.logsOf(file.name, source.lister).contains(log.name)))
            && (continues || (onlyLogs && scan.isCompressed()))
            && !isAnotherTasks(file, listing)) {
          unread.put(
              file.name,
              scan.describe(log.name)
                  + (archive == null ? "" : ", unless %s is that log".formatted(archive.name)));
          cutShort.add(log.partition);
          return;
        } else if (file.isOpen()) {
          settle(file, Verdict.NAMED);
          file.named = true;
        }
      }
    }

    private void noteFound(Log log, Trace trace) throws IOException {
      var _ = ledger.useUp(log.key());
      FileGeneration last = ledger.use(log.name).last();
      if (last != null
          && ReadSoFar.of(last).traits().id().equals(log.id())
          && ledger.traceOf(log.name) != Trace.FOUND) {
        arrivals.traced(log.name, trace);
      }
    }
  }

  /** Under this name a stop is noted, so that whoever moves the archive away is not asked too. */
  private static String stopAt(Log log) {
    return RotatedName.of(log.name, log.read.version(), log.id().number());
  }

  private ArchiveScan scan(Other file, List<Log> logs) throws IOException {
    return scan(file, logs, false);
  }

  private ArchiveScan scan(Other file, List<Log> logs, boolean whole) throws IOException {
    var scan = new ArchiveScan(source, file.name, logs.stream().map(Log::read).toList(), whole);
    if (source.lister.entryNow(file.name).id().number() != file.entry.id().number()) {
      throw new NoSuchFileException(file.name);
    }
    return scan;
  }

  /** The log of which the file has just what was read, or null. */
  private @Nullable Log archivedIn(Other file, List<Log> logs) throws IOException {
    // Compressors keep a log's time of writing, which then shows that it got no more.
    List<Log> untouched =
        logs.stream().filter(it -> it.writtenAt() == file.entry.modifiedMillis()).toList();
    List<String> namedAfter = ArchiveNames.logsOf(file.name, source.lister);
    for (Log log : untouched) {
      // One program may write several logs of one length at one moment.
      if (namedAfter.contains(log.name)
          && ArchiveScan.recordsLength(source, file.name, file.entry.length(), log.read.offset())) {
        return log;
      }
    }
    if (logs.isEmpty()) {
      return null;
    }
    ArchiveScan scan = scan(file, logs);
    Stream<Log> opaque =
        untouched.stream().filter(it -> scan.isUnreadable() && !scan.continues(it.read));
    return Stream.concat(
            Stream.concat(untouched.stream(), logs.stream()).filter(it -> scan.is(it.read)), opaque)
        .findFirst()
        .orElse(null);
  }

  private void settle(Other file, Verdict verdict) throws IOException {
    if (verdict != Verdict.NAMED) {
      accounts.endNotice(file.name, file.entry);
    }
    file.verdict = verdict;
    file.named = false;
    accounts.note(file.entry, verdict);
  }

  /** Returns whether to name a file that none of the task's logs accounts for. */
  private boolean judge(Other file, FolderListing listing, Map<String, String> unread)
      throws IOException {
    String log = ArchiveNames.logOf(file.name, source.lister, listing);
    file.verdict = accounts.verdictOn(file.name, file.entry);
    boolean speaks = watches(file.name) && owns.test(log == null ? "" : log);
    if (file.verdict != Verdict.NAMED
        && (file.verdict != null || !speaks || file.entry.length() == 0)) {
      return false;
    }
    if (accounts.succeeds(file.entry.length(), file.entry, listing)) {
      settle(file, Verdict.PASSED_OVER);
      return false;
    }
    ArchiveScan start = scan(file, List.of());
    if (start.isBeingCompressed() || isAnotherTasks(file, listing)) {
      return false;
    }
    file.whole =
        file.whole != null
            ? file.whole
            : start.isCompressed() ? scan(file, List.of(), true) : start;
    if (file.whole.isCompressed()
        && (file.whole.isEmpty() || accounts.succeeds(file.whole, file.entry, listing))) {
      settle(file, Verdict.PASSED_OVER);
      return false;
    }
    if (file.verdict == null && onlyLogs && listing.deep && log != null) {
      if (isSurelyOf(log, file, listing) && (start.length() == 0 || !isCopy(start, log, listing))) {
        unread.put(file.name, file.whole.describe(log));
        return false;
      }
      settle(file, Verdict.NAMED);
    }
    // A log of text leaves no file that is neither text nor compressed, unless it was spoilt.
    return file.verdict != null || start.isCompressed() || !start.isBinary() || !source.isText();
  }

  /**
   * Whether a file that is named after a log can be neither another log's, nor yet to be delivered.
   */
  private boolean isSurelyOf(String log, Other file, FolderListing listing) throws IOException {
    String ownName = file.name.substring(file.name.lastIndexOf('/') + 1);
    return listing.inputs.containsKey(log)
        || ledger.use(log).departures() > 0
        || (barriers > doubtfulUntil
            && (ArchiveNames.isCompressed(ownName) || !source.lister.isInput(ownName)));
  }

  /** Whether a commit accounts for it, by a log that another task has read. */
  private boolean isAnotherTasks(Other file, FolderListing listing) throws IOException {
    if (!committed.containsKey(file.entry.id()) && !listing.equals(commitReadFor)) {
      commitReadFor = listing;
      learn(means.lastCommit().get());
    }
    Log same = committed.get(file.entry.id());
    if (same != null && !owns.test(same.name)) {
      settle(file, Verdict.LOG);
      return true;
    }
    Stream<Log> logs = committed.values().stream().filter(it -> !owns.test(it.name));
    Log log = listing.deep ? archivedIn(file, unarchived(logs, listing)) : null;
    if (log != null && ledger.useUp(log.key())) {
      settle(file, Verdict.ARCHIVE);
    }
    return log != null;
  }

  /** Whether it may be a copy, perhaps an unfinished one, of the log or of a rotated one. */
  private boolean isCopy(ArchiveScan scan, String log, FolderListing listing) throws IOException {
    for (Other file : others.values()) {
      if (!file.isOpen()
          && log.equals(ArchiveNames.logOf(file.name, source.lister, listing))
          && scan.startsFile(file.name)) {
        return true;
      }
    }
    return scan.startsFile(log);
  }

  /** A sentence for {@code status}. */
  Optional<String> notice() {
    List<String> named =
        others.values().stream().filter(it -> it.named).map(it -> it.name).toList();
    return named.stream()
        .findFirst()
        .map(first ->
            "%s in %s is not input, and may be a log that no task has read%s: if so, put its lines in a new file that is input, and move this one out of the folder. To pass over it, add %s, or others=PATTERN for all files of its kind"
                .formatted(
                    first,
                    source.folder.url(),
                    named.size() == 1 ? "" : ", as may %d more".formatted(named.size() - 1),
                    FolderSource.lostOption(first)))
        .or(this::noticeOfUnwatched);
  }

  private Optional<String> noticeOfUnwatched() {
    return unwatched.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "%s in %s went while no task ran, and left no archive, so any lines that it got meanwhile are lost. If you have them, put them in a new file that is input. To end this notice, add %s"
                .formatted(
                    unwatched.getFirst(),
                    source.folder.url(),
                    FolderSource.lostOption(unwatched.stream().limit(100).toArray(String[]::new))));
  }
}
