package dev.reprise.runtime;

import static java.util.stream.Collectors.toMap;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.Source;
import dev.reprise.capture.recorder.CompressionTrials;
import dev.reprise.capture.recorder.Recording;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.InputOrder;
import dev.reprise.connect.InputUrl;
import dev.reprise.connect.sink.Staging;
import dev.reprise.connect.source.SharedListing;
import dev.reprise.data.record.Rule;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.task.TableWaits;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.InputProgress;
import dev.reprise.runtime.exchange.NodeShuffles;
import dev.reprise.runtime.exchange.Peer;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.RunNames;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.upload.EpochPacks;
import dev.reprise.store.upload.UploadQueue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tasks of one attempt on this node, and what they share. */
final class RunningTasks implements LocalTasks, Recording.Load {
  final Worker worker;
  final Assignment assignment;

  /** By the name of a followed input. */
  final Map<String, SharedListing> listings = new ConcurrentHashMap<>();

  final Supplier<PipelineDefinition> code;
  final UploadQueue.Session uploads;
  final EpochPacks runPacks;
  final Staging staging;
  final EpochReports epochs;
  final NodeShuffles shuffles;
  final TaskMoves moves;
  final Standstills standstills;

  /** Whether a commit is known to have what the tables' inputs had at the start. */
  volatile boolean tablesLoaded;

  /** Stands for this node in the attempt: its lowest task id, or more if it joined with none. */
  final int token;

  /** The pipeline's classes, once a task has loaded them. */
  volatile Reference<ClassLoader> loader = new WeakReference<>(null);

  /** The pipeline's {@link Linger}, once a task has defined it. */
  volatile long lingerNanos;

  /** Whether any state goes by the clock that {@link Standstills} stop, once a task has said. */
  volatile boolean stateExpires;

  /** Only the watchdog uses it. */
  int ticksSinceClosed;

  /** Likewise. */
  private boolean swamped;

  /** What a {@link Rehearsal} reads in place of each input. It is null in a real attempt. */
  private final @Nullable Map<String, Source> samples;

  /** By input, so that only one of the node's tasks opens it to ask. */
  private final Map<String, Boolean> bounded = new ConcurrentHashMap<>();

  private final Consumer<Report> reports;
  private final List<TaskRunner> runners = new CopyOnWriteArrayList<>();
  private final List<SourceRunner> sources = new CopyOnWriteArrayList<>();
  private final CompressionTrials trials = new CompressionTrials();
  private final AtomicLong objects = new AtomicLong();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private volatile boolean closed;
  private volatile long injected;
  private volatile long committedBefore;
  private boolean started;
  private boolean admitted;

  RunningTasks(
      Worker worker,
      Assignment assignment,
      Supplier<PipelineDefinition> code,
      Neighbours neighbours,
      Consumer<Report> reports,
      @Nullable Map<String, Source> samples) {
    this.samples = samples;
    this.worker = worker;
    this.assignment = assignment;
    this.code = code;
    this.token =
        assignment.tasks().stream()
            .min(Integer::compare)
            .orElse(assignment.plan().tasks().size() + neighbours.seat());
    this.tablesLoaded =
        InputProgress.tablesAreLoaded(
            assignment.plan(),
            InputProgress.of(
                assignment.plan(), assignment.submission().inputs(), assignment.restore()));
    this.standstills = new Standstills(assignment.stoppedMillis(), System.nanoTime());
    this.moves = new TaskMoves(this, neighbours);
    long first = assignment.firstEpoch();
    this.shuffles =
        new NodeShuffles(
            assignment.plan(),
            task -> moves.isHere(task, first),
            task -> moves.nodeOf(task, first),
            assignment.level(),
            assignment.caution(),
            worker.clock);
    this.reports = reports;
    this.uploads =
        worker.uploads.open(Duration.ofMillis(assignment.submission().longestEpochMillis()));
    this.runPacks = new EpochPacks(uploads, epoch -> objectName(epoch, Layout.Kind.STATE));
    this.staging =
        new Staging(
            worker.output,
            uploads,
            worker.outputs(),
            assignment.submission(),
            assignment.attempt(),
            assignment.pedigree(),
            epoch -> objectName(epoch, Layout.Kind.OUTPUT));
    this.epochs = new EpochReports(this, reports);
    var outset = CompletableFuture.completedFuture(Outset.of(assignment));
    for (Plan.Task task : moves.tasksIn(first)) {
      var _ = add(task, first, outset);
    }
  }

  /**
   * Has a task run here from an epoch on, once its outset is known.
   *
   * @return what completes when it is open
   */
  synchronized CompletableFuture<Void> add(
      Plan.Task task, long epoch, CompletableFuture<Outset> outset) {
    TaskRunner runner =
        task.operator().kind() == Plan.Kind.SOURCE
            ? new SourceRunner(this, task, epoch, outset, sources.size())
            : new KeyedRunner(this, task, epoch, outset);
    if (runner instanceof SourceRunner source) {
      sources.add(source);
    }
    runners.add(runner);
    if (admitted && !closed) {
      runner.start();
    }
    return runner.opened;
  }

  /** A task that has left counts as this node's until its move has committed. */
  void forgetMovesBefore(long epoch) {
    runners.removeIf(it -> it.leftBefore(epoch));
    sources.removeIf(it -> it.leftBefore(epoch));
    moves.committedBefore(epoch);
  }

  /** How many of the attempt's epochs came before this one. */
  long barriersBefore(long epoch) {
    return epoch - assignment.firstEpoch();
  }

  /** How many of an operator's tasks run here in an epoch, counting at least one. */
  int tasksOf(Plan.Operator operator, long epoch) {
    Stream<String> names = moves.tasksIn(epoch).stream().map(it -> it.operator().name());
    return (int) Math.max(1, names.filter(operator.name()::equals).count());
  }

  @Override
  public synchronized void start() {
    if (started || closed) {
      return;
    }
    started = true;
    String refusal = Watchdog.ONE.admit(this);
    if (refusal != null) {
      fail(refusal);
    } else {
      admitted = true;
      runners.forEach(TaskRunner::start);
    }
  }

  @Override
  public void committedBefore(long epoch) {
    if (!closed) {
      if (epoch > injected) {
        uploads.committed();
      }
      committedBefore = Math.max(committedBefore, epoch);
      sources.forEach(source -> source.committedBefore(epoch));
      forgetMovesBefore(epoch);
    }
  }

  /** Whether the barrier that ends an epoch has been sent. */
  boolean isEnding(long epoch) {
    return epoch <= injected;
  }

  boolean hasCommitted(long epoch) {
    return epoch < Math.max(committedBefore, injected);
  }

  @Override
  public AttemptLogs logs() {
    return epochs.logs();
  }

  @Override
  public void inject(Barrier barrier) {
    forgetMovesBefore(barrier.epoch());
    moves.learn(barrier);
    injected = barrier.epoch();
    tablesLoaded =
        tablesLoaded || InputProgress.tablesAreLoaded(assignment.plan(), barrier.inputs());
    uploads.barrier(barrier.epoch());
    sources.forEach(source -> source.inject(barrier));
    epochs.injected(barrier.epoch());
  }

  @Override
  public void takeOver(long epoch, List<TaskSnapshot> snapshots) {
    moves.takeOver(epoch, snapshots);
  }

  @Override
  public Peer peer() {
    return moves;
  }

  @Override
  public List<OperatorGauge> gauges() {
    List<OperatorGauge> gauges = OperatorGauge.byOperator(committedHere().map(TaskRunner::gauge));
    if (!isRehearsal() && gauges.stream().anyMatch(OperatorGauge::behind)) {
      worker.state.noteBehind();
    }
    return gauges;
  }

  @Override
  public List<TaskWork> work() {
    return committedHere().filter(TaskRunner::isPresent).map(TaskRunner::work).toList();
  }

  /** The tasks that the last commit, or the attempt's start, has here. */
  private Stream<TaskRunner> committedHere() {
    return runners.stream().filter(it -> it.hasOutset() && !moves.isUncommitted(it.firstEpoch));
  }

  /** Call it on a task's thread, which has the pipeline's class loader. */
  Connectors connectors() {
    if (isRehearsal()) {
      throw new IllegalStateException("a rehearsal connects to nothing");
    }
    return new Connectors(
        assignment.submission().name(), Thread.currentThread().getContextClassLoader());
  }

  /** Opens an input. Call it on a task's thread too. */
  Source source(String name, String url, @Nullable Encoding encoding) throws IOException {
    return samples == null
        ? connectors().source(name, url, encoding)
        : Objects.requireNonNull(samples.get(name));
  }

  /** By input, as {@link TableWaits} says. Call it on a task's thread too. */
  Map<String, SourceCoordination.Loaders> tableWaits(Dataflow dataflow) {
    if (isRehearsal() || !Rule.TABLE_WAIT.isIn(assignment.level())) {
      return Map.of();
    }
    Map<String, String> urls = assignment.submission().inputs();
    Function<String, InputOrder> order =
        it -> InputUrl.parse(Objects.requireNonNull(urls.get(it))).order();
    var waits =
        new TableWaits(
            dataflow,
            assignment.plan(),
            it -> order.apply(it).holdsReaders() && bounded.computeIfAbsent(it, this::isBounded),
            it -> order.apply(it).awaited());
    Predicate<String> followed =
        it -> Rule.FOLLOWED_TABLE_WAIT.isIn(assignment.level()) && order.apply(it).holdsReaders();
    return urls.keySet().stream()
        .collect(
            toMap(
                it -> it,
                it ->
                    new SourceCoordination.Loaders(
                        waits.of(it), waits.followedBefore(it, followed))));
  }

  private boolean isBounded(String input) {
    String url = Objects.requireNonNull(assignment.submission().inputs().get(input));
    try (Source source = source(input, url, null)) {
      return source.bounded();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean isRehearsal() {
    return samples != null;
  }

  /** A name that no other object has. */
  String objectName(long epoch, Layout.Kind kind) {
    String unique = token + "-" + objects.getAndIncrement();
    String name = Layout.data(pipeline(), assignment.attempt(), epoch, kind, unique);
    return kind == Layout.Kind.STATE ? uploads.name(() -> RunNames.unique(name)) : name;
  }

  /**
   * How long a task may keep a core, if that is more than usual. Hundreds of tasks each find the
   * caches cold, so they take longer turns while that delays no other pipeline and no idle core.
   */
  long longestTurnNanos() {
    return Carriers.saturated() && worker.running.size() == 1
        ? Math.min(runners.size() * 125_000L / Carriers.CORES, 8_000_000)
        : 0;
  }

  boolean behind() {
    return sources.stream().anyMatch(SourceRunner::behind);
  }

  @Override
  public long patienceNanos() {
    return Math.min(shuffles.patienceNanos(), behind() ? Long.MAX_VALUE : lingerNanos);
  }

  @Override
  public CompressionTrials trials() {
    return trials;
  }

  @Override
  public boolean busy() {
    return behind() || runners.stream().anyMatch(TaskRunner::busy);
  }

  void report(Report report) {
    if (!closed) {
      reports.accept(report);
    }
  }

  /** Ends the attempt for a reason that concerns all its tasks, in the name of the first. */
  void fail(String why) {
    Plan.Task first =
        runners.stream()
            .map(it -> it.self)
            .findFirst()
            .orElse(assignment.plan().tasks().getFirst());
    report(
        new Report.Failed(
            assignment.firstEpoch(), first.operator().name(), first.index(), why, null, null));
  }

  /**
   * Ends the attempt if a task is {@linkplain Swamping swamped}, and the next can avoid that. If
   * tasks wait for the store, running the epoch again would only give it more to do.
   */
  void checkForSwamping(long now) {
    if (swamped
        || samples != null
        || !Gate.PACED_CREDIT.isOpenAt(assignment.level())
        || worker.output.isAwaited()
        || assignment.caution().isUtmost(barriersBefore(injected))) {
      return;
    }
    // A task also waits for the lookups of those that it feeds.
    long waitNanos = runners.stream().mapToLong(TaskRunner::waitNanos).max().orElse(0);
    for (TaskRunner runner : runners) {
      if (runner.isSwamped(waitNanos, now)) {
        swamped = true;
        Plan.Task task = runner.self;
        report(Report.Failed.swamped(injected, task.operator().name(), task.index()));
        return;
      }
    }
  }

  void checkForStandstills(long now) {
    if (stateExpires && !closed) {
      boolean any = runners.stream().anyMatch(TaskRunner::isPresent);
      standstills.lookAtNodes(any ? moves.seatsDependedOn() : Set.of(), now);
      runners.forEach(runner -> runner.lookForStandstill(now));
      tellOfStandstills();
    }
  }

  void tellOfStandstills() {
    moves.tellStopped(standstills.stoppedMillis());
  }

  String pipeline() {
    return assignment.submission().name();
  }

  List<TaskRunner> runners() {
    return runners;
  }

  boolean closed() {
    return closed;
  }

  @Override
  public CompletableFuture<Void> stopped() {
    return stopped;
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    runners.forEach(TaskRunner::interrupt);
    Thread.startVirtualThread(() -> {
      try {
        uploads.close();
        runPacks.passed(Long.MAX_VALUE);
        runners.forEach(TaskRunner::join);
        staging.discard();
        epochs.discard();
      } finally {
        worker.running.remove(this);
        stopped.complete(null);
      }
    });
  }
}
