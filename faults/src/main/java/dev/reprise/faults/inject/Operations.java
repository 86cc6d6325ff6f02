package dev.reprise.faults.inject;

import static java.util.Objects.requireNonNull;

import dev.reprise.faults.check.Commit;
import dev.reprise.faults.check.HoldCheck;
import dev.reprise.faults.check.Promise;
import dev.reprise.faults.ledger.Ledger;
import dev.reprise.faults.ledger.LedgerJar;
import dev.reprise.faults.load.PoisonJob;
import dev.reprise.faults.rig.Cli;
import dev.reprise.faults.rig.NodeProcess;
import dev.reprise.faults.rig.Wait;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Hold;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** What operators and their pipelines do to a running cluster. */
final class Operations {
  private Operations() {}

  static List<Fault> all() {
    return List.of(
        Fault.of("rescale", Operations::rescale),
        Fault.of("upgrade", Operations::upgrade).costing(0),
        Fault.of("upgrade, and kill the leader", Operations::upgradeAndKill),
        Fault.of("stop and resume", stage -> stopAndResume(stage, false)).costing(0),
        Fault.of("stop, kill the leader, upgrade and resume", stage -> stopAndResume(stage, true)),
        Fault.of("drain the leader", stage -> drain(stage, Stage.Role.LEADER)).costing(0),
        Fault.of("drain a worker", stage -> drain(stage, Stage.Role.WORKER)).costing(0),
        Fault.of("terminate the leader", stage -> terminate(stage, Stage.Role.LEADER)).costing(0),
        Fault.of("terminate the controller", stage -> terminate(stage, Stage.Role.CONTROLLER))
            .costing(0),
        Fault.of("hold", Operations::hold, Fault.Need.RETENTION).costing(0),
        Fault.of("purge", Operations::purge).costing(0),
        Fault.of("poison record", Operations::poison).costing(0));
  }

  private static void rescale(Stage stage) throws IOException, InterruptedException {
    stage.strike(List.of());
    stage.rescale();
  }

  /** Goes to the other version of the ledger, whose state has other fields, in a new jar. */
  private static void upgrade(Stage stage) throws IOException, InterruptedException {
    stage.strike(List.of());
    String was = stage.ledger.history().version().submission().parameters().get(Ledger.VERSION);
    Cli cli = stage.cluster.cli();
    Path jar = LedgerJar.write(cli.scratch().resolve("upgrade.jar"));
    String version = Ledger.VERSION + "=" + ("2".equals(was) ? 1 : 2);
    // The first version's links have no note, and erasing a field has to be asked for.
    cli.run(
            "upgrade",
            stage.ledger.name(),
            jar,
            "--set",
            version,
            "--drop",
            Ledger.ADDED,
            "--keep-state",
            "chain")
        .orThrow();
  }

  private static void upgradeAndKill(Stage stage) throws IOException, InterruptedException {
    upgrade(stage);
    stage.strike(stage.pick(Stage.Role.LEADER)).kill();
  }

  private static void stopAndResume(Stage stage, boolean eventful)
      throws IOException, InterruptedException {
    stage.strike(List.of());
    String name = stage.ledger.name();
    stage.cluster.cli().run("stop", name).orThrow();
    var manifest = new Manifest(stage.cluster.store(), name);
    History stopped = manifest.read();
    if (eventful) {
      stage.strike(stage.pick(Stage.Role.LEADER)).kill();
      upgrade(stage);
    }
    stage.sleep(500, 3_000);
    History later = manifest.read();
    if (later.lastEpoch() != stopped.lastEpoch() || later.attempt() != stopped.attempt()) {
      stage.findings.broke(Promise.RECOVERS, name + " ran while it was stopped");
    }
    stage.cluster.cli().run("resume", name).orThrow();
  }

  /** A drained node has no work, so losing it costs no gap. */
  private static void drain(Stage stage, Stage.Role role) throws IOException, InterruptedException {
    NodeProcess node = stage.strike(stage.pick(role));
    stage.cluster.cli().run("drain", node.address()).orThrow();
    node.kill();
    stage.linger();
  }

  private static void terminate(Stage stage, Stage.Role role)
      throws IOException, InterruptedException {
    if (!stage.strike(stage.pick(role)).terminate()) {
      stage.findings.broke(Promise.RECOVERS, "a node outlived SIGTERM by 30 s");
    }
    stage.linger();
  }

  /** The watch then sees to it that no held epoch expires. */
  private static void hold(Stage stage) throws IOException, InterruptedException {
    stage.strike(List.of());
    Instant now = Instant.now();
    Instant from = now.minusSeconds(4);
    Instant to = now.minusSeconds(2);
    Instant until = now.plusSeconds(90);
    String name = stage.ledger.name();
    Cli.Result answer =
        stage.cluster.cli().run("hold", name, "--from", from, "--to", to, "--until", until);
    stage.note("  " + answer);
    History after = new Manifest(stage.cluster.store(), name).read();
    Wait.until(Duration.ofMinutes(1), () -> stage.ledger.history().change() >= after.change());
    List<Epoch> committed =
        stage.ledger.manifest().commits().values().stream().map(Commit::epoch).toList();
    var asked = new Hold(from.toEpochMilli(), to.toEpochMilli(), until.toEpochMilli());
    new HoldCheck(asked, committed, after.epochs(), after.holds())
        .flaw(answer)
        .ifPresent(flaw -> stage.findings.broke(Promise.PINNED, flaw + ", but " + answer));
  }

  /** Purges a few epochs from the middle, whose neighbours share their runs. */
  private static void purge(Stage stage) throws IOException, InterruptedException {
    stage.ledger.commits(6, Duration.ofMinutes(1));
    Instant now = Instant.now();
    Instant from = now.minusSeconds(5);
    Instant to = now.minusSeconds(4);
    synchronized (stage.replays) {
      stage.replays.audit(stage.ledger.manifest());
      stage.strike(List.of());
      stage.cluster.cli().run("purge", stage.ledger.name(), "--from", from, "--to", to).orThrow();
    }
    for (var capture : stage.ledger.manifest().captures().values()) {
      Epoch epoch = requireNonNull(stage.ledger.manifest().commits().get(capture.epoch())).epoch();
      for (StoredObject log : capture.objects()) {
        if (epoch.overlaps(from.toEpochMilli(), to.toEpochMilli())
            && !stage.cluster.store().list(log.name(), "").isEmpty()) {
          stage.findings.broke(Promise.BOUNDED, log.name() + " is still there after its purge");
        }
      }
    }
  }

  private static void poison(Stage stage) throws IOException, InterruptedException {
    stage.strike(List.of());
    PoisonJob.run(stage.cluster, stage.random.nextLong(), stage.findings);
  }
}
