package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.PipelineStatus.State;
import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.Retention;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The model's tasks never tell their input of a commit, as if each had died first. */
class LastCursorsTest {
  private static final String NAME = "p" + World.FROM_A_QUEUE;

  private final Rig rig = new Rig(1, 3);
  private final World world = rig.world;
  private final Ledger ledger = world.ledger(NAME);

  @Test
  void aJobFinishesOnlyOnceItsInputKnowsAndNoLaterLeaderTellsItAgain() {
    world.queues.down = true;
    rig.status(World.submission(NAME, 2, 5_000, 2_000, World.OPERATORS, Retention.DEFAULT));
    rig.time.run(20_000);
    assertThat(rig.status(NAME).state()).isEqualTo(State.ENDING);
    assertThat(rig.status(NAME).problem()).contains("can't tell its input");

    world.kill(rig.leader(NAME), false);
    world.queues.down = false;
    assertThat(rig.status(new Request.Await(NAME)).state()).isEqualTo(State.FINISHED);
    assertThat(ModelQueue.offsets(world, NAME).values()).hasSize(4).containsOnly(5_000L);

    world.queues.written = (name, _) -> Violation.check(false, "the input is left alone", name);
    world.kill(rig.leader(NAME), false);
    rig.time.run(60_000);
    assertThat(rig.status(NAME).state()).isEqualTo(State.FINISHED);
  }

  @Test
  void eachStopAndACancelReturnOnceTheInputKnows() {
    rig.start(NAME, 2);
    assertThat(rig.status(new Request.Switch(NAME, true, 0)).state()).isEqualTo(State.STOPPED);
    assertToldOfTheLastCommit();

    rig.status(new Request.Switch(NAME, false, 1));
    rig.time.run(5_000);
    assertThat(rig.status(new Request.Switch(NAME, true, 2)).state()).isEqualTo(State.STOPPED);
    assertToldOfTheLastCommit();

    rig.status(new Request.Switch(NAME, false, 3));
    rig.time.run(5_000);
    assertThat(rig.status(new Request.Cancel(NAME)).state()).isEqualTo(State.CANCELLED);
    assertToldOfTheLastCommit();
  }

  @Test
  void anInputThatHasGoneBarsNoCommand() {
    rig.start(NAME, 2);
    world.queues.down = true;
    PipelineStatus stopped = rig.status(new Request.Switch(NAME, true, 0));
    assertThat(stopped.state()).isEqualTo(State.ENDING);
    assertThat(stopped.problem()).contains("can't tell its input");

    rig.status(new Request.Switch(NAME, false, 1));
    rig.time.run(5_000);
    assertThat(rig.status(NAME).state()).isEqualTo(State.RUNNING);
    assertThat(rig.status(NAME).problem()).isNull();

    assertThat(rig.status(new Request.Cancel(NAME)).state()).isEqualTo(State.ENDING);
    rig.time.run(300_000);
    assertThat(rig.status(NAME).problem()).contains("can't tell its input");
    rig.time.run(360_000);
    assertThat(rig.status(NAME).state()).isEqualTo(State.CANCELLED);
    assertThat(rig.status(NAME).problem()).isNull();
  }

  @Test
  void theLeaderTellsTheInputOfCommitsWhileThePipelineRuns() {
    rig.start(NAME, 2);
    rig.time.run(5_000);
    var earlier = ModelQueue.committed(ledger.history());
    rig.time.run(5_000);
    assertThat(ModelQueue.offsets(world, NAME))
        .hasSameSizeAs(earlier)
        .allSatisfy(
            (partition, offset) -> assertThat(offset).isGreaterThan(earlier.get(partition)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void neitherALateWriteNorAWokenLeaderMovesTheInputBack(int seconds) {
    rig.start(NAME, 2);
    world.queues.flakiness = 0.7;
    rig.time.run(seconds * 1_000L);
    Host replaced = rig.pauseBeforeAFence();
    rig.time.run(30_000);
    world.queues.flakiness = 0;
    assertThat(rig.status(new Request.Switch(NAME, true, 0)).state()).isEqualTo(State.STOPPED);
    replaced.resume();
    rig.time.run(60_000);
    assertToldOfTheLastCommit();
  }

  private void assertToldOfTheLastCommit() {
    assertThat(ModelQueue.offsets(world, NAME))
        .isNotEmpty()
        .isEqualTo(ModelQueue.committed(ledger.history()));
  }

  @Test
  void anInputThatMissedACommitIsToldAgainThoughNoOtherComes() {
    world.queues.down = true;
    rig.status(World.submission(NAME, 2, Rig.ENDLESS, 120_000, World.OPERATORS, Retention.DEFAULT));
    rig.timeUntil(() -> ledger.history().lastEpoch() == 1);
    rig.time.run(20_000);
    world.queues.down = false;
    rig.time.run(60_000);
    assertToldOfTheLastCommit();
  }
}
