package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.manifest.Retention;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs four pipelines for each node, and then kills a tenth of the nodes at once. It bounds what
 * can be counted, and prints that with the time that the controller's code took.
 */
@Tag("slow")
class FleetScaleTest {
  private static final int NODES = Integer.getInteger("nodes", 50);
  private static final long EPOCH_MILLIS = 30_000;

  private final Rig rig = new Rig(1, NODES);
  private final World world = rig.world;
  private final List<String> names = new ArrayList<>();

  /** For each simulated second. */
  private record Load(
      double controllerMillis, long controllerMessages, long messages, long calls) {}

  /** Most pipelines are narrow, and a few are wide. */
  private static int width(int pipeline) {
    return pipeline % 200 == 0 ? 64 : pipeline % 20 == 0 ? 16 : 1 << (pipeline % 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyPipelineCommitsAgainAfterATenthOfTheNodesAreLost(boolean silently) {
    rig.time.run(12_000);
    for (int i = 0; i < 4 * NODES; i++) {
      String name = World.OWN_FOLDER + i;
      names.add(name);
      world.loads.put(name, width(i) > 4 ? 0.03 : 0.02);
      world.ask(
          World.submission(
              name, width(i), Rig.ENDLESS, EPOCH_MILLIS, World.OPERATORS, Retention.DEFAULT),
          _ -> {});
    }
    Load starting = measure(EPOCH_MILLIS + 5_000);
    Load steady = measure(EPOCH_MILLIS);

    List<SimulatedNode> victims =
        rig.except(rig.controller()).stream().filter(it -> it.member.port() % 10 == 0).toList();
    Map<String, Long> touched = attemptsOn(victims);
    long attempts = attempts();
    long struck = rig.time.now();
    victims.forEach(node -> world.kill(node, silently));
    Load recovering = measure(10_000);
    List<String> waiting = new ArrayList<>(touched.keySet());
    while (!waiting.isEmpty() && rig.time.now() - struck < 3 * EPOCH_MILLIS) {
      rig.time.run(500);
      waiting.removeIf(it -> world.ledger(it).history().committedAttempt() > touched.get(it));
    }
    long committed = rig.time.now() - struck;
    long[] restarts =
        touched.keySet().stream()
            .mapToLong(it -> world.ledger(it).attemptStartedAt - struck)
            .sorted()
            .toArray();

    System.out.printf(
        "%d nodes, lost %s%n  starting %s%n  steady %s%n  recovering %s%n"
            + "  %d pipelines took %d attempts, and ran again after %d ms (median) to %d ms."
            + " All had committed after %d ms%n",
        NODES,
        silently ? "in silence" : "by a kill",
        starting,
        steady,
        recovering,
        touched.size(),
        attempts() - attempts,
        restarts[restarts.length / 2],
        restarts[restarts.length - 1],
        committed);
    assertThat(waiting).isEmpty();
    assertThat(steady.controllerMessages).isLessThan(5L * NODES + 500);
    assertThat(recovering.controllerMessages).isLessThan(6L * NODES + 500);
    assertThat(restarts[restarts.length - 1]).isLessThan(silently ? 7_000 : 4_000);
  }

  private Map<String, Long> attemptsOn(List<SimulatedNode> nodes) {
    Set<String> addresses =
        nodes.stream().map(it -> it.member.address()).collect(Collectors.toSet());
    Map<String, Long> attempts = new HashMap<>();
    for (String name : names) {
      var history = world.ledger(name).history();
      if (history.nodes().stream().anyMatch(addresses::contains)) {
        attempts.put(name, history.attempt());
      }
    }
    return attempts;
  }

  private long attempts() {
    return names.stream().mapToLong(it -> world.ledger(it).history().attempt()).sum();
  }

  private Load measure(long millis) {
    SimulatedNode controller = rig.controller();
    world.nodes.forEach(it -> it.busyNanos = it.messages = 0);
    long calls = world.storeCalls + world.folderCalls;
    rig.time.run(millis);
    long seconds = millis / 1_000;
    return new Load(
        Math.round(controller.busyNanos / 1e5 / seconds) / 10.0,
        controller.messages / seconds,
        world.nodes.stream().mapToLong(it -> it.messages).sum() / 2 / seconds,
        (world.storeCalls + world.folderCalls - calls) / seconds);
  }
}
