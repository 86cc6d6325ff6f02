package dev.reprise.faults.inject;

import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/** Heirs whose disks have let them down, and nodes that die during a planned change. */
final class MoveFaults {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private MoveFaults() {}

  static List<Fault> all() {
    return List.of(
        Fault.of("kill a worker whose heirs are damaged", MoveFaults::damagedHeirs),
        Fault.of("kill a worker and its heir", MoveFaults::ownerAndHeir).costing(4),
        Fault.of("kill a worker as a rescale is prepared", stage -> inRescale(stage, false, false)),
        Fault.of(
            "kill the leader as a rescale is prepared", stage -> inRescale(stage, true, false)),
        Fault.of("kill a worker as a rescale switches", stage -> inRescale(stage, false, true)),
        Fault.of("kill the leader as a rescale switches", stage -> inRescale(stage, true, true)));
  }

  /** Every other node's cached runs are damaged under it, those that it uses included. */
  private static void damagedHeirs(Stage stage) throws IOException, InterruptedException {
    stage.ledger.commits(6, Duration.ofMinutes(1));
    int owner = stage.pick(Stage.Role.WORKER);
    for (int other : stage.others(owner)) {
      int files = stage.cluster.nodes().get(other).damageRuns(stage.random);
      stage.note("  damages " + files + " runs on node " + other);
    }
    stage.strike(owner).kill();
    stage.linger();
  }

  private static void ownerAndHeir(Stage stage) throws IOException, InterruptedException {
    History history = stage.ledger.history();
    Plan.Task task = history.version(history.attempt()).plan().tasks("post").getLast();
    Stream.of(history.seats().owner(task), history.seats().heir(task))
        .filter(Objects::nonNull)
        .forEach(address -> stage.strike(stage.cluster.nodeAt(address)).kill());
    stage.linger();
  }

  private static void inRescale(Stage stage, boolean leader, boolean atTheSwitch)
      throws IOException, InterruptedException {
    int victim = stage.pick(leader ? Stage.Role.LEADER : Stage.Role.WORKER);
    int next = stage.otherParallelism();
    var manifest = new Manifest(stage.cluster.store(), stage.ledger.name());
    History known = manifest.read();
    var rescale =
        new FutureTask<>(() -> {
          stage.rescale(next);
          return next;
        });
    Thread.startVirtualThread(rescale);
    long giveUpAt = System.nanoTime() + PATIENCE.toNanos();
    while (!hasBegun(known, next, atTheSwitch) && System.nanoTime() - giveUpAt < 0) {
      Thread.sleep(2);
      known = manifest.refresh(known);
    }
    stage.sleep(0, atTheSwitch ? 30 : 400);
    stage.strike(victim).kill();
    try {
      rescale.get();
    } catch (ExecutionException e) {
      throw new IOException("the rescale failed", e);
    }
    stage.linger();
  }

  private static boolean hasBegun(History history, int parallelism, boolean toRun) {
    return history.version().width() == parallelism
        && (!toRun || history.version().firstAttempt() <= history.attempt());
  }
}
