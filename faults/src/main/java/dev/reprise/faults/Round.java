package dev.reprise.faults;

import dev.reprise.faults.check.Findings;
import dev.reprise.faults.check.Needs;
import dev.reprise.faults.check.PowerLossModel;
import dev.reprise.faults.check.Promise;
import dev.reprise.faults.check.ReplayCheck;
import dev.reprise.faults.inject.Fault;
import dev.reprise.faults.load.Example;
import dev.reprise.faults.load.ExampleJob;
import dev.reprise.faults.load.LedgerJob;
import dev.reprise.faults.rig.Cluster;
import dev.reprise.faults.rig.Machine;
import dev.reprise.faults.rig.Wait;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** One cluster's life: it is started, loaded, broken again and again, and then examined. */
final class Round {
  /**
   * What the cluster is given to do.
   *
   * @param rate the ledger's moves a second
   * @param retention whether the ledger's captures expire, and are collected, during the round
   * @param examples whether short runs of each example go on beside the ledgers
   * @param lasting whether each fault stands until the ledger has got round it
   * @param bundles for how many epochs to replay bundles once the store is gone
   */
  record Load(
      int rate,
      long epochMillis,
      boolean retention,
      boolean examples,
      boolean lasting,
      int bundles) {}

  @FunctionalInterface
  private interface Chore {
    void run(int turn) throws IOException, InterruptedException;
  }

  private static final int RETENTION_SECONDS = 20;
  private static final int AUDIT_EVERY_MILLIS = RETENTION_SECONDS * 1000 / 2;
  private static final int BYSTANDER_RATE = 500;
  private static final Duration COLLECTION_LIMIT = Duration.ofMinutes(2);

  private final String name;
  private final Path folder;
  private final Load load;
  private final long seed;
  private final Tally tally;
  private final Findings findings = new Findings(this::alarm);
  private volatile boolean ending;

  Round(String name, Path parent, Load load, long seed, Tally tally) {
    this.name = name;
    this.folder = parent.resolve(name);
    this.load = load;
    this.seed = seed;
    this.tally = tally;
  }

  Load load() {
    return load;
  }

  Tally tally() {
    return tally;
  }

  Findings findings() {
    return findings;
  }

  /** The folder for the nodes' system calls. If there are any, they are checked for durability. */
  Path traces() throws IOException {
    return Files.createDirectories(folder.resolve("data/traces"));
  }

  /** Leaves the logs behind, and the data too if a promise was broken. */
  void run(Cluster.Shape shape, List<Fault> faults) throws IOException, InterruptedException {
    try {
      ReplayCheck replays;
      try (var cluster = new Cluster(shape, folder)) {
        replays = new ReplayCheck(cluster.cli(), folder.resolve("bundles"), findings);
        run(cluster, replays, faults);
      }
      if (findings.all().isEmpty()) {
        Machine.delete(folder.resolve("data"));
      }
      tally.count("bundles replayed with the store gone", replays.replayBundles());

    } catch (IOException | RuntimeException e) {
      findings.broke(Promise.CHECKED, "the round was cut short: " + describe(e));
    } finally {
      ending = true;
      tally.round(name, findings);
    }
  }

  private void run(Cluster cluster, ReplayCheck replays, List<Fault> faults)
      throws IOException, InterruptedException {
    var random = new Random(seed);
    cluster.startNodes();
    Nemesis.awaitRoles(cluster);
    String epoch = load.epochMillis() + "ms";
    String retention = load.retention() ? RETENTION_SECONDS + "s" : "72h";
    Object[] wide = {
      "--parallelism", cluster.nodes().size(), "--epoch", epoch, "--retention", retention
    };
    Object[] narrow = {"--parallelism", 1, "--epoch", epoch};
    try (var ledger = new LedgerJob(cluster, "ledger", seed, load.rate(), findings, wide);
        var bystander =
            new LedgerJob(cluster, "bystander", ~seed, BYSTANDER_RATE, findings, narrow)) {
      List<Thread> chores = new ArrayList<>();
      for (Example example : load.examples() ? List.of(Example.values()) : List.<Example>of()) {
        chores.add(
            repeat(turn ->
                tally.pipeline(
                    ExampleJob.run(cluster, example, turn, seed + turn, replays, findings),
                    replays)));
      }
      if (load.retention()) {
        chores.add(repeat(turn -> replayBeforeExpiry(ledger, replays, turn)));
      }
      new Nemesis(this, cluster, ledger, bystander, replays).inflict(faults, random);
      if (load.retention()) {
        awaitCollection(ledger);
      }
      ending = true;
      List<Thread> ends = new ArrayList<>();
      for (LedgerJob job : List.of(ledger, bystander)) {
        ends.add(start(_ -> finish(job, replays)));
      }
      for (Thread thread : Stream.concat(chores.stream(), ends.stream()).toList()) {
        thread.join();
      }
      replays.fetch(ledger.watch(), load.bundles(), random);
      cluster.killNodes();
      if (Machine.tree(traces()).size() > 1) {
        new PowerLossModel(
                cluster.shared(), Needs.of(cluster.shared(), ledger.manifest()), findings)
            .check(traces());
        tally.count("changes checked against a power cut", ledger.manifest().changes().size());
      }
    }
  }

  private void replayBeforeExpiry(LedgerJob ledger, ReplayCheck replays, int turn)
      throws IOException, InterruptedException {
    long next = System.currentTimeMillis() + AUDIT_EVERY_MILLIS;
    synchronized (replays) {
      replays.audit(ledger.manifest());
      if (turn % 4 == 1) {
        replays.fetch(ledger.watch(), 1, new Random(seed + turn));
      }
    }
    Wait.until(Duration.ofMillis(next - System.currentTimeMillis()), () -> ending);
  }

  private void awaitCollection(LedgerJob ledger) throws IOException, InterruptedException {
    List<String> garbage = new ArrayList<>(ledger.watch().garbage());
    Wait.Condition collected =
        () -> {
          Thread.sleep(1_000);
          garbage.retainAll(ledger.watch().garbage());
          return garbage.isEmpty();
        };
    if (!Wait.until(COLLECTION_LIMIT, collected)) {
      findings.broke(
          Promise.BOUNDED, garbage.size() + " objects were never collected: " + garbage.getFirst());
    }
  }

  private void finish(LedgerJob job, ReplayCheck replays) throws IOException, InterruptedException {
    job.finish();
    replays.audit(job.manifest());
    tally.pipeline(job.manifest(), replays);
  }

  /** Does a chore again and again in the background, until the faults are over. */
  private Thread repeat(Chore chore) {
    return start(_ -> {
      for (int turn = 0; !ending; turn++) {
        chore.run(turn);
      }
    });
  }

  private Thread start(Chore chore) {
    return Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            chore.run(0);
          } catch (IOException | InterruptedException | RuntimeException e) {
            findings.broke(Promise.CHECKED, describe(e));
          }
        });
  }

  private static String describe(Exception e) {
    return e + " at " + Stream.of(e.getStackTrace()).limit(6).toList();
  }

  private void alarm(String text) {
    log(text);
    System.err.println(name + ": " + text);
  }

  synchronized void log(String text) {
    try {
      Files.writeString(
          Files.createDirectories(folder.resolve("logs")).resolve("faults.log"),
          Instant.ofEpochMilli(System.currentTimeMillis()) + " " + text + "\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
