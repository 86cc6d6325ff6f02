package dev.reprise.cluster.leader;

import static dev.reprise.protocol.Context.BEAT_MILLIS;

import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.source.RenamedFiles;
import dev.reprise.protocol.Capacity;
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
import dev.reprise.store.manifest.Baton;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.Crash;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.RunningClock;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of one attempt: it deploys the tasks, sends barriers, and gathers reports from
 * its {@link Crew}. Its {@link TaskMover} moves tasks at those barriers. It writes nothing; the
 * leader asks it what may be committed.
 *
 * <pre>
 * DEPLOYING --all ready--&gt; RUNNING --last epoch, or a task or node failed--&gt; OVER
 * </pre>
 *
 * <p>A leader that has to go can hand over a running attempt, which the next one then leads from a
 * {@link Baton}.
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

  /** How long an epoch lasts if an input waits for its commit. */
  private static final long HURRIED_EPOCH_MILLIS = 250;

  private static final String STOPPED = "it was stopped";

  /** How long a stop or a rescale waits for an epoch to commit, before it rolls that back. */
  private static final long STOP_MILLIS = 30_000;

  /** An epoch whose tasks have handled fewer events than this has staged and logged little. */
  private static final long FEW_EVENTS = 100_000;

  private final Context context;
  private final long number;
  private final Version version;
  private final String pipeline;
  private final Crew crew;
  private final RollCall roll;
  private final TaskMover mover;
  private final Baton baton;
  private final int level;
  private final RunningClock clock;
  private final Freezes freezes;
  final WorkMeter meter;
  private final PendingCaptures captures;
  private final Shedding shedding;
  private WantedLogs wanted;
  private final OutputAge age;
  private final BarrierTimer timer;
  private final LivePressure pressure = new LivePressure();
  private Phase phase = Phase.DEPLOYING;
  private @Nullable Outcome outcome;

  /** Why the attempt is to end at its next barrier, or has sent its last. */
  private @Nullable String retiring;

  /** Why it should run elsewhere, and whether that is worth ending an epoch early. */
  private @Nullable String moving;

  private boolean hurried;

  /** Once this is so, this leader sends no other barrier. */
  private boolean handingOver;

  /** How many more epochs are to be short, for the tasks' {@link Caution}. */
  private int cautiousEpochs;

  private long stopBy = Long.MAX_VALUE;

  /** When a rescale was last seen to have no barrier or move to wait for. */
  private long rescaleFreeAt;

  /** The epoch that a purge waits for, and when it is rolled back instead. */
  private long finishing;

  private long finishBy;

  private final RenamedFiles renamed;
  private @Nullable Barrier barrier;

  /** Of the epoch that {@link #barrier} ends. */
  private Checkpoints checkpoints;

  private long openEpoch;
  private long lastCommit;
  private long lastCommitMillis = -1;
  private long openedAtWall;
  private long closedStartWall;
  private long eventsAtOpening;

  /** Whether the tasks are to wait at the next barrier until its epoch has committed. */
  boolean barrierHolds;

  private long weighedAt;
  private long steeredAt;
  private long steeredRoll;

  /**
   * Leads the newest attempt of {@code history}, and deploys it unless it has been handed over.
   * {@code wake} asks for a {@link #step}.
   */
  Attempt(
      Context context,
      History history,
      Seating seating,
      PendingCaptures captures,
      Shedding shedding,
      OutputAge age,
      Baton baton,
      Runnable wake) {
    this.baton = baton;
    boolean fresh = baton.handovers() == 0;
    long committed = history.lastEpoch() + 1 - baton.terms().firstEpoch();
    cautiousEpochs = baton.terms().cautious() ? (int) Math.max(0, Caution.EPOCHS - committed) : 0;
    this.age = age;
    timer = new BarrierTimer(context, history, age, wake);
    this.captures = captures;
    this.shedding = shedding;
    this.context = context;
    roll = new RollCall(context, seating, baton);
    crew = new Crew(context, seating.nodes(), this::fail);
    number = history.attempt();
    version = history.version(number);
    meter = new WorkMeter(version.plan(), seating);
    pipeline = version.submission().name();
    openEpoch = history.lastEpoch() + 1;
    steeredAt = context.now();
    wanted = captures.wanted();
    List<Member> members = seating.nodes();
    checkpoints = new Checkpoints(version, members);
    shedding.retain(members);
    Set<String> capture = fresh ? toRecord(openEpoch) : Set.of();
    renamed =
        fresh
            ? new RenamedFiles(followed(), history.snapshots())
            : RenamedFiles.after(followed(), history.snapshots());
    level = baton.terms().level();
    clock = new RunningClock(baton.terms().stoppedMillis());
    freezes =
        new Freezes(
            baton.timeMillis(),
            context.now(),
            baton.terms().firstEpoch(),
            version.submission().longestEpochMillis());
    var assignments = new Assignments(history, baton.terms(), capture);
    mover = new TaskMover(context, crew, roll, seating, assignments.vacant(), history.lastEpoch());
    captures.opening(number, openEpoch, members);
    members.forEach(member -> captures.heard(number, member));
    if (fresh) {
      for (Member member : members) {
        Assignment share = assignments.of(seating.tasksOf(member));
        context.env.send(member, new ControlMessage.Deploy(pipeline, number, share, seating, null));
      }
    } else {
      phase = Phase.RUNNING;
      openNextEpoch();
      // Only the last leader heard what the open epoch has done, and so when it should end.
      openedAtWall = baton.openedMillis();
      age.inputCame(openEpoch);
      timer.endNow();
    }
  }

  private Set<String> followed() {
    return FolderUrl.followed(version.submission().inputs());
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
    return crew.gauges();
  }

  /** Whether its open epoch is known to be small. A task that moves may count afresh. */
  boolean hasDoneLittle() {
    return !mover.isMoving()
        && !gauges().isEmpty()
        && Math.abs(events() - eventsAtOpening) < FEW_EVENTS;
  }

  private long events() {
    return gauges().stream().mapToLong(OperatorGauge::events).sum();
  }

  Capacity.@Nullable Disk fullestDisk() {
    return crew.fullestDisk();
  }

  /** Whether the next attempt may yet meet the slow records that swamped this or an earlier one. */
  boolean callsForCaution() {
    return cautiousEpochs > 0;
  }

  /** Whether live input has long kept it so busy that any stall takes long to work off. */
  boolean isLongPressed() {
    return pressure.hasLongBeenHigh();
  }

  List<Member> members() {
    return seating().nodes();
  }

  /** Where the tasks run, as of the last commit. */
  Seating seating() {
    return mover.seating();
  }

  /** Whether tasks can move within this attempt. Otherwise they move only by {@link #retire}. */
  boolean canMove() {
    return Gate.MOVES.isOpenAt(level) && phase != Phase.OVER && moving == null;
  }

  /** Whether another leader could carry it on, once this one's node has no tasks. */
  boolean canHandOver(History history) {
    return canMove()
        && (Gate.WHOLE_HANDOVERS.isOpenAt(context.level.get())
            || (cautiousEpochs == 0
                && new RenamedFiles(followed(), List.of()).problem(history.snapshots()) == null));
  }

  /** Whether, between two barriers, it is ready for another leader. */
  private boolean isReadyToHandOver(History history) {
    return !crew.has(context.self)
        && !mover.isMoving()
        && !mover.hasWish()
        && roll.isSettled()
        && canHandOver(history);
  }

  /** Whether the next leader may be the one to settle the open epoch's capture. */
  boolean isHandingOver() {
    return handingOver;
  }

  /** Whether this leader may yet end more of its epochs. */
  boolean sendsBarriers() {
    return phase != Phase.OVER && !handingOver;
  }

  /** What the next leader needs, or null unless this one is handing over. */
  @Nullable Baton baton() {
    return handingOver && phase == Phase.RUNNING ? roll.baton(baton, openedAtWall) : null;
  }

  /**
   * Has tasks move at a barrier, which is sent {@code atOnce} or when it is due. It replaces any
   * earlier call, and does nothing while {@link #isMoving}.
   */
  void move(Seating next, String why, boolean atOnce) {
    if (canMove() && !handingOver) {
      mover.wish(next, why, atOnce);
    }
  }

  /** Takes back a {@link #move} whose barrier has not been sent. */
  void stay() {
    mover.withdraw();
  }

  /** Whether a {@link #move} waits for its barrier. */
  boolean wantsToMove() {
    return mover.hasWish();
  }

  /** True from a barrier that moves tasks until their new owners have opened them. */
  boolean isMoving() {
    return mover.isMoving();
  }

  /** Whether it would fail at the loss of any node that had a task in an epoch. */
  boolean watchesNodesOf(Epoch epoch) {
    return phase != Phase.OVER && epoch.attempt() == number && mover.keepsNodesOf(epoch.number());
  }

  /** Whether the node has done its part of an epoch that has yet to commit. */
  boolean waitsOnlyForOthers(Member node, History history) {
    return history.lastEpoch() < openEpoch - 1 && !checkpoints.awaited().contains(node);
  }

  /** How long its last epoch took from its barrier to its commit, or -1 if none has committed. */
  long lastCommitMillis() {
    return lastCommitMillis;
  }

  /** For how long an epoch has been waiting to commit since its barrier, or 0. */
  long committingMillis(History history) {
    return history.lastEpoch() < openEpoch - 1 ? context.env.wallMillis() - openedAtWall : 0;
  }

  /** For how long its tasks have done what a restart would do again. */
  long uncommittedMillis(History history) {
    return context.env.wallMillis()
        - (history.lastEpoch() < openEpoch - 1 ? closedStartWall : openedAtWall);
  }

  /** Whether the node's process has been told to end. */
  boolean isStopping(Member member) {
    return crew.isStopping(member);
  }

  List<OperatorGauge> gauges(Member node) {
    return crew.gauges(node);
  }

  /** Ends the attempt at its next barrier, which is sent {@code atOnce} or when it is due. */
  void retire(String why, boolean atOnce) {
    if (!hurried) {
      moving = why;
      hurried = atOnce;
      mover.withdraw();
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
      timer.endNow();
    }
    return false;
  }

  /** Has the open epoch's barrier sent once it has lasted this long. */
  void endEpochWithin(long millis) {
    timer.endWithin(millis);
  }

  /** Says which operator is stuck, who is holding up a barrier, or which input is held up. */
  @Nullable String delay() {
    if (phase != Phase.RUNNING) {
      return null;
    }
    var holdups = new Holdups(version.plan(), gauges());
    return barrier == null
        ? holdups.first(0, List.of(), 0)
        : holdups.first(barrier.epoch(), checkpoints.awaited(), timer.millisOverdue());
  }

  /** The entry that commits the epoch after {@code history}'s last, once every node has it. */
  Entry.@Nullable EpochCommitted commit(History history) {
    if (barrier == null
        || barrier.epoch() != history.lastEpoch() + 1
        || !history.mayCommit(number)
        || !checkpoints.isWhole()
        || agedIdly(history)) {
      return null;
    }
    // The time since the barrier belongs to the next epoch, which may never commit.
    List<TaskSnapshot> snapshots =
        checkpoints.snapshots().map(task -> clock.noteIn(task, openedAtWall, level)).toList();
    return new Entry.EpochCommitted(number, barrier.epoch(), closedStartWall, snapshots);
  }

  /** Adds what {@link #commit} returned, and any move of tasks at its barrier. */
  void propose(ChangeDraft draft, Entry.EpochCommitted commit) {
    draft.add(commit);
    mover.propose(draft);
  }

  /**
   * Whether the next epoch to commit has state that aged while its input could not reach it. The
   * timers of a Java pipeline go by the wall clock, so a restart would gain it nothing.
   */
  private boolean agedIdly(History history) {
    CodeFile file = version.submission().file();
    return file != null
        && file.isScript()
        && freezes.spoil(context.env.wallMillis(), context.now(), openEpoch, history.lastEpoch())
        && Stream.concat(history.snapshots().stream(), checkpoints.snapshots())
            .anyMatch(it -> RunningClock.countsFor(it, level));
  }

  /** How long the open epoch is meant to last. */
  long epochMillis() {
    return timer.epochMillis();
  }

  /** Whether the last epoch has committed, and the open one is not yet due to end. */
  boolean isBetweenBarriers() {
    return phase == Phase.RUNNING && timer.millisLeft() > 0;
  }

  /** Whether a barrier is on its way, or is planned within that time. */
  boolean commitsWithin(long millis) {
    return phase == Phase.RUNNING && retiring == null && timer.millisLeft() < millis;
  }

  /**
   * Moves on as far as {@code history} allows. A barrier waits unless {@code mayEndEpoch}, and an
   * ordinary one also while {@code outputsBusy}. If the {@code leaderLeaves}, it hands over in
   * place of a barrier once it can.
   */
  void step(History history, boolean mayEndEpoch, boolean outputsBusy, boolean leaderLeaves) {
    long committedBefore = wanted.lastEpoch();
    long openBefore = openEpoch;
    wanted = captures.wanted();
    boolean committed = history.lastEpoch() == openEpoch - 1;
    if (history.committedAttempt() == number) {
      if (barrier != null
          && history.lastEpoch() == barrier.epoch()
          && lastCommit < barrier.epoch()) {
        lastCommitMillis = Math.max(0, context.env.wallMillis() - openedAtWall);
      }
      lastCommit = history.lastEpoch();
    }
    boolean moved = history.committedAttempt() == number && mover.follow(history);
    if (moved) {
      meter.reseat(seating());
      shedding.retain(members());
    }
    if (phase == Phase.RUNNING) {
      mover.gatherGuests();
      roll.takeDeparted().forEach(this::stop);
    }
    if (history.stopped()) {
      retire(STOPPED, true);
      stopBy = Math.min(stopBy, context.now() + STOP_MILLIS);
    }
    if (history.version().firstAttempt() <= number || (committed && !mover.isMoving())) {
      rescaleFreeAt = context.now();
    }
    if (history.ended() || history.drained()) {
      close(Outcome.ended("the pipeline ended"));
    } else if (!history.mayCommit(number)) {
      close(Outcome.ended("it was upgraded"));
    } else if (agedIdly(history)) {
      close(Outcome.ended("its leader was frozen, and that time must not age its state"));
    } else if (history.stopped() && (phase == Phase.DEPLOYING || context.now() >= stopBy)) {
      close(Outcome.ended(STOPPED));
    } else if (context.now() - rescaleFreeAt >= STOP_MILLIS) {
      close(Outcome.ended("a rescale could not wait for its epoch"));
    } else if (finishing > history.lastEpoch() && context.now() >= finishBy) {
      close(Outcome.ended("a purge could not wait for its epoch"));
    } else if (phase == Phase.DEPLOYING && crew.allReady()) {
      phase = Phase.RUNNING;
      openNextEpoch();
    } else if (phase == Phase.RUNNING && committed && retiring != null) {
      close(Outcome.ended(retiring));
    } else if (phase == Phase.RUNNING && committed && !handingOver && crew.allReady()) {
      // A node that has yet to answer this leader would report to the last one. It needs no leader
      // to pass a barrier, which can come among its batches.
      boolean ready = leaderLeaves && isReadyToHandOver(history);
      if (ready && !captures.isForfeited(number, openEpoch)) {
        handingOver = true;
        steer();
      } else if (mayEndEpoch) {
        if (ready) {
          timer.endNow(); // Only this leader knows that the epoch has lost logs.
        }
        considerBarrier(history, outputsBusy);
      }
    }
    // Logs that give way to a slow checkpoint go on once they hear of its commit, as do held tasks.
    boolean commitAwaited =
        wanted.lastEpoch() > committedBefore
            && (moved || !wanted.pending().isEmpty() || (barrier != null && barrier.holds()))
            && openEpoch == openBefore;
    if (phase == Phase.RUNNING && (commitAwaited || steeredRoll != roll.roll().version())) {
      steer();
    }
  }

  /** {@code waitMillis} is as {@link Backlog#expectedWaitMillis}. */
  void tick(double waitMillis) {
    long now = context.now();
    double load = crew.load();
    List<OperatorGauge> gauges = gauges();
    pressure.observe(load, gauges.stream().anyMatch(OperatorGauge::live), now - weighedAt);
    crew.watch(pressure.isHigh());
    if (phase == Phase.DEPLOYING) {
      crew.watchNewcomers();
    }
    timer.worked(phase == Phase.RUNNING ? load * (now - weighedAt) : 0, gauges, waitMillis);
    weighedAt = now;
    if (phase != Phase.OVER && (pressure.isHigh() || now - steeredAt >= BEAT_MILLIS)) {
      steer();
    }
  }

  void disconnected(Member peer) {
    if (crew.has(peer)) {
      crew.lose(peer, "closed its connection");
    } else if (phase != Phase.OVER) {
      mover.loseGuest(peer, "closed its connection");
    }
  }

  void receive(Member from, ControlMessage.ToLeader news) {
    if (phase == Phase.OVER) {
      return;
    }
    roll.heard(from, news);
    if (!crew.has(from)) {
      if (news instanceof ControlMessage.Abandoned abandoned) {
        mover.loseGuest(from, abandoned.why());
      } else if (news instanceof ControlMessage.Reported reported
          && reported.report() instanceof Report.Failed) {
        mover.loseGuest(from, "has stopped the pipeline's code");
      }
      return;
    }
    switch (news) {
      case Progress progress -> progress(from, progress);
      case ControlMessage.Reported reported -> report(from, reported.report());
      case ControlMessage.Warmed _ -> {}
      case ControlMessage.Abandoned abandoned -> fail(from + " " + abandoned.why());
    }
  }

  /** Ends the attempt now. */
  void close(Outcome why) {
    if (phase != Phase.OVER) {
      phase = Phase.OVER;
      outcome = why;
      crew.dismiss();
      roll.everyone().forEach(this::stop);
    }
  }

  private void stop(Member node) {
    context.env.send(node, new ControlMessage.Stop(pipeline, number, lastCommit));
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
    boolean drained = crew.allDrained();
    if (cautiousEpochs > 0) {
      timer.endWithin(Caution.EPOCH_MILLIS);
    }
    boolean due = timer.isDue(history) && !outputsBusy;
    if (!drained && !hurried && !mover.hurries() && !due) {
      return;
    }
    if (!drained) {
      retiring = moving;
    }
    boolean last = drained || retiring != null;
    var plain =
        new Barrier(
            openEpoch,
            last ? Set.of() : toRecord(openEpoch + 1),
            barrierHolds || retiring != null,
            Standing.of(history.snapshots()),
            InputProgress.of(version.plan(), version.submission().inputs(), history.snapshots()));
    barrier = last ? plain : mover.grant(plain);
    age.barrierSent(openEpoch++);
    captures.opening(number, openEpoch, mover.openSeating().nodes());
    cautiousEpochs = Math.max(0, cautiousEpochs - 1);
    closedStartWall = openedAtWall;
    checkpoints = new Checkpoints(version, crew.members());
    openNextEpoch();
  }

  private void openNextEpoch() {
    openedAtWall = context.env.wallMillis();
    eventsAtOpening = events();
    weighedAt = context.now();
    timer.epochOpened();
    steer();
  }

  private void steer() {
    steeredAt = context.now();
    steeredRoll = roll.roll().version();
    boolean pressed = pressure.isHigh() && crew.allPrompt() && !handingOver;
    for (Member node : roll.everyone()) {
      boolean works = crew.has(node);
      context.env.send(
          node,
          new ControlMessage.Steer(
              pipeline,
              number,
              phase != Phase.DEPLOYING,
              works ? barrier : null,
              wanted,
              works && pressed,
              roll.newsFor(node),
              mover.takeOverFor(node),
              baton.handovers(),
              handingOver));
    }
  }

  private void progress(Member from, Progress progress) {
    if (progress.usage() != null) {
      meter.add(from, progress.usage());
    }
    captures.heard(number, from);
    shedding.roomUsed(from, progress.logRoomUsed());
    crew.progress(from, progress);
  }

  private void report(Member from, Report report) {
    crew.reported(from, report);
    mover.reported(from, report);
    switch (report) {
      case Report.Checkpointed done -> {
        if (barrier != null && done.epoch() == barrier.epoch()) {
          checkpoints.add(from, done.snapshots());
          if (barrier.moves()) {
            crew.reseated(from);
          }
          String doubled =
              checkpoints.isWhole() ? renamed.problem(checkpoints.snapshots().toList()) : null;
          if (doubled != null) {
            checkpoints.discard();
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
      case Report.Drained _, Report.TookOver _ -> {}
      case Report.Failed failed -> {
        cautiousEpochs = failed.swamped() ? Caution.EPOCHS : cautiousEpochs;
        close(TaskFailure.outcome(context, number, failed));
      }
    }
  }

  /** Takes a node's word that it can't reach another, unless it had no tasks to say that of. */
  void blame(Member from, ControlMessage.Abandoned abandoned) {
    if (abandoned.unreachable() != null && (abandoned.attempt() != number || crew.has(from))) {
      crew.blame(abandoned.unreachable());
    }
  }

  /** Whether it failed because its nodes were too busy to answer. */
  boolean wasOverloaded() {
    return crew.wasOverloaded();
  }

  private void fail(String why) {
    close(Outcome.failed(why));
  }
}
