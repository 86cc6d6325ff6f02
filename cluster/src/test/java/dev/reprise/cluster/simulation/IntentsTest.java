package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.PipelineStatus.State;
import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.Retention;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs an {@link IntentSink} through seeded faults. With no captures, intents are swept early. */
@Tag("slow")
class IntentsTest {
  @Test
  void intentsAloneLetEachPartBePublishedOnce() {
    LongStream.rangeClosed(1, Long.getLong("seeds", 200)).parallel().forEach(IntentsTest::run);
  }

  @Test
  void aNodeThatWakesAfterItsEpochsIntentsAreSweptSendsNothing() {
    var rig = new Rig(1, 3);
    String name = World.TO_A_SINK;
    rig.world.sinksUseIntents = true;
    rig.status(World.submission(name, 4, 20_000, 1_000, List.of(), Retention.DEFAULT));
    Host late = rig.pauseBeforeAFence();
    rig.time.run(90_000);
    assertThat(rig.status(name).state()).isEqualTo(State.FINISHED);
    assertThat(rig.world.shared.list("", "")).noneMatch(it -> it.name().contains("-intent-"));
    var commits = rig.world.output.list("", "");

    late.resume();
    rig.time.run(10_000);
    assertThat(rig.world.output.list("", "")).isEqualTo(commits);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void publishingGoesOnIfAnIntentIsTheFirstWriteToFindTheStoreFull(boolean captured) {
    var rig = new Rig(1, 3);
    World world = rig.world;
    String name = World.TO_A_SINK;
    world.sinksUseIntents = true;
    List<String> capture = captured ? World.OPERATORS : List.of();
    rig.status(World.submission(name, 4, Rig.ENDLESS, 2_000, capture, Retention.DEFAULT));
    rig.time.run(100_000);
    world.output.down = true;
    rig.time.run(60_000);
    world.everFull = true;
    world.shared.capacityBytes = world.shared.usedBytes();
    long published = world.ledger(name).history().published();

    world.output.down = false;
    if (captured) {
      // Other writers take the rest of the room that the first intent makes for itself.
      var ordinary = world.shared.written;
      world.shared.written =
          (object, content) -> {
            ordinary.accept(object, content);
            if (object.contains("-intent-")) {
              world.shared.capacityBytes = world.shared.usedBytes();
              world.shared.written = ordinary;
            }
          };
    }
    rig.time.run(600_000);
    assertThat(world.ledger(name).history().published() - published)
        .as(rig.time::story)
        .isGreaterThan(100);
  }

  private static void run(long seed) {
    var rig = new Rig(seed, 3);
    String name = World.TO_A_SINK;
    rig.world.sinksUseIntents = true;
    Scenario.explaining(
        seed,
        rig.world,
        () -> {
          rig.status(World.submission(name, 4, 40_000, 1_000, List.of(), Retention.DEFAULT));
          var faults = new Faults(rig.world, false);
          rig.time.run(45_000);
          faults.stop();
          assertThat(rig.status(new Request.Await(name)).state()).isEqualTo(State.FINISHED);
          rig.world.ledger(name).closed();
        });
  }
}
