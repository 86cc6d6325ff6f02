package dev.reprise.runtime;

import dev.reprise.api.connect.Source;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.InputOrder;
import dev.reprise.connect.InputUrl;
import dev.reprise.connect.ledger.Ledger;
import dev.reprise.connect.source.FolderSource;
import dev.reprise.connect.source.PollSchedule;
import dev.reprise.connect.source.RateLimit;
import dev.reprise.connect.source.SeenFiles;
import dev.reprise.connect.source.SharedListing;
import dev.reprise.connect.source.SourceIntake;
import dev.reprise.connect.source.SourceLeadLimit;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.task.IdleWatermark;
import dev.reprise.engine.task.SourceTask;
import dev.reprise.engine.task.Task;
import dev.reprise.engine.task.WatermarkUse;
import dev.reprise.formats.SchemaRegistry;
import dev.reprise.host.Background;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.Handover;
import dev.reprise.runtime.exchange.InputProgress;
import dev.reprise.store.manifest.CoordinatorState;
import dev.reprise.store.manifest.Crash;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.LedgerSnapshot;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.SourceNotes;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Feeds a source from whichever of its partitions is furthest behind in event time. */
final class SourceRunner extends TaskRunner {
  private static final Logger LOG = LoggerFactory.getLogger(SourceRunner.class);
  private static final long SHORTEST_POLL_NANOS = 1_000_000;
  private static final long LONGEST_POLL_NANOS = 100_000_000;
  private static final long BEHIND_AFTER_NANOS = 500_000_000;
  private static final long BRIEF_BACKLOG_NANOS = 20_000_000_000L;
  private static final long DISCOVERY_NANOS = 250_000_000;
  private static final long LONGEST_LISTING_NANOS = 2_000_000_000;

  /** Only reading uses a grace up, and whatever stops that may be waiting for a barrier. */
  private static final long LONGEST_QUIET_NANOS = 2 * Logic.GRACE_MILLIS * 1_000_000;

  /** Any lock that the task waits for may use up the wake-up that came with a barrier. */
  private static final long ENDED_POLL_NANOS = 500_000_000;

  private final Queue<Barrier> barriers = new ConcurrentLinkedQueue<>();
  private final int rank;
  private final String url;
  private final InputUrl input;
  private final SourceLeadLimit lead;
  private final PollSchedule schedule;
  private final RateLimit rate = new RateLimit();
  private final ReadSizes sizes = new ReadSizes(System::nanoTime);

  /** Whether small reads can make no record late, so that a backlog may begin with those. */
  private boolean startsSmall;

  /** The idle partitions that have not had their turn. */
  private final Queue<Integer> idleToRead = new ArrayDeque<>();

  /** Each epoch's closing cursors, until the source has heard of its commit. */
  private final NavigableMap<Long, Map<String, Source.Cursor>> closed = new TreeMap<>();

  private volatile long committedBefore;
  private volatile long barrierCameAt;
  private volatile @Nullable Source source;

  /** What a connector last said, since only the task's thread may call it. */
  private volatile @Nullable String held;

  private volatile @Nullable Long backlog;

  private final SeenFiles seenFiles;

  /** An input is not taken for live until it has been opened. */
  private volatile boolean bounded = true;

  /**
   * Whether its consumers' watermark is sure to rise. An input with no time may hold it for ever,
   * and so may one that does not end.
   */
  private boolean patient;

  private long pollNanos = SHORTEST_POLL_NANOS;
  private long nextPollAt = System.nanoTime();
  private long nextDiscoveryAt = System.nanoTime();

  /** Listing a folder for each barrier must leave a backlog twice as long to be read. */
  private long readUntil = System.nanoTime();

  private boolean discovered;

  /** Until when it may say nothing, as {@link IdleAtRestart} explains. */
  private long quietUntil = System.nanoTime();

  /** Whether the last step ended a round of the partitions. */
  private boolean readAll;

  @SuppressWarnings("NullAway.Init") // The task's own thread sets it first.
  private IdleWatermark idleWatermark;

  /** Null until the task is about to leave for another node. */
  private SourceIntake.@Nullable Unsaved unsaved;

  /** What the task may open from on its next node, in place of the commit that moves it there. */
  private @Nullable Map<String, InputProgress> inputsAtLeaving;

  /** Whether all sources wait for it to look for partitions, having moved. */
  private boolean unheld;

  private volatile boolean hasPartitions;
  private volatile boolean ended;

  /** When the task last had to wait for input. */
  private volatile long caughtUpAt = System.nanoTime() - BEHIND_AFTER_NANOS;

  /** When it last did so although its rate allowed more. */
  private volatile long ranOutAt = System.nanoTime();

  @SuppressWarnings("NullAway.Init") // The task's own thread sets it first.
  private SourceTask task;

  @SuppressWarnings("NullAway.Init") // Likewise.
  private SourceIntake intake;

  @SuppressWarnings("NullAway.Init") // Likewise.
  private SourceCoordination coordination;

  private FirstBacklog firstBacklog = new FirstBacklog(false);
  private long openEpoch;
  private long hurriedEpoch;
  private long inherited = Long.MIN_VALUE;

  /** {@code rank} is how many of the attempt's sources on this node come before it. */
  SourceRunner(
      RunningTasks owner,
      Plan.Task self,
      long firstEpoch,
      CompletableFuture<Outset> outset,
      int rank) {
    super(owner, self, firstEpoch, outset);
    this.rank = rank;
    this.url =
        Objects.requireNonNull(owner.assignment.submission().inputs().get(self.operator().name()));
    this.input = InputUrl.parse(url);
    this.seenFiles =
        new SeenFiles(
            self.operator().name(),
            Connectors.isFolder(url) ? FolderUrl.parse(url).folder() : "",
            owner.uploads,
            () -> objectName(Layout.Kind.SEEN));
    int here = owner.tasksOf(self.operator(), firstEpoch);
    this.lead = new SourceLeadLimit(here);
    this.schedule = new PollSchedule(System.nanoTime(), here / Carriers.CORES);
    this.hasPartitions = self.index() < self.operator().partitions().size();
  }

  @Override
  Task open(Dataflow dataflow) throws IOException {
    Handover handover = outset.handover();
    Handover.OfSource moved = handover == null ? null : handover.source();
    boolean carriesOn = moved != null || owner.assignment.carriesOn();
    idleWatermark =
        moved == null
            ? new IdleWatermark(self.index(), restored())
            : new IdleWatermark(moved.onceIdle());
    source = owner.source(self.operator().name(), url, self.operator().encoding());
    bounded = source.bounded();
    if (carriesOn) {
      source.carryOn();
    }
    if (bounded && source instanceof FolderSource folder) {
      folder.readWith(
          owner.listings.computeIfAbsent(self.operator().name(), _ -> new SharedListing()),
          owner.assignment.level());
    }
    if (!bounded && source instanceof FolderSource folder) {
      Assignment from = owner.assignment;
      if (moved == null) { // A move undoes nothing.
        seenFiles.recall(
            owner.worker.store, owner.pipeline(), from.restoredAttempt(), from.firstEpoch());
      }
      folder.followWith(
          new FolderSource.Following(
              seenFiles,
              new Ledger(
                  owner.worker.state, owner.uploads, it -> owner.objectName(it, Layout.Kind.STATE)),
              FolderUrl.answers(url),
              owner.listings.computeIfAbsent(self.operator().name(), _ -> new SharedListing()),
              () -> barrierCameAt,
              this::lastCommit,
              from.level()));
      if (carriesOn) {
        folder.forgetLost();
      }
    }
    Map<String, String> inputs = owner.assignment.submission().inputs();
    String name = self.operator().name();
    if (InputOrder.awaitedAmong(inputs).contains(name)) {
      InputOrder.checkAwaited(name, source);
    }
    openEpoch = firstEpoch;
    coordination =
        new SourceCoordination(
            name, input.order(), inputs, owner.tableWaits(dataflow), source, self.index() == 0);
    Plan plan = owner.assignment.plan();
    coordination.start(
        outset.early()
            ? Objects.requireNonNull(Objects.requireNonNull(moved).inputs())
            : InputProgress.of(plan, inputs, outset.snapshots()));
    if (bounded && self.operator().partitions().isEmpty()) {
      coordination.partitionEnded(true);
    }
    firstBacklog =
        new FirstBacklog(
            coordination.backlogIsAwaited()
                && (restored().isEmpty()
                    || restored().stream().anyMatch(TaskSnapshot::loadsTable)));
    patient =
        bounded
            && !coordination.hasCoordinator()
            && dataflow.stages().stream()
                .noneMatch(it -> it.logic() instanceof Logic.Source<?> in && in.eventTime() == null)
            && othersAreBounded();
    SourceIntake.Unsaved partitions = moved == null ? null : moved.partitions();
    intake = new SourceIntake(source, self, restored(), partitions, input.idle(), causes());
    if (outset.early()) {
      closed.put(firstEpoch - 1, intake.restoredCursors());
    } else if (!intake.restoredCursors().isEmpty()) {
      source.committed(intake.restoredCursors());
    }
    shareRate();
    long fresh = bounded && intake.start().isEmpty() ? Long.MAX_VALUE : Long.MIN_VALUE;
    long watermark = handover != null ? handover.watermark() : fresh;
    LogHeader start = header(watermark, watermark, intake.start());
    task = new SourceTask(dataflow, plan, start).refusingFutureTimes();
    if (moved != null) {
      task.hadReached(moved.lastWatermark());
      coordination.takeOver(moved.barriersWanted());
      caughtUpAt = System.nanoTime();
      unheld = moved.unheld();
    }
    task.askBeforeRefusing(this::committedWatermark);
    boolean read = WatermarkUse.possibleIn(dataflow.definedBy());
    List<String> timely =
        self.operator().ports().stream()
            .filter(it -> !it.sink() && dataflow.goesByWatermark(plan, it.target(), read))
            .map(Plan.Port::target)
            .toList();
    startsSmall = timely.isEmpty() || dataflow.isUntimed(plan, name);
    // What an earlier release let in must not stop it.
    if (self.operator().rules() > 0 && !timely.isEmpty()) {
      task.refuseToBeLateFor(inputsWatermark(timely));
      task.judgeLeaps(restored(), this::lastCommit, this::lastCrash);
    }
    long own = intake.start().stream().filter(it -> !it.ended()).count();
    if (handover == null
        && intake.awaitsNews()
        && IdleAtRestart.mustKeepQuiet(
            dataflow, plan, name, own, outset.snapshots(), owner.assignment.level())) {
      quietUntil = System.nanoTime() + LONGEST_QUIET_NANOS;
    }
    taskEffects.scoutWith(dataflow, start, null, (copy, _) -> new SourceTask(copy, plan, start));
    return task;
  }

  /** Another input may have taken its consumers beyond its own watermark while it was idle. */
  private LongSupplier inputsWatermark(List<String> consumers) {
    int planned = self.operator().partitions().size();
    long own =
        restored().stream()
            .flatMap(it -> it.positions().stream())
            .filter(it -> !it.idle() && !it.ended())
            .filter(it -> it.watermark() != Long.MIN_VALUE || it.partition() < planned)
            .mapToLong(Position::watermark)
            .min()
            .orElse(IdleWatermark.highestIn(restored()));
    long atStart =
        outset.snapshots().stream()
            .filter(it -> consumers.contains(it.operator()))
            .mapToLong(it -> EndOfInput.last(it.watermark()))
            .reduce(own, Math::max);
    return () -> {
      long highest = atStart;
      for (String consumer : consumers) {
        highest = Math.max(highest, EndOfInput.last(shipper.watermarkOf(consumer)));
      }
      return highest;
    };
  }

  /** The highest that this input has committed, on any task. */
  private long committedWatermark() {
    return IdleWatermark.highestIn(lastCommit());
  }

  /** This input's snapshots, as the store has them now, or none if it can't be read. */
  private List<TaskSnapshot> lastCommit() {
    return stored(History::snapshots).stream()
        .filter(it -> it.operator().equals(self.operator().name()))
        .toList();
  }

  /** The exception of the last crash that this input has yet to get past, or an empty text. */
  private String lastCrash() {
    return stored(
            it -> it.crashes().stream().filter(crash -> !crash.isOver(it.lastEpoch())).toList())
        .stream()
        .filter(it -> it.operator().equals(self.operator().name()))
        .map(Crash::exception)
        .reduce("", (_, later) -> later);
  }

  private <T> List<T> stored(Function<History, List<T>> part) {
    try {
      return part.apply(new Manifest(owner.worker.store, owner.pipeline()).read());
    } catch (IOException e) {
      LOG.warn("{} can't read its last commit", self, e);
      return List.of(); // The next attempt is given them.
    }
  }

  private boolean othersAreBounded() throws IOException {
    for (var other : owner.assignment.submission().inputs().entrySet()) {
      if (!other.getKey().equals(self.operator().name())) {
        try (Source its = owner.source(other.getKey(), other.getValue(), null)) {
          if (!its.bounded() || its.coordinator() != null) {
            return false;
          }
        }
      }
    }
    return true;
  }

  private void take(LogEntry.Lines lines) {
    long before = task.outbox().events();
    sizes.begin();
    takeInHand(ReadSizes.recordsIn(lines.lines()));
    handle(lines);
    takeInHand(0);
    sizes.end(task.outbox().events() - before, waitNanos());
  }

  private void handle(LogEntry.Lines lines) {
    if (lines.then() == LogEntry.Lines.Then.MORE || lines.lines().length() > 0) {
      shipper.sayAwake();
    }
    taskEffects.prepare(lines);
    if (lines.then() != LogEntry.Lines.Then.ENDED || !task.isAlone(lines.partition())) {
      apply(lines);
      return;
    }
    // Consumers hear the last watermark before the end, however the input was cut into reads.
    long before = task.outbox().events();
    apply(lines.withoutEnd());
    shipper.flush(System.nanoTime());
    apply(lines.endAfter(task.outbox().events() - before));
  }

  private Consumer<LogEntry.Lines> causes() {
    if (self.operator().encoding() instanceof Encoding.Registered encoding) {
      var registry = new SchemaRegistry(encoding.url());
      return lines -> take(lines.withContext(registry.schemasOf(lines.lines(), encoding)));
    }
    return this::take;
  }

  private void shareRate() {
    rate.set(input.rate() * intake.share());
    hasPartitions = intake.share() > 0;
  }

  void inject(Barrier barrier) {
    if (barrier.epoch() < firstEpoch) {
      return; // It is the one at which the task comes here.
    }
    barrierCameAt = System.nanoTime();
    barriers.add(barrier);
    wake();
  }

  /** Says, from any thread, that the epochs before this one are committed. */
  void committedBefore(long epoch) {
    if (epoch > committedBefore) {
      committedBefore = epoch;
      wake();
    }
  }

  @Override
  long step(long now) throws IOException {
    readAll = false;
    hurry();
    seenFiles.write(now);
    long onceIdle = idleWatermark.after(task);
    if (idle()) {
      shipper.sayAtLeast(onceIdle);
    }
    // Consumers take a task's first word for whether it has a partition.
    boolean early =
        (!bounded && !discovered) || !knowsItsInput() || (now - readUntil < 0 && behind());
    Barrier barrier =
        early || barriers.isEmpty() || intake.barrierMustWait() ? null : barriers.poll();
    long listingNanos = barrier == null ? 0 : System.nanoTime() - now;
    // A connector that blocks uses up wake-ups, so the task must look for a barrier again.
    if (tellCommitted(barrier == null ? committedBefore : barrier.epoch()) && barrier == null) {
      return 0;
    }
    if (barrier != null) {
      long start = System.nanoTime() - listingNanos;
      intake.beforeBarrier();
      shareRate(); // It may have found files.
      readUntil = start + 3 * Math.min(System.nanoTime() - start, LONGEST_LISTING_NANOS);
      closed.put(barrier.epoch(), intake.cursors());
      seenFiles.endEpoch();
      coordination.atBarrier(barrier.inputs());
      if (isLeaving()) {
        leave(barrier);
      }
      var _ = endEpoch(barrier.withoutInputs());
      openEpoch = barrier.epoch() + 1;
      return 0;
    }
    if (task.watermark() == Long.MAX_VALUE) {
      held = null;
      backlog = 0L;
      ended = true;
      return ENDED_POLL_NANOS;
    }
    inheritWatermark();
    if (now - nextDiscoveryAt >= 0) {
      if (!bounded) {
        intake.discover();
        shareRate();
        discovered = true;
        if (firstBacklog.isLoading() && firstBacklog.found(task.positions())) {
          coordination.caughtUp();
        }
      }
      if (unheld) {
        unheld = false;
        owner.moves.sources.back(self, firstEpoch - 1);
      }
      held =
          OperatorGauge.graver(
              Objects.requireNonNull(source).holdUp().orElse(null), firstBacklog.holdUp(now));
      backlog = intake.backlog();
      nextDiscoveryAt = now + DISCOVERY_NANOS;
    }
    if (coordination.waits()) {
      backlog = 0L;
      caughtUpAt = now;
      ranOutAt = now;
      readAll = true;
      return LONGEST_POLL_NANOS;
    }
    if (owner.moves.sources.pause(openEpoch)) {
      return LONGEST_POLL_NANOS;
    }
    // An idle task still looks for records, or its consumers would not know that it has woken.
    if (shipper.paused() && !idle()) {
      return LONGEST_POLL_NANOS;
    }
    if (behind()) {
      if (live() && now - caughtUpAt < BRIEF_BACKLOG_NANOS) {
        Background.catchingUp(now);
      }
      if (Background.backlogMustWait(rank, now)) {
        return SHORTEST_POLL_NANOS;
      }
    }
    if (lead.mustWait(shipper.consumersWatermark(), patient && !coordination.anyWaits(), now)) {
      if (input.rate() > 0) {
        // The slowest task sets the pace, and says for itself whether it is behind.
        rate.forgo(now);
        caughtUpAt = now;
        ranOutAt = now;
      }
      if (now - nextPollAt >= 0) {
        shipper.askForWatermark(now);
        backOff(now);
        return 0;
      }
      return nextPollAt - now;
    }
    int allowed = rate.allowed(now);
    long wait = allowed == 0 ? Math.max(1, rate.waitNanos(now)) : schedule.waitNanos(now);
    if (wait == 0 && read(allowed, now)) {
      return 0;
    }
    sizes.rest();
    caughtUpAt = now;
    if (allowed > 0) {
      ranOutAt = now;
    }
    readAll = wait == 0;
    return readAll ? schedule.end(now, owner.lingerNanos) : wait;
  }

  /**
   * A coordinator's readers may act on another system as they open, as on a slot, and so are only
   * ever opened at committed cursors.
   */
  private void leave(Barrier barrier) {
    unsaved = intake.leave();
    SourceMoves moves = owner.moves.sources;
    boolean early = moves.allowed && !barrier.holds() && !coordination.hasCoordinator();
    inputsAtLeaving = early ? barrier.inputs() : null;
    unheld = moves.allowed && idle() && !holdsTimeWhileAway(barrier.epoch());
    if (unheld) {
      moves.away(self, barrier.epoch());
    }
  }

  /**
   * Its own partitions have woken already, and a new one may come to it. But the records of an
   * input's only partition are paced only while no other task holds the watermark.
   */
  @Override
  boolean holdsTimeWhileAway(long lastEpoch) {
    return intake.inputHasSeveralPartitions();
  }

  @Override
  Handover.OfSource sourceHandover() {
    return new Handover.OfSource(
        Objects.requireNonNull(unsaved),
        task.lastWatermark(),
        idleWatermark.remembered(),
        coordination.barriersWanted(),
        inputsAtLeaving,
        unheld);
  }

  private void inheritWatermark() {
    if (coordination.inheritedWatermark() > inherited) {
      inherited = coordination.inheritedWatermark();
      task.positions().stream()
          .filter(it -> it.watermark() < inherited && !it.idle())
          .forEach(it -> intake.raise(it.partition(), inherited));
    }
  }

  private void hurry() {
    if (coordination.wantsBarrier() && hurriedEpoch < openEpoch) {
      hurriedEpoch = openEpoch;
      owner.report(new Report.BarrierWanted(openEpoch));
    }
  }

  @Override
  boolean knowsItsInput() {
    return shipper.hasSpoken()
        || !intake.awaitsNews()
        || coordination.waits()
        || System.nanoTime() - quietUntil >= 0;
  }

  @Override
  boolean waitsToRead() {
    return !ended && !readAll;
  }

  /** Returns whether there was anything to tell. */
  private boolean tellCommitted(long beforeEpoch) throws IOException {
    var last = closed.lowerEntry(beforeEpoch);
    if (last != null) {
      Objects.requireNonNull(source).committed(last.getValue());
      closed.headMap(beforeEpoch).clear();
    }
    return last != null;
  }

  /** Returns false if no partition has more for now. */
  private boolean read(int limit, long now) throws IOException {
    if (schedule.takeStart() && idleToRead.isEmpty()) {
      idleToRead.addAll(intake.idlePartitions());
    }
    while (!idleToRead.isEmpty()) {
      if (read(idleToRead.remove(), limit, now) || !barriers.isEmpty()) {
        return true;
      }
    }
    for (Position position : task.active()) {
      if (!schedule.isDone(position.partition())) {
        read(intake.turnOf(position.partition()), limit, now);
        return true;
      }
    }
    return false;
  }

  private boolean read(int partition, int limit, long now) throws IOException {
    long before = task.outbox().events();
    if (!sizes.areTimed()
        && (owner.assignment.cautious()
            || (startsSmall
                && intake.holdsOver(partition, ReadSizes.SMALL_RECORDS, ReadSizes.SMALL_BYTES)))) {
      sizes.beginTiming();
    }
    int cautious = owner.assignment.caution().mostRecords(owner.barriersBefore(openEpoch));
    int most = Math.min(limit, Math.min(sizes.limit(taskEffects.firstRecords()), cautious));
    SourceIntake.Read read =
        intake.read(partition, most, owner.worker.clock.nanos(), task::passedOverAll);
    long count = task.outbox().events() - before;
    intake.counted(partition, count);
    if (read.ended()) {
      coordination.partitionEnded(task.watermark() == Long.MAX_VALUE);
    }
    if (firstBacklog.isLoading()
        && firstBacklog.read(
            partition,
            read.status(),
            () -> intake.backlog() != null && !intake.holdsOver(partition, 0, 0),
            now)) {
      coordination.caughtUp();
    }
    rate.spend(count);
    schedule.read(partition, count, read.status());
    lead.read(read.bytes(), task.watermark(), now, shipper.longestLingerNanos());
    pollNanos = SHORTEST_POLL_NANOS;
    return count > 0;
  }

  @Override
  boolean timesItsBatches() {
    return sizes.areTimed();
  }

  private void backOff(long now) {
    nextPollAt = now + pollNanos;
    pollNanos = Math.min(pollNanos * 5 / 4, LONGEST_POLL_NANOS);
  }

  /** Whether it has been a while since the task ran out of input. */
  boolean behind() {
    return isPresent()
        && hasPartitions
        && !ended
        && System.nanoTime() - caughtUpAt >= BEHIND_AFTER_NANOS;
  }

  /** As {@link TaskWork#backlog}. Any thread may ask. */
  @Nullable Long backlog() {
    return backlog;
  }

  /** As {@link OperatorGauge#limited}. Any thread may ask. */
  boolean limited() {
    return !bounded
        && !ended
        && input.rate() > 0
        && hasPartitions
        && System.nanoTime() - ranOutAt >= BEHIND_AFTER_NANOS;
  }

  /** As {@link OperatorGauge#live}. Any thread may ask. */
  boolean live() {
    return !bounded || input.rate() > 0;
  }

  @Override
  @Nullable String held() {
    return source instanceof FolderSource folder ? folder.holdUp().orElse(null) : held;
  }

  @Override
  boolean idle() {
    return discovered && intake.idle() && !coordination.holdsTime(!task.positions().isEmpty());
  }

  @Override
  List<Position> positions() {
    return intake.withCursors(task.positions());
  }

  @Override
  @Nullable SourceNotes sourceNotes() {
    SourceNotes notes = task.notesAtBarrier(firstBacklog.isLoading());
    return notes.equals(SourceNotes.NONE) ? null : notes;
  }

  @Override
  @Nullable CoordinatorState coordinatorState() {
    return coordination.state();
  }

  @Override
  List<FileRead> deletedFiles() {
    return intake.deletedFiles();
  }

  @Override
  CompletableFuture<Optional<LedgerSnapshot>> snapshotLedger(long endedEpoch) {
    return intake.snapshotLedger(endedEpoch);
  }

  @Override
  CompletableFuture<List<Run>> snapshotState(long endedEpoch) {
    return CompletableFuture.completedFuture(List.of());
  }

  @Override
  void release() {
    if (source != null) {
      outliveInterrupt();
      try (var _ = source) {
        tellCommitted(committedBefore);
      } catch (IOException | RuntimeException e) {
        LOG.warn("The source of {} did not close", self, e);
      }
    }
  }
}
