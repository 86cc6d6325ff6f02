package dev.reprise.cluster.leader;

import static dev.reprise.protocol.Context.BEAT_MILLIS;
import static java.util.stream.Collectors.toCollection;

import dev.reprise.api.connect.Sink;
import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.source.RenamedFiles;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.ControlMessage.Progress;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Seating;
import dev.reprise.protocol.WantedLogs;
import dev.reprise.runtime.Assignment;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.runtime.Report;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.Caution;
import dev.reprise.runtime.exchange.InputProgress;
import dev.reprise.runtime.exchange.Standing;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.Crash;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.QuotedRecords;
import dev.reprise.store.manifest.RunningClock;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of one attempt: it deploys the tasks, sends barriers, gathers reports and
 * watches the nodes. It writes nothing; the leader asks it what may be committed.
 *
 * <pre>
 * DEPLOYING --all ready--&gt; RUNNING --last epoch, or a task or node failed--&gt; OVER
 * </pre>
 *
 * <p>Its end does not wait for logs, which {@link PendingCaptures} goes on gathering.
 */
final class Attempt {
  enum Phase {
    DEPLOYING,
    RUNNING,
    OVER
  }

  /**
   * Why an attempt ended.
   *
   * @param failed false if the leader chose to end it
   * @param forLog {@code why}, without what may quote a record
   */
  record Outcome(String why, boolean failed, @Nullable Crash crash, String forLog) {
    static Outcome ended(String why) {
      return new Outcome(why, false, null, why);
    }

    static Outcome failed(String why) {
      return new Outcome(why, true, null, why);
    }

    boolean mayQuoteARecord() {
      return crash != null || !why.equals(forLog);
    }
  }

  /** Above this load, each second for which live input waits takes long to work off. */
  private static final double PRESSED_LOAD = 0.3;

  /** Any attempt looks pressed for its first seconds, while its code is compiled. */
  private static final long LONG_PRESSED_MILLIS = 12_000;

  /** How long an epoch lasts if an input waits for its commit. */
  private static final long HURRIED_EPOCH_MILLIS = 250;

  private static final double SATURATED = 0.95;
  private static final long STUCK_MILLIS = 5_000;
  private static final String STOPPED = "it was stopped";

  /** How long a stop waits for a last epoch to commit, before it settles for the one before. */
  private static final long STOP_MILLIS = 30_000;

  private static final class Node {

    boolean ready;
    boolean drained;
    boolean stopping;
    int reports;
    List<OperatorGauge> gauges = List.of();
    @Nullable List<TaskSnapshot> checkpoint;
  }

  private final Context context;
  private final Runnable wake;
  private final long number;
  private final Version version;
  private final String pipeline;
  private final Seating seating;
  private final Liveness liveness;
  private final int level;
  private final RunningClock clock;
  private final Freezes freezes;
  final WorkMeter meter;
  private final Map<Member, Node> nodes = new LinkedHashMap<>();
  private final PendingCaptures captures;
  private final Shedding shedding;
  private WantedLogs wanted;
  private final OutputAge age;
  private final EpochLength length;
  private Phase phase = Phase.DEPLOYING;
  private @Nullable Outcome outcome;

  /** Why the attempt is to end at its next barrier, or has sent its last. */
  private @Nullable String retiring;

  /** Why it should run elsewhere, and whether that is worth ending an epoch early. */
  private @Nullable String moving;

  private boolean hurried;
  private boolean pressed;

  /** Rises with the time while it is pressed, and falls while it is not. */
  private long pressedMillis;

  /** How many more epochs are to be short, for the tasks' {@link Caution}. */
  private int cautiousEpochs;

  private boolean overloaded;
  private long stopBy = Long.MAX_VALUE;

  /** The epoch that a purge waits for, and when it is rolled back instead. */
  private long finishing;

  private long finishBy;

  private final RenamedFiles renamed;
  private @Nullable Barrier barrier;
  private long openEpoch;
  private long lastCommit;
  private long openedAtWall;
  private long closedStartWall;

  /**
   * The latest time for the next barrier, the time that is planned for it, and when a timer will
   * ask for it.
   */
  private long barrierDue;

  private long barrierPlanned;
  private long wakeAt = Long.MIN_VALUE;

  /** Whether the tasks are to wait at the next barrier until its epoch has committed. */
  boolean barrierHolds;

  private long openedAt;
  private long weighedAt;
  private long steeredAt;

  /** Deploys the newest attempt of {@code history}. {@code wake} asks for a {@link #step}. */
  Attempt(
      Context context,
      History history,
      Seating seating,
      PendingCaptures captures,
      Shedding shedding,
      OutputAge age,
      boolean cautious,
      Runnable wake) {
    cautiousEpochs = cautious ? Caution.EPOCHS : 0;
    this.age = age;
    length = new EpochLength(history, age);
    this.captures = captures;
    this.shedding = shedding;
    this.context = context;
    this.wake = wake;
    this.seating = seating;
    liveness = new Liveness(context, seating.nodes());
    meter = new WorkMeter(history.version().plan(), seating);
    number = history.attempt();
    version = history.version();
    pipeline = version.submission().name();
    openEpoch = history.lastEpoch() + 1;
    steeredAt = context.now();
    wanted = captures.wanted();
    List<Member> members = seating.nodes();
    List<Member> nodeOfTask = seating.nodeOfTask();
    shedding.retain(members);
    Set<String> capture = toRecord(openEpoch);
    List<Plan.Task> tasks = version.plan().tasks();
    Plan restored = history.committed().plan();
    renamed =
        new RenamedFiles(FolderUrl.followed(version.submission().inputs()), history.snapshots());
    // A rescale makes a version of the same request, and so does a step back, for its empty epoch.
    boolean carriesOn =
        history.epoch(history.lastEpoch()).filter(Epoch::isRestored).isEmpty()
            && history.versions().stream()
                .anyMatch(it ->
                    it.request().equals(version.request())
                        && history.committedAttempt() >= it.firstAttempt());
    level = context.level.get();
    clock = RunningClock.resumed(history.snapshots(), context.env.wallMillis(), level);
    freezes =
        new Freezes(
            context.env.wallMillis(),
            context.now(),
            openEpoch,
            version.submission().longestEpochMillis());
    for (Member member : members) {
      nodes.put(member, new Node());
      captures.heard(number, member, members.size());
      Set<Integer> share =
          tasks.stream()
              .filter(task -> nodeOfTask.get(task.id()).equals(member))
              .map(Plan.Task::id)
              .collect(toCollection(TreeSet::new));
      var assignment =
          new Assignment(
              version.submission(),
              version.plan(),
              number,
              openEpoch,
              history.snapshots(),
              share,
              capture,
              restored.equals(version.plan()) ? null : restored,
              history.committedAttempt(),
              carriesOn,
              history.pedigree(),
              level,
              cautious,
              clock.stoppedMillis());
      context.env.send(member, new ControlMessage.Deploy(pipeline, number, assignment, seating));
    }
  }

  long number() {
    return number;
  }

  Phase phase() {
    return phase;
  }

  long openEpoch() {
    return openEpoch;
  }

  /** Null while it deploys or runs. */
  @Nullable Outcome outcome() {
    return outcome;
  }

  List<OperatorGauge> gauges() {
    return OperatorGauge.byOperator(nodes.values().stream().flatMap(node -> node.gauges.stream()));
  }

  /** Whether the next attempt may yet meet the slow records that swamped this or an earlier one. */
  boolean callsForCaution() {
    return cautiousEpochs > 0;
  }

  /** Whether live input has long kept it so busy that any stall takes long to work off. */
  boolean isLongPressed() {
    return pressedMillis >= LONG_PRESSED_MILLIS;
  }

  List<Member> members() {
    return seating.nodes();
  }

  Seating seating() {
    return seating;
  }

  /** Whether the node's process has been told to end. */
  boolean isStopping(Member member) {
    Node node = nodes.get(member);
    return member.equals(context.self) ? context.stopping() : node != null && node.stopping;
  }

  List<OperatorGauge> gauges(Member node) {
    return Objects.requireNonNull(nodes.get(node)).gauges;
  }

  /** Ends the attempt at its next barrier, which is sent {@code atOnce} or when it is due. */
  void retire(String why, boolean atOnce) {
    if (!hurried) {
      moving = why;
      hurried = atOnce;
    }
  }

  /**
   * Whether every epoch that had begun by that time of day has committed, or never will. If one is
   * open, it is ended at once.
   */
  boolean finishEpochsBegunBy(long wallMillis, History history) {
    boolean committed = history.lastEpoch() == openEpoch - 1;
    if (phase != Phase.RUNNING || (committed ? openedAtWall : closedStartWall) > wallMillis) {
      return true;
    }
    if (finishing != history.lastEpoch() + 1) {
      finishing = history.lastEpoch() + 1;
      finishBy = context.now() + 2 * STOP_MILLIS;
    }
    if (committed) {
      barrierDue = Math.min(barrierDue, context.env.monotonicMillis());
    }
    return false;
  }

  /** Has the open epoch's barrier sent once it has lasted this long. */
  void endEpochWithin(long millis) {
    barrierDue = Math.min(barrierDue, openedAt + millis);
  }

  /** Says which operator is stuck, who is holding up a barrier, or which input is held up. */
  @Nullable String delay() {
    for (OperatorGauge gauge : phase == Phase.RUNNING ? gauges() : List.<OperatorGauge>of()) {
      if (gauge.stuckMillis() > STUCK_MILLIS) {
        return "%s has been on one batch for %d s: its code may loop or block, or wait for the store"
            .formatted(gauge.operator(), gauge.stuckMillis() / 1_000);
      }
    }
    List<Member> late =
        nodes.entrySet().stream()
            .filter(node -> node.getValue().checkpoint == null)
            .map(Map.Entry::getKey)
            .toList();
    return phase == Phase.RUNNING
            && barrier != null
            && !late.isEmpty()
            && context.env.monotonicMillis()
                > Math.min(barrierDue, openedAt + version.submission().longestEpochMillis()) + 2_000
        ? "epoch "
            + barrier.epoch()
            + " is waiting for "
            + gauges().stream()
                .filter(it -> it.busiest() >= SATURATED)
                .findFirst()
                .map(it -> it.operator() + ", which is overloaded, on ")
                .orElse("")
            + late
        : heldInput();
  }

  /** What holds a source comes first, since it may also be why an operator waits. */
  private @Nullable String heldInput() {
    return phase != Phase.RUNNING
        ? null
        : gauges().stream()
            .sorted(Comparator.comparing(it -> !version.plan().isSource(it.operator())))
            .map(OperatorGauge::held)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  /** The entry that commits the epoch after {@code history}'s last, once every node has it. */
  Entry.@Nullable EpochCommitted commit(History history) {
    if (barrier == null
        || barrier.epoch() != history.lastEpoch() + 1
        || !history.mayCommit(number)
        || nodes.values().stream().anyMatch(node -> node.checkpoint == null)
        || agedWhileFrozen(history)) {
      return null;
    }
    List<String> order = version.plan().operators().stream().map(Plan.Operator::name).toList();
    List<TaskSnapshot> snapshots =
        checkpoints()
            .map(task -> task.sharedAmong(Sink.Part.SHARES_A_NODE * nodes.size()))
            .map(task -> clock.noteIn(task, context.env.wallMillis(), level))
            .sorted(
                Comparator.comparingInt((TaskSnapshot task) -> order.indexOf(task.operator()))
                    .thenComparingInt(TaskSnapshot::index))
            .toList();
    return new Entry.EpochCommitted(number, barrier.epoch(), closedStartWall, snapshots);
  }

  /** The timers of a Java pipeline go by the wall clock, so a restart would gain it nothing. */
  private boolean agedWhileFrozen(History history) {
    CodeFile file = version.submission().file();
    return file != null
        && file.isScript()
        && freezes.spoil(context.env.wallMillis(), context.now(), openEpoch, history.lastEpoch())
        && Stream.concat(
                history.snapshots().stream(),
                nodes.values().stream()
                    .flatMap(it -> it.checkpoint == null ? Stream.of() : it.checkpoint.stream()))
            .anyMatch(it -> RunningClock.countsFor(it, level));
  }

  private Stream<TaskSnapshot> checkpoints() {
    return nodes.values().stream()
        .flatMap(node -> Objects.requireNonNull(node.checkpoint).stream());
  }

  /** How long the open epoch is meant to last. */
  long epochMillis() {
    return Math.max(version.submission().longestEpochMillis(), barrierPlanned - openedAt);
  }

  /** Whether the last epoch has committed, and the open one is not yet due to end. */
  boolean isBetweenBarriers() {
    return phase == Phase.RUNNING && context.env.monotonicMillis() < barrierPlanned;
  }

  /** Whether a barrier is on its way, or is planned within that time. */
  boolean commitsWithin(long millis) {
    return phase == Phase.RUNNING
        && retiring == null
        && barrierPlanned - context.env.monotonicMillis() < millis;
  }

  /**
   * Moves on as far as {@code history} allows. A barrier waits unless {@code mayEndEpoch}, and an
   * ordinary one also while {@code outputsBusy}.
   */
  void step(History history, boolean mayEndEpoch, boolean outputsBusy) {
    long committedBefore = wanted.lastEpoch();
    long openBefore = openEpoch;
    wanted = captures.wanted();
    boolean committed = history.lastEpoch() == openEpoch - 1;
    if (history.committedAttempt() == number) {
      lastCommit = history.lastEpoch();
    }
    if (history.stopped()) {
      retire(STOPPED, true);
      stopBy = Math.min(stopBy, context.now() + STOP_MILLIS);
    }
    if (history.ended() || history.drained()) {
      close(Outcome.ended("the pipeline ended"));
    } else if (!history.mayCommit(number)) {
      close(Outcome.ended("it was upgraded"));
    } else if (agedWhileFrozen(history)) {
      close(Outcome.ended("its leader was frozen, and that time must not age its state"));
    } else if (history.stopped() && (phase == Phase.DEPLOYING || context.now() >= stopBy)) {
      close(Outcome.ended(STOPPED));
    } else if (finishing > history.lastEpoch() && context.now() >= finishBy) {
      close(Outcome.ended("a purge could not wait for its epoch"));
    } else if (phase == Phase.DEPLOYING && nodes.values().stream().allMatch(node -> node.ready)) {
      phase = Phase.RUNNING;
      openedAtWall = context.env.wallMillis();
      planBarrier();
      steer();
    } else if (phase == Phase.RUNNING && committed && retiring != null) {
      close(Outcome.ended(retiring));
    } else if (phase == Phase.RUNNING && committed && mayEndEpoch) {
      considerBarrier(history, outputsBusy);
    }
    // Logs that give way to a slow checkpoint go on once they hear of its commit, as do held tasks.
    if (phase == Phase.RUNNING
        && wanted.lastEpoch() > committedBefore
        && (!wanted.pending().isEmpty() || (barrier != null && barrier.holds()))
        && openEpoch == openBefore) {
      steer();
    }
  }

  void tick() {
    long now = context.now();
    liveness.gone().forEach(this::giveUp);
    double load = 0;
    for (var node : nodes.entrySet()) {
      load = Math.max(load, EpochLength.load(node.getKey(), node.getValue().gauges));
    }
    length.worked(
        phase == Phase.RUNNING ? load * (now - weighedAt) : 0,
        gauges(),
        context.env.monotonicMillis());
    pressed = load >= PRESSED_LOAD && gauges().stream().anyMatch(OperatorGauge::live);
    long passed = now - weighedAt;
    pressedMillis =
        Math.clamp(pressedMillis + (pressed ? passed : -passed), 0, 2 * LONG_PRESSED_MILLIS);
    weighedAt = now;
    Member stopped = pressed ? liveness.stopped() : null;
    if (stopped != null && phase != Phase.OVER) {
      context.placement.setAside(stopped, now);
      context.env.schedule(0, () -> context.errands.disconnected(stopped));
      fail(stopped + " has gone silent");
    }
    if (phase != Phase.OVER && (pressed || now - steeredAt >= BEAT_MILLIS)) {
      steer();
    }
  }

  void disconnected(Member peer) {
    if (nodes.containsKey(peer)) {
      lose(peer, "closed its connection");
    }
  }

  void receive(Member from, ControlMessage.ToLeader news) {
    Node node = nodes.get(from);
    if (node == null || phase == Phase.OVER) {
      return;
    }
    switch (news) {
      case Progress progress -> progress(from, node, progress);
      case ControlMessage.Reported reported -> {
        node.reports++;
        report(from, node, reported.report());
      }
      case ControlMessage.Warmed _ -> {}
      case ControlMessage.Abandoned abandoned -> fail(from + " " + abandoned.why());
    }
  }

  /** Ends the attempt now. */
  void close(Outcome why) {
    if (phase != Phase.OVER) {
      phase = Phase.OVER;
      outcome = why;
      nodes
          .keySet()
          .forEach(node ->
              context.env.send(node, new ControlMessage.Stop(pipeline, number, lastCommit)));
    }
  }

  /** Chooses the operators to record in an epoch that is about to begin. */
  private Set<String> toRecord(long epoch) {
    String why = shedding.choose(context.storeFull());
    if (why != null) {
      captures.unrecorded(number, epoch, why);
    }
    return why == null ? new TreeSet<>(version.submission().capture()) : Set.of();
  }

  private void considerBarrier(History history, boolean outputsBusy) {
    boolean drained = nodes.values().stream().allMatch(node -> node.drained);
    boolean due = isBarrierDue(history) && !outputsBusy;
    if (!drained && !hurried && !due) {
      return;
    }
    if (!drained) {
      retiring = moving;
    }
    boolean last = drained || retiring != null;
    barrier =
        new Barrier(
            openEpoch,
            last ? Set.of() : toRecord(openEpoch + 1),
            barrierHolds || retiring != null,
            Standing.of(history.snapshots()),
            InputProgress.of(version.plan(), version.submission().inputs(), history.snapshots()));
    age.barrierSent(openEpoch++);
    cautiousEpochs = Math.max(0, cautiousEpochs - 1);
    closedStartWall = openedAtWall;
    openedAtWall = context.env.wallMillis();
    nodes.values().forEach(node -> node.checkpoint = null);
    planBarrier();
    steer();
  }

  private boolean isBarrierDue(History history) {
    long now = context.env.monotonicMillis();
    if (cautiousEpochs > 0) {
      endEpochWithin(Caution.EPOCH_MILLIS);
    }
    boolean byWork = version.submission().epochMillis() == Submission.BY_WORK;
    barrierPlanned =
        Math.min(barrierDue, byWork ? length.endAt(history, openedAt, now) : Long.MAX_VALUE);
    // Ticks come in time to set this timer, and a far one would pin an ended attempt.
    boolean near = now < barrierPlanned && barrierPlanned - now <= 4 * Context.TICK_MILLIS;
    if (near && (wakeAt <= now || barrierPlanned < wakeAt)) {
      wakeAt = barrierPlanned;
      context.env.schedule(wakeAt - now, wake);
    }
    return now >= barrierPlanned;
  }

  private void planBarrier() {
    openedAt = context.env.monotonicMillis();
    length.epochOpened(openedAt);
    barrierPlanned = openedAt;
    weighedAt = context.now();
    long millis = version.submission().epochMillis();
    if (millis == Submission.BY_WORK) {
      barrierDue = Long.MAX_VALUE;
      return;
    }
    if (context.placement.crowded()) {
      // Each pipeline has its own moment in the epoch, which it reaches by two shorter epochs.
      long moment = new SplittableRandom(pipeline.hashCode()).nextLong(millis);
      long wait = Math.floorMod(moment - context.env.wallMillis(), millis);
      millis = wait <= millis / 50 ? millis : wait < millis / 2 ? (wait + millis) / 2 : wait;
    }
    barrierDue = openedAt + millis;
  }

  private void steer() {
    steeredAt = context.now();
    var steer =
        new ControlMessage.Steer(
            pipeline,
            number,
            phase != Phase.DEPLOYING,
            barrier,
            wanted,
            pressed && liveness.allPrompt());
    nodes.keySet().forEach(member -> context.env.send(member, steer));
  }

  private void progress(Member from, Node node, Progress progress) {
    liveness.heard(from);
    if (progress.usage() != null) {
      meter.add(from, progress.usage());
    }
    node.ready = progress.ready();
    node.stopping = progress.stopping();
    node.gauges = progress.gauges();
    captures.heard(number, from, nodes.size());
    shedding.roomUsed(from, progress.logRoomUsed());
    if (progress.reports() > node.reports) {
      fail("a report from " + from + " was lost");
    } else if (context.cutOffFromStore(progress.storeSilentMillis())) {
      lose(from, "can't reach the store");
    }
  }

  private void report(Member from, Node node, Report report) {
    switch (report) {
      case Report.Checkpointed done -> {
        if (barrier != null && done.epoch() == barrier.epoch()) {
          node.checkpoint = done.snapshots();
          String doubled =
              nodes.values().stream().anyMatch(it -> it.checkpoint == null)
                  ? null
                  : renamed.problem(checkpoints().toList());
          if (doubled != null) {
            node.checkpoint = null;
            fail(doubled);
          }
        }
      }
      case Report.Recorded recorded -> {
        captures.add(number, from, recorded);
        if (!recorded.abandoned().isEmpty()) {
          shedding.logLost();
        }
      }
      case Report.Active(long epoch) -> age.inputCame(epoch);
      case Report.BarrierWanted(long epoch) -> {
        if (epoch == openEpoch) {
          endEpochWithin(HURRIED_EPOCH_MILLIS);
        }
      }
      case Report.TookOver _ -> {}
      case Report.Drained _ -> node.drained = true;
      case Report.Failed failed -> {
        cautiousEpochs = failed.swamped() ? Caution.EPOCHS : cautiousEpochs;
        close(outcome(failed));
      }
    }
  }

  private Outcome outcome(Report.Failed failed) {
    String exception = failed.exception();
    if (failed.swamped()) {
      return Outcome.ended("in %s[%d], %s".formatted(failed.operator(), failed.task(), exception));
    }
    UnaryOperator<String> sentence =
        text ->
            "%s[%d%s%s"
                .formatted(
                    failed.operator(),
                    failed.task(),
                    QuotedRecords.TASK_FAILED,
                    text.lines().findFirst().orElse(""));
    String why = sentence.apply(exception);
    String forLog =
        sentence.apply(
            Objects.requireNonNullElse(
                failed.forLog(), failed.event() == null ? exception : "see `reprise status`"));
    if (failed.event() == null && failed.crash() == null) {
      return new Outcome(why, true, null, forLog);
    }
    var crash =
        new Crash(
            number,
            failed.epoch(),
            context.env.wallMillis(),
            failed.operator(),
            failed.task(),
            exception,
            failed.event(),
            failed.crash(),
            context.level.get() >= Crash.LEVEL_WITH_AHEAD ? failed.ahead() : null,
            null);
    return new Outcome(why, true, crash, forLog);
  }

  /** Keeps a node that can't be heard out of the next attempts, unless overload explains that. */
  void blame(Member member) {
    if (liveness.isOverloadedBeside(member)) {
      overloaded |= phase != Phase.OVER;
      context.placement.excuse(member, context.now());
    } else {
      context.placement.suspect(member, context.now());
    }
  }

  /** Whether it failed because its nodes were too busy to answer. */
  boolean wasOverloaded() {
    return overloaded;
  }

  private void giveUp(Member silent) {
    if (phase != Phase.OVER) {
      blame(silent);
      fail(silent + " has gone silent" + (overloaded ? ", among overloaded nodes" : ""));
    }
  }

  private void lose(Member member, String how) {
    if (phase != Phase.OVER) {
      context.placement.suspect(member, context.now());
      fail(member + " " + how);
    }
  }

  private void fail(String why) {
    close(Outcome.failed(why));
  }
}
