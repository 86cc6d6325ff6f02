package dev.reprise.cluster.simulation;

import static dev.reprise.cluster.simulation.Violation.check;

import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.Retention;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One seed's run of a pipeline under random faults, whose store is put back from a backup, as a
 * copy or in place. If {@code status} says to, its user restores it, and redirects the output at
 * once or after a first try without. Then nothing may be missing, and nothing repeated in the first
 * place.
 */
final class RestoreScenario {
  private static final long PATIENCE_MILLIS = 300_000;

  private final World world;
  private final Timeline time;
  private final String name;
  private boolean lostCommits;
  private boolean copied;
  private boolean warned;
  private boolean ended;

  private RestoreScenario(long seed) {
    var shape = new SplittableRandom(~seed);
    world = new World(seed, shape.nextInt(1, 6), shape.nextBoolean() ? 0 : 2_000);
    world.sinksCheck = true;
    time = world.time;
    name = (time.chance(0.4) ? World.TO_A_SINK : "first") + World.FROM_A_QUEUE;
  }

  /** As {@link Scenario#run(long)}. */
  static World run(long seed) {
    var scenario = new RestoreScenario(seed);
    return Scenario.explaining(seed, scenario.world, scenario::run);
  }

  private void run() {
    world.call(
        World.submission(
            name,
            time.random.nextInt(1, 5),
            time.between(5_000, 40_000),
            time.between(300, 3_000),
            World.OPERATORS,
            new Retention(time.between(1_000, 20_000), Retention.NO_BUDGET)));
    // A real store has its identity before any pipeline.
    time.runUntil(() -> world.shared.has("cluster/identity"), PATIENCE_MILLIS);
    var faults = new Faults(world, true);
    time.run(time.between(0, 20_000));
    World.Backup backup = world.backUp(name);
    time.run(time.between(0, time.chance(0.3) ? 1_000 : 20_000));
    long lost = world.ledger(name).history().lastEpoch();
    world.restore(backup, time.chance(0.5));
    copied = world.copyWaits;
    lostCommits = lost > world.ledger(name).history().lastEpoch();

    watch();
    world.ask(new Request.Await(name), _ -> ended = true);
    time.run(time.between(0, 30_000));
    faults.stop();
    check(time.runUntil(() -> ended, PATIENCE_MILLIS), "pipelines end once faults stop", name);
    world.ledger(name).closed();
    check(warned || !world.ledger(name).places.diverged(), "a restore is noticed", name);
  }

  private void watch() {
    boolean unrestoredCopy = copied && world.ledger(name).history().pedigree().restores().isEmpty();
    world.ask(
        new Request.Status(name),
        reply -> {
          if (reply instanceof Reply.Done(var status)
              && String.valueOf(status.problem()).contains("restored from a backup")) {
            check(
                lostCommits || unrestoredCopy,
                "only a copy, or a store that has lost epochs, is suspected",
                status.problem());
            History now = world.ledger(name).history();
            boolean outputLeft = !now.drained() || now.published() < now.lastEpoch();
            boolean redirects = (warned || time.chance(0.5)) && outputLeft;
            warned = true;
            time.note("status says", status.problem());
            if (redirects) {
              Versions.redirect(world, name, world::ask, this::restore);
            } else {
              restore();
            }
          } else if (!ended) {
            time.after(2_000, this::watch);
          }
        });
  }

  private void restore() {
    History seen = world.ledger(name).history();
    var restore =
        new Pedigree.Restore(
            "at-" + time.now(), seen.lastEpoch(), 0, List.of(), List.of(), List.of(), List.of());
    world.copyWaits = false;
    world.ask(
        new Request.Restore(name, seen.version().request(), restore),
        _ -> time.after(2_000, this::watch));
  }
}
