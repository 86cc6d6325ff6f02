package dev.reprise.cluster.leader;

import dev.reprise.cluster.leader.Attempt.Outcome;
import dev.reprise.cluster.leader.Attempt.Phase;
import dev.reprise.protocol.BlockingJob;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.OpenRequest;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Request;
import dev.reprise.protocol.Rest;
import dev.reprise.protocol.Seating;
import dev.reprise.protocol.Term;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Baton;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.EpochDigest;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.ManifestWriter;
import dev.reprise.store.manifest.ShortRows;
import dev.reprise.store.manifest.Stamp;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one writer of a pipeline's manifest, for as long as no later {@link Fence} appears in it.
 *
 * <p>It keeps no queue of things to write. Each step compares the manifest's {@link History} with
 * what its attempt, publisher, housekeeper and clients want, and appends the difference as one
 * change. So a write that failed, landed late or lost to a rival needs no special handling: the
 * next step starts from whatever the manifest then holds. Nothing acts on an entry before it is
 * durable.
 */
public final class Leader {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

  /**
   * {@link Entry.Published} waits this long for another entry to share a write with, and in a
   * crowded cluster an epoch longer.
   */
  private static final long PUBLISHED_LINGER_MILLIS = 1_000;

  private static final int SETBACKS_IN_STATUS = 3;

  private record Loaded(History history, RestoreGuard.Evidence evidence) {}

  /** An attempt that an earlier leader has handed over, and where it runs. */
  private record Takeover(long attempt, Seating seating, Baton baton) {}

  private final Context context;
  private final String pipeline;
  private final Fence fence;
  private final Manifest manifest;
  private final ManifestWriter changes;
  private final BlockingJob writer;
  private final Publisher publisher;
  private final LastCursors cursors;
  private final Housekeeper housekeeper;
  private final WaitingRequests clients;
  private final MovePolicy movePolicy;
  private final Restlessness restlessness;
  private final PendingCaptures captures;
  private final Shedding shedding = new Shedding();
  private final Backlog backlog;
  private final OutputAge age;
  private final SharedChange sharing;
  private final RestartPolicy restarts;
  private final OverfullEpoch overfull;
  private final RestoreGuard guard;
  private final Forgetting forgetting;
  private final TrendLog trend = new TrendLog();
  private @Nullable History history;
  private List<Epoch> pending = List.of();
  private long wroteAt;

  /** The history was the newest at this time or later. */
  private long verifiedAt = -1;

  private long verifiedTerm;
  private @Nullable Attempt attempt;

  /** What it has tried to take over. That write may land though it fails. */
  private @Nullable Takeover takeover;

  private boolean stopped;

  /** Whether it has written more than its fence. */
  private boolean acted;

  private @Nullable Rest rest;

  /** What it says of the attempt that it has handed over, if it has. */
  private ControlMessage.@Nullable Demand handedOver;

  public Leader(Context context, String pipeline, Fence fence) {
    this.context = context;
    this.pipeline = pipeline;
    this.fence = fence;
    manifest = new Manifest(context.env.store(), pipeline, context.env.threads(), context.level);
    changes = new ManifestWriter(manifest, fence);
    writer = new BlockingJob(context, "reach its manifest", this::step);
    guard = new RestoreGuard(context, pipeline, this::step);
    publisher = new Publisher(context, manifest, guard, this::step);
    cursors = new LastCursors(context, manifest, fence, this::step);
    captures = new PendingCaptures(context, pipeline);
    housekeeper =
        new Housekeeper(context, pipeline, manifest, captures, shedding, guard, this::step);
    movePolicy = new MovePolicy(context, pipeline);
    restlessness = new Restlessness(context, pipeline);
    clients =
        new WaitingRequests(
            context, publisher, cursors, housekeeper, guard, movePolicy, () -> attempt);
    backlog = new Backlog(context);
    forgetting = new Forgetting(context, manifest, this::step);
    age = new OutputAge(context, pipeline);
    sharing = new SharedChange(context, this::step);
    overfull = new OverfullEpoch(context, pipeline, this::step);
    restarts = new RestartPolicy(context, pipeline, this::step);
  }

  public Fence fence() {
    return fence;
  }

  public boolean stopped() {
    return stopped;
  }

  /** Not null if it stopped because the pipeline needs no leader. */
  public @Nullable Rest rest() {
    return rest;
  }

  /** Whether it has read the manifest, and found no reason to stop. */
  public boolean inOffice() {
    return history != null;
  }

  /** Whether it has yet to fence earlier leaders, or to take over what one of them left. */
  public boolean isArriving() {
    return !stopped && (history == null || !history.fence().equals(fence) || takeover != null);
  }

  /** Whether it has yet to list an epoch, or may yet commit one. */
  public boolean capturesWait() {
    return !stopped && (tasksRun() || !pending.isEmpty());
  }

  /** Null unless the pipeline is running, or about to. */
  public ControlMessage.@Nullable Demand demand() {
    return history == null || history.state() != History.State.ACTIVE || history.stopped()
        ? handedOver
        : movePolicy.demand();
  }

  /** How many bytes of captures it could give up to a full store. */
  public long evictableBytes() {
    return history == null ? 0 : housekeeper.evictableBytes(history);
  }

  public void stop() {
    if (!stopped) {
      stopped = true;
      if (attempt != null) {
        attempt.close(Outcome.ended("its leader changed"));
      }
      attempt = null;
      history = null;
      clients.dismiss();
      forgetting.dismiss();
      cursors.close();
      publisher.close();
    }
  }

  public void tick() {
    if (writer.delay() != null || publisher.delay() != null) {
      context.trouble();
    }
    if (!stopped && movePolicy.leaderMustGo()) {
      handOver();
    }
    if (attempt != null) {
      attempt.tick(backlog.expectedWaitMillis());
      if (history != null && attempt.phase() != Phase.OVER) {
        movePolicy.tick(attempt, history);
        restlessness.tick(attempt, history);
        backlog.observe(attempt.phase() == Phase.RUNNING ? attempt.gauges() : List.of());
      }
    }
    step();
    if (history != null && history.ended()) {
      considerRest(history);
    } else if (history != null && history.state() == History.State.ACTIVE) {
      History now = history;
      trend.tick(context.env.wallMillis(), () -> status(now));
    }
  }

  private void considerRest(History now) {
    if (!writer.idle()
        || tasksRun()
        || clients.anyWait()
        || forgetting.anyWait()
        || !pending.isEmpty()
        || now.published() < now.lastEpoch()
        || LastCursors.due(now)
        || publisher.keptFiles.isBusy()
        || publisher.setAside.isBusy()
        || context.now() - wroteAt < RestPolicy.AFTER_MILLIS) {
      return;
    }
    long wall = context.env.wallMillis();
    Long due = housekeeper.nextDue(now);
    if (due == null || due - wall < RestPolicy.SHORTEST_MILLIS) {
      return;
    }
    if (context.now() - verifiedAt > Context.SILENCE_MILLIS) {
      refresh(now); // A leader that was replaced must not speak for the pipeline.
    } else {
      long until = acted ? Math.min(due, wall + Rest.LATE_WRITE_MILLIS) : due;
      rest = new Rest(fence, until, status(now));
      stop();
    }
  }

  public void ask(OpenRequest question) {
    switch (question.request()) {
      case Request.Trend _ -> question.answer(trend.reply());
      case Request.Forget _ -> forgetting.add(question);
      default -> clients.add(question);
    }
    step();
  }

  public void disconnected(Member peer) {
    if (attempt != null) {
      attempt.disconnected(peer);
      restarts.disconnected(peer);
      step();
    }
  }

  public void receive(Member from, ControlMessage.ToLeader news) {
    if (news instanceof ControlMessage.Abandoned abandoned && attempt != null) {
      attempt.blame(from, abandoned);
    }
    if (attempt != null && attempt.number() == news.attempt()) {
      attempt.receive(from, news);
      if (news instanceof ControlMessage.Warmed answer) {
        movePolicy.receive(from, answer, attempt);
      }
      step();
    }
  }

  public void offered(ControlMessage.LogsHeld offer) {
    captures.offered(offer);
    step();
  }

  private void step() {
    if (stopped) {
      publisher.close();
      return;
    }
    History now = history;
    forgetting.answer(now);
    if (now == null) {
      if (writer.idle()) {
        load();
      }
      clients.postpone(writer.failure());
      if (writer.failure() != null && movePolicy.leaderLeaves()) {
        handOver();
      }
      return;
    }
    housekeeper.manifestFailure(writer.failure());
    if (now.state() != History.State.ABSENT) {
      guard.step(now);
    }
    boolean moreComes = attempt != null && attempt.sendsBarriers();
    publisher.step(
        now, moreComes, !moreComes && movePolicy.leaderLeaves() && !context.shuttingDown());
    if (now.state() != History.State.ABSENT) {
      age.observe(now, publisher, backlog.status(now));
    }
    if (attempt != null) {
      stepAttempt(attempt, now);
      if (now.baton() != null && tasksRun()) {
        handedOver = movePolicy.lastDemand(now);
        attempt = null; // Its tasks must not be stopped.
        handOver();
        return;
      }
    }
    if (now.state() != History.State.ABSENT) {
      if (guard.allows(now)) {
        cursors.step(now, tasksRun());
      }
      housekeeper.step(now, attempt);
    }
    clients.answer(now, now.fence().equals(fence) ? verifiedAt : -1, tasksRun(), () -> status(now));
    if (writer.idle()) {
      write(now);
    }
    if (writer.idle() && movePolicy.leaderLeaves() && settled(now)) {
      handOver();
    }
  }

  private void handOver() {
    LOG.info("Handing {} over to another leader", pipeline);
    stop();
    context.resigned.run();
  }

  /** Stops, since another node may be leading the pipeline by now. */
  public void abandon() {
    LOG.warn("Stopping {}: this node hears neither the cluster nor the store", pipeline);
    stop();
  }

  public boolean tasksRun() {
    return attempt != null && attempt.phase() != Phase.OVER;
  }

  /** Whether a new leader would find nothing half done, but for logs that nodes still hold. */
  private boolean settled(History now) {
    return !tasksRun() && isDonePublishing(now);
  }

  private boolean isDonePublishing(History now) {
    return now.published() == now.lastEpoch()
        || (publisher.leavesTheRest() && !publisher.isAheadOf(now))
        || publisher.problem() != null
        || publisher.delay() != null;
  }

  /** A controller that has been replaced, and does not know it yet, appoints nobody. */
  private void load() {
    long begunAt = context.now();
    Store store = context.env.store();
    long wall = context.env.wallMillis();
    writer.run(
        () -> {
          var term = new AtomicLong();
          var found = new CompletableFuture<History>();
          var evidence = new CompletableFuture<RestoreGuard.Evidence>();
          Parallel.run(
              context.env.threads(),
              List.of(
                  () -> term.set(Term.current(store).orElseThrow().number()),
                  () -> found.complete(manifest.read()),
                  () -> evidence.complete(guard.gather())));
          if (term.get() > fence.term()) {
            return Optional.<Loaded>empty();
          }
          History read = found.resultNow();
          if (read.fence().term() > fence.term()) {
            Term.reach(store, read.fence().term(), wall);
          }
          return Optional.of(new Loaded(read, evidence.resultNow()));
        },
        read ->
            read.ifPresentOrElse(
                found -> {
                  guard.adopt(found.evidence);
                  adopt(found.history, begunAt);
                },
                this::stop));
  }

  private void refresh(History known) {
    long begunAt = context.now();
    writer.run(() -> manifest.refresh(known), read -> adopt(read, begunAt));
  }

  /** A leader with nothing to write would never find out that it had been fenced. */
  private boolean refreshDue(History known) {
    boolean running = attempt != null && attempt.phase() == Phase.RUNNING;
    return clients.askedSince(known, verifiedAt)
        || (!running
            && (verifiedTerm != context.roster().term()
                || context.now() - verifiedAt >= Context.recheckMillis(verifiedAt - wroteAt)));
  }

  private void adopt(History read, long readAt) {
    verifiedAt = readAt;
    verifiedTerm = context.roster().term();
    if (read.fence().outranks(fence)) {
      LOG.info("{} has a later leader than {}", pipeline, fence);
      stop();
    } else if (history != null && read.change() < history.change()) {
      LOG.warn("The manifest of {} has gone back, as when a store is restored", pipeline);
      reportLoss(history, read);
    } else if (history != null && history.ended() && history.endMillis() != read.endMillis()) {
      handOver(); // It has been forgotten, and nothing that this leader knows is true of the next.
    } else if (!stopped) {
      restarts.adopt(history, read, attempt);
      history = read;
      pending = read.pending();
      context.env.sampling().offer(pipeline, read);
      context.env.remember(read);
      captures.adopt(read);
      finishTakeover(read);
    }
  }

  private void finishTakeover(History now) {
    Takeover tried = takeover;
    if (tried != null && now.baton() == null) {
      takeover = null;
      if (now.fence().equals(fence) && now.attempt() == tried.attempt) {
        lead(now, tried.seating, tried.baton);
      }
    }
  }

  /** Has the next leader wait for a restore, if the store has lost commits. */
  private void reportLoss(History lost, History left) {
    Store store = context.env.store();
    writer.run(
        () -> {
          Optional<Epoch> last = lost.epoch(lost.lastEpoch());
          Stamp stamp = last.isEmpty() ? null : Stamp.of(store, lost, last.get());
          if (stamp != null && left.state() != History.State.ABSENT && !stamp.isOf(left)) {
            new Footprint(stamp, null).report(store, pipeline);
          }
          return true;
        },
        _ -> handOver());
  }

  private void stepAttempt(Attempt current, History now) {
    if (publisher.stalled(
        now, () -> current.hasDoneLittle() && !now.stopped() && !movePolicy.isPressing())) {
      current.close(Outcome.ended("its output could not be published"));
    }
    overfull.step(current, now);
    if (guard.problem(now) != null) {
      current.close(Outcome.ended("its store may have lost history"));
    }
    if (context.shuttingDown() && current.commit(now) == null) {
      current.close(Outcome.ended("every node was stopped"));
    }
    current.step(
        now, !publisher.backlogFull(now), publisher.isSaturated(now), movePolicy.leaderLeaves());
    restarts.observe(current);
  }

  private void write(History base) {
    var draft = new ChangeDraft(base, context.env.wallMillis());
    Entry towardsForgetting = forgetting.next(base);
    if (towardsForgetting != null) {
      draft.add(towardsForgetting);
      append(base, draft, null);
      return;
    }
    clients.propose(draft);
    Seating seating = null;
    if (draft.history().state() != History.State.ABSENT) {
      guard.propose(base, draft);
      proposeEpochs(draft);
      if (!tasksRun()) {
        cursors.propose(draft);
      }
      seating = proposeTakeover(draft) ? null : proposeAttempt(draft);
      movePolicy.propose(draft);
      backlog.propose(draft);
      // The first change is written even if empty, because it fences earlier leaders.
      boolean writing = !draft.entries().isEmpty() || !base.fence().equals(fence);
      proposePublished(draft, writing);
      proposeHandover(draft);
      boolean lastChance = !tasksRun() && writer.failure() == null;
      if (movePolicy.leaderLeaves() && (lastChance || !draft.entries().isEmpty())) {
        restarts.proposeLeaving(draft);
      }
      housekeeper.propose(draft, writing || !draft.entries().isEmpty(), wroteAt);
    }
    if (draft.entries().isEmpty() && base.fence().equals(fence)) {
      if (refreshDue(base)) {
        refresh(base);
      }
      return;
    }
    ChangeDraft bare = housekeeper.bareEviction(base, draft);
    append(base, bare == null ? draft : bare, bare == null ? seating : null);
  }

  private void append(History base, ChangeDraft draft, @Nullable Seating toDeploy) {
    long begunAt = context.now();
    boolean makeRoom = housekeeper.spendsReserve(draft);
    writer.run(
        () -> {
          if (makeRoom) {
            housekeeper.deleteReserve(draft.entries());
          }
          return changes.append(base, draft.nowMillis(), draft.entries());
        },
        appended -> {
          wroteAt = context.now();
          acted |= !draft.entries().isEmpty();
          adopt(appended.history(), begunAt);
          if (appended.written() && toDeploy != null && !stopped) {
            lead(appended.history(), toDeploy, null);
          }
        });
  }

  /** {@code left} is null unless an earlier leader has handed the attempt over. */
  private void lead(History now, Seating seating, @Nullable Baton left) {
    LOG.info(
        "Attempt {} of {} {} on {}",
        now.attempt(),
        pipeline,
        left == null ? "starts" : "goes on",
        seating.nodes());
    boolean cautious = attempt != null && attempt.callsForCaution();
    Baton baton = left == null ? Batons.first(context, now, seating, cautious) : left;
    attempt = new Attempt(context, now, seating, captures, shedding, age, baton, this::step);
  }

  private void proposeHandover(ChangeDraft draft) {
    Baton baton = attempt == null ? null : attempt.baton();
    if (baton != null && isDonePublishing(draft.history())) {
      draft.add(new Entry.HandedOver(baton));
    }
  }

  /** Returns whether it proposed to take an attempt over. */
  private boolean proposeTakeover(ChangeDraft draft) {
    History next = draft.history();
    Baton baton = next.baton();
    Seating seating =
        attempt == null && guard.allows(next) ? Batons.seatingLeft(context, next) : null;
    takeover =
        baton == null || seating == null ? null : new Takeover(next.attempt(), seating, baton);
    if (takeover != null) {
      draft.add(new Entry.TakenOver());
    }
    return takeover != null;
  }

  private void proposeEpochs(ChangeDraft draft) {
    Attempt current = attempt;
    boolean lingers =
        current != null && draft.entries().isEmpty() && sharing.verdictsWait(current, wroteAt);
    boolean open = !pending.isEmpty() && !lingers;
    Entry.EpochCommitted commit = current == null ? null : current.commit(draft.history());
    if (current != null
        && commit != null
        && draft.entries().isEmpty()
        && !current.isMoving()
        && captures.awaitsOnly(commit.attempt(), commit.epoch())
        && sharing.commitWaits(current, commit)) {
      commit = null;
    }
    if (current != null && commit != null) {
      current.propose(draft, commit);
      captures.committing(draft.history().attempt(), draft.history().lastEpoch());
      open = true;
    }
    for (Epoch epoch : open ? draft.history().pending() : List.<Epoch>of()) {
      boolean watched = current != null && current.watchesNodesOf(epoch);
      Entry verdict = captures.verdict(draft.history(), epoch, watched);
      if (verdict != null) {
        draft.add(verdict);
      }
    }
    if (history != null) {
      restarts.proposeCrash(draft, history);
    }
  }

  /** Returns where the attempt that it proposed is to run, or null. */
  private @Nullable Seating proposeAttempt(ChangeDraft draft) {
    History next = draft.history();
    if (next.ended()
        || next.drained()
        || next.stopped()
        || tasksRun()
        || context.shuttingDown()
        || !guard.allows(next)
        || !restarts.due()
        || !restarts.mayReportIn(draft)
        || movePolicy.leaderLeaves()
        || publisher.holdsAttemptsBack(next)
        || !movePolicy.hasNodes(next)) {
      return null;
    }
    Seating seating = movePolicy.choose(next);
    restarts.proposeIfPlanned(draft);
    List<String> addresses = seating.nodes().stream().map(Member::address).toList();
    draft.add(
        new Entry.AttemptStarted(
            next.nextAttempt(),
            addresses,
            restarts.reason(next),
            movePolicy.seats(next, seating),
            guard.token(fence, next)));
    LastCursors.incur(draft);
    return seating;
  }

  private void proposePublished(ChangeDraft draft, boolean writing) {
    History next = draft.history();
    boolean finishing =
        next.state() == History.State.ACTIVE
            && next.drained()
            && !LastCursors.due(next)
            && publisher.published() == next.lastEpoch()
            && next.pending().isEmpty();
    long linger =
        PUBLISHED_LINGER_MILLIS
            + (context.placement.crowded() ? next.version().submission().longestEpochMillis() : 0);
    if (publisher.isAheadOf(next)
        && (writing
            || finishing
            || next.ended()
            || next.stopped()
            || movePolicy.leaderLeaves()
            || context.now() - wroteAt >= linger)) {
      draft.add(publisher.entry());
    }
    if (finishing) {
      draft.add(new Entry.Finished());
    }
  }

  private PipelineStatus status(History now) {
    boolean closing =
        !pending.isEmpty() || publisher.published() < now.lastEpoch() || LastCursors.due(now);
    Phase phase = attempt == null ? Phase.DEPLOYING : attempt.phase();
    PipelineStatus.State state;
    if (now.ended() && !closing) {
      state =
          now.state() == History.State.FINISHED
              ? PipelineStatus.State.FINISHED
              : PipelineStatus.State.CANCELLED;
    } else if (now.ended() || now.drained()) {
      state = PipelineStatus.State.ENDING;
    } else if (now.stopped()) {
      state = closing || tasksRun() ? PipelineStatus.State.ENDING : PipelineStatus.State.STOPPED;
    } else if (phase == Phase.RUNNING) {
      state = PipelineStatus.State.RUNNING;
    } else if (restarts.failure() != null) {
      state = PipelineStatus.State.RESTARTING;
    } else {
      state = PipelineStatus.State.STARTING;
    }
    List<OperatorGauge> gauges = attempt == null ? List.of() : attempt.gauges();
    Problem problem =
        Stream.of(
                new Problem(writer.problem(), false),
                new Problem(now.ended() && !closing ? null : guard.problem(now), false),
                new Problem(publisher.problem(), false),
                new Problem(writer.delay(), true),
                new Problem(publisher.delay(), true),
                new Problem(cursors.problem(), !cursors.stuck()),
                new Problem(now.ended() ? null : failureAndHoldup(now), false),
                new Problem(attempt == null ? null : attempt.delay(), true),
                new Problem(housekeeper.problem(), false),
                new Problem(publisher.keptFiles.question(), true),
                new Problem(phase == Phase.RUNNING ? Holdups.notice(gauges) : null, true))
            .filter(it -> it.text != null)
            .findFirst()
            .orElse(new Problem(null, false));
    if (!now.ended() && housekeeper.storeSeemsFull()) {
      String other = problem.text == null || problem.delay ? "" : "; also " + problem.text;
      problem = new Problem("the store is full" + other, false);
    }
    PipelineStatus.Behind behind = backlog.status(now);
    return new PipelineStatus(
        pipeline,
        state,
        context.self.address(),
        tasksRun() || now.ended() ? now.nodes() : List.of(),
        now.version().width(),
        now.attempt(),
        now.lastEpoch(),
        publisher.published(),
        gauges.stream().mapToLong(OperatorGauge::events).sum(),
        state == PipelineStatus.State.RUNNING ? gauges : List.of(),
        gauges.stream()
            .filter(it -> now.version().plan().isSource(it.operator()))
            .mapToDouble(OperatorGauge::eventsPerSecond)
            .sum(),
        now.sourceRecords(),
        now.lateRecords(),
        now.snapshots().stream().mapToLong(TaskSnapshot::droppedTimers).sum(),
        publisher.setAside.count(),
        ShortRows.in(now.snapshots()),
        now.epochTable().sum(EpochDigest::listed),
        now.epochTable().sum(EpochDigest::gaps),
        pending.size(),
        shedding.active() && tasksRun() ? now.version().submission().capture() : List.of(),
        Expiry.captureBytes(now),
        PipelineStatus.Pace.of(
            now,
            attempt == null || !tasksRun()
                ? now.version().submission().longestEpochMillis()
                : attempt.epochMillis()),
        now.holds(),
        context.env.sampling().results(pipeline),
        behind == null || attempt == null
            ? behind
            : behind.with(TaskLoads.of(attempt.meter.workload())),
        state == PipelineStatus.State.RUNNING
            ? movePolicy.capacity(now, attempt == null ? null : attempt.fullestDisk())
            : null,
        now.setbacks().latest(SETBACKS_IN_STATUS),
        now.moves(),
        problem.text,
        now.crashes().isEmpty() ? null : now.crashes().getLast(),
        (now.ended() || now.stopped()) && !closing ? null : age.status(now, publisher, behind),
        now.version().submission(),
        problem.delay);
  }

  /**
   * What holds the running attempt comes before why the last one failed. After a crash, that is
   * only a question: a file that was mended may ask, and is not read until that is answered.
   */
  private @Nullable String failureAndHoldup(History now) {
    String failure = restarts.failure();
    if (failure != null
        && !restarts.crashed()
        && attempt != null
        && attempt.phase() == Phase.RUNNING) {
      return Objects.requireNonNullElse(attempt.delay(), "it runs again, and has yet to commit")
          + ". The reason for its last restart was: "
          + failure;
    }
    boolean asks = now.snapshots().stream().anyMatch(it -> !it.questions().isEmpty());
    String question = failure != null && asks && attempt != null ? attempt.delay() : null;
    return question == null ? failure : question + ". Before that, " + failure;
  }

  private record Problem(@Nullable String text, boolean delay) {}
}
