package dev.reprise.cluster.simulation;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Retention;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where pipelines run, and what it costs to move them. */
@Tag("slow")
class PlacementTest {
  private static final long EPOCH_MILLIS = 30_000;

  private final List<String> names = new ArrayList<>();
  private Rig rig;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void drainingAnyNodeRollsNothingBack(int which) {
    rig = new Rig(which, 4);
    submit(1, 4, 0.3);
    submit(4, 1, 0.1);
    rig.time.run(10_000);
    SimulatedNode node = rig.world.nodes.get(which);
    List<String> touched = names.stream().filter(name -> runsOn(name, node)).toList();
    List<String> led = names.stream().filter(name -> rig.leader(name).equals(node)).toList();
    long start = rig.time.now();

    assertThat(drain(node, false)).isInstanceOf(Reply.Drained.class);
    assertThat(rig.time.now() - start).isLessThan(3_000);
    rig.time.run(500);
    rig.world.kill(node, false);
    rig.time.run(5_000);

    for (String name : names) {
      assertThat(runsOn(name, node)).isFalse();
      assertThat(history(name).attempt()).isOne();
      assertThat(seatings(name)).isEqualTo(touched.contains(name) ? 2 : 1);
      assertThat(history(name).published())
          .isEqualTo(history(name).lastEpoch())
          .isEqualTo(led.contains(name) ? 2 : touched.contains(name) ? 1 : 0);
    }
    assertNoGaps();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void onlyALostNodesTasksMoveAndEachGoesToAnotherNode(int which) {
    rig = new Rig(which, 4);
    Ledger ledger = rig.start("p", 4);
    Map<Integer, String> before = Map.copyOf(ledger.hostOfTask);
    SimulatedNode lost = rig.world.nodes.get(which);

    rig.world.kill(lost, false);
    rig.timeToResume(ledger);

    List<Integer> moved =
        before.keySet().stream()
            .filter(id -> !before.get(id).equals(ledger.hostOfTask.get(id)))
            .toList();
    assertThat(moved)
        .hasSize(before.size() / 4)
        .allMatch(id -> before.get(id).equals(lost.member.address()));
    assertThat(moved).extracting(ledger.hostOfTask::get).doesNotHaveDuplicates();
  }

  @Test
  void aRollingRestartLosesNoCapture() {
    rig = new Rig(1, 5);
    submit(2, 4, 0.3);
    submit(10, 1, 0.01);
    rig.time.run(40_000);
    for (SimulatedNode node : List.copyOf(rig.world.nodes)) {
      assertThat(drain(node, false)).isInstanceOf(Reply.Drained.class);
      rig.world.kill(node, false);
      rig.world.restart();
      rig.time.run(5_000);
    }
    long epoch = history("p0").lastEpoch();
    rig.time.run(2 * EPOCH_MILLIS);
    assertThat(history("p0").lastEpoch()).isGreaterThan(epoch);
    assertNoGaps();
  }

  @Test
  void theLastNodeIsNotDrainedAndADrainCanBeUndone() {
    rig = new Rig(1, 2);
    submit(1, 2, 0.3);
    rig.time.run(5_000);
    assertThat(drain(rig.world.nodes.getFirst(), false)).isInstanceOf(Reply.Drained.class);
    assertThat(drain(rig.world.nodes.getLast(), false)).isInstanceOf(Reply.Refused.class);
    assertThat(rig.world.call(new Request.Drain("nowhere:1", false)))
        .isInstanceOf(Reply.Refused.class);
    assertThat(drain(rig.world.nodes.getFirst(), true)).isInstanceOf(Reply.Drained.class);
    rig.timeUntil(() -> history("p0").nodes().size() == 2);
  }

  @Test
  void aSmallPipelineKeepsToOneNodeUntilItGrows() {
    rig = new Rig(1, 6);
    submit(1, 4, 0.3);
    submit(11, 4, 0.001);
    rig.time.run(120_000);
    assertThat(history("p0").nodes()).hasSize(4);
    assertThat(names.subList(1, 12)).allMatch(name -> history(name).nodes().size() == 1);

    rig.world.kill(rig.leader("p2"), false);
    rig.time.run(3_000);
    assertThat(history("p2").nodes()).hasSize(1);

    rig.world.loads.put("p1", 0.25);
    assertThat(rig.timeUntil(() -> history("p1").nodes().size() == 4)).isLessThan(10_000);
  }

  /** On a saturated node a task's wait for a core counts as load, and comes and goes. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aPipelineWhoseLoadSwingsDoesNotKeepMoving(int seed) {
    rig = new Rig(seed, 6);
    submit(12, 4, 0.001);
    for (int swing = 0; swing < 20; swing++) {
      rig.world.loads.put("p1", 0.001);
      rig.time.run(150_000);
      rig.world.loads.put("p1", 0.1);
      rig.time.run(30_000);
    }
    assertThat(rig.world.ledger("p1").regroupings()).isLessThanOrEqualTo(8);
    assertThat(seatings("p1")).as("moves among the same nodes too").isLessThanOrEqualTo(10);
  }

  @Test
  void pipelinesThatAreSubmittedTogetherGetDifferentNodes() {
    rig = new Rig(1, 40);
    submit(10, 4, 0.3);
    rig.time.run(5_000);
    assertThat(names).flatMap(name -> history(name).nodes()).hasSize(40).doesNotHaveDuplicates();
  }

  @Test
  void newNodesTakeUpWorkAndThenNothingMoves() {
    rig = new Rig(1, 3);
    submit(6, 1, 0.3);
    submit(24, 1, 0.02);
    rig.time.run(60_000);
    for (int i = 0; i < 3; i++) {
      rig.world.addNode();
    }
    rig.time.run(400_000);

    Map<String, Double> loads = new HashMap<>();
    names.forEach(name ->
        loads.merge(history(name).nodes().getFirst(), rig.world.loads.get(name), Double::sum));
    assertThat(loads.values()).hasSize(6).allMatch(load -> load > 0.19 && load < 0.5);
    List<Long> attempts = names.stream().map(this::seatings).toList();
    assertThat(attempts).allMatch(attempt -> attempt <= 3);
    rig.time.run(900_000);
    assertThat(names).map(this::seatings).isEqualTo(attempts);
    assertNoGaps();
  }

  @Test
  void barriersOfPipelinesThatStartTogetherAreSpreadOverTheEpoch() {
    rig = new Rig(1, 10);
    submit(100, 1, 0.001);
    rig.time.run(4 * EPOCH_MILLIS);
    Map<Long, Long> inEachSecond =
        names.stream()
            .map(name -> history(name).epochs().getLast().commitMillis() / 1_000)
            .collect(groupingBy(second -> second, counting()));
    assertThat(inEachSecond.values()).allMatch(count -> count <= 10);
    for (String name : names) {
      assertThat(history(name).epochs())
          .allMatch(epoch -> epoch.commitMillis() - epoch.startMillis() < EPOCH_MILLIS + 500);
    }
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("seeds", 1));
  }

  private void submit(int count, int parallelism, double load) {
    for (int i = 0; i < count; i++) {
      String name = "p" + names.size();
      names.add(name);
      rig.world.loads.put(name, load);
      rig.world.ask(
          World.submission(
              name, parallelism, Rig.ENDLESS, EPOCH_MILLIS, World.OPERATORS, Retention.DEFAULT),
          _ -> {});
    }
  }

  private Reply drain(SimulatedNode node, boolean undo) {
    return rig.world.call(new Request.Drain(node.member.address(), undo));
  }

  private History history(String name) {
    return rig.world.ledger(name).history();
  }

  private long seatings(String name) {
    return rig.world.ledger(name).seatings();
  }

  private boolean runsOn(String name, SimulatedNode node) {
    return history(name).nodes().contains(node.member.address());
  }

  private void assertNoGaps() {
    for (String name : names) {
      assertThat(history(name).epochs()).noneMatch(epoch -> epoch.status() == Epoch.Status.GAP);
    }
  }
}
