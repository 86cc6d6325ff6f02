package dev.reprise.connect.source;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.connect.ledger.FileEnd;
import dev.reprise.connect.ledger.FileGeneration;
import dev.reprise.connect.ledger.Ledger;
import dev.reprise.connect.ledger.Ledger.Trace;
import dev.reprise.connect.ledger.RotatedName;
import dev.reprise.connect.ledger.Share;
import dev.reprise.connect.ledger.Trail;
import dev.reprise.connect.source.FileAnswers.Feed;
import dev.reprise.connect.source.FileAnswers.Replaced;
import dev.reprise.connect.source.FolderListing.Directory;
import dev.reprise.connect.source.FolderListing.Entry;
import dev.reprise.store.Parallel;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.LedgerSnapshot;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One task's account of a followed folder. It compares each listing with the last, so that a file
 * is judged whether or not its reader gets a turn, and a new name before it is opened.
 *
 * <p>Tasks don't talk, so each keeps account of all the names. Two checks keep a renamed file from
 * being read twice: the task of the new name knows the file by its id, and the task of the old name
 * lists the folder afresh before it lets a barrier pass.
 */
final class FolderWatch {
  /** What may be read again for checksums at one listing, in 1,000 reads, or 2 if remote. */
  private static final int RECOVERY_BYTES = 16 << 20;

  /** An input, and the round in which its name came to be this file's. */
  private record Listed(Entry entry, long since) {}

  final SeenFiles seen;
  final Arrivals arrivals;
  private final FolderSource source;
  private final Predicate<String> owns;
  private final FolderSource.Following means;
  private final boolean newMeansBatches;
  private final FileAnswers answers;
  private final RecentlyDeleted deleted;
  private final OpenLogs held;
  private final RotatedLogs rotated;
  private final NextLogs waiting;
  private final @Nullable LogArchives archives;
  private final @Nullable RenamedBatches renamedBatches;
  private final boolean keepsAccounts;
  private final GrownElsewhere grown;
  private final FormerNames formerNames;
  final Map<String, FollowedFile> open = new TreeMap<>();
  private final List<String> gone = new ArrayList<>();
  private final Queue<FollowedFile> toPatrol = new ConcurrentLinkedQueue<>();
  private final RepeatedWork lister;
  private final RepeatedWork patrol = new RepeatedWork(this::patrol, 0, Duration.ZERO);

  /** Sentences about files that are not read as they stand, by name. */
  private final Map<String, String> notices = new TreeMap<>();

  private volatile @Nullable String notice;
  private volatile @Nullable FolderListing newest;
  private FolderListing listing = new FolderListing(false);

  /** The inodes of the task's files, deleted ones included. */
  private volatile Set<Long> sought = Set.of();

  /** Only the background's thread uses it. */
  private long nextDeepAt = System.nanoTime();

  /**
   * When its last round ended. A listing that another task has begun since will do for the next, if
   * it is recent.
   */
  private long roundEndedAt = System.nanoTime();

  private Map<String, Listed> inputs = new HashMap<>();

  /** Which directory had the folder's name when it last held a file. */
  private @Nullable Directory directory;

  private boolean started;
  private boolean away;
  private boolean hasGrownInPlace;
  private boolean admitted = true;
  private long round;

  /** The rounds of the last few barriers, oldest first. */
  private final Deque<Long> barrierRounds = new ArrayDeque<>();

  /**
   * @param positions those of all the input's tasks, for the files that were planned, begun or made
   *     to wait
   * @param restored the snapshots of all its tasks
   */
  FolderWatch(
      FolderSource source,
      FolderSource.Following means,
      Share share,
      List<FileRead> positions,
      List<TaskSnapshot> restored)
      throws IOException {
    this.source = source;
    this.means = means;
    this.lister = new RepeatedWork(this::listInBackground, 30, source.choices.every());
    this.seen = means.seen();
    this.owns = share::has;
    boolean saysNew = means.answers().feed() == Feed.BATCHES;
    this.newMeansBatches =
        Gate.DECLARED_FEEDS.isOpenAt(means.level())
            && (!saysNew
                || means.answers().replaced() == Replaced.NEW
                || ReadInFolder.takesNewForBatches(restored));
    FileAnswers given = means.answers().atLevel(means.level(), source.remote);
    this.answers = saysNew && !newMeansBatches ? given.with(Feed.EITHER) : given;
    this.keepsAccounts = Gate.ACCOUNTED_FILES.isOpenAt(means.level());
    Ledger ledger = means.ledger();
    ledger.restore(restored, share);
    List<FileRead> left = restored.stream().flatMap(task -> task.deleted().stream()).toList();
    this.deleted = new RecentlyDeleted(owns, left);
    var asked = restored.stream().flatMap(task -> task.questions().stream()).toList();
    Set<String> planned =
        ReadInFolder.isBeforeFirstEpoch(restored)
            ? positions.stream().map(FileRead::name).collect(Collectors.toSet())
            : Set.of();
    Set<String> uncompared =
        restored.stream()
            .flatMap(task -> Stream.ofNullable(task.ledger()))
            .flatMap(it -> it.uncompared().stream())
            .collect(Collectors.toSet());
    this.arrivals =
        new Arrivals(
            source,
            means,
            answers,
            asked,
            deleted.namelessUntil(),
            planned,
            name -> keepsAccounts && !planned.contains(name) && !uncompared.contains(name));
    boolean areLogs = arrivals.areLogs() && Gate.DECLARED_FEEDS.isOpenAt(means.level());
    this.held = new OpenLogs(source);
    this.rotated = new RotatedLogs(source, means, deleted, held, areLogs, gone::add);
    this.waiting = new NextLogs(source, means, rotated);
    boolean hasArchives =
        !source.remote
            && (keepsAccounts ? answers.feed() != Feed.BATCHES : areLogs && isOnlyAppendedTo());
    this.archives = hasArchives ? new LogArchives(source, means, owns, arrivals, restored) : null;
    if (archives != null) {
      source.lister.notesHidden = archives::watches;
    }
    boolean readsCopies = source.remote && !arrivals.asksOfCopies() && !answers.copiesAreNew();
    this.renamedBatches = readsCopies ? new RenamedBatches(source, means) : null;
    if (renamedBatches != null) {
      for (FileRead file : deleted.files().toList()) {
        renamedBatches.restore(file);
      }
    }
    this.grown = new GrownElsewhere(source, ledger, rotated);
    this.formerNames = new FormerNames(source, owns, ledger, this::readOf);
    for (TaskSnapshot task : restored) {
      for (FileRead file : ReadInFolder.deleted(task).toList()) {
        formerNames.restore(file);
        if (task.ledger() == null && owns.test(file.name())) { // Releases up to 0.4.0 kept none.
          arrivals.left(file.name(), ReadSoFar.of(file), file.lines());
          formerNames.left(file);
        }
      }
    }
    Set<String> asking =
        asked.stream().map(LedgerSnapshot.Question::file).collect(Collectors.toSet());
    for (FileRead file : positions) {
      formerNames.restore(file);
      if (asking.contains(file.name())) {
        formerNames.agreeTo(file); // Or a hard link would be read in its place.
      }
      if (RotatedName.is(file.name())) {
        continue;
      }
      FileTraits traits = ReadSoFar.of(file).traits();
      var entry = new Entry(file.offset(), traits.id(), traits.modifiedMillis());
      // An object that was only planned has yet to be compared with the others.
      if (!arrivals.asksOfCopies() || !traits.equals(FileTraits.NONE) || file.offset() > 0) {
        inputs.put(file.name(), new Listed(entry, 0));
      }
      directory =
          traits.directory() == 0
              ? directory
              : new Directory(traits.directory(), traits.directory(), null);
    }
  }

  /** For a task that has moved, and whose fellows go on from these snapshots without a restart. */
  void agreeWith(List<TaskSnapshot> commit) {
    commit.stream().flatMap(ReadInFolder::partitions).forEach(formerNames::agreeTo);
  }

  private @Nullable ReadSoFar readOf(String name) {
    FollowedFile file = open.get(name);
    return file == null ? null : file.read;
  }

  String succeededTooSoon() {
    return FileFate.succeededTooSoon(answers);
  }

  boolean repeatsAreNew() {
    return answers.alwaysNew();
  }

  /**
   * Whether a file that comes with this one's bytes as it goes may be this one, renamed. A declared
   * feed may delete an object as it puts an equal one, but not before its records are committed.
   */
  private boolean suspectsCopiesOf(FollowedFile file) {
    return file.read.offset() > file.offsetAtBarrier || !copiesMayBeBatches();
  }

  private boolean copiesMayBeBatches() {
    return source.remote && answers.isDeclared() && !arrivals.asksOfCopies();
  }

  /** Whether another file that starts with all of the last one is read on without a question. */
  boolean takesLongerForGrowth() {
    return answers.replaced() == Replaced.GROWN;
  }

  /** Whether another file under a name that was read may ask, if the last was accounted for. */
  boolean asksOfSuccessors() {
    return answers.replaced() == Replaced.ASK && answers.comparesSuccessors();
  }

  boolean isOnlyAppendedTo() {
    return answers.feed() == Feed.LOGS;
  }

  /** Whether a file must stay as it was found. An object can't be written to in place. */
  boolean takesWholeBatches() {
    return answers.feed() == Feed.BATCHES && !source.remote;
  }

  /**
   * Whether a file stands for one that a stop has asked for: by its owner's word after a step back,
   * or since the last was spoilt in place.
   */
  boolean isPutBack(String name) {
    return !started
        && ((answers.putBack().contains(name) && seen.owedAfterStepBack(name) != null)
            || (!repeatsAreNew() && seen.sawChanged(name)));
  }

  /** Whether the listing shows each change of an object. Any thread may ask. */
  boolean listsVersions() {
    FolderListing made = means.listings().newest();
    return made != null
        && made.inputs.values().stream().limit(1).allMatch(it -> it.version().isKnown());
  }

  /** An object's version in a listing that begins now. */
  FileId versionNow(String name) throws IOException {
    Entry entry = listAfter(System.nanoTime(), false).inputs.get(name);
    return entry == null ? FileId.UNKNOWN : entry.version();
  }

  FolderListing listing() {
    return listing;
  }

  /** Any thread may ask. */
  @Nullable String notice() {
    return notice;
  }

  /** Whether a file can't be looked at. It is then not deleted, and still holds the watermark. */
  boolean waitsFor(String name) {
    return away || (!listing.unusable.isEmpty() && listing.hides(name));
  }

  Source.Reader open(String name, Cursor from) throws IOException {
    if (RotatedName.is(name)) {
      return rotated.open(name, from);
    }
    var file = new FollowedFile(source, this, name, from);
    file.listedInRound = round;
    open.put(name, file);
    hold(file);
    toPatrol.add(file);
    if (!started) {
      waiting.restore(name);
    }
    FileGeneration before = started || source.remote ? null : means.ledger().use(name).last();
    if (before != null) {
      deleted.replaced(new FileRead(name, before.length(), before.note(), before.lines(), 0));
    }
    if (started && from.offset() == 0) {
      seen.saw(name, file.read);
      file.listed = arrivals.owesNothing(name) ? entry(name) : null;
    } else if (from.offset() == 0) {
      arrivals.restore(file);
    }
    return file;
  }

  /** Judges the newest listing that was made in the background, or else the first. */
  void update() throws IOException {
    lister.rethrow();
    FolderListing made = source.remote ? means.listings().newest() : newest;
    if (!started) {
      judge(listAfter(listing.nanos, false));
    } else if (made != null && made.nanos - listing.nanos > 0) {
      judge(made);
    }
    patrol.rethrow();
  }

  void lookNow() throws IOException {
    judge(listAfter(System.nanoTime(), false));
  }

  /** A listing that began after that time. Each task seeks its own files in a directory. */
  private FolderListing listAfter(long nanos, boolean deep) throws IOException {
    return source.remote
        ? means.listings().after(nanos, source.lister)
        : source.lister.list(deep, sought);
  }

  /** What has happened to the files by now must be known before their positions are committed. */
  void beforeBarrier() throws IOException {
    long cameAt = means.barrierCameAt().getAsLong();
    // Logs may have been rotated to a hidden folder.
    judge(listAfter(cameAt - listing.nanos > 0 ? cameAt : listing.nanos, isOnlyAppendedTo()));
    formerNames.barrier();
    if (archives != null) {
      archives.barrier();
    }
    ToLongFunction<String> alike = RenamedFiles.alike(listing, source.remote);
    for (FollowedFile file : open.values()) {
      if (listing.inputs.containsKey(file.name)) {
        long names = suspectsCopiesOf(file) ? alike.applyAsLong(file.name) : RenamedFiles.ANY_NAME;
        file.read = file.read.with(file.read.traits().withAlike(names));
      }
    }
  }

  /**
   * A copy asks once its own task has listed it beside its original. Until that is sure, the
   * original's task must catch the rename.
   */
  private int barriersToSettle() {
    return arrivals.asksOfCopies() ? FormerNames.BARRIERS_TO_AGREE : 1;
  }

  /** An input that came after this round may be the new name of one that goes. */
  private long settledRound() {
    return barrierRounds.size() < barriersToSettle() ? 0 : barrierRounds.getFirst();
  }

  private void judge(FolderListing made) throws IOException {
    // A listing that a rename overtakes may have neither name, and the new one may be hidden.
    listing = made;
    if (!isAway(made) && ((!started && !source.remote && seeksAnyAtFirst()) || anyHasLeft(made))) {
      seek();
      listing = listAfter(made.nanos, true);
      listing = source.remote ? listing.keeping(made) : listing;
    }
    away = isAway(listing);
    if (away) {
      notice =
          "the input folder %s %s"
              .formatted(
                  source.folder.url(),
                  inputs.isEmpty() ? "is not there" : "has gone; its files wait for it");
      if (!started && seen.expectsAny(owns)) {
        throw new IOException(notice);
      }
    } else {
      List<FileRead> committed =
          started
              ? List.of()
              : Stream.concat(
                      departed(),
                      open.values().stream()
                          .map(it ->
                              new FileRead(
                                  it.name,
                                  it.read.offset(),
                                  it.read.cursor().note(),
                                  it.linesRead,
                                  0)))
                  .toList();
      try {
        compare();
      } catch (IOException e) {
        seen.await(); // So that the failure does not outrun the note of its cause.
        // The archive of a log that is being read on is not what stops the input.
        throw archives == null
                || started
                || open.values().stream().anyMatch(it -> it.leaving != null)
            ? e
            : archives.explain(e, listing, committed.stream());
      }
    }
    if (!started) {
      started = true;
      lister.start();
      patrol.start();
    }
  }

  /**
   * The files that have left their names. A log that is being read on comes first, so that a stop
   * names its partition even if that has read nothing yet.
   */
  private Stream<FileRead> departed() {
    return Stream.concat(rotated.places(), deleted.files());
  }

  private boolean seeksAnyAtFirst() {
    return seen.expectsAny(owns)
        || archives != null
        || deleted.files().anyMatch(it -> open.containsKey(RotatedName.logOf(it.name())));
  }

  private boolean anyHasLeft(FolderListing made) throws IOException {
    for (FollowedFile file : open.values()) {
      if (hasLeft(file, made)
          || (!source.remote && (file.hasSuccessorIn(made) || file.isShorterIn(made)))) {
        return true;
      }
    }
    return rotated.lacksAny(made);
  }

  private static boolean hasLeft(FollowedFile file, FolderListing made) {
    Entry now = made.inputs.get(file.name);
    return now == null
        ? !made.hides(file.name)
        : now.id().isKnown() && file.id().isKnown() && now.id().number() != file.id().number();
  }

  private void seek() {
    sought =
        Stream.of(
                open.values().stream().map(file -> file.read),
                Stream.concat(deleted.files(), grown.files()).map(ReadSoFar::of),
                rotated.readings(),
                seen.expected())
            .flatMap(readings -> readings)
            .map(read -> read.traits().id().number())
            .collect(Collectors.toSet());
  }

  /** Whether the directory is missing, or an empty one is in its place, as under a mount. */
  private boolean isAway(FolderListing made) {
    Directory now = made.directory;
    return !source.remote
        && (now == null
            || (made.inputs.isEmpty()
                && !inputs.isEmpty()
                && directory != null
                && !directory.isSameAs(now)));
  }

  private void compare() throws IOException {
    round++;
    admitted = false;
    directory = listing.inputs.isEmpty() ? directory : listing.directory;
    Map<String, Listed> before = inputs;
    inputs = new HashMap<>();
    List<String> recent = new ArrayList<>();
    long settled = settledRound();
    listing.inputs.forEach((name, entry) -> {
      Listed was = before.get(name);
      boolean same =
          was != null
              && (was.entry.id().number() == entry.id().number()
                  || !was.entry.id().isKnown()
                  || source.remote);
      long since = same ? requireNonNull(was).since : round;
      inputs.put(name, new Listed(entry, since));
      if (since > settled) {
        recent.add(name);
      }
    });
    before.entrySet().stream()
        .filter(it -> it.getValue().entry.length() > 0 && !inputs.containsKey(it.getKey()))
        .sorted(Comparator.comparingLong(it -> it.getValue().entry.modifiedMillis()))
        .forEach(it -> deleted.left(it.getKey()));
    long now = System.currentTimeMillis();

    rotated.judge(listing);
    for (FollowedFile file : List.copyOf(open.values())) {
      if (hasMoreToLeave(file, recent) || handOverIfRotated(file, now)) {
        continue;
      }
      noteIfMovedWhileEmpty(file, now);
      if (!waitsFor(file.name) && (hasLeftItsNameFree(file) || !stays(file, recent))) {
        boolean inPlace = file.showsOverwritingIn(listing) || file.isTouchedBatchIn(listing);
        noteIfItWentUnwatched(file);
        retire(file, now);

        if (renamedBatches != null && file.gaveRecords()) {
          renamedBatches.left(file.name, file.read, listing);
        }
        if (inPlace) {
          arrivals.cameInPlace(file.name);
        }
      } else if (file.leaving != null && !waitsFor(file.name)) {
        file.closeRemains(); // Another file carries it on.
        waiting.forget(file.name);
      }
    }
    Set<FileId> followed = open.values().stream().map(FollowedFile::id).collect(Collectors.toSet());
    held.keepOnly(id -> followed.contains(id) || rotated.mayNeed(id));
    open.values().forEach(this::hold);
    Map<String, FollowedFile> named = new TreeMap<>(open);
    named.values().removeIf(it -> it.leaving != null);

    if (!started) {
      rotated.adoptUndone(owns, listing);
      new OwedFiles(
              source,
              listing,
              named,
              name ->
                  gone.contains(name)
                      || arrivals.questionOf(name) != null
                      || (open.containsKey(name) && !named.containsKey(name)))
          .check(seen, owns, answers, copiesMayBeBatches());
    }
    if (archives != null) {
      archives.check(listing, departed(), named.size() < open.size() || rotated.readsRemains());
    }
    if (round == 1) {
      formerNames.recall(listing);
    }
    formerNames.learn(listing);
    for (FollowedFile file : round == 1 ? List.copyOf(open.values()) : List.<FollowedFile>of()) {
      // It may have been opened at a barrier, by a task that had never listed its former name.
      if (file.read.offset() == 0
          && file.leaving == null
          && file.listed != null
          && formerNames.check(file.name, file.listed, listing) != null) {
        retire(file, now);
      }
    }
    deleted.listed(listing, name -> !before.containsKey(name));
  }

  private void hold(FollowedFile file) {
    if (!source.remote && answers.feed() != Feed.BATCHES && file.leaving == null) {
      held.hold(file.name, file.id());
    }
  }

  /** Whether it has left the folder, and is still to be read from its descriptor or its archive. */
  private boolean hasMoreToLeave(FollowedFile file, List<String> recent) throws IOException {
    if (file.leaving == null && hasVanished(file) && !source.lost.contains(file.name)) {
      findRemains(file, recent);
    }
    if (file.leaving == null) {
      return false;
    }
    if (!waitsFor(file.name)) {
      file.leaving.nameWasFree |= !listing.inputs.containsKey(file.name);
      waiting.watch(file, listing);
    }
    return !file.leaving.isRead;
  }

  private boolean hasVanished(FollowedFile file) throws IOException {
    if (source.remote
        || !file.id().isKnown()
        || !listing.withId(file.id()).isEmpty()
        || waitsFor(file.name)
        || !source.lister.isInput(file.name)) {
      return false;
    }
    // The next file may have been given its inode, unless that was still open.
    FileTraits was = file.read.traits();
    return hasLeft(file, listing)
        || (held.of(file.id()) == null
            && source.isAnotherFile(file.name, was, entry(file.name), listing.hasMovedSince(was)));
  }

  /** Only a log may go with lines that have been seen. Any other file must wait for its commit. */
  private void findRemains(FollowedFile file, List<String> recent) throws IOException {
    Remains rest = held.of(file.id());
    if (!(isOnlyAppendedTo() || file.read.all()) || arrivals.keepsUnread(file.name)) {
      return;
    } else if (rest == null && archives != null && rotated.areDeclared() && file.gaveRecords()) {
      rest = archives.restOf(file.name, file.read, listing);
    }
    try {
      if (rest != null) {
        leaveIfNeeded(file, rest, recent);
      }
    } finally {
      if (rest != null && file.leaving == null && held.of(file.id()) == null) {
        rest.close();
      }
    }
  }

  private void leaveIfNeeded(FollowedFile file, Remains rest, List<String> recent)
      throws IOException {
    long length = rest.lengthIfBeyond(file.read);
    if (length == 0 || fateOf(file, recent).wasRenamed() || isCarriedOn(file, rest, length)) {
      return;
    } else if (arrivals.statusOf(file.name) != null) {
      file.owe(); // Nothing can judge whether its first records are new.
      return;
    }
    for (ReadSoFar undone : seen.expectedOf(file.name::equals).getOrDefault(file.name, List.of())) {
      if (undone.traits().id().equals(file.id()) && undone.offset() <= length) {
        seen.excuse(file.name, undone);
      }
    }
    file.leave(rest, length);
  }

  /** Whether the file that has its name has all its bytes, as after a move to another disk. */
  private boolean isCarriedOn(FollowedFile file, Remains rest, long length) throws IOException {
    return listing.inputs.containsKey(file.name)
        && !(repeatsAreNew() && file.hasSuccessorIn(listing))
        && rest.startFile(source.folder, file.name, length);
  }

  private static boolean hasLeftItsNameFree(FollowedFile file) {
    return file.leaving != null && file.leaving.nameWasFree && file.read.all();
  }

  private void noteIfItWentUnwatched(FollowedFile file) throws IOException {
    if (archives != null
        && !started
        && source.lost.isEmpty()
        && keepsAccounts
        && isOnlyAppendedTo()
        && file.gaveRecords()
        && file.leaving == null
        && hasVanished(file)
        && held.of(file.id()) == null) {
      archives.wentUnwatched(file.name, file.read);
    }
  }

  private boolean handOverIfRotated(FollowedFile file, long nowMillis) throws IOException {
    String path =
        hasLeft(file, listing) && !isHeldBack(file)
            ? rotated.pathOf(file.name, file.read, listing)
            : null;
    if (path != null) {
      retire(file, nowMillis);
      if (keepsAccounts && file.gaveRecords()) {
        arrivals.traced(file.name, Trace.FOUND);
      }
      rotated.adopt(new FileRead(file.name, 0, file.read.cursor().note(), 0, 0), path, listing);
    }
    return path != null;
  }

  /** Whether it has records that may be, or were said to be, repeats. */
  private boolean isHeldBack(FollowedFile file) {
    return arrivals.keepsUnread(file.name) && file.read.traits().length() > 0;
  }

  /** A log that is rotated with no lines may still get some. */
  private void noteIfMovedWhileEmpty(FollowedFile file, long nowMillis) {
    if (file.read.offset() == 0
        && !isHeldBack(file)
        && hasLeft(file, listing)
        && listing.withInodeOf(file.id()).stream().anyMatch(listing.passedOver::containsKey)) {
      formerNames.left(new FileRead(file.name, 0, file.read.cursor().note(), 0, nowMillis));
    }
  }

  private void retire(FollowedFile file, long nowMillis) throws IOException {
    boolean nameWasFree = hasLeftItsNameFree(file);
    file.gone = true;
    file.closeRemains();
    waiting.forget(file.name);
    open.remove(file.name);
    gone.add(file.name);
    seen.gone(file.name);
    ReadSoFar read = file.read;
    arrivals.left(file.name, read, file.linesRead);
    if (keepsAccounts && file.gaveRecords()) {
      boolean displaced =
          listing.inputs.containsKey(file.name)
              && !nameWasFree
              && !source.remote
              && !source.lost.contains(file.name)
              && !seen.readSuccessorOf(file.name, read);
      arrivals.traced(file.name, displaced ? Trace.DISPLACED : Trace.DELETED);
    }
    if (read.offset() > 0) {
      String brief = read.with(read.traits().with(Trail.NONE)).cursor().note();
      var left = new FileRead(file.name, read.offset(), brief, file.linesRead, nowMillis);
      deleted.add(left);
      formerNames.left(left);
    }
    source.holdUps.remove(file.name);
    source.ended(file.name);
  }

  private boolean stays(FollowedFile file, List<String> recent) throws IOException {
    Entry now = listing.inputs.get(file.name);
    boolean rewritten = file.isRewrittenBatchIn(listing);
    if (rewritten && file.hasGivenItsBatch()) {
      return false;
    }
    if (now == null || !now.equals(file.listed) || rewritten) {
      if (!fateOf(file, recent).stays(seen, arrivals.questionOf(file.name))) {
        return false;
      }
      hasGrownInPlace |=
          answers.feed() == Feed.EITHER
              && !source.remote
              && file.gaveRecords()
              && requireNonNull(now).length() > file.read.traits().length();
      file.listed = now;
      FileId version = requireNonNull(now).version().isKnown() ? now.version() : file.id();
      FileTraits was = file.read.traits();
      Entry batch =
          rewritten && file.holdsBatch()
              ? now.asItWas(was)
              : arrivals.keepsUnread(file.name) ? now : firstFound(file.name, now, was.length());
      file.read = described(file.read, batch, source.remote ? version : now.id());
    }
    file.listedInRound = round;
    return true;
  }

  private FileFate fateOf(FollowedFile file, List<String> recent) {
    // Whoever renames by copying has both names for a moment.
    long after =
        source.remote || arrivals.asksOfCopies()
            ? Math.min(file.listedInRound, settledRound())
            : file.listedInRound;
    Predicate<String> cameSince = other -> requireNonNull(inputs.get(other)).since > after;
    return new FileFate(file, listing, suspectsCopiesOf(file) ? recent : List.of(), cameSince);
  }

  /**
   * A batch as it was when it first had more than so many bytes, if the attempt that found it so
   * has been undone.
   */
  private Entry firstFound(String name, Entry now, long beyond) {
    return seen.undone(name, now.id())
        .map(ReadSoFar::traits)
        .filter(it -> takesWholeBatches() && it.length() > beyond && it.length() <= now.length())
        .min(Comparator.comparingLong(FileTraits::length))
        .map(now::asItWas)
        .orElse(now);
  }

  private ReadSoFar described(ReadSoFar read, Entry entry, FileId id) {
    long folder = directory == null ? 0 : directory.noteAt(means.level());
    FileTraits was = read.traits();
    return read.with(
        new FileTraits(
            id,
            entry.modifiedMillis(),
            folder,
            source.volumeOf(entry),
            entry.length(),
            was.alike(),
            was.end(),
            was.starts(),
            was.trail()));
  }

  /** Notes how the unread files end, since they may be replaced before their turn comes. */
  void noteEnds() throws IOException {
    List<FollowedFile> files =
        open.values().stream()
            .filter(it -> it.needsEnd() && it.leaving == null)
            .filter(it ->
                listing.inputs.containsKey(it.name) && entry(it.name).length() > it.read.offset())
            .toList();
    var ends =
        Parallel.map(
                Thread::startVirtualThread,
                files,
                it -> FileEnd.of(source.folder, it.name, entry(it.name).length()))
            .iterator();
    for (FollowedFile file : files) {
      file.read = file.read.with(file.read.traits().with(ends.next()));
      if (file.read.offset() == 0) {
        seen.saw(file.name, file.read);
      }
    }
  }

  /** The task's files that have gone since the last call. */
  Set<String> takeGone() {
    Set<String> names = Set.copyOf(gone);
    gone.clear();
    return names;
  }

  /**
   * The task's new files, each with the place at which the caller must now open it. One that is
   * open already has waited, and has now been moved on to that place.
   */
  List<FileRead> admit() throws IOException {
    List<FileRead> found = new ArrayList<>();
    if (admitted || away) {
      return found;
    }
    admitted = true;
    recoverChecksums();
    notices.clear();
    notices.putAll(listing.unusable);
    for (String name : arrivals.names()) {
      FollowedFile file = open.get(name);
      if (file != null && !waitsFor(name) && !arrivals.wasJudgedAs(name, entry(name))) {
        judgeAgain(file, found);
      }
    }
    List<String> names =
        listing.inputs.keySet().stream()
            .filter(it -> !open.containsKey(it) && owns.test(it))
            .toList();
    var ids =
        (source.remote
                ? Parallel.map(Thread::startVirtualThread, names, this::objectId)
                : names.stream().map(it -> entry(it).id()).toList())
            .iterator();
    arrivals.arriving = Set.copyOf(names);
    for (String name : names) {
      try {
        admit(name, entry(name), ids.next(), found);
      } catch (NoSuchFileException _) {
        arrivals.drop(name); // It has gone since it was listed.
      }
    }

    arrivals.arriving = Set.of();
    arrivals.addNotices(notices);
    if (renamedBatches != null) {
      renamedBatches.addNotices(listing, notices);
    }
    seek();
    source.forgetLost(); // All that was missing has been judged by now.
    formerNames.settle(listing);
    grown.look(listing, deleted.files());
    found.addAll(rotated.takeBegun());
    grown.addNotices(listing, notices);
    if (hasGrownInPlace && keepsAccounts) {
      notices.put(
          "",
          "the input %s has had repeats=new since release 0.6.0, so a file that grew in place was read on, though it may have been overwritten with a longer batch. Give it repeats=rotated if its files are logs, or add replaced=new if they are batches"
              .formatted(source.folder.url()));
    }
    List<String> all = new ArrayList<>(notices.values());
    Stream.ofNullable(arrivals.firstQuestion()).forEach(all::addFirst);
    Optional.ofNullable(archives).flatMap(LogArchives::notice).ifPresent(all::add);
    notice =
        all.isEmpty()
            ? null
            : all.getFirst()
                + (all.size() == 1 ? "" : " (and %d more to come)".formatted(all.size() - 1));
    return found;
  }

  /** Spares the first records of a file that came empty the wait for a listing. */
  void judgeIfWritten(FollowedFile file) throws IOException {
    try {
      if (source.lister.length(file.name) == file.read.traits().length()) {
        return;
      }
    } catch (NoSuchFileException _) {
      return;
    }
    lookNow();
    if (!file.gone && !waitsFor(file.name)) {
      judgeAgain(file, new ArrayList<>());
    }
  }

  /** Judges a file that waits and has changed, or that this attempt has yet to judge. */
  private void judgeAgain(FollowedFile file, List<FileRead> found) throws IOException {
    String name = file.name;
    try {
      if (file.isReplaced()) {
        if (!arrivals.owesNothing(name)) {
          seen.await();
          throw FileFate.replaced(source, name);
        }
        file.forgetEnd();
        arrivals.left(name, file.read, 0);
      }
      FileGeneration from = arrivals.judge(name, listing);
      if (from == null) {
        file.read = file.read.withAll(arrivals.owesNothing(name));
        return;
      }
      deleted.taken(name, from.length() > 0);
      if (from.length() > 0) {
        FileRead start = startAt(name, from, entry(name), file.id());
        file.read = ReadSoFar.of(start);
        found.add(start);
      }
    } catch (NoSuchFileException _) {
      // It has gone since it was listed, which the next listing will show.
    }
  }

  /** Spends a little of each listing's turn on the files that lack checksums, shortest first. */
  private void recoverChecksums() {
    List<FollowedFile> files =
        open.values().stream()
            .filter(it -> it.lacksChecksums() && !waitsFor(it.name))
            .sorted(Comparator.comparingLong(it -> it.read.offset()))
            .toList();
    int leastCost = RECOVERY_BYTES / (source.remote ? 2 : 1_000);
    int left = RECOVERY_BYTES;
    for (FollowedFile file : files) {
      for (int got = 1; got > 0 && left > 0 && file.lacksChecksums(); ) {
        got = file.recoverChecksums();
        left -= Math.max(got, leastCost);
      }
    }
  }

  private Entry entry(String name) {
    return requireNonNull(listing.inputs.get(name));
  }

  private FileId objectId(String name) throws IOException {
    try {
      return source.objectId(name, entry(name));
    } catch (NoSuchFileException _) {
      return FileId.UNKNOWN; // The next listing finds it missing.
    }
  }

  private void admit(String name, Entry entry, FileId id, List<FileRead> found) throws IOException {
    String twin = formerNames.check(name, entry, listing);
    if (twin != null) {
      notices.put(
          name,
          "%s in %s is another name of %s, so it is not read. Remove it, or make it a copy"
              .formatted(name, source.folder.url(), twin));
      return;
    }
    FileGeneration from = arrivals.judge(name, listing);
    if (from == null) {
      ReadSoFar unread =
          described(arrivals.numbered(name, entry.id(), ReadSoFar.of(Cursor.START)), entry, id);
      found.add(
          new FileRead(name, 0, unread.withAll(arrivals.owesNothing(name)).cursor().note(), 0, 0));
    } else {
      deleted.taken(name, from.length() > 0);
      found.add(startAt(name, from, entry, id));
    }
  }

  private FileRead startAt(String name, FileGeneration from, Entry entry, FileId id) {
    ReadSoFar read =
        described(ReadSoFar.of(from), firstFound(name, entry, from.length()), id)
            .withAll(entry.length() == from.length());
    if (from.length() > 0 && !read.all()) {
      seen.saw(name, read);
    }
    return new FileRead(name, from.length(), read.cursor().note(), from.lines(), 0);
  }

  /** Ends an epoch, and returns the deleted files that its snapshot is to name. */
  List<FileRead> save() {
    barrierRounds.addLast(round);
    if (barrierRounds.size() > barriersToSettle()) {
      barrierRounds.removeFirst();
    }
    open.values().forEach(it -> it.offsetAtBarrier = it.read.offset());
    rotated.save();
    return deleted.save();
  }

  CompletableFuture<LedgerSnapshot> snapshotLedger(long epoch) {
    return means
        .ledger()
        .snapshot(
            epoch,
            arrivals.questions(),
            newMeansBatches,
            keepsAccounts ? arrivals.uncompared() : List.of(),
            keepsAccounts && archives != null ? archives.accountedScope : null);
  }

  private void listInBackground() throws IOException {
    long start = System.nanoTime();
    boolean deep = start - nextDeepAt >= 0;
    long lately = start - RepeatedWork.LONGEST_PAUSE_NANOS;
    newest = listAfter(roundEndedAt - lately > 0 ? roundEndedAt : lately, deep);
    roundEndedAt = System.nanoTime();
    nextDeepAt = deep ? start + (System.nanoTime() - start) * 30 : nextDeepAt;
  }

  /** Checks the file that has gone longest without. */
  private void patrol() throws IOException {
    toPatrol.removeIf(file -> file.gone);
    FollowedFile file = toPatrol.poll();
    if (file != null && file.patrol()) {
      toPatrol.add(file);
    }
  }

  void close() {
    lister.stop();
    patrol.stop();
    open.values().forEach(FollowedFile::closeRemains);
    held.close();
  }
}
