package dev.reprise.faults.inject;

import static java.util.Objects.requireNonNull;

import dev.reprise.faults.check.Promise;
import dev.reprise.faults.load.PoisonJob;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Epoch;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** What operators and their pipelines do to a running cluster. */
final class Operations {
  private Operations() {}

  static List<Fault> all() {
    return List.of(
        Fault.of("rescale", Operations::rescale),
        Fault.of("hold", Operations::hold, Fault.Need.RETENTION).costing(0),
        Fault.of("purge", Operations::purge).costing(0),
        Fault.of("poison record", Operations::poison).costing(0));
  }

  private static void rescale(Stage stage) throws IOException, InterruptedException {
    stage.strike(List.of());
    stage.rescale();
  }

  /** The watch then sees to it that no held epoch expires. */
  private static void hold(Stage stage) throws IOException, InterruptedException {
    stage.strike(List.of());
    Instant now = Instant.now();
    stage
        .cluster
        .cli()
        .run(
            "hold",
            stage.ledger.name(),
            "--from",
            now.minusSeconds(4),
            "--to",
            now.minusSeconds(2),
            "--until",
            now.plusSeconds(90))
        .orThrow();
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
