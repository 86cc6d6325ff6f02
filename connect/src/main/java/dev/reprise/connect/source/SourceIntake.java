package dev.reprise.connect.source;

import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.api.connect.Source.Status;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogEntry.Lines.Then;
import dev.reprise.connect.ledger.Share;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Rule;
import dev.reprise.engine.task.EventFailed;
import dev.reprise.formats.table.StagedRows;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.LedgerSnapshot;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One task's share of a source of any kind. It decides which partitions are the task's, and when
 * each is idle, and turns all that into causes, so that it is recorded.
 *
 * <p>A position follows its name through a rescale, to the task whose {@link Share} has that.
 */
public final class SourceIntake {
  private static final long NEVER = Long.MAX_VALUE;

  /** Once a wholly idle task has news, how long its other partitions have to show theirs. */
  private static final long GRACE_NANOS = 5_000_000_000L;

  /**
   * What a task that moves knows of its partitions beyond their positions.
   *
   * @param quietNanos by name, how long each that is not idle has been quiet
   * @param inGrace those of them that are only awake because another has woken
   */
  public record Unsaved(int nextNumber, Map<String, Long> quietNanos, Set<String> inGrace) {}

  private static final class Lane {
    final int number;
    final String name;
    final Source.Reader reader;
    final boolean ordered;
    boolean ended;
    @Nullable Status postponed;
    long lines;
    boolean idle;
    boolean leftIdle;
    QuietTime quiet;

    Lane(int number, String name, Source.Reader reader, QuietTime quiet) {
      this.quiet = quiet;
      this.number = number;
      this.name = name;
      this.reader = reader;
      this.ordered = reader.isOrdered();
    }

    /** One cause can't say both that its lines are unordered and that they are the last. */
    Status read(int limit, Chunk into) throws IOException {
      Status status = postponed == null ? reader.read(limit, into) : postponed;
      boolean last = status == Status.ENDED || status == Status.GONE;
      postponed = last && !ordered && into.lines().length() > 0 ? status : null;
      return postponed == null ? status : Status.MORE;
    }
  }

  private final Source source;
  private final Plan.Task self;
  private final boolean bounded;
  private final long idleNanos;
  private final Consumer<LogEntry.Lines> causes;
  private final boolean serial;

  /** Of a serial folder, the files that may have more to read, by name. */
  private final NavigableMap<String, Lane> behind = new TreeMap<>();

  private final Share names;
  private final Map<Integer, Lane> lanes = new TreeMap<>();
  private final Map<String, Integer> own = new HashMap<>();
  private final List<Position> start = new ArrayList<>();
  private final Chunk chunk;
  private final @Nullable FolderWatch watch;
  private final Map<String, Cursor> restoredCursors = new HashMap<>();

  /** The partition that woke all the others, until any has given a record with a time. */
  private @Nullable Lane waker;

  /**
   * The partitions that are not idle only because another has woken, and that have shown no news.
   */
  private final Set<Lane> inGrace = new HashSet<>();

  /**
   * The partitions that were idle until the task moved, and are awake only because nobody read them
   * meanwhile. They are idle again once none is left {@link #unread}.
   */
  private final Set<Lane> dozing = new LinkedHashSet<>();

  private final Set<Lane> unread = new HashSet<>();

  /** The partition that {@linkplain BlockShare#takeMustGoOn must end its block} first. */
  private @Nullable Lane inLargeBlock;

  private @Nullable Lane begunUnordered;
  private int nextNumber;
  private int everyones;
  private int idleLanes;

  /**
   * Opens the task's partitions where the snapshots left them.
   *
   * @param idle how long a partition must be caught up to be idle, or null for never
   * @param causes applies and records each cause
   */
  public SourceIntake(
      Source source,
      Plan.Task self,
      List<TaskSnapshot> restored,
      @Nullable Duration idle,
      Consumer<LogEntry.Lines> causes)
      throws IOException {
    this(source, self, restored, null, idle, causes);
  }

  /** Likewise, for a task that may have left another node at those snapshots. */
  public SourceIntake(
      Source source,
      Plan.Task self,
      List<TaskSnapshot> restored,
      @Nullable Unsaved moved,
      @Nullable Duration idle,
      Consumer<LogEntry.Lines> causes)
      throws IOException {
    this.source = source;
    this.self = self;
    this.bounded = source.bounded();
    this.idleNanos = idle == null || bounded ? NEVER : idle.toNanos();
    this.causes = causes;
    Supplier<List<RowSchema.Field>> wanted =
        () -> StagedRows.columnsOf(self.operator().inputSchema());
    chunk = new Chunk(wanted);
    if (source instanceof FolderSource files && Rule.UNMARKED_TEXT.isIn(self.operator().rules())) {
      files.wanted = wanted;
    }
    List<Plan.Partition> plan = self.operator().partitions();
    serial = source instanceof FolderSource files && files.choices.serial();
    names = serial ? new Share(self, 1) : new Share(self);
    nextNumber = everyones = plan.size();
    Map<String, Position> saved = new TreeMap<>();
    // Once an unbounded source has run, a planned partition that has no position is gone.
    if (bounded || ReadInFolder.isBeforeFirstEpoch(restored)) {
      for (Plan.Partition each : plan) {
        saved.put(
            each.name(),
            new Position(0, null, each.start(), each.note(), 0, Long.MIN_VALUE, false));
      }
    }
    restored.forEach(
        task -> task.positions().forEach(at -> saved.put(at.nameIn(self.operator()), at)));
    watch =
        !bounded && source instanceof FolderSource folder ? follow(folder, saved, restored) : null;
    if (watch != null && moved != null) {
      watch.agreeWith(restored);
    }
    for (var each : saved.entrySet()) {
      if (names.has(each.getKey())) {
        Position at = each.getValue();
        resume(each.getKey(), at, moved);
        if (!restored.isEmpty()) {
          restoredCursors.put(each.getKey(), cursor(at.offset(), at.note()));
        }
      }
    }
    if (moved != null) {
      nextNumber = moved.nextNumber;
    } else if (inGrace.size() < lanes.size()) {
      inGrace.clear();
    }
  }

  private FolderWatch follow(
      FolderSource folder, Map<String, Position> saved, List<TaskSnapshot> restored)
      throws IOException {
    // In release 0.4.0, a file that waited was no partition.
    restored.stream()
        .flatMap(task -> task.deleted().stream())
        .filter(FileRead::waits)
        .forEach(it ->
            saved.put(
                it.name(), new Position(0, it.name(), 0, it.note(), 0, Long.MIN_VALUE, false)));
    Set<String> asked =
        restored.stream()
            .flatMap(task -> task.questions().stream())
            .map(LedgerSnapshot.Question::file)
            .collect(Collectors.toSet());
    List<FileRead> known = new ArrayList<>();
    saved.forEach((name, at) -> {
      var file = new FileRead(name, at.offset(), cursor(0, at.note()).note(), at.lines(), 0);
      ReadSoFar read = ReadSoFar.of(file);
      boolean waited = asked.contains(name) || (read.all() && read.traits().length() > 0);
      if (at.offset() > 0 || waited || names.placeInPlan(name) != null) {
        known.add(file);
      }
    });
    var made = folder.follow(names, known, restored);
    restored.forEach(task -> task.readAgain().forEach(made.seen::readAgain));
    return made;
  }

  /** Whatever came while the pipeline was down is news, so no partition starts idle. */
  private void resume(String name, Position at, @Nullable Unsaved moved) throws IOException {
    int number = moved == null ? number(name) : at.partition();
    own.put(name, number);
    start.add(
        new Position(number, name, at.offset(), at.note(), at.lines(), at.watermark(), false));
    if (!at.ended()) {
      Lane lane = open(number, name, cursor(at.offset(), at.note()));
      counted(number, at.lines());
      if (at.idle() || (moved != null && moved.inGrace.contains(name))) {
        beginGrace(lane);
      }
      if (moved != null && at.idle()) {
        dozing.add(lane);
        unread.add(lane);
      } else if (moved != null) {
        lane.quiet.add(moved.quietNanos.getOrDefault(name, 0L));
      }
    }
  }

  private int number(String name) {
    Integer place = names.placeInPlan(name);
    return place != null ? place : nextNumber++;
  }

  private Lane open(int number, String name, Cursor from) throws IOException {
    List<Plan.Partition> plan = self.operator().partitions();
    var found = number < plan.size() ? plan.get(number) : new Plan.Partition(name, Long.MAX_VALUE);
    var lane =
        new Lane(number, name, source.open(forSource(found), from), new QuietTime(idleNanos));
    lanes.put(number, lane);
    if (serial) {
      // The last lines of an older file may have been written just before this one began.
      (behind.size() == lanes.size() - 1 ? List.of(lane) : lanes.values())
          .forEach(it -> behind.put(it.name, it));
    }
    return lane;
  }

  /** A planned partition as its source gave it. */
  public static Source.Partition forSource(Plan.Partition planned) {
    return new Source.Partition(
        planned.name(), cursor(planned.start(), planned.note()), planned.length());
  }

  /** A cursor's note as the manifest holds it. */
  public static @Nullable String stored(String note) {
    return note.isEmpty() ? null : note;
  }

  private static Cursor cursor(long offset, @Nullable String stored) {
    return new Cursor(offset, Objects.requireNonNullElse(stored, ""));
  }

  private void beginGrace(Lane lane) {
    lane.quiet = new QuietTime(idleNanos == NEVER ? NEVER : Math.min(idleNanos, GRACE_NANOS));
    inGrace.add(lane);
  }

  /** A short {@code idle} ends a grace early only if no partition is awake, as between tasks. */
  private boolean hasWaitedEnough(Lane lane) {
    return lane.quiet.isEnough(anyAwake() && inGrace.contains(lane) ? GRACE_NANOS : 0);
  }

  private boolean anyAwake() {
    return idleLanes + inGrace.size() < lanes.size();
  }

  /**
   * Readies the task to move at the next barrier. Nobody reads its partitions until it is open
   * again, so those that are idle wake, and no record that comes to them meanwhile is made late.
   * Its {@link #withCursors positions} still call them idle.
   */
  public Unsaved leave() {
    Map<String, Long> quiet = new HashMap<>();
    Set<String> graced = new HashSet<>();
    for (Lane lane : lanes.values()) {
      if (lane.idle || dozing.contains(lane)) {
        lane.leftIdle = true;
      } else {
        quiet.put(lane.name, lane.quiet.nanos());
        if (inGrace.contains(lane)) {
          graced.add(lane.name);
        }
      }
      if (lane.idle) {
        note(lane, Then.MORE);
      }
    }
    return new Unsaved(nextNumber, quiet, graced);
  }

  /** The positions that the task starts from. */
  public List<Position> start() {
    return start;
  }

  /** Where the last commit left the task's partitions, by name. Empty if there was none. */
  public Map<String, Cursor> restoredCursors() {
    return restoredCursors;
  }

  /** Opens the task's new partitions, which hold the watermark until they are read. */
  public void discover() throws IOException {
    if (watch != null) {
      watch.update();
      settle(watch);
      return;
    }
    List<String> found = source.discover();
    everyones = found.isEmpty() ? everyones : found.size();
    for (String name : found) {
      if (!own.containsKey(name) && names.has(name)) {
        add(name, Cursor.START, 0);
      }
    }
  }

  /** Ask this of a barrier that is due, until it says no. The task may read on meanwhile. */
  public boolean barrierMustWait() throws IOException {
    return lanes.values().stream().anyMatch(lane -> lane.reader.isWithinTransaction());
  }

  /** Throws if a commit of the present positions could double or lose a followed file's records. */
  public void beforeBarrier() throws IOException {
    if (watch != null) {
      watch.beforeBarrier();
      settle(watch);
    }
  }

  /** New files are opened first, so that they hold the watermark in place of those that went. */
  private void settle(FolderWatch folder) throws IOException {
    Set<String> gone = folder.takeGone();
    List<Lane> leaving =
        gone.isEmpty()
            ? List.of()
            : lanes.values().stream().filter(lane -> gone.contains(lane.name)).toList();
    List<FileRead> found = folder.admit();
    Map<String, Long> linesPassed = new HashMap<>();
    List<FileRead> successors = new ArrayList<>();
    for (FileRead file : found) {
      if (!own.containsKey(file.name())) {
        add(file.name(), new Cursor(file.offset(), file.note()), file.lines());
      } else if (gone.contains(file.name())) {
        successors.add(file);
      } else {
        linesPassed.put(file.name(), file.lines());
      }
    }
    for (Lane lane : linesPassed.isEmpty() ? List.<Lane>of() : lanes.values()) {
      Long lines = linesPassed.get(lane.name);
      if (lines != null) {
        counted(lane.number, lines);
        note(lane, lane.idle ? Then.IDLE : Then.MORE);
      }
    }
    leaving.forEach(lane -> note(lane, Then.GONE));
    for (FileRead file : successors) {
      add(file.name(), new Cursor(file.offset(), file.note()), file.lines());
    }
    folder.noteEnds();
    int files = folder.listing().inputs.size();
    everyones = files == 0 ? everyones : files;
  }

  private void add(String name, Cursor from, long lines) throws IOException {
    wakeIfAllIdle();
    giveDozersTheirGrace();
    Lane lane = open(number(name), name, from);
    own.put(name, lane.number);
    counted(lane.number, lines);
    note(lane, Then.MORE);
  }

  /** This task's part of all the partitions, from 0 to 1. */
  public double share() {
    return (double) own.size() / Math.max(1, Math.max(own.size(), everyones));
  }

  /** Whether the whole input is known to have more than one. */
  public boolean inputHasSeveralPartitions() {
    return everyones > 1;
  }

  /** Whether no partition holds the watermark back, which is so if the task has none. */
  public boolean idle() {
    return idleLanes == lanes.size() && !bounded;
  }

  /** Whether it is awake only for partitions that were idle, and have yet to show any news. */
  public boolean awaitsNews() {
    return !inGrace.isEmpty() && !anyAwake();
  }

  /** The numbers of the partitions that are idle. */
  public List<Integer> idlePartitions() {
    return idleLanes == 0
        ? List.of()
        : lanes.values().stream().filter(lane -> lane.idle).map(lane -> lane.number).toList();
  }

  /** The partition to read so that this one gets on, which is another if it waits for memory. */
  public int turnOf(int partition) {
    Lane lane = lanes.get(partition);
    if (lane == null) {
      return partition;
    }
    if (behind.lowerKey(lane.name) != null) {
      return behind.firstEntry().getValue().number;
    }
    if (inLargeBlock != null) {
      return inLargeBlock.number;
    }
    // Nothing is gained by taking unordered partitions in turns, and each that is begun takes
    // memory.
    if (!lane.ordered && begunUnordered != null) {
      return begunUnordered.number;
    }
    String turn = source.turnOf(lane.name);
    return turn.equals(lane.name) ? partition : own.getOrDefault(turn, partition);
  }

  /** What a read gave, and whether it was the one that found its partition's end. */
  public record Read(int bytes, Status status, boolean ended) {}

  /** Raises the watermark of a partition that has yet to be read. */
  public void raise(int partition, long watermark) {
    Lane lane = lanes.get(partition);
    if (lane != null && lane.lines == 0) {
      pass(lane, watermark, Then.RAISED, Bytes.EMPTY, Bytes.EMPTY);
    }
  }

  /** Reads on in a partition, and passes on whatever came of it. */
  public Read read(int partition, int limit, long now) throws IOException {
    return read(partition, limit, now, () -> false);
  }

  /** Likewise. Lines that are {@code passedOver}, such as tombstones, keep no partition awake. */
  public Read read(int partition, int limit, long now, BooleanSupplier passedOver)
      throws IOException {
    Lane lane = lanes.get(partition);
    if (lane == null) {
      return new Read(0, Status.GONE, false);
    }
    long offset = lane.reader.cursor().offset();
    Status status = lane.read(limit, chunk.reset(lane.lines));
    if (!lane.ordered) {
      begunUnordered = status == Status.MORE ? lane : null;
    }
    if (source instanceof FolderSource files
        && files.blocks.takeMustGoOn()
        && status == Status.MORE) {
      inLargeBlock = lane;
    } else if (lane.equals(inLargeBlock)) {
      inLargeBlock = null;
    }
    Bytes lines = chunk.lines();
    boolean caughtUp = status != Status.MORE && status != Status.WAITING;
    boolean quiet = caughtUp && lines.length() == 0;
    if (!quiet && lane.idle) {
      wake(lane, status);
    }
    if (!caughtUp) {
      inGrace.remove(lane);
    }
    if (serial) {
      behind.compute(
          lane.name, (_, _) -> (bounded ? !caughtUp : status == Status.MORE) ? lane : null);
    }
    lane.quiet.observe(status, now);
    Then then = Then.MORE;
    if (bounded && (status == Status.ENDED || status == Status.GONE)) {
      then = Then.ENDED;
    } else if (status == Status.GONE) {
      then = Then.GONE;
    } else if (quiet && (status == Status.ENDED || lane.idle)) {
      then = Then.IDLE;
    }
    if (lines.length() > 0 && !lane.ordered) {
      then = Then.UNORDERED;
    }
    if (lines.length() > 0 || then != (lane.idle ? Then.IDLE : Then.MORE)) {
      try {
        pass(lane, offset, then, chunk.context(), lines);
      } catch (EventFailed e) {
        if (lane.reader instanceof FollowedFile file) {
          file.failed(e);
        }
        throw lane.reader instanceof FileRangeReader files ? e.in(files.place()) : e;
      }
    }
    if (lines.length() > 0 && !passedOver.getAsBoolean()) {
      lane.quiet = new QuietTime(idleNanos);
      giveDozersTheirGrace();
      dozing.remove(lane);
      unread.remove(lane);
      inGrace.remove(lane);
      waker = null;
    } else if (caughtUp && !bounded && then != Then.GONE) {
      rest(lane);
    }
    boolean hadEnded = lane.ended;
    lane.ended = status == Status.ENDED || status == Status.GONE;
    return new Read(lines.length(), status, lane.ended && !hadEnded);
  }

  /** Records may be on their way after an outage, so its partition must be quiet all over again. */
  private void wake(Lane lane, Status status) {
    if (status == Status.WAITING) {
      lane.quiet.restart();
    }
    if (idleLanes == lanes.size()) {
      wakeIfAllIdle();
      waker = status == Status.WAITING ? null : lane;
    }
  }

  /** If no other was awake, the rest need their grace, since a burst may be coming to them all. */
  private void giveDozersTheirGrace() {
    if (dozing.size() + idleLanes == lanes.size()) {
      dozing.clear();
      unread.clear();
    }
  }

  /** Follows a read that caught up and gave no record with a time. */
  private void rest(Lane lane) {
    unread.remove(lane);
    if (!dozing.isEmpty() && unread.isEmpty()) {
      List.copyOf(dozing).forEach(it -> note(it, Then.IDLE));
    } else if (lane.equals(waker)) {
      waker = null;
      if (!lane.idle) {
        note(lane, Then.IDLE);
      }
      // What it woke is idle again, so that the next record starts a whole grace.
      if (!anyAwake()) {
        lanes.values().stream()
            .filter(inGrace::contains)
            .toList()
            .forEach(it -> note(it, Then.IDLE));
      }
    } else if (!lane.idle && hasWaitedEnough(lane)) {
      note(lane, Then.IDLE);
    }
  }

  /** Counts the records that the last read gave. */
  public void counted(int partition, long records) {
    Lane lane = lanes.get(partition);
    if (lane != null) {
      lane.lines += records;
      if (lane.reader instanceof FollowedFile file) {
        file.linesRead = lane.lines;
      } else if (lane.reader instanceof RotatedFile file) {
        file.linesRead = lane.lines;
      }
    }
  }

  /** A burst may come to every partition, and the first to be read must not leave the rest late. */
  private void wakeIfAllIdle() {
    if (idleLanes == lanes.size()) {
      for (Lane lane : lanes.values()) {
        beginGrace(lane);
        note(lane, Then.MORE);
      }
    }
  }

  private void note(Lane lane, Then then) {
    pass(lane, lane.reader.cursor().offset(), then, Bytes.EMPTY, Bytes.EMPTY);
  }

  private void pass(Lane lane, long offset, Then then, Bytes context, Bytes lines) {
    causes.accept(
        new LogEntry.Lines(
            lane.number,
            lane.name,
            offset,
            lane.lines + 1,
            then,
            context,
            lines,
            lines.length() == 0 ? null : chunk.returns()));
    idleLanes += (then == Then.IDLE ? 1 : 0) - (lane.idle ? 1 : 0);
    lane.idle = then == Then.IDLE;
    if (then != Then.MORE) {
      inGrace.remove(lane);
      dozing.remove(lane);
      unread.remove(lane);
    }
    if (then == Then.GONE) {
      inLargeBlock = lane.equals(inLargeBlock) ? null : inLargeBlock;
      lanes.remove(lane.number);
      behind.remove(lane.name);
      own.remove(lane.name);
    }
  }

  /** The records that wait in its partitions, or null if a reader does not know. */
  public @Nullable Long backlog() {
    long records = 0;
    for (Lane lane : lanes.values()) {
      OptionalLong own = lane.reader.backlog();
      if (own.isEmpty()) {
        return null;
      }
      records += Math.max(0, own.getAsLong());
    }
    return records;
  }

  /** Whether a partition is known to have more records waiting, or is a file of more bytes. */
  public boolean holdsOver(int partition, int records, int bytes) {
    Lane lane = lanes.get(partition);
    if (lane == null) {
      return false;
    } else if (!(source instanceof FolderSource)) {
      return lane.reader.backlog().orElse(0) > records;
    } else if (watch == null) {
      Plan.Partition planned = self.operator().partitions().get(partition);
      return planned.length() > bytes || FileRange.isRange(planned);
    }
    FolderListing.Entry listed = watch.listing().inputs.get(lane.name);
    return listed != null && listed.length() > bytes;
  }

  /** The task's positions, each with its reader's cursor. */
  public List<Position> withCursors(List<Position> positions) {
    List<Position> whole = new ArrayList<>();
    for (Position at : positions) {
      Lane lane = lanes.get(at.partition());
      if (lane == null) {
        whole.add(at);
      } else {
        Cursor cursor = lane.reader.cursor();
        whole.add(
            new Position(
                lane.number,
                lane.name,
                cursor.offset(),
                stored(cursor.note()),
                at.lines(),
                at.watermark(),
                at.idle() || lane.leftIdle));
      }
    }
    return whole;
  }

  /** The deleted files that the epoch's snapshot is to remember. */
  public List<FileRead> deletedFiles() {
    return watch == null ? List.of() : watch.save();
  }

  /** Ends an epoch in a followed folder's ledger. The result completes once that is durable. */
  public CompletableFuture<Optional<LedgerSnapshot>> snapshotLedger(long epoch) {
    return watch == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : watch.snapshotLedger(epoch).thenApply(Optional::of);
  }

  /** Where each partition stands now, by name. */
  public Map<String, Cursor> cursors() {
    Map<String, Cursor> cursors = new HashMap<>();
    lanes.values().forEach(lane -> cursors.put(lane.name, lane.reader.cursor()));
    return cursors;
  }
}
