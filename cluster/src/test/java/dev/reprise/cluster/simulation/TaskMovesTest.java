package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.runtime.Report;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.FeatureLevel;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.MoveCounts;
import dev.reprise.store.manifest.Retention;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Tasks that move within an attempt, with no fault and with one at each step. */
class TaskMovesTest {
  /** It outlasts each fault, since the logs of a pipeline that has ended get less patience. */
  private static final long INPUT_MILLIS = 16_000;

  /** The steps of a move to a node that is new to the attempt, by the message that begins each. */
  enum Step {
    DEPLOY(it -> it instanceof ControlMessage.Deploy),
    MEET(it -> it instanceof ControlMessage.Steer steer && steer.roll() != null),
    MET(it -> it instanceof ControlMessage.Progress progress && progress.roll() > 0),
    BARRIER(
        it -> it instanceof ControlMessage.Steer s && s.barrier() != null && s.barrier().moves()),
    CHECKPOINT(it -> report(it) instanceof Report.Checkpointed done && done.snapshots().isEmpty()),
    COMMIT(_ -> false),
    TAKE_OVER(it -> it instanceof ControlMessage.Steer steer && steer.takeOver() != null),
    TOOK_OVER(it -> report(it) instanceof Report.TookOver),
    STOP(it -> it instanceof ControlMessage.Stop),

    // These follow if the old owner is the leader's node.
    HAND_OVER(it -> it instanceof ControlMessage.Steer steer && steer.handingOver()),
    RESIGN(it -> it instanceof ControlMessage.Heartbeat beat && !beat.deposed().isEmpty()),
    APPOINT(it -> it instanceof ControlMessage.Orders orders && !orders.lead().isEmpty()),
    LEAD(it -> it instanceof ControlMessage.Steer steer && steer.handovers() > 0),

    /** It comes between the barrier and the commit, and the leader has no part in it. */
    EARLY_SOURCE(_ -> false);

    @SuppressWarnings("ImmutableEnumChecker") // Each is a lambda with no state.
    final Predicate<ControlMessage> begins;

    Step(Predicate<ControlMessage> begins) {
      this.begins = begins;
    }

    private static Report report(ControlMessage message) {
      return message instanceof ControlMessage.Reported reported ? reported.report() : null;
    }
  }

  enum Blow {
    KILL,
    POWER_LOSS,
    SHORT_PAUSE,
    LONG_PAUSE,
    ISOLATE,
    RESET,
    DRAIN
  }

  enum Victim {
    LEADER,
    OLD_OWNER,
    NEW_OWNER,
    BYSTANDER
  }

  /** A pipeline on three of four nodes, of which one that does not lead it is to be drained. */
  private static final class Stage {
    final Rig rig;
    final World world;
    final Ledger ledger;
    final SimulatedNode leader;
    final SimulatedNode oldOwner;
    final SimulatedNode newOwner;
    final SimulatedNode bystander;
    boolean struck;

    Stage(long seed, long inputMillis) {
      rig = new Rig(seed, 4);
      world = rig.world;
      rig.status(World.submission("p", 3, inputMillis, 2_000, World.OPERATORS, Retention.DEFAULT));
      rig.time.run(rig.time.between(4_000, 6_000));
      ledger = world.ledger("p");
      leader = rig.leader("p");
      List<SimulatedNode> workers = rig.except(leader).stream().filter(this::works).toList();
      oldOwner = workers.getFirst();
      bystander = workers.getLast();
      newOwner = world.nodes.stream().filter(it -> !works(it)).findFirst().orElseThrow();
    }

    boolean works(SimulatedNode node) {
      return history().nodes().contains(node.member.address());
    }

    History history() {
      return ledger.history();
    }

    List<Reply> drain(SimulatedNode node) {
      List<Reply> replies = new ArrayList<>();
      world.ask(new Request.Drain(node.member.address(), false), replies::add);
      return replies;
    }

    /** Begins the move, and runs until {@code fault} has been scheduled at a step of it. */
    void moveUntil(Step step, boolean losesMessage, Runnable fault) {
      Runnable strike =
          () -> {
            struck = true;
            rig.time.after(rig.time.between(0, 3), fault);
          };
      world.intercepts =
          sent -> {
            if (step == Step.COMMIT && !struck && Step.CHECKPOINT.begins.test(sent.message())) {
              world.ambush =
                  (_, name) -> {
                    if (name.contains("/changes/")) {
                      strike.run();
                    }
                    return struck;
                  };
            } else if (!struck && step.begins.test(sent.message())) {
              strike.run();
              return losesMessage;
            }
            return false;
          };
      world.onEarlySource =
          () -> {
            if (step == Step.EARLY_SOURCE && !struck) {
              strike.run();
            }
          };
      // A commit that is slow leaves time for that.
      world.nodes.forEach(it -> it.uploadDelayMillis = step == Step.EARLY_SOURCE ? 500 : 0);
      drain(drainedAt(step));
      rig.timeUntil(() -> struck);
    }

    SimulatedNode drainedAt(Step step) {
      return step.compareTo(Step.HAND_OVER) < 0 || step == Step.EARLY_SOURCE ? oldOwner : leader;
    }

    void strike(Blow blow, Victim victim) {
      SimulatedNode node =
          switch (victim) {
            case LEADER -> leader;
            case OLD_OWNER -> oldOwner;
            case NEW_OWNER -> newOwner;
            case BYSTANDER -> bystander;
          };
      rig.time.note(blow, victim, node);
      switch (blow) {
        case KILL, POWER_LOSS -> world.kill(node, blow == Blow.POWER_LOSS);
        case SHORT_PAUSE, LONG_PAUSE -> {
          node.pause();
          rig.time.after(blow == Blow.SHORT_PAUSE ? 900 : 8_000, node::resume);
        }
        case ISOLATE -> {
          for (SimulatedNode other : world.nodes) {
            world.network.cut(node.member, other.member);
            world.network.cut(other.member, node.member);
          }
          rig.time.after(8_000, world.network::heal);
        }
        case RESET -> rig.except(node).forEach(it -> world.network.reset(node.member, it.member));
        case DRAIN -> drain(node);
      }
    }

    /** Runs to the end of the input, and checks that its output came exactly once. */
    void finish() {
      rig.timeUntil(() -> history().state() == History.State.FINISHED);
      ledger.closed();
    }

    List<Epoch> gaps() {
      return history().epochs().stream().filter(it -> it.status() == Epoch.Status.GAP).toList();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aFaultAtAStepCostsAtMostTimeAndTheLogsOfADeadNode(Step step) {
    long seed = 100L * List.of(Step.values()).indexOf(step);
    for (Victim victim : Victim.values()) {
      for (Blow blow : Blow.values()) {
        var stage = new Stage(++seed, INPUT_MILLIS);
        stage.moveUntil(step, false, () -> stage.strike(blow, victim));
        stage.finish();

        String which = "%s of %s: %s".formatted(blow, victim, stage.rig.time.story());
        if (blow != Blow.KILL && blow != Blow.POWER_LOSS) {
          assertThat(stage.gaps()).as(which).isEmpty();
        }
        if (blow == Blow.SHORT_PAUSE || blow == Blow.DRAIN) {
          assertThat(stage.history().attempt()).as(which).isEqualTo(1);
        }
      }
    }
  }

  /** The leader counts reports, so the loss of one of those is a failure. */
  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"COMMIT", "EARLY_SOURCE"})
  void onlyALostReportCostsARestart(Step step) {
    for (long seed = 1; seed <= 3; seed++) {
      var stage = new Stage(seed, INPUT_MILLIS);
      stage.moveUntil(step, true, () -> {});
      stage.finish();

      assertThat(stage.gaps()).isEmpty();
      assertThat(stage.works(stage.drainedAt(step))).isFalse();
      assertThat(stage.history().attempt())
          .as(stage.rig.time::story)
          .isEqualTo(step == Step.CHECKPOINT || step == Step.TOOK_OVER ? 2 : 1);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"KILL", "POWER_LOSS", "LONG_PAUSE"})
  void losingANodeBeforeItsFirstTaskOrAfterItsLastCostsNoRestart(Blow blow) {
    for (Step step : List.of(Step.DEPLOY, Step.STOP)) {
      var stage = new Stage(1, 2 * INPUT_MILLIS);
      Victim victim = step == Step.DEPLOY ? Victim.NEW_OWNER : Victim.OLD_OWNER;
      stage.moveUntil(step, false, () -> stage.strike(blow, victim));
      stage.finish();

      assertThat(stage.history().attempt()).as(stage.rig.time::story).isEqualTo(1);
      assertThat(stage.works(stage.oldOwner)).isFalse();
    }
  }

  /** The ledger checks that each line comes once. */
  @Test
  void whatASourceReadsBeforeACommitThatFailsIsReadAgain() {
    for (long seed = 1; seed <= 5; seed++) {
      var stage = new Stage(seed, INPUT_MILLIS);
      stage.moveUntil(Step.EARLY_SOURCE, false, () -> stage.world.shared.down = true);
      stage.rig.time.run(2_000);
      assertThat(stage.history().moves()).isNull();
      stage.bystander.tasks.crash();
      stage.world.kill(stage.leader, false);
      stage.world.shared.down = false;
      stage.finish();

      assertThat(stage.history().attempt()).isGreaterThan(1);
    }
  }

  @Test
  void aNodeLeavesOnlyOnceAllTheOthersKnowThatItMay() {
    var stage = new Stage(1, INPUT_MILLIS);
    stage.world.intercepts =
        sent ->
            sent.to().equals(stage.bystander.member)
                && stage.history().moves() != null
                && stage.rig.wall() < stage.history().moves().lastMillis() + 2_000;
    stage.oldOwner.terminate(() -> stage.world.kill(stage.oldOwner, false));
    stage.finish();

    assertThat(stage.oldOwner.dead()).isTrue();
    assertThat(stage.history().attempt()).as(stage.rig.time::story).isEqualTo(1);
    assertThat(stage.gaps()).isEmpty();
  }

  @Test
  void aDrainedNodeStaysUntilItsLogsHaveLanded() {
    var stage = new Stage(1, 5 * INPUT_MILLIS);
    stage.oldOwner.logsStuck = true;
    List<Reply> drained = stage.drain(stage.oldOwner);
    assertThat(stage.rig.timeUntil(() -> !stage.works(stage.oldOwner))).isLessThan(2_000);
    long last = stage.history().lastEpoch();
    stage.rig.time.run(30_000);

    assertThat(drained).isEmpty();
    assertThat(stage.history().pending()).isNotEmpty().allMatch(it -> it.number() <= last);
    assertThat(stage.history().epoch(last + 1).orElseThrow().status())
        .isEqualTo(Epoch.Status.LISTED);

    stage.oldOwner.logsStuck = false;
    stage.rig.timeUntil(() -> !drained.isEmpty());
    stage.world.kill(stage.oldOwner, false);
    stage.finish();
    assertThat(stage.gaps()).isEmpty();
    assertThat(stage.history().attempt()).isEqualTo(1);
  }

  @Test
  void logsThatDieWithANodeThatHasLeftAreAGapWhileTheAttemptGoesOn() {
    var stage = new Stage(1, Rig.ENDLESS);
    stage.oldOwner.logsStuck = true;
    stage.drain(stage.oldOwner);
    stage.rig.time.run(3_000);
    stage.world.kill(stage.oldOwner, false);

    assertThat(stage.rig.timeUntil(() -> !stage.gaps().isEmpty())).isLessThan(25_000);
    assertThat(stage.history().attempt()).isEqualTo(1);
  }

  @Test
  void aLaterLeaderListsEachEpochWithTheNodesThatItHad() {
    for (long seed = 1; seed <= 10; seed++) {
      var stage = new Stage(seed, 3 * INPUT_MILLIS);
      stage.world.restlessMillis = 1;
      stage.world.nodes.forEach(node -> node.logsStuck = true);
      stage.rig.time.run(10_000);
      stage.world.restlessMillis = 0;
      Fence first = stage.history().fence();
      stage.drain(stage.leader);
      stage.rig.timeUntil(() -> !stage.history().fence().equals(first));
      stage.world.nodes.forEach(node -> node.logsStuck = false);
      stage.finish();

      assertThat(stage.history().moves().count()).isGreaterThan(3);
      assertThat(stage.gaps()).as(stage.rig.time::story).isEmpty();
    }
  }

  @Test
  void oneAttemptOutlastsARestartOfEveryNode() {
    for (long seed = 1; seed <= 10; seed++) {
      var stage = new Stage(seed, 6 * INPUT_MILLIS);
      for (SimulatedNode node : List.copyOf(stage.world.nodes)) {
        node.terminate(() -> stage.world.kill(node, false));
        assertThat(stage.rig.timeUntil(node::dead)).isLessThan(3_000);
        stage.world.restart();
        stage.rig.time.run(15_000);
      }
      stage.finish();

      assertThat(stage.history().attempt()).as(stage.rig.time::story).isEqualTo(1);
      assertThat(stage.gaps()).isEmpty();
      assertThat(stage.history().setbacks().planned()).isFalse();
    }
  }

  @Test
  void aLeaderHandsOverToANodeThatHasTasks() {
    for (long seed = 1; seed <= 10; seed++) {
      var rig = new Rig(seed, 6);
      rig.world.loads.put("p", 0.2);
      Ledger ledger = rig.start("p", 1);

      rig.world.call(new Request.Drain(rig.leader("p").member.address(), false));

      assertThat(ledger.history().nodes()).containsExactly(rig.leader("p").member.address());
      assertThat(ledger.history().attempt()).isOne();
    }
  }

  @Test
  void aHandoverDoesNotWaitForASinksNextBatch() {
    var rig = new Rig(1, 3);
    var submit = World.submission("p", 2, Rig.ENDLESS, 1_000, List.of(), Retention.DEFAULT);
    rig.status(World.withSideOutput(submit, ModelTable.URL));
    rig.timeUntil(() -> rig.world.tableCommits == 2);
    long asked = rig.time.now();

    rig.world.call(new Request.Drain(rig.leader("p").member.address(), false));

    assertThat(rig.time.now() - asked).isLessThan(ModelTable.INTERVAL.toMillis() / 3);
    assertThat(rig.world.ledger("p").history().attempt()).isOne();
  }

  @Test
  void aTaskThatFailsBetweenTwoLeadersIsReportedToTheSecond() {
    var stage = new Stage(1, INPUT_MILLIS);
    stage.moveUntil(Step.RESIGN, true, () -> stage.bystander.tasks.crash());

    assertThat(stage.rig.timeUntil(() -> !stage.history().crashes().isEmpty())).isLessThan(2_000);
    stage.finish();
  }

  @Test
  void commitsGoOnThoughANodeWithNoSourceHearsLateOfItsNewLeader() {
    Set<Member> late = new HashSet<>();
    for (long seed = 1; seed <= 30; seed++) {
      var stage = new Stage(seed, 2 * INPUT_MILLIS);
      stage.world.restlessMillis = 1;
      stage.rig.time.run(5_000);
      stage.world.restlessMillis = 0;
      stage.moveUntil(Step.HAND_OVER, false, () -> {});
      long until = stage.rig.time.now() + 2_000;
      stage.world.intercepts =
          sent -> {
            boolean lost =
                Step.LEAD.begins.test(sent.message())
                    && stage.rig.time.now() < until
                    && !sent.to().equals(sent.from().member)
                    && stage.world.node(sent.to().address()).tasks.hasOnlyKeyedTasks();
            if (lost) {
              late.add(sent.to());
            }
            return lost;
          };
      stage.finish();

      assertThat(stage.history().attempt()).as(stage.rig.time::story).isOne();
      assertThat(stage.gaps()).isEmpty();
    }
    assertThat(late).isNotEmpty();
  }

  /** The ledger checks that every listed capture is whole. */
  @ParameterizedTest
  @EnumSource(names = {"TAKE_OVER", "HAND_OVER"})
  void theNextLeaderListsNoEpochWhoseLogsTheLastGaveUpForRoom(Step step) {
    for (long seed = 1; seed <= 5; seed++) {
      var rig = new Rig(seed, 3);
      rig.world.logsBeginEarly = true;
      rig.world.everFull = true;
      rig.status(World.submission("p", 3, Rig.ENDLESS, 60_000, World.OPERATORS, Retention.DEFAULT));
      rig.time.run(3_000);
      Ledger ledger = rig.world.ledger("p");
      SimulatedNode leader = rig.leader("p");
      var reached = new AtomicBoolean();
      rig.world.intercepts =
          sent -> {
            reached.compareAndSet(false, step.begins.test(sent.message()));
            return step == Step.TAKE_OVER && step.begins.test(sent.message());
          };
      rig.world.ask(new Request.Drain(leader.member.address(), false), _ -> {});
      rig.timeUntil(reached::get);
      rig.world.shared.capacityBytes = step == Step.HAND_OVER ? 0 : Long.MAX_VALUE;
      for (int i = 0; i < 100; i++) {
        leader.sawFullStore();
        rig.time.run(100);
      }
      rig.world.intercepts = _ -> false;
      rig.world.shared.capacityBytes = Long.MAX_VALUE;

      rig.timeUntil(() -> ledger.history().lastEpoch() > 2);
      assertThat(rig.leader("p")).isNotEqualTo(leader);
    }
  }

  @Test
  void aLeaderThatHasGivenUpAnEpochsLogsHandsOverAfterItsBarrier() {
    var rig = new Rig(1, 3);
    rig.world.logsBeginEarly = true;
    rig.world.everFull = true;
    rig.status(World.submission("p", 3, Rig.ENDLESS, 60_000, World.OPERATORS, Retention.DEFAULT));
    rig.time.run(3_000);
    Ledger ledger = rig.world.ledger("p");
    SimulatedNode leader = rig.leader("p");
    for (int i = 0; i < 50; i++) {
      leader.sawFullStore();
      rig.time.run(100);
    }

    rig.world.ask(new Request.Drain(leader.member.address(), false), _ -> {});
    rig.time.run(10_000);

    assertThat(rig.leader("p")).isNotEqualTo(leader);
    assertThat(ledger.history().attempt()).as(rig.time::story).isOne();
  }

  @Test
  void aLeaderThatGivesThemUpAsItsTasksMoveDoesSoToo() {
    var rig = new Rig(1, 3);
    rig.world.logsBeginEarly = true;
    rig.world.everFull = true;
    rig.status(World.submission("p", 3, Rig.ENDLESS, 60_000, World.OPERATORS, Retention.DEFAULT));
    rig.time.run(3_000);
    Ledger ledger = rig.world.ledger("p");
    SimulatedNode leader = rig.leader("p");
    rig.world.intercepts = sent -> Step.TAKE_OVER.begins.test(sent.message());
    rig.world.ask(new Request.Drain(leader.member.address(), false), _ -> {});
    rig.timeUntil(() -> ledger.history().moves() != null);
    for (int i = 0; i < 25; i++) {
      leader.sawFullStore();
      rig.time.run(100);
    }

    rig.world.intercepts = _ -> false;
    rig.time.run(10_000);

    assertThat(ledger.history().epoch(2).map(Epoch::status)).contains(Epoch.Status.GAP);
    assertThat(rig.leader("p")).isNotEqualTo(leader);
    assertThat(ledger.history().attempt()).as(rig.time::story).isOne();
  }

  @Test
  void aLeaderHandsOverThoughEachCommitOutlastsItsEpoch() {
    for (long seed = 1; seed <= 5; seed++) {
      var rig = new Rig(seed, 3);
      rig.world.nodes.forEach(node -> node.barrierDelayMillis = 2 * Rig.EPOCH_MILLIS);
      Ledger ledger = rig.start("p", 3);
      SimulatedNode leader = rig.leader("p");
      Fence first = ledger.history().fence();

      rig.world.ask(new Request.Drain(leader.member.address(), false), _ -> {});

      assertThat(rig.timeUntil(() -> !ledger.history().fence().equals(first))).isLessThan(20_000);
      assertThat(ledger.history().attempt()).isOne();
    }
  }

  @Test
  void noTaskMovesToAGuestThatHasFailed() {
    for (long seed = 1; seed <= 5; seed++) {
      var stage = new Stage(seed, INPUT_MILLIS);
      stage.newOwner.stopsGuests = true;
      stage.moveUntil(Step.DEPLOY, false, () -> {});
      stage.finish();

      assertThat(stage.history().attempt()).as(stage.rig.time::story).isOne();
      assertThat(stage.works(stage.oldOwner)).isFalse();
      assertThat(stage.works(stage.newOwner)).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "p.sql, true, 12000",
    "p.sql, true, 1000",
    "p.sql, false, 12000",
    "p.jar, true, 12000"
  })
  void aSlowMoveRestartsNothingAndCommitsTheTimeOfItsBarrier(
      String file, boolean expires, long stallMillis) {
    var rig = new Rig(1, 4);
    rig.world.clockTimers = expires;
    Request.Submit plain =
        World.submission("p", 3, Rig.ENDLESS, Rig.EPOCH_MILLIS, World.OPERATORS, Retention.DEFAULT);
    Submission given = plain.submission().withFile(new CodeFile(file, "digest"));
    rig.status(new Request.Submit(plain.id(), given, plain.plan()));
    rig.time.run(3 * Rig.EPOCH_MILLIS);
    Ledger ledger = rig.world.ledger("p");
    String drained = ledger.history().nodes().getLast();
    rig.world.intercepts =
        sent -> {
          rig.world.shared.down |= Step.BARRIER.begins.test(sent.message());
          return false;
        };
    rig.world.ask(new Request.Drain(drained, false), _ -> {});
    rig.timeUntil(() -> rig.world.shared.down);
    long left = rig.wall();
    rig.world.intercepts = _ -> false;
    rig.time.run(stallMillis);
    rig.world.shared.down = false;

    rig.timeUntil(() -> ledger.history().moves() != null);
    History moved = ledger.history();
    rig.timeUntil(() -> ledger.history().lastEpoch() > moved.lastEpoch());

    assertThat(ledger.history().committedAttempt()).isOne();
    assertThat(ledger.history().nodes()).doesNotContain(drained);
    assertThat(moved.snapshots().stream().map(TaskSnapshot::runningMillis).filter(Objects::nonNull))
        .as("the next attempt's clock starts from the barrier")
        .allMatch(time -> time <= left)
        .matches(times -> times.isEmpty() != expires);
  }

  @Test
  void aNodeThatMissedItsStopCanJoinAgain() {
    var stage = new Stage(1, 2 * INPUT_MILLIS);
    Set<Member> unstopped = new HashSet<>();
    Set<Member> back = new HashSet<>();
    stage.world.restlessMillis = 1;
    stage.world.intercepts =
        sent -> {
          if (sent.message() instanceof ControlMessage.Stop) {
            unstopped.add(sent.to());
            return true;
          } else if (Step.DEPLOY.begins.test(sent.message()) && unstopped.contains(sent.to())) {
            back.add(sent.to());
          }
          return false;
        };
    stage.finish();

    assertThat(back).isNotEmpty();
    assertThat(stage.history().attempt()).isOne();
    assertThat(stage.gaps()).isEmpty();
  }

  @Test
  void movesOfEveryShapeCostNoRestartAndNoGap() {
    for (long seed = 1; seed <= 20; seed++) {
      var stage = new Stage(seed, 2 * INPUT_MILLIS);
      stage.world.restlessMillis = 1;
      stage.finish();

      MoveCounts moves = stage.rig.status("p").moves();
      assertThat(moves.count()).isGreaterThan(5);
      assertThat(moves.tasks()).isGreaterThan(moves.count());
      assertThat(stage.history().attempt()).as(stage.rig.time::story).isEqualTo(1);
      assertThat(stage.gaps()).isEmpty();
    }
  }

  @Test
  void belowItsFeatureLevelADrainRestartsTheAttempt() {
    var world = new World(1, 0, 0);
    world.releaseAt = _ -> new FeatureLevel.Supported(5, Gate.MOVES.level() - 1);
    world.restlessMillis = 1;
    for (int i = 0; i < 3; i++) {
      world.addNode();
    }
    var rig = new Rig(world);
    Ledger ledger = rig.start("p", 3);
    SimulatedNode node = rig.except(rig.leader("p")).getFirst();

    world.call(new Request.Drain(node.member.address(), false));

    assertThat(ledger.history().nodes()).doesNotContain(node.member.address());
    assertThat(ledger.history().attempt()).isEqualTo(2);
    assertThat(ledger.history().moves()).isNull();

    world.call(new Request.Drain(rig.leader("p").member.address(), false));
    rig.timeUntil(() -> ledger.history().committedAttempt() == 3);

    assertThat(ledger.history().setbacks().restarts().getLast().reason())
        .isEqualTo("its leader changed at a planned restart, as for a drain or to spread the load");
    assertThat(ledger.rolledBack).isZero();
  }
}
