package dev.reprise.cluster.simulation;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.sink.Destination;
import dev.reprise.connect.sink.EarlyCopy;
import dev.reprise.connect.sink.OutgoingPart;
import dev.reprise.data.record.Keys;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.NodeShare;
import dev.reprise.protocol.Roll;
import dev.reprise.runtime.Assignment;
import dev.reprise.runtime.AttemptLogs;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.runtime.Report;
import dev.reprise.runtime.TaskWork;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.InputProgress;
import dev.reprise.runtime.exchange.Standing;
import dev.reprise.state.Runs;
import dev.reprise.store.Checked;
import dev.reprise.store.Extent;
import dev.reprise.store.StoreFull;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.CoordinatorState;
import dev.reprise.store.manifest.EventAhead;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Layout.Kind;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.PublishedFile;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskLog;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.upload.Pack;
import dev.reprise.store.upload.UploadQueue;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Stands in for the engine on one node. A source reads one line a millisecond from each partition,
 * and stages the range that it read as its output. A keyed task adds a run each epoch, and now and
 * then compacts them into one that a later snapshot names first. Most of what a barrier writes goes
 * in packs. A task that moves here opens from its snapshot, and until then no barrier passes. A
 * source may do so before the commit, once every node has passed the barrier and can say so.
 */
final class ModelTasks implements NodeShare {
  static final int PARTITIONS = 4;

  private static final byte[] RUN = "r".repeat(500).getBytes(UTF_8);

  /** Uploads that something waits for. */
  private static final class Group {
    int outstanding;
    Runnable then = () -> {};

    void landed() {
      if (--outstanding == 0) {
        then.run();
      }
    }

    void whenDone(Runnable action) {
      then = action;
      outstanding++;
      landed();
    }
  }

  /** One of a barrier's packs. */
  private final class Packing {
    private final Pack pack;
    private boolean used;

    Packing(Kind kind) {
      pack = new Pack(name(kind));
    }

    StoredObject add(byte[] content) {
      used = true;
      return pack.add(Checked.crc32c(content), ByteBuffer.wrap(content));
    }

    void send(Group group) {
      if (used) {
        pack.send((_, name, content) -> {
          var whole = ByteBuffer.allocate((int) Checked.length(content));
          Stream.of(content).forEach(piece -> whole.put(piece.duplicate()));
          return CompletableFuture.completedFuture(upload(name, whole.array(), group));
        });
      }
    }
  }

  /** What the tasks write at one barrier. */
  private final class Checkpoint {
    final Group uploads = new Group();
    final Packing state = new Packing(Kind.STATE);
    final Packing output = new Packing(Kind.OUTPUT);
    final Map<StoredObject, byte[]> parts = new HashMap<>();
  }

  private final SimulatedNode node;
  private final Timeline time;
  private final Assignment assignment;
  private final int seat;
  private final Consumer<Report> reports;
  private final Ledger ledger;
  private final long lines;
  private final Map<Integer, Long> positions = new TreeMap<>();
  private final Map<Integer, List<Run>> runs = new TreeMap<>();
  private final Map<Long, ModelRoom.Logs> waiting = new TreeMap<>();
  private final List<StoredObject> earlyLogs = new ArrayList<>();
  private Map<Integer, Member> nodes;

  /** The seat of each task in the open epoch, or nothing until a guest has been sent a barrier. */
  private List<Integer> places;

  private List<Plan.Task> tasks = List.of();

  /** The tasks that came at the last barrier, until they are open. */
  private Set<Integer> arriving = Set.of();

  private boolean opening;

  /** The sources among them that have opened before the commit. */
  private Set<Integer> early = Set.of();

  /** Its tasks' snapshots at the last barrier that it passed. */
  private List<TaskSnapshot> passed = List.of();

  /** Counts the changes of its tasks, after each of which it says again that they are drained. */
  private int reseatings;

  private Set<String> capture;
  private long epoch;
  private long lastBarrier;
  private long lastInjected;
  private long readAt;
  private int names;
  private boolean failed;
  private boolean owedResults;
  private boolean closed;

  ModelTasks(
      SimulatedNode node,
      Assignment assignment,
      Map<Integer, Member> nodes,
      List<Integer> places,
      Consumer<Report> reports) {
    this.node = node;
    this.assignment = assignment;
    this.nodes = nodes;
    this.places = assignment.tasks().isEmpty() ? List.of() : places;
    seat = new Roll(0, nodes, List.of()).seatOf(node.member);
    this.reports = reports;
    time = node.time;
    ledger = node.world.ledger(assignment.submission().name());
    lines = Long.parseLong(assignment.submission().parameters().get("lines"));
    capture = assignment.capture();
    epoch = assignment.firstEpoch();
    ledger.owners.deployed(assignment.attempt(), seat, this);
    open(assignment.tasks(), assignment.restore());
    if (tasks.isEmpty() && node.stopsGuests) {
      reports.accept(new Report.Failed(epoch, "read", 0, "it filled the heap", null, null));
      failed = true;
    }
  }

  private void open(Set<Integer> ids, List<TaskSnapshot> snapshots) {
    List<Plan.Task> opened = ids.stream().sorted().map(assignment.plan().tasks()::get).toList();
    opened.forEach(task -> restore(task, snapshots));
    tasks = Stream.concat(tasks.stream(), opened.stream()).toList();
  }

  private void fetchRuns() {
    for (List<Run> own : runs.values()) {
      long cold = own.stream().filter(run -> node.disk.cached.add(run.object())).count();
      ledger.coldestStart = Math.max(ledger.coldestStart, cold);
    }
  }

  private void reportOnceDrained() {
    int then = ++reseatings;
    long unread = positions.values().stream().mapToLong(read -> lines - read).max().orElse(0);
    later(
        unread,
        () -> {
          if (then == reseatings) {
            reports.accept(new Report.Drained());
          }
        });
  }

  @Override
  public void start() {
    readAt = time.now();
    ledger.started(node.member, assignment);
    reportOnceDrained();
    if (tasks.isEmpty()) {
      return;
    }
    if (node.world.input != null) {
      node.world.input.started(assignment, places.stream().map(nodes::get).toList());
    }
    fetchRuns();
    reportInput(epoch);
    if (time.chance(node.world.crashChance)) {
      later(time.between(0, node.world.crashWithinMillis), this::crash);
    }
  }

  @Override
  public void committedBefore(long epoch) {}

  @Override
  public AttemptLogs logs() {
    return wanted ->
        waiting.forEach((number, logs) -> {
          if (!wanted.test(number)) {
            node.room.withdraw(logs);
          }
        });
  }

  @Override
  public void inject(Barrier barrier) {
    Violation.check(barrier.epoch() > lastInjected, "a barrier is injected once", barrier);
    lastInjected = barrier.epoch();
    ledger.owners.injected(assignment.attempt(), barrier);
    meet(barrier);
  }

  /** Takes a barrier from the leader or from another node, whichever brings it first. */
  private void meet(Barrier barrier) {
    if (barrier.epoch() <= lastBarrier) {
      return;
    }
    lastBarrier = barrier.epoch();
    if (places.isEmpty()) {
      Violation.check(barrier.places().contains(seat), "a guest's first barrier seats it", barrier);
      epoch = barrier.epoch();
    } else {
      Violation.check(places.contains(seat), "a node that has left gets no barrier", barrier);
    }
    Violation.check(
        barrier.places().stream()
            .allMatch(
                it -> nodes.containsKey(it) && ledger.owners.hasDeployed(assignment.attempt(), it)),
        "a barrier names only seats that are deployed and met",
        barrier);
    Violation.check(barrier.epoch() == epoch, "barriers come in order", barrier);
    // Each keyed task's snapshot names its epoch as the time after which it owes results.
    Violation.check(
        epoch == assignment.firstEpoch()
            || !owedResults
            || barrier.standings().values().stream()
                .anyMatch(it -> it.state() == Standing.State.IDLE && it.owedAfter() == epoch - 1),
        "a barrier says how the epoch before its own ended",
        barrier);
    if (!places.isEmpty()) {
      checkProgress(barrier);
    }
    ledger.barrier(barrier.epoch());
    ledger.heldEpoch = barrier.holds() ? epoch : ledger.heldEpoch;
    ledger.turningEpoch = barrier.holds() || barrier.moves() ? epoch : ledger.turningEpoch;
    align(barrier);
  }

  /** A coordinator's state names where it was decided, so that one which was rolled back shows. */
  private static CoordinatorState coordinatorState(long epoch, long attempt) {
    return new CoordinatorState(epoch + " " + attempt, false);
  }

  private void checkProgress(Barrier barrier) {
    if (epoch == assignment.firstEpoch()) {
      Violation.check(
          barrier
              .inputs()
              .equals(
                  InputProgress.of(
                      assignment.plan(), assignment.submission().inputs(), assignment.restore())),
          "an attempt's first barrier tells of the commit that it started from",
          barrier);
      return;
    }
    InputProgress told = barrier.inputs().get("read");
    Violation.check(
        ledger.history().lastEpoch() >= epoch - 1
            || ledger.history().attempt() != assignment.attempt(),
        "a coordinator's state is told only once it has committed",
        barrier);
    Violation.check(
        told.coordinator().equals(coordinatorState(epoch - 1, assignment.attempt()))
            && told.cursors().size() == PARTITIONS
            && positions.entrySet().stream()
                .allMatch(it -> told.cursors().get("p" + it.getKey()).offset() == it.getValue()),
        "a barrier has the coordinator's last state, and every partition's cursor",
        barrier);
  }

  @Override
  public List<TaskWork> work() {
    ModelLoad input = node.world.input;
    return input == null
        ? tasks.stream().map(task -> new TaskWork(task.id(), 0, 0, null)).toList()
        : tasks.stream().map(task -> input.work(task, assignment.attempt())).toList();
  }

  @Override
  public List<OperatorGauge> gauges() {
    if (node.world.input != null) {
      return tasks.stream()
          .map(task -> node.world.input.gauge(task, assignment.attempt()))
          .toList();
    }
    Double load = node.world.loads.get(assignment.submission().name());
    return tasks.stream()
        .filter(task -> load != null && (isSource(task) || node.world.operatorBusy > 0))
        .map(task ->
            new OperatorGauge(
                task.operator().name(),
                1,
                node.world.events,
                0,
                load,
                0,
                isSource(task) ? load : node.world.operatorBusy,
                task.index(),
                node.world.watermark.getAsLong() - (isSource(task) ? 0 : node.world.queuedMillis),
                0,
                0,
                isSource(task) && node.world.behind,
                false,
                null,
                isSource(task) && node.world.live))
        .toList();
  }

  private static boolean isSource(Plan.Task task) {
    return task.operator().kind() == Plan.Kind.SOURCE;
  }

  @Override
  public void meet(Map<Integer, Member> present) {
    Violation.check(
        !present.containsKey(seat) || present.keySet().containsAll(places),
        "no node leaves with a task",
        present);
    nodes = present;
  }

  @Override
  public void takeOver(long ended, List<TaskSnapshot> snapshots) {
    if (arriving.isEmpty() || opening) {
      return;
    }
    Violation.check(ended == epoch - 1, "tasks are taken over from the last barrier", ended);
    opening = true;
    later(
        time.between(1, 30),
        () -> {
          ledger.takingOver(node.member, assignment, ended, arriving, snapshots);
          open(
              arriving.stream().filter(it -> !early.contains(it)).collect(Collectors.toSet()),
              snapshots);
          early = Set.of();
          fetchRuns();
          if (node.world.input != null) {
            arriving.forEach(id -> node.world.input.moved(assignment.attempt(), id, node.member));
          }
          arriving = Set.of();
          opening = false;
          reports.accept(new Report.TookOver(ended));
          reportOnceDrained();
        });
  }

  private void openSourcesEarly(long ended, Set<Integer> seats) {
    if (opening || arriving.isEmpty() || epoch != ended + 1) {
      return;
    }
    List<ModelTasks> peers =
        seats.stream().map(it -> ledger.owners.tasksIn(assignment.attempt(), it)).toList();
    List<TaskSnapshot> snapshots = peers.stream().flatMap(it -> it.passed.stream()).toList();
    if (snapshots.size() != assignment.plan().tasks().size()
        || !peers.stream()
            .allMatch(it ->
                it.epoch > ended
                    && !it.closed
                    && !it.node.dead()
                    && node.world.network.joined(it.node.member, node.member))) {
      later(5, () -> openSourcesEarly(ended, seats));
      return;
    }
    early =
        arriving.stream()
            .filter(it -> isSource(assignment.plan().tasks().get(it)))
            .collect(Collectors.toSet());
    open(early, snapshots);
    if (!early.isEmpty() && ledger.history().lastEpoch() < ended) {
      time.note("sources", early, "open on", node.member.id(), "before the commit of", ended);
      node.world.onEarlySource.run();
    }
  }

  private void reseat(List<Integer> next) {
    places = next;
    reseatings++;
    tasks = tasks.stream().filter(task -> next.get(task.id()) == seat).toList();
    Set<Integer> kept = tasks.stream().map(Plan.Task::id).collect(Collectors.toSet());
    runs.keySet().retainAll(kept);
    positions
        .keySet()
        .removeIf(partition ->
            tasks.stream()
                .noneMatch(
                    it -> isSource(it) && partition % it.operator().parallelism() == it.index()));
    arriving =
        IntStream.range(0, next.size())
            .filter(task -> next.get(task) == seat && !kept.contains(task))
            .boxed()
            .collect(Collectors.toCollection(TreeSet::new));
  }

  @Override
  public void close() {
    boolean idle = tasks.isEmpty() && arriving.isEmpty();
    ledger.rolledBack += idle || ledger.heldEpoch == ledger.history().lastEpoch() ? 0 : 1;
    closed = true;
  }

  private void restore(Plan.Task task, List<TaskSnapshot> snapshots) {
    int parallelism = task.operator().parallelism();
    if (task.operator().kind() == Plan.Kind.SOURCE) {
      for (int partition = task.index(); partition < PARTITIONS; partition += parallelism) {
        positions.put(partition, 0L);
      }
      snapshots.stream()
          .flatMap(snapshot -> snapshot.positions().stream())
          .filter(position -> position.partition() % parallelism == task.index())
          .forEach(position -> positions.replace(position.partition(), position.lines()));
      return;
    }
    List<TaskSnapshot> before =
        snapshots.stream().filter(s -> s.operator().equals(task.operator().name())).toList();

    List<Run> own = Runs.forTask(before, firstGroup(task, 0), firstGroup(task, 1) - 1);
    runs.put(
        task.id(),
        new ArrayList<>(
            own.stream()
                .filter(it -> node.world.runsAreDated || it.writtenMillis() == 0)
                .toList()));
  }

  private int firstGroup(Plan.Task task, int tasksOn) {
    return Keys.firstGroup(
        task.index() + tasksOn, assignment.plan().keyGroups(), task.operator().parallelism());
  }

  /** Whether what a task writes at this barrier stands for too much to share a pack. */
  private boolean writesMuch(Plan.Task task) {
    return (epoch + task.id()) % 5 == 0;
  }

  private Run newRun(Plan.Task task, StoredObject written) {
    var object =
        new StoredObject(written.name(), node.world.runBytes, written.crc32c(), written.offset());
    node.disk.cached.add(object);
    long date = node.world.runsAreDated ? node.wallMillis() : 0;
    return new Run(
        object, firstGroup(task, 0), firstGroup(task, 1) - 1, 0, -1, Long.MIN_VALUE, date);
  }

  /** A barrier passes only while this node hears every other. */
  private void align(Barrier barrier) {
    if (arriving.isEmpty()
        && Stream.concat(places.stream(), barrier.places().stream())
            .allMatch(peer -> node.world.network.joined(nodes.get(peer), node.member))) {
      later(
          node.barrierDelayMillis + node.illness.barrierMillis() + time.between(0, 10),
          () -> endEpoch(barrier));
    } else {
      later(arriving.isEmpty() ? 200 : 5, () -> align(barrier));
    }
  }

  private void endEpoch(Barrier barrier) {
    if (node.world.recordsTurnSlow && !assignment.cautious()) {
      failed = true;
      reports.accept(Report.Failed.swamped(epoch, "count", 0));
      return;
    }
    var checkpoint = new Checkpoint();
    owedResults = !node.world.inputPaused;
    List<TaskSnapshot> snapshots = tasks.stream().map(task -> snapshot(task, checkpoint)).toList();
    tasks.forEach(task -> ledger.owners.ran(assignment.attempt(), epoch, task, node.member));
    ledger.owners.passing(assignment.attempt(), barrier, places);
    checkpoint.state.send(checkpoint.uploads);
    checkpoint.output.send(checkpoint.uploads);
    PublishedFile.of(snapshots).stream()
        .filter(file -> Connectors.isFolder(assignment.submission().outputs().get(file.output())))
        .forEach(file -> copyEarly(file, checkpoint));
    record(barrier.epoch());
    relay(barrier);
    passed = snapshots;
    if (barrier.moves()) {
      reseat(barrier.places());
      if (Gate.EARLY_SOURCES.isOpenAt(assignment.level()) && !barrier.holds()) {
        later(
            1,
            () ->
                openSourcesEarly(
                    barrier.epoch(), ledger.owners.seatsAt(assignment.attempt(), barrier)));
      }
    }
    checkpoint.uploads.whenDone(() -> {
      reports.accept(new Report.Checkpointed(barrier.epoch(), snapshots));
      if (barrier.moves() && arriving.isEmpty()) {
        reportOnceDrained();
      }
    });
    readAt = time.now();
    capture = barrier.captureNext();
    epoch++;
    if (node.world.logsBeginEarly && !capture.isEmpty() && !tasks.isEmpty()) {
      earlyLogs.add(upload(name(Kind.LOG), ModelRoom.LOG, new Group()));
    }
    if (node.world.inputWaits) {
      reports.accept(new Report.BarrierWanted(epoch));
    }
    reportInput(epoch);
    tasks.stream()
        .filter(task ->
            runs.getOrDefault(task.id(), List.of()).size() > node.world.leastRunsMerged
                && time.chance(0.3))
        .forEach(this::compact);
  }

  /** A node with no task of a source needs no leader to bring it a barrier. */
  private void relay(Barrier barrier) {
    for (int other : new TreeSet<>(places)) {
      ModelTasks peer = ledger.owners.tasksIn(assignment.attempt(), other);
      if (peer.hasOnlyKeyedTasks() && node.world.network.joined(node.member, peer.node.member)) {
        peer.later(0, () -> peer.meet(barrier));
      }
    }
  }

  boolean isClosed() {
    return closed;
  }

  boolean hasOnlyKeyedTasks() {
    return !tasks.isEmpty() && arriving.isEmpty() && tasks.stream().noneMatch(ModelTasks::isSource);
  }

  private void reportInput(long open) {
    if (assignment.submission().epochMillis() != Submission.BY_WORK || open != epoch) {
      return;
    }
    if (node.world.inputPaused) {
      later(10, () -> reportInput(open));
    } else {
      reports.accept(new Report.Active(open));
    }
  }

  private TaskSnapshot snapshot(Plan.Task task, Checkpoint checkpoint) {
    List<Position> read = new ArrayList<>();
    List<StagedPart> staged = new ArrayList<>();
    List<Run> own = runs.getOrDefault(task.id(), List.of());
    if (task.operator().kind() == Plan.Kind.SOURCE) {
      for (int p = task.index(); p < PARTITIONS; p += task.operator().parallelism()) {
        long from = positions.get(p);
        long to = node.world.inputPaused ? from : Math.min(lines, from + time.now() - readAt);
        positions.put(p, to);
        read.add(new Position(p, "p" + p, to, null, to, 0, false));
        if (to > from) {
          byte[] range = (p + " " + from + " " + to + "\n").getBytes(US_ASCII);
          String output =
              p % 2 == 1 && assignment.submission().outputs().containsKey("side") ? "side" : "out";
          StoredObject part =
              writesMuch(task)
                  ? upload(name(Kind.OUTPUT), range, checkpoint.uploads)
                  : checkpoint.output.add(range);
          checkpoint.parts.put(part, range);
          staged.add(new StagedPart(output, 0, part, to - from));
        }
      }
    } else if (time.chance(0.7)) {
      StoredObject run =
          writesMuch(task)
              ? upload(name(Kind.STATE), RUN, checkpoint.uploads)
              : checkpoint.state.add(RUN);
      own.addFirst(newRun(task, run));
    }
    boolean drained = read.stream().allMatch(position -> position.lines() == lines);
    return new TaskSnapshot(
        task.operator().name(),
        task.index(),
        0,
        read,
        own.stream()
            .flatMap(run ->
                IntStream.range(0, node.world.runsAnObject)
                    .mapToObj(i ->
                        new Run(
                            run.object(),
                            run.firstKeyGroup(),
                            run.lastKeyGroup(),
                            0,
                            -1,
                            Long.MIN_VALUE,
                            run.writtenMillis() + i,
                            node.world.clockTimers,
                            false)))
            .toList(),
        staged,
        1,
        0,
        drained,
        null,
        null,
        null,
        0,
        null,
        isSource(task) || !owedResults ? null : epoch,
        null,
        isSource(task) && task.index() == 0 ? coordinatorState(epoch, assignment.attempt()) : null,
        null,
        null,
        false,
        null);
  }

  private void copyEarly(PublishedFile file, Checkpoint checkpoint) {
    String pipeline = assignment.submission().name();
    long attempt = assignment.attempt();
    var outgoing =
        new OutgoingPart(
            file.staged(),
            file.name(pipeline, attempt, assignment.pedigree().token(), epoch) + ".jsonl",
            file.task(),
            0,
            file.lines(),
            Layout.outputIds(file.operator(), file.task(), attempt, epoch, 0),
            0,
            null);
    var to =
        new Destination(
            pipeline, file.output(), assignment.submission().outputs().get(file.output()));
    ByteBuffer[] bytes =
        file.parts().stream()
            .map(it -> ByteBuffer.wrap(checkpoint.parts.get(it.object())))
            .toArray(ByteBuffer[]::new);
    EarlyCopy copy = node.outputs().expect(to, epoch, outgoing);
    copy.epochEnded();
    node.after(time.between(0, 40), () -> Fiber.start(() -> copy.make(_ -> bytes)));
  }

  @SuppressWarnings("ReferenceEquality") // A task has a new list each time that it opens.
  private void compact(Plan.Task task) {
    List<Run> own = runs.get(task.id());
    List<Run> inputs = List.copyOf(own);
    var group = new Group();
    var merged = newRun(task, upload(name(Kind.STATE), RUN, group));
    Runnable adopt =
        () -> {
          if (runs.get(task.id()) != own) {
            return; // The task has moved since. Even if it is back, its merges ended as it left.
          }
          own.removeAll(inputs);
          own.add(merged);
        };
    group.whenDone(() -> later(time.between(0, 3_000), adopt));
  }

  private void record(long ended) {
    List<TaskLog> logs = new ArrayList<>();
    List<StoredObject> objects = new ArrayList<>(earlyLogs);
    earlyLogs.clear();
    var objectNames = new ArrayDeque<String>();
    for (Plan.Task task : tasks) {
      String operator = task.operator().name();
      if (capture.contains(operator)) {
        String name = name(Kind.LOG);
        objectNames.add(name);
        objects.add(Checked.describe(name, ByteBuffer.wrap(ModelRoom.LOG)));
        logs.add(new TaskLog(operator, task.index(), new Extent(name, 0, 1, 0), 1));
      }
    }
    if (!tasks.isEmpty()) {
      ledger.recording(assignment.attempt(), ended, capture);
    }
    var landed = new Report.Recorded(ended, logs, objects, Map.of());
    if (logs.isEmpty()) {
      reports.accept(landed);
      return;
    }
    var unsent =
        new ModelRoom.Logs(
            objectNames,
            lost -> {
              waiting.remove(ended);
              reports.accept(
                  lost == null
                      ? landed
                      : new Report.Recorded(ended, List.of(), List.of(), Map.of("read", lost)));
            });
    waiting.put(ended, unsent);
    node.room.add(unsent);
  }

  void crash() {
    failed = true;
    var group = new Group();
    StoredObject evidence = upload(name(Kind.CRASH), RUN, group);
    var report =
        new Report.Failed(
            epoch,
            node.world.crashesAtABadLine
                ? assignment.plan().operators().getFirst().name()
                : "count",
            0,
            "java.lang.ArithmeticException",
            "{}",
            evidence,
            node.world.crashesAtABadLine
                ? new EventAhead("p0", Long.MAX_VALUE)
                : new EventAhead(null, 1),
            false,
            null);
    group.whenDone(() -> reports.accept(report));
  }

  private String name(Kind kind) {
    String unique = node.member.id() + "-" + names++;
    return Layout.data(assignment.submission().name(), assignment.attempt(), epoch, kind, unique);
  }

  private StoredObject upload(String name, byte[] content, Group group) {
    group.outstanding++;
    long late = node.illness.uploadMillis() + node.world.shared.stallMillis.applyAsLong(node, name);
    node.after(
        time.between(1, 40) + late + node.uploadDelayMillis, () -> land(name, content, group));
    return Checked.describe(name, ByteBuffer.wrap(content));
  }

  /** An upload that was under way may land even after the deployment is closed. */
  private void land(String name, byte[] content, Group group) {
    land(name, content, group, time.now());
  }

  private void land(String name, byte[] content, Group group, long since) {
    if (closed && time.chance(0.7)) {
      return;
    }
    try {
      if (!node.world.shared.down && !node.store.cutOff && node.illness != Illness.CANNOT_WRITE) {
        node.world.shared.put(name, content);
        if (!closed) {
          group.landed();
        }
        return;
      }
    } catch (StoreFull _) {
      node.sawFullStore();
      if (time.now() - since >= UploadQueue.HELD_UP_MILLIS) {
        node.heldUpUntil = time.now() + 1_000;
      }
    }
    if (!closed) {
      node.after(300, () -> land(name, content, group, since));
    }
  }

  private void later(long millis, Runnable action) {
    node.after(
        millis,
        () -> {
          if (!closed && !failed) {
            action.run();
          }
        });
  }
}
