package dev.reprise.store.manifest;

import dev.reprise.store.BackgroundRead;
import dev.reprise.store.Damaged;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A pipeline's log of numbered, immutable changes. Calls block, and it holds no state of its own.
 *
 * <pre>
 * manifest/changes/N         a {@link Change}, written with create-if-absent
 * manifest/marks/summary-N   the {@link History} up to change N
 * manifest/marks/boundary-N  empty: changes up to N may have been deleted
 * </pre>
 *
 * <p>Deleting a change frees its number, so a stalled leader could create it again and believe that
 * it had committed. The boundary is therefore raised before anything is deleted, and is checked
 * after changes are read, and after one is created unless {@link ManifestWriter} has other proof. A
 * listing that overlaps a later trim may show no boundary at all, so that is believed only while
 * the first changes are there. A trim deletes change 1 before any other, and can always do so,
 * because no epoch commits in it.
 */
public final class Manifest {
  /** The history after an append, which holds the entries only if they were {@code written}. */
  public record Appended(History history, boolean written) {}

  /** The newest summary and boundary, or 0. */
  private record Marks(long summary, long boundary, List<String> names) {}

  /** The head of a summary that leaves the runs to its last epoch's commit. */
  private record BareSummary(History history, List<RunsOutline> tasks) {}

  private static final String SUMMARY = "summary-";
  private static final String BOUNDARY = "boundary-";

  /** A stray object with a high number is then found out before it costs memory. */
  private static final int CHANGES_AT_ONCE = 4096;

  /** The changes whose numbers have one digit. */
  private static final int FIRST_CHANGES = 9;

  private static final int LISTINGS = 3;
  private static final int COMMITS_AT_ONCE = 8;

  /** Most changes fit in this, and so does the head of most that have sections. */
  private static final int START_BYTES = 16 << 10;

  private final Store store;
  private final String pipeline;
  private final Executor executor;
  private final FeatureLevel level;
  private final String changes;
  private final String marks;
  private final boolean byTask;

  public Manifest(Store store, String pipeline) {
    this(store, pipeline, Thread::startVirtualThread);
  }

  /** {@code executor} runs the reads and deletes that can overlap. */
  public Manifest(Store store, String pipeline, Executor executor) {
    this(store, pipeline, executor, new FeatureLevel(FeatureLevel.Supported.BY_THIS_RELEASE));
  }

  /** It writes at {@code level}, which rises to that of anything that it reads. */
  public Manifest(Store store, String pipeline, Executor executor, FeatureLevel level) {
    this(store, pipeline, executor, level, false);
  }

  private Manifest(
      Store store, String pipeline, Executor executor, FeatureLevel level, boolean byTask) {
    this.byTask = byTask;
    this.level = level;
    this.store = store;
    this.pipeline = pipeline;
    this.executor = executor;
    changes = Layout.pipeline(pipeline) + "manifest/changes/";
    marks = Layout.pipeline(pipeline) + "manifest/marks/";
  }

  /**
   * The same, for a reader of few tasks. If there are many runs, a task's are read only when they
   * are looked at, which then blocks and may throw {@link UncheckedIOException}.
   */
  public Manifest byTask() {
    return new Manifest(store, pipeline, executor, level, true);
  }

  /** The names in use, in order. One whose submission was never completed reads as absent. */
  public static List<String> pipelines(Store store) throws IOException {
    return store.folders(Layout.PIPELINES);
  }

  /** Reads the newest summary and the changes since. */
  public History read() throws IOException {
    return refresh(History.EMPTY);
  }

  /**
   * Reads only what has been added since {@code known}. If the store has been put back to before
   * that, the result has an earlier change.
   */
  public History refresh(History known) throws IOException {
    Marks before = marks();
    while (true) {
      boolean summarised =
          known.change() < before.boundary() || (known.change() == 0 && before.summary() > 0);
      long from = summarised ? before.summary() : known.change();
      History base;
      List<Change> tail;
      try {
        base = summarised ? summary(from) : known;
        tail = changesAfter(from);
      } catch (NoSuchFileException missing) {
        before = marksSince(before, missing.getMessage());
        continue;
      }
      if ((tail.isEmpty() ? marks().boundary() : boundary(from)) > from) {
        before = marksSince(before, "its summary");
        continue;
      }
      if (tail.isEmpty() && !summarised && !holds(known)) {
        return read();
      }
      History history = named(fold(base, tail));
      try {
        return byTask || !summarised ? history : withRunsRead(history);
      } catch (NoSuchFileException missing) {
        // A later change may have let a trim take the commits that list them.
        before =
            hasChange(history.change() + 1) ? marks() : marksSince(before, missing.getMessage());
      }
    }
  }

  private History summary(long number) throws IOException {
    String name = marks + SUMMARY + Layout.number(number);
    byte[] bytes = store.read(name);
    if (!SectionedJson.isIn(bytes)) {
      return level.open(name, bytes, History.class);
    }
    BareSummary bare = SectionedJson.open(store, name, bytes, level).head(BareSummary.class);
    Epoch last = bare.history.epoch(bare.history.lastEpoch()).orElse(null);
    if (last == null || bare.tasks.size() != bare.history.snapshots().size()) {
      throw new Damaged(name + " is damaged: it does not say where its runs are");
    }
    // Later commits mostly list their own runs, and those of this one may be gone by then.
    var committed = new AtomicReference<@Nullable List<TaskSnapshot>>();
    List<TaskSnapshot> snapshots = new ArrayList<>();
    for (TaskSnapshot task : bare.history.snapshots()) {
      int index = snapshots.size();
      BackgroundRead.Read<List<Run>> runs =
          () -> {
            List<TaskSnapshot> all = committed.get();
            all = all == null ? snapshots(last) : all;
            committed.set(all);
            return all.get(index).runs();
          };
      snapshots.add(task.withRuns(new UnreadRuns(bare.tasks.get(index), runs)));
    }
    return new HistoryFold(bare.history).withSnapshots(List.copyOf(snapshots));
  }

  private static History withRunsRead(History history) throws IOException {
    List<TaskSnapshot> snapshots = new ArrayList<>();
    for (TaskSnapshot task : history.snapshots()) {
      snapshots.add(task.withRuns(UnreadRuns.read(task.runs())));
    }
    return new HistoryFold(history).withSnapshots(List.copyOf(snapshots));
  }

  /**
   * An epoch's closing snapshots, which are the next epoch's starting ones.
   *
   * @throws NoSuchFileException if they have been collected
   */
  public List<TaskSnapshot> snapshots(Epoch epoch) throws IOException {
    List<TaskSnapshot> whole = List.of();
    long wholeOf = -1;
    for (List<Entry> change :
        Parallel.map(executor, changesOfRuns(epoch).boxed().toList(), this::entriesIfKept)) {
      for (Entry entry : change) {
        if (entry instanceof Entry.EpochCommitted committed) {
          if (committed.keptRuns() != null && committed.epoch() != wholeOf + 1) {
            throw gone(epoch);
          }
          wholeOf = committed.epoch();
          whole = snapshotsAfter(committed, whole);
          if (committed.epoch() == epoch.number() && committed.attempt() == epoch.attempt()) {
            return whole;
          }
        }
      }
    }
    throw gone(epoch);
  }

  /**
   * What has left the snapshots between the first of some consecutive epochs and the last. It reads
   * each commit once, and lists of runs only for those that don't say.
   *
   * @throws NoSuchFileException if any has been collected
   */
  public Set<String> departures(List<Epoch> consecutive) throws IOException {
    Set<String> found = new HashSet<>();
    List<TaskSnapshot> before = null;
    int at = 0;
    for (List<Epoch> some :
        consecutive.stream().skip(1).gather(Gatherers.windowFixed(COMMITS_AT_ONCE)).toList()) {
      for (ChangeFormat.Opened opened :
          Parallel.map(executor, some, it -> open(it.commitChange(), true))) {
        Epoch previous = consecutive.get(at++);
        Entry.EpochCommitted commit = commitOf(consecutive.get(at), opened.change());
        DepartedRuns more;
        if (opened.departures() != null) {
          more = opened.departures().read();
          before = null;
        } else {
          before = before == null ? snapshots(previous) : before;
          List<TaskSnapshot> after = snapshotsAfter(commit, before);
          more = Turnover.between(before, after).departures();
          before = after;
        }
        found.addAll(more.names());
      }
    }
    return found;
  }

  private Entry.EpochCommitted commitOf(Epoch epoch, Change change) throws NoSuchFileException {
    return ChangeFormat.commitsIn(change).stream()
        .filter(it -> it.epoch() == epoch.number() && it.attempt() == epoch.attempt())
        .findFirst()
        .orElseThrow(() -> gone(epoch));
  }

  private List<TaskSnapshot> snapshotsAfter(Entry.EpochCommitted commit, List<TaskSnapshot> before)
      throws Damaged {
    try {
      return commit.snapshotsAfter(before);
    } catch (IllegalStateException e) {
      throw damaged(e);
    }
  }

  /** A change between two commits may have been trimmed before the second was written. */
  private List<Entry> entriesIfKept(long change) throws IOException {
    try {
      return change(change).entries();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  private static LongStream changesOfRuns(Epoch epoch) {
    return LongStream.rangeClosed(
        epoch.commitChange() - epoch.earlierChanges(), epoch.commitChange());
  }

  /**
   * The snapshots that an epoch started from, perhaps at another parallelism; none for the first.
   *
   * @throws NoSuchFileException if they have been collected
   */
  public List<TaskSnapshot> startingSnapshots(History history, Epoch epoch) throws IOException {
    return epoch.number() == 1
        ? List.of()
        : snapshots(history.epoch(epoch.number() - 1).orElseThrow(() -> gone(epoch)));
  }

  /**
   * A listed epoch's logs.
   *
   * @throws NoSuchFileException if it is not listed, or has been collected since
   */
  public Entry.CaptureListed capture(Epoch epoch) throws IOException {
    for (Entry entry : entries(epoch.listChange(), epoch)) {
      if (entry instanceof Entry.CaptureListed listed
          && listed.epoch() == epoch.number()
          && listed.attempt() == epoch.attempt()) {
        return listed;
      }
    }
    throw gone(epoch);
  }

  /**
   * Adds a change right after {@code base}, unless another has got there first. If this throws, the
   * change may still land: append after the same base again, and the result will show it.
   *
   * @throws IllegalStateException if {@code base} shows that the fence or the entries are stale
   */
  public Appended append(History base, Fence fence, long nowMillis, List<Entry> entries)
      throws IOException {
    return new ManifestWriter(this, fence).append(base, nowMillis, entries);
  }

  /** The change that would follow {@code base}. */
  ChangeFormat.Sealed changeAfter(History base, Fence fence, long nowMillis, List<Entry> entries) {
    return ChangeFormat.after(
        base, new Change(base.change() + 1, fence, nowMillis, entries), level);
  }

  /**
   * Returns the first line of the change, which has its checksum, or null if its number is taken.
   */
  byte @Nullable [] create(ChangeFormat.Sealed sealed) throws IOException {
    return store.create(changeName(sealed.change().number()), sealed.bytes())
        ? Arrays.copyOf(sealed.bytes(), VersionedJson.HEADER_BYTES)
        : null;
  }

  /** Whether the change of that number is there, and has this first line. */
  boolean stillHas(long number, byte[] header) throws IOException {
    var found = ByteBuffer.allocate(header.length);
    try {
      store.read(changeName(number), 0, found);
    } catch (NoSuchFileException _) {
      return false;
    }
    return Arrays.equals(found.array(), header);
  }

  void deleteChange(long number) throws IOException {
    store.delete(changeName(number));
  }

  /** What the manifest holds in place of a change after {@code base} that does not count. */
  Appended lost(History base, boolean created) throws IOException {
    long number = base.change() + 1;
    History latest = refresh(base);
    // It may have re-created a trimmed change, and a pipeline at rest is trimmed no more.
    if (created && changesKept(latest).noneMatch(kept -> kept == number)) {
      deleteChange(number);
    }
    return new Appended(latest, false);
  }

  /** Throws if the store has been put back to before this history, which may then harm it. */
  public void checkHolds(History history) throws IOException {
    if (!holds(history)) {
      throw new IOException(
          "the manifest of %s has lost change %d, as when a store is restored from a backup"
              .formatted(pipeline, history.change()));
    }
  }

  /**
   * Returns objects that have just been listed, to be deleted by that history. It throws if the
   * pipeline has been forgotten, since they may then be those of another with its name.
   */
  public List<Store.Listed> ownOf(History history, List<Store.Listed> listed) throws IOException {
    if (history.ended() && !listed.isEmpty()) {
      History now = refresh(history);
      if (!now.ended() || now.endMillis() != history.endMillis()) {
        throw new IOException("the name " + pipeline + " has been freed for another pipeline");
      }
    }
    return listed;
  }

  /** A boundary that a listing missed is soon seen, as it is raised before any change goes. */
  boolean holds(History history) throws IOException {
    long last = history.change();
    if (last == 0 || hasChange(last)) {
      return true;
    }
    for (int tries = 0; tries < LISTINGS; tries++) {
      if (marks().boundary() >= last) {
        return true;
      }
    }
    return false;
  }

  /** On S3, reading a byte costs a twelfth of a listing. */
  private boolean hasChange(long number) throws IOException {
    try {
      store.read(changeName(number), 0, ByteBuffer.allocate(1));
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Its leader and its sweeps would act on another pipeline's objects. */
  private History named(History history) throws Damaged {
    String own = history.versions().isEmpty() ? pipeline : history.version().submission().name();
    if (!own.equals(pipeline)) {
      throw new Damaged(
          "%s holds the manifest of %s. A pipeline's folder can't be renamed or copied within a store, so move it back or out of the store"
              .formatted(Layout.pipeline(pipeline), own));
    }
    return history;
  }

  /** Stores {@code history}, so that readers need only the changes after it. */
  public void summarise(History history) throws IOException {
    checkHolds(history);
    store.put(marks + SUMMARY + Layout.number(history.change()), ByteBuffer.wrap(sealed(history)));
  }

  /**
   * Once a commit has had sections, all that follow give their runs' sizes for as long as those are
   * many. So whoever folds them needs no runs of the summary's that the last epoch lacks.
   */
  private byte[] sealed(History history) throws IOException {
    List<TaskSnapshot> snapshots = history.snapshots();
    if (!Gate.SECTIONS.isOpenAt(level.get())
        || !ChangeFormat.hasManyRuns(snapshots)
        || open(history.epochs().getLast().commitChange(), true).departures() == null) {
      return level.seal(history);
    }
    History bare =
        new HistoryFold(history)
            .withSnapshots(snapshots.stream().map(it -> it.withRuns(List.of())).toList());
    List<RunsOutline> tasks = snapshots.stream().map(it -> RunsOutline.of(it.runs())).toList();
    return new SectionedJson.Builder().seal(new BareSummary(bare, tasks), level);
  }

  /** Deletes the summaries before this one, if it is stored. Readers take only the newest. */
  public void dropSummariesBefore(long summary) throws IOException {
    List<String> names = marks().names();
    if (names.contains(marks + SUMMARY + Layout.number(summary))) {
      delete(names.stream().filter(it -> it.startsWith(marks + SUMMARY) && numberOf(it) < summary));
    }
  }

  /**
   * Deletes the summaries before {@code summary}, and the changes up to it that {@code latest} does
   * not refer to. That summary or a later one must be stored.
   */
  public void trim(long summary, History latest) throws IOException {
    store.put(marks + BOUNDARY + Layout.number(summary));
    // A later leader may have trimmed further, and for the last time.
    Marks now = marks();
    delete(now.names().stream().filter(name -> numberOf(name) < Math.max(summary, now.boundary())));
    List<String> unused = new ArrayList<>();
    long[] used = changesKept(latest).sorted().toArray();
    for (Store.Listed change : store.list(changes, "")) {
      long number = numberOf(change.name());
      if (number <= summary && Arrays.binarySearch(used, number) < 0) {
        unused.add(change.name());
      }
    }
    delete(unused.stream().filter(name -> numberOf(name) == 1));
    Set<Long> takeovers = Set.copyOf(latest.takeovers());
    delete(
        unused.stream().filter(name -> numberOf(name) != 1 && !takeovers.contains(numberOf(name))));
    // Each goes only after the change before it: see ManifestWriter.
    for (String name : unused) {
      if (takeovers.contains(numberOf(name))) {
        store.delete(name);
      }
    }
  }

  /**
   * Takes crashes, and the restarts that quote them, out of the changes that a trim to {@code
   * boundary} has kept for their epochs. Release 0.5.0 wrote them together. Nobody folds those
   * changes any more, and to a stalled writer one that has been rewritten is as good as deleted.
   */
  public void dropCrashes(long boundary, History latest) throws IOException {
    NavigableMap<Long, Long> attempts = new TreeMap<>(Map.of(0L, 0L, Long.MAX_VALUE, -1L));
    latest.epochs().stream()
        .filter(it -> it.commitChange() != 0)
        .forEach(it -> attempts.put(it.commitChange(), it.attempt()));
    for (long number : changesUsed(latest).filter(it -> it <= boundary).distinct().toArray()) {
      if (attempts.lowerEntry(number).getValue().equals(attempts.higherEntry(number).getValue())) {
        continue;
      }
      try {
        ChangeFormat.Opened opened = open(number, false);
        Change was = opened.change();
        List<Entry> left = was.entries().stream().filter(it -> !QuotedRecords.mayBeIn(it)).toList();
        if (left.size() < was.entries().size()) {
          var scrubbed = new Change(number, was.fence(), was.timeMillis(), left);
          DepartedRuns departures = opened.departures() == null ? null : opened.departures().read();
          store.put(
              changeName(number), ByteBuffer.wrap(ChangeFormat.seal(scrubbed, departures, level)));
        }
      } catch (NoSuchFileException _) {
        // It lay between two commits, or a later leader has trimmed it.
      }
    }
  }

  /** Makes this, which must be empty, a manifest that reads as a history of {@code source}'s. */
  public void copy(Manifest source, History history) throws IOException {
    level.reach(source.level.get());
    Set<Long> named = new HashSet<>();
    history.epochs().forEach(it -> named.addAll(List.of(it.commitChange(), it.listChange())));
    Parallel.forEach(
        executor,
        changesUsed(history).distinct().boxed().toList(),
        number -> {
          byte[] change;
          try {
            change = source.store.read(changeName(number));
          } catch (NoSuchFileException e) {
            if (named.contains(number)) {
              throw e;
            }
            return; // It lay between two commits.
          }
          store.put(changeName(number), ByteBuffer.wrap(change));
        });
    store.put(marks + BOUNDARY + Layout.number(history.change()));
    summarise(history);
  }

  private static LongStream changesKept(History history) {
    boolean spent = history.ended() && history.epochs().isEmpty();
    return LongStream.concat(
        changesUsed(history), history.takeovers().stream().filter(_ -> !spent).mapToLong(it -> it));
  }

  private static LongStream changesUsed(History history) {
    return history.epochs().stream()
        .flatMapToLong(it -> LongStream.concat(changesOfRuns(it), LongStream.of(it.listChange())))
        .filter(number -> number != 0);
  }

  private void delete(Stream<String> names) throws IOException {
    Parallel.forEach(executor, names.toList(), store::delete);
  }

  /** The number of the last change that a stored summary holds, or 0. */
  public long summarised() throws IOException {
    return marks().summary();
  }

  private List<Change> changesAfter(long number) throws IOException {
    // A listing may miss an object that is being created, so only its last name is used.
    long last =
        store.list(changes, changeName(number)).stream()
            .mapToLong(change -> numberOf(change.name()))
            .max()
            .orElse(number);
    List<Change> found = new ArrayList<>();
    for (long from = number + 1; from <= last; from += CHANGES_AT_ONCE) {
      var numbers = LongStream.rangeClosed(from, last).limit(CHANGES_AT_ONCE).boxed().toList();
      found.addAll(Parallel.map(executor, numbers, this::change));
    }
    return found;
  }

  private History fold(History base, List<Change> tail) throws IOException {
    try {
      var fold = new HistoryFold(base);
      tail.forEach(fold::apply);
      return tail.isEmpty() ? base : fold.history();
    } catch (UncheckedIOException unread) {
      throw unread.getCause();
    } catch (IllegalStateException e) {
      throw damaged(e);
    }
  }

  private Damaged damaged(IllegalStateException e) {
    return new Damaged("the manifest of " + pipeline + " is damaged: " + e.getMessage(), e);
  }

  private Marks marks() throws IOException {
    List<String> names = store.list(marks, "").stream().map(Store.Listed::name).toList();
    return new Marks(newest(names, SUMMARY), newest(names, BOUNDARY), names);
  }

  /**
   * At least the boundary that stood before this call. Changes up to {@code known} were written.
   */
  long boundary(long known) throws IOException {
    long boundary = marks().boundary();
    if (boundary > 0 || known == 0 || firstChanges() >= Math.min(known, FIRST_CHANGES)) {
      return boundary;
    }
    for (int tries = 0; tries < LISTINGS; tries++) {
      boundary = marks().boundary();
      if (boundary > 0) {
        return boundary;
      }
    }
    throw new Damaged(
        "the manifest of " + pipeline + " has lost its first changes or its boundary");
  }

  /** How many of the first changes are there, up to the first that is not. */
  private int firstChanges() throws IOException {
    var listed = store.list(changes + "0".repeat(Layout.DIGITS - 1), "");
    int count = 0;
    while (count < listed.size() && listed.get(count).name().equals(changeName(count + 1))) {
      count++;
    }
    return count;
  }

  /** Only a trim excuses a missing object. */
  private Marks marksSince(Marks before, @Nullable String missing) throws IOException {
    Marks now = marks();
    if (now.equals(before)) {
      throw new Damaged("the manifest of " + pipeline + " has lost " + missing);
    }
    return now;
  }

  private long newest(List<String> names, String kind) {
    return names.stream()
        .filter(name -> name.startsWith(marks + kind))
        .mapToLong(Manifest::numberOf)
        .max()
        .orElse(0);
  }

  private List<Entry> entries(long change, Epoch epoch) throws IOException {
    if (change == 0) {
      throw gone(epoch);
    }
    return change(change).entries();
  }

  private Change change(long number) throws IOException {
    return open(number, byTask).change();
  }

  private ChangeFormat.Opened open(long number, boolean headOnly) throws IOException {
    String name = changeName(number);
    return ChangeFormat.open(
        store, name, headOnly ? startOf(name) : store.read(name), headOnly, level);
  }

  /** The first bytes of an object that has sections, and all of any other. */
  private byte[] startOf(String name) throws IOException {
    var buffer = ByteBuffer.allocate(START_BYTES);
    int count = store.read(name, 0, buffer);
    byte[] start = Arrays.copyOf(buffer.array(), count);
    return start.length < START_BYTES || SectionedJson.isIn(start) ? start : store.read(name);
  }

  private NoSuchFileException gone(Epoch epoch) {
    return new NoSuchFileException(pipeline, null, "epoch " + epoch.number() + " is not retained");
  }

  private String changeName(long number) {
    return changes + Layout.number(number);
  }

  /** The number that ends a name, or 0 if somebody else put the object there. */
  private static long numberOf(String name) {
    return Optional.of(name.substring(name.length() - Layout.DIGITS))
        .filter(digits -> digits.chars().allMatch(c -> c >= '0' && c <= '9'))
        .map(Long::parseLong)
        .orElse(0L);
  }

  /** The histories of all that a store has. */
  public static List<History> everyPipeline(Store store) throws IOException {
    return Parallel.map(
            Thread::startVirtualThread, pipelines(store), it -> readUnlessDamaged(store, it))
        .stream()
        .filter(it -> it.state() != History.State.ABSENT)
        .toList();
  }

  private static History readUnlessDamaged(Store store, String pipeline) throws IOException {
    try {
      return new Manifest(store, pipeline).read();
    } catch (Damaged _) {
      return History.EMPTY; // It must not stand in the way of every other pipeline.
    }
  }
}
