package dev.reprise.connect.source;

import dev.reprise.api.connect.Source.Status;
import dev.reprise.connect.ledger.FileGeneration;
import dev.reprise.connect.ledger.Ledger;
import dev.reprise.connect.ledger.Ledger.Trace;
import dev.reprise.connect.ledger.RotatedName;
import dev.reprise.connect.source.FileAnswers.Feed;
import dev.reprise.connect.source.FileAnswers.Replaced;
import dev.reprise.connect.source.FolderListing.Entry;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.LedgerSnapshot.Question;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides where to start each file that comes to one task's names.
 *
 * <p>A file that has the id of the last under its name is read on. One that provably differs from
 * everything ever read under its name, and from every listed file, is new. Any other waits, and
 * asks whether it is new or a repeat. While it waits it is a partition of which nothing has been
 * read, so it holds the watermark, and its deletion stops the input. No timeout answers a question.
 */
final class Arrivals {
  private static final Logger LOG = LoggerFactory.getLogger(Arrivals.class);

  /** How long a file is named that was written again and read on. */
  private static final long NAMED_NANOS = Duration.ofMinutes(10).toNanos();

  private static final String READ_ON =
      "was read, deleted and written again with more after the same bytes, so it is read on from"
          + " where it was left. If its first records are new too, put them in a file of another"
          + " name; if they always are, add repeats=new to the input's options";

  private static final String IN_PLACE =
      "was either touched, or overwritten with the bytes that were read from it";

  private static final String GROWN =
      "was either appended to, or overwritten with the bytes that were read from it and more";

  /** The other file's name follows. */
  static final String COPY = "may be a renamed or repeated copy of ";

  /** In the ledger, a checksum and a length follow. */
  private static final String PAUSED = "paused copy of ";

  private static final String DISPLACING =
      "has taken the name of a file that was read, which it may be an edit of, or which may have"
          + " had more lines where it went. A repeat passes over as many lines as were read";

  /** So much of a question's id stands for the file's arrival, and the rest for its bytes. */
  private static final int ARRIVAL_DIGITS = 16;

  /** Where a new file starts. */
  private static final FileGeneration NEW = new FileGeneration(0, 0, 0, "", false);

  /** A file that is not being read. */
  private static final class Waiting {
    /** How it was listed when it was last judged. */
    @Nullable Entry listed;

    @Nullable FileScan scan;
    @Nullable Question question;

    /** Whether it has no record, or part of one, that could be new. */
    boolean owesNothing;

    /** Whether it was found to be no copy, before this attempt. */
    boolean compared;

    /** Whether it has no records, and can only be new or ask once it has. */
    boolean awaitsRecords;

    /** Whether it may be the very file that left, and so asks even if repeats are new. */
    boolean inPlace;
  }

  private final FolderSource source;
  private final Ledger ledger;
  private final FileAnswers answers;
  private final SeenFiles seen;
  private final EqualObjects equalObjects;

  /** The arrivals that were answered to be new. They stay so, however their files have grown. */
  private final Set<String> calledNew;

  private final Map<String, Waiting> waiting = new TreeMap<>();

  /** The files, yet to be judged, that may have been written over the last of their names. */
  private final Set<String> inPlace = new HashSet<>();

  /** The questions of the last commit, by their files. */
  private final Map<String, Question> committed;

  /** As {@link RecentlyDeleted#namelessUntil}. */
  private final long namelessUntil;

  /** Whether the last commit had found that a file was no copy. */
  private final Predicate<String> wasCompared;

  private final EqualFiles equalFiles;
  private final Supplier<List<TaskSnapshot>> lastCommit;

  /** Whether {@code replaced=grown} is only taken for granted, as below feature level 8. */
  private final boolean presumesGrowth;

  /** When each file that had been written again was read on by that presumption. */
  private final Map<String, Long> readOnAt = new HashMap<>();

  /** The task's names that are new in the listing that is being judged. */
  Set<String> arriving = Set.of();

  /** The files that were there at submission, if the input has yet to commit. */
  private final Set<String> planned;

  Arrivals(
      FolderSource source,
      FolderSource.Following means,
      FileAnswers answers,
      List<Question> committed,
      long namelessUntil,
      Set<String> planned,
      Predicate<String> wasCompared) {
    this.wasCompared = wasCompared;
    this.equalFiles = new EqualFiles(source);
    this.lastCommit = means.lastCommit();
    this.presumesGrowth = means.answers().replaced() != answers.replaced();
    this.planned = planned;
    this.namelessUntil = namelessUntil;
    this.source = source;
    this.ledger = means.ledger();
    this.answers = answers;
    this.seen = means.seen();
    this.equalObjects = means.listings().equalObjects;
    this.calledNew =
        answers.fresh().stream()
            .map(id -> id.substring(0, Math.min(id.length(), ARRIVAL_DIGITS)))
            .collect(Collectors.toSet());
    this.committed = committed.stream().collect(Collectors.toMap(Question::file, it -> it));
  }

  /** Holds back a file of which the last commit had read nothing, until it is judged again. */
  void restore(FollowedFile file) throws IOException {
    Ledger.Use use = ledger.use(file.name);
    Question asked = committed.get(file.name);
    if (use.departures() == 0
        && (!asksOfCopies() || wasCompared.test(file.name))
        && asked == null
        && ledger.digests(file.name).isEmpty()
        && !mayBeNameless(file.read.traits().modifiedMillis(), use)) {
      return;
    }
    var held = new Waiting();
    held.question = asked;
    held.compared = asked == null && wasCompared.test(file.name);
    held.inPlace = asked != null && asked.reason().equals(IN_PLACE);
    held.owesNothing =
        file.read.all()
            || (asked != null
                && asked.shared() == asked.length()
                && answers.repeats().contains(asked.id()));
    held.awaitsRecords =
        file.read.all()
            && asked == null
            && canOnlyBeCopy(use)
            && !source.remote
            && ledger.digests(file.name).isEmpty();
    file.read = file.read.withAll(held.owesNothing);
    waiting.put(file.name, held);
  }

  private boolean canOnlyBeCopy(Ledger.Use use) {
    return use.departures() == 0 && answers.repeats().isEmpty();
  }

  List<String> names() {
    return List.copyOf(waiting.keySet());
  }

  /** What a read of the file says while it waits, or null if it may be read. */
  @Nullable Status statusOf(String name) {
    Waiting file = waiting.get(name);
    if (file == null) {
      return null;
    }
    return (file.listed == null && !file.awaitsRecords) || file.question != null
        ? Status.WAITING
        : Status.CAUGHT_UP;
  }

  boolean awaitsRecords(String name) {
    Waiting file = waiting.get(name);
    return file != null && file.awaitsRecords;
  }

  boolean owesNothing(String name) {
    Waiting file = waiting.get(name);
    return file != null && file.owesNothing;
  }

  /** Whether the file asks, or was found to have nothing that must be read. */
  boolean keepsUnread(String name) {
    return questionOf(name) != null || owesNothing(name);
  }

  boolean wasJudgedAs(String name, Entry entry) {
    Waiting file = waiting.get(name);
    return file != null && entry.equals(file.listed);
  }

  /** What the file asks, or did at the last commit if it has not been judged since. */
  @Nullable Question questionOf(String name) {
    Waiting file = waiting.get(name);
    return file == null ? null : file.question;
  }

  /** Between file systems and on S3 a rename is a copy and a deletion, any time apart. */
  boolean asksOfCopies() {
    return !answers.copiesAreNew()
        && (answers.feed() == Feed.UNDECLARED || answers.feed() == Feed.LOGS);
  }

  boolean areLogs() {
    return answers.feed() == Feed.LOGS || answers.feed() == Feed.EITHER;
  }

  static boolean isAboutACopy(Question question) {
    return question.reason().startsWith(COPY);
  }

  /** Whether it could be a file that release 0.4.0 read under another name, and forgot. */
  private boolean mayBeNameless(long modifiedMillis, Ledger.Use use) {
    return namelessUntil > 0 && modifiedMillis <= namelessUntil && use.last() == null;
  }

  /** Lets go of a file that went before it was opened. */
  void drop(String name) {
    waiting.remove(name);
  }

  /** Records a file that has gone. */
  void left(String name, ReadSoFar read, long lines) throws IOException {
    waiting.remove(name);
    readOnAt.remove(name);
    ledger.left(
        name, read.offset() == 0 ? null : read.generation(lines, source.gaveRecords(lines)));
  }

  /** Records what has become of the last file of a name, and has one that waits judged again. */
  void traced(String name, Trace trace) throws IOException {
    Waiting file = waiting.get(name);
    if (file != null && trace != ledger.traceOf(name)) {
      file.listed = null;
    }
    ledger.noteTrace(name, trace);
  }

  /** Says that the file which has just left may only have been touched. */
  void cameInPlace(String name) {
    inPlace.add(name);
  }

  /** Returns what counts as read of the file already, or null if it must wait. */
  @Nullable FileGeneration judge(String name, FolderListing listing) throws IOException {
    Entry entry = Objects.requireNonNull(listing.inputs.get(name));
    Waiting before = waiting.get(name);
    var unjudged = new Waiting();
    unjudged.question = before == null ? null : before.question; // In case the file can't be read.
    unjudged.inPlace = before != null && before.inPlace;
    unjudged.compared = before != null && before.compared;
    waiting.put(name, unjudged);
    FileScan scan = before == null ? null : grownScan(before, entry);
    Ledger.Use use = ledger.use(name);
    Likeness likeness = scan == null ? null : Likeness.of(scan, use.last(), ledger);
    // The bytes of an earlier look may have been overwritten, so they only ever prolong a wait.
    if (scan == null || likeness == null || !likeness.mayBePart()) {
      scan = new FileScan(source, name, entry.length());
      likeness = Likeness.of(scan, use.last(), ledger);
    }
    var file = new Waiting();
    file.listed = entry;
    file.scan = scan;
    file.inPlace = inPlace.remove(name) || (before != null && before.inPlace);
    FileGeneration start;
    FileGeneration returned = readBeforeAnother(scan, entry, use);
    FileGeneration own = returned != null ? returned : use.last();
    if (calledNew.contains(arrival(name, use))) {
      start = NEW;
    } else if (own != null && mayBeRewritten(own, scan, listing, file)) {
      // More bytes settle nothing, since a longer batch starts alike too.
      file.inPlace |= entry.length() == own.length();
      var doubt = new Likeness(own, false);
      start = ask(question(scan, doubt, use, file.inPlace ? IN_PLACE : GROWN), doubt, use, file);
    } else if (returned != null) {
      start = returned;
    } else if (likeness.provesNew() && mayBeEditOf(use.last(), name, listing)) {
      start = startOfDisplacing(scan, use, file);
    } else {
      start =
          likeness.provesNew() && !mayBeNameless(entry.modifiedMillis(), use)
              ? NEW
              : startOf(scan, entry, likeness, use, file);
    }
    if (NEW.equals(start)
        && asksOfCopies()
        && !calledNew.contains(arrival(name, use))
        && !unjudged.compared) {
      start = startOfCopy(scan, listing, use, before == null ? null : before.question, file);
    }

    if (start == null) {
      waiting.put(name, file);
      if (file.question != null && (before == null || before.question == null)) {
        LOG.warn("{}", sentence(file.question, 1));
      }
    } else {
      waiting.remove(name);
      if (start.equals(use.last())) {
        ledger.resumed(name);
      } else {
        return numbered(name, entry.id(), ReadSoFar.of(start))
            .generation(start.lines(), start.gaveRecords());
      }
    }
    return start;
  }

  /** Counts in a new file's cursor the earlier files of its name that gave records. */
  ReadSoFar numbered(String name, FileId id, ReadSoFar start) throws IOException {
    FileGeneration last = ledger.use(name).last();
    // An attempt that was undone may have counted logs that have been rotated since.
    long counted =
        areLogs() && id.isKnown()
            ? seen.undone(name, id).mapToLong(ReadSoFar::version).max().orElse(0)
            : 0;
    return last == null && counted == 0
        ? start
        : start.with(
            Math.max(
                counted,
                last == null ? 0 : ReadSoFar.of(last).version() + (last.gaveRecords() ? 1 : 0)),
            false);
  }

  /** A slow copy is read once, and not again at each listing. */
  private @Nullable FileScan grownScan(Waiting before, Entry now) {
    if (source.remote
        || before.scan == null
        || before.listed == null
        || before.listed.id().number() != now.id().number()
        || before.listed.length() >= now.length()) {
      return null;
    }
    before.scan.grownTo(now.length());
    return before.scan;
  }

  private @Nullable FileGeneration startOf(
      FileScan scan, Entry entry, Likeness likeness, Ledger.Use use, Waiting file)
      throws IOException {
    FileGeneration extended = likeness.extended();
    FileGeneration last = use.last();
    if (last != null
        && extended != null
        && isSameFile(last, scan, entry)
        && !seen.readSuccessorOf(scan.name, ReadSoFar.of(last))) {
      return last;
    }
    if (!answers.comparesSuccessors()
        || (answers.feed() == Feed.LOGS
            && Objects.requireNonNullElse(ledger.traceOf(scan.name), Trace.FOUND) == Trace.FOUND)) {
      return NEW;
    }
    // Release 0.1.0 took no checksum of what it read, so nothing shows that a file extends that.
    if (answers.replaced() == Replaced.GROWN
        && last != null
        && last.equals(extended)
        && entry.length() > last.length()
        && !likeness.mayBePart()
        && ReadSoFar.of(last).from() == 0
        && !seen.readSuccessorOf(scan.name, ReadSoFar.of(last))) {
      if (presumesGrowth) {
        LOG.warn("{} in {} {}", scan.name, source.folder.url(), READ_ON);
        readOnAt.put(scan.name, System.nanoTime());
      }
      return last;
    }
    if (extended == null && !scan.hasRecords()) {
      file.owesNothing = scan.isBare();
      return null;
    }
    return ask(question(scan, likeness, use, file.inPlace ? IN_PLACE : null), likeness, use, file);
  }

  private boolean mayBeEditOf(@Nullable FileGeneration last, String name, FolderListing listing)
      throws IOException {
    return last != null
        && answers.replaced() == Replaced.ASK
        && answers.comparesSuccessors()
        && ledger.traceOf(name) == Trace.DISPLACED
        // It may have been rotated before the input's files were declared to be logs.
        && !(areLogs()
            && listing.withId(ReadSoFar.of(last).traits().id()).stream()
                .anyMatch(it -> !listing.inputs.containsKey(it)));
  }

  private @Nullable FileGeneration startOfDisplacing(FileScan scan, Ledger.Use use, Waiting file)
      throws IOException {
    if (!scan.hasRecords()) {
      file.owesNothing = scan.isBare();
      return null;
    }
    long lines = Objects.requireNonNull(use.last()).lines();
    long shared = source.isText() ? scan.endOfLines(lines, scan.length()) : scan.length();
    return askOfStart(questionOfStart(scan, shared, use, DISPLACING), scan, file);
  }

  /**
   * Where to start a file that is new to its name. Once it has been listed beside one that it may
   * be a copy of, it asks whatever becomes of that, unless both go on in different ways.
   */
  private @Nullable FileGeneration startOfCopy(
      FileScan scan, FolderListing listing, Ledger.Use use, @Nullable Question asked, Waiting file)
      throws IOException {
    if (!source.remote && !scan.hasRecords() && !scan.isNotText()) {
      file.awaitsRecords = canOnlyBeCopy(use) && scan.isBare();
      file.owesNothing = scan.isBare();
      return null; // So a copy begins.
    }
    boolean stands = asked != null && isAboutACopy(asked) && asked.shared() <= scan.length();
    EqualFiles.Filter mayBeRead = other -> !isSureToAsk(other, scan.name);
    String original;
    long shared = scan.length();
    if (source.remote) {
      original = stands ? null : equalObjects.originalOf(scan.name, listing, source, mayBeRead);
    } else {
      EqualFiles.Original found = equalFiles.originalOf(scan, listing, mayBeRead);
      original = found == null ? null : found.name();
      shared =
          found == null
              ? 0
              : source.isText() ? scan.endOfLines(Long.MAX_VALUE, found.shared()) : found.shared();
    }
    if (original != null
        && mayGoOn(scan, original, listing)
        && answers.repeats().contains(questionOfStart(scan, shared, use, COPY).id())) {
      ledger.dismiss(scan.name, noteOfPause(scan));
    }
    Ledger.Use now = ledger.use(scan.name);
    if (now.dismissed() != null && noteOfPause(scan).equals(now.dismissed())) {
      file.owesNothing = true;
      return null; // It is not opened, so that it is judged again if it grows.
    }
    if (original != null
        && scan.hasRecords()
        && !(stands && shared <= Objects.requireNonNull(asked).shared())) {
      return askOfStart(questionOfStart(scan, shared, use, COPY + original), scan, file);
    }
    long paused = pausedAt(use);
    if (paused > 0 && paused <= scan.length() && !stands) {
      // What it has gained can't be compared, or differs, so the answer does not cover that.
      String id = arrival(scan.name, use) + HexFormat.of().toHexDigits(~Long.hashCode(paused));
      var question =
          new Question(
              scan.name,
              scan.length(),
              paused,
              id,
              "has changed since it was said to be a repeat. A repeat passes over only its first %d bytes"
                  .formatted(paused));
      return askOfStart(question, scan, file);
    }
    return asked != null && stands && (original != null || !hasPartedFrom(asked, listing))
        ? askOfStart(original == null ? widened(asked, scan, use) : asked, scan, file)
        : NEW;
  }

  /** Whether a copy has only the start of its original. */
  private boolean mayGoOn(FileScan scan, String original, FolderListing listing) {
    return !source.remote
        && Objects.requireNonNull(listing.inputs.get(original)).length() > scan.length();
  }

  /** The length at which a file that may be an unfinished copy was said to be a repeat, or 0. */
  private static long pausedAt(Ledger.Use use) {
    return use.dismissed() != null && use.dismissed().startsWith(PAUSED)
        ? Long.parseLong(use.dismissed().substring(use.dismissed().lastIndexOf(' ') + 1))
        : 0;
  }

  private static String noteOfPause(FileScan scan) throws IOException {
    return PAUSED + HexFormat.of().toHexDigits(scan.crc32c()) + " " + scan.length();
  }

  /**
   * A copy may have ended after the last listing that had its original, as when a file is moved.
   */
  private Question widened(Question asked, FileScan scan, Ledger.Use use) throws IOException {
    if (source.remote || scan.length() == asked.length()) {
      return asked;
    }
    String original = asked.reason().substring(COPY.length());
    List<ReadSoFar> readings =
        lastCommit.get().stream()
            .flatMap(it -> Stream.concat(ReadInFolder.deleted(it), ReadInFolder.partitions(it)))
            .filter(it -> RotatedName.logOf(it.name()).equals(original))
            .map(ReadSoFar::of)
            .toList();
    long shared = asked.shared();
    for (ReadSoFar read : readings) {
      if (read.offset() > shared
          && read.offset() <= scan.length()
          && read.from() == 0
          && read.startsFile(source.folder, scan.name)) {
        shared = read.offset();
      }
    }
    return shared == asked.shared() ? asked : questionOfStart(scan, shared, use, asked.reason());
  }

  /** Whether another file will ask of this one before any of it is read. No date shows that. */
  private boolean isSureToAsk(String other, String name) {
    if (planned.contains(name)) {
      return !planned.contains(other) || name.compareTo(other) < 0;
    }
    return name.compareTo(other) < 0 && arriving.contains(other);
  }

  /** Whether a file and the one that it asked about have each gone on with bytes of their own. */
  private boolean hasPartedFrom(Question asked, FolderListing listing) throws IOException {
    String original = asked.reason().substring(COPY.length());
    Entry own = Objects.requireNonNull(listing.inputs.get(asked.file()));
    Entry other = listing.inputs.get(original);
    if (source.remote || other == null || asked.length() > asked.shared()) {
      return false;
    }
    long shared = source.lister.sharedBytes(asked.file(), original);
    return shared >= asked.shared() && shared < Math.min(own.length(), other.length());
  }

  private static Question questionOfStart(
      FileScan scan, long shared, Ledger.Use use, String reason) {
    String id = arrival(scan.name, use) + HexFormat.of().toHexDigits(Long.hashCode(shared));
    return new Question(scan.name, scan.length(), shared, id, reason);
  }

  private @Nullable FileGeneration askOfStart(Question question, FileScan scan, Waiting file)
      throws IOException {
    if (answers.repeats().contains(question.id())) {
      return scan.asRead(question.shared());
    }
    file.question = question;
    return null;
  }

  /** Returns what counts as read if the question has been answered, and otherwise null. */
  private @Nullable FileGeneration ask(
      Question question, Likeness likeness, Ledger.Use use, Waiting file) throws IOException {
    FileGeneration extended = likeness.extended();
    if (!answers.repeats().contains(question.id()) && !question.id().equals(use.dismissed())) {
      file.question = question;
      return null;
    }
    if (extended != null && !likeness.mayBePart()) {
      return extended;
    }
    // More of the earlier file may yet come, so this one is judged again if it grows.
    ledger.dismiss(question.file(), question.id());
    file.owesNothing = true;
    return null;
  }

  /** What was read of this very file under this name, if others have had the name since. */
  private @Nullable FileGeneration readBeforeAnother(FileScan scan, Entry entry, Ledger.Use use)
      throws IOException {
    FileGeneration last = use.last();
    if (last == null || ReadSoFar.of(last).traits().id().equals(entry.id())) {
      return null;
    }
    FileRead own = ledger.readingOf(entry.id().key());
    if (own == null || own.offset() == 0 || !own.name().equals(scan.name)) {
      return null;
    }
    FileGeneration read =
        ReadSoFar.of(own).generation(own.lines(), source.gaveRecords(own.lines()));
    return isSameFile(read, scan, entry) ? read : null;
  }

  /**
   * Whether a file of a declared feed starts with all that was read, and neither its id nor the
   * declaration says which of its records are new.
   */
  private boolean mayBeRewritten(
      FileGeneration read, FileScan scan, FolderListing listing, Waiting file) throws IOException {
    Entry now = Objects.requireNonNull(listing.inputs.get(scan.name));
    FileTraits was = ReadSoFar.of(read).traits();
    if (!answers.alwaysNew() || !read.gaveRecords() || now.length() < read.length()) {
      return false;
    }
    boolean longer = now.length() > was.length();
    boolean touched = was.modifiedMillis() != now.modifiedMillis();
    boolean inDoubt =
        was.id().equals(now.id())
            ? (longer ? answers.feed() == Feed.BATCHES : touched && answers.feed() != Feed.LOGS)
            : longer
                && was.id().isKnown()
                && !source.isAnotherFile(scan.name, was, now, listing.hasMovedSince(was));
    return (inDoubt || file.inPlace || source.hasChangedVolume(was, now))
        && Likeness.startsWith(ReadSoFar.of(read), scan);
  }

  /** Whether it is the very file that was read, which was only away, and may have grown. */
  private boolean isSameFile(FileGeneration last, FileScan scan, Entry entry) throws IOException {
    FileTraits was = ReadSoFar.of(last).traits();
    boolean untouched = was.modifiedMillis() != 0 && was.modifiedMillis() == entry.modifiedMillis();
    // The time is that of the last listing, after which a file may have grown.
    boolean same =
        source.remote
            ? untouched && was.id().equals(entry.version())
            : was.id().equals(entry.id())
                && (untouched || entry.length() > was.length() || answers.feed() == Feed.LOGS);
    return same
        && was.id().isKnown()
        && last.length() <= entry.length()
        && Likeness.startsWith(ReadSoFar.of(last), scan);
  }

  private static Question question(
      FileScan scan, Likeness likeness, Ledger.Use use, @Nullable String inPlace)
      throws IOException {
    FileGeneration extended = likeness.extended();
    boolean part = extended == null || likeness.mayBePart();
    long shared = part ? scan.length() : Objects.requireNonNull(extended).length();
    String reason;
    if (likeness.provesNew()) {
      reason = "is no newer than files whose ids release 0.4.0 forgot, and may be one renamed";
    } else if (inPlace != null) {
      reason = inPlace;
    } else if (part) {
      reason = "may be the start of a longer file of that name that was read";
    } else if (shared == scan.length()) {
      reason = "has just the bytes of an earlier file of that name";
    } else {
      reason = "starts with all the bytes of an earlier file of that name";
    }
    int crc32c = part ? scan.crc32c() : Objects.requireNonNull(extended).crc32c();
    String id =
        arrival(scan.name, use)
            + HexFormat.of().toHexDigits((int) FileId.hash(shared + " " + crc32c));
    return new Question(scan.name, scan.length(), shared, id, reason);
  }

  private static String arrival(String name, Ledger.Use use) {
    return HexFormat.of().toHexDigits(FileId.hash(use.departures() + " " + name), ARRIVAL_DIGITS);
  }

  List<String> uncompared() {
    return waiting.entrySet().stream()
        .filter(it -> !it.getValue().compared && it.getValue().question == null)
        .map(Map.Entry::getKey)
        .toList();
  }

  List<Question> questions() {
    return waiting.values().stream().map(it -> it.question).filter(Objects::nonNull).toList();
  }

  void addNotices(Map<String, String> notices) {
    readOnAt.values().removeIf(at -> System.nanoTime() - at > NAMED_NANOS);
    for (String name : readOnAt.keySet()) {
      notices.put(name, name + " in " + source.folder.url() + " " + READ_ON);
    }
  }

  /** Asks the first question. */
  @Nullable String firstQuestion() {
    List<Question> all = questions();
    return all.isEmpty() ? null : sentence(all.getFirst(), all.size());
  }

  private String sentence(Question first, int count) {
    return "%s in %s %s, so it waits%s. Say with `reprise answer` whether its records are new or a repeat%s"
        .formatted(
            first.file(),
            source.folder.url(),
            first.reason(),
            count == 1 ? "" : ", as do at least " + (count - 1) + " more",
            switch (first.reason()) {
              case IN_PLACE -> "";
              case GROWN ->
                  answers.feed() == Feed.BATCHES
                      ? ". If files are only ever appended to, give the input repeats=rotated"
                      : "";
              case DISPLACING ->
                  ". If such files are always new, add replaced=new to the input's options";
              default ->
                  isAboutACopy(first)
                      ? ". If such files are always new, add copies=new, or for whole batches"
                          + " repeats=new, to the input's options"
                      : ". If such files are always new, add replaced=new, or for whole batches"
                          + " repeats=new, to the input's options. If they are always longer"
                          + " copies, add replaced=grown";
            });
  }
}
