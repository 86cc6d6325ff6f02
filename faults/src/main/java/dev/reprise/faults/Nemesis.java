package dev.reprise.faults;

import static java.util.Objects.requireNonNull;

import dev.reprise.client.ClusterClient;
import dev.reprise.faults.check.ManifestWatch;
import dev.reprise.faults.check.Promise;
import dev.reprise.faults.check.ReplayCheck;
import dev.reprise.faults.inject.Fault;
import dev.reprise.faults.inject.Stage;
import dev.reprise.faults.load.LedgerJob;
import dev.reprise.faults.rig.Cluster;
import dev.reprise.faults.rig.NodeProcess;
import dev.reprise.faults.rig.Wait;
import dev.reprise.protocol.Reply;
import dev.reprise.store.manifest.Epoch;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;

/** Inflicts faults one at a time, lets the cluster get over each, and judges what it cost. */
final class Nemesis {
  private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(90);

  private final Round round;
  private final Cluster cluster;
  private final LedgerJob ledger;
  private final LedgerJob bystander;
  private final ReplayCheck replays;
  private final Map<LedgerJob, Long> judgedUpTo = new HashMap<>();

  Nemesis(
      Round round, Cluster cluster, LedgerJob ledger, LedgerJob bystander, ReplayCheck replays) {
    this.round = round;
    this.cluster = cluster;
    this.ledger = ledger;
    this.bystander = bystander;
    this.replays = replays;
  }

  /** Stops early if the cluster does not recover. */
  void inflict(List<Fault> faults, Random random) throws IOException, InterruptedException {
    if (!recovers()) {
      return;
    }
    newGaps(ledger);
    newGaps(bystander);
    for (Fault fault : faults) {
      if (!inflict(fault, new Random(random.nextLong()))) {
        return;
      }
    }
  }

  private boolean inflict(Fault fault, Random random) throws IOException, InterruptedException {
    // Recovery is noticed just after a commit. This spreads faults over the whole epoch.
    Thread.sleep(random.nextLong(round.load().epochMillis()));
    Reply.Cluster roles = awaitRoles(cluster);
    var stage =
        new Stage(
            cluster,
            ledger,
            roles,
            random,
            round.load().lasting(),
            replays,
            round.findings(),
            round::log);
    Map<LedgerJob, Restarts> restarts = new HashMap<>();
    Map<LedgerJob, Set<Integer>> homes = new HashMap<>();
    for (LedgerJob job : List.of(ledger, bystander)) {
      restarts.put(job, Restarts.of(cluster, job));
      // One that is short of nodes moves to more of them in its own time.
      boolean spread =
          job.nodes().size() >= Math.min(job.history().version().width(), cluster.nodes().size());
      Set<Integer> home = new TreeSet<>(spread ? job.nodes() : cluster.all());
      home.add(stage.leaderOf(job.name()));
      homes.put(job, home);
    }
    long attempt = ledger.history().attempt();
    List<Integer> placed = ledger.nodes();
    round.log(
        "%s: epoch %d, attempt %d on %s, leader %d, controller %s, bystander on %s"
            .formatted(
                fault.name(),
                ledger.history().lastEpoch(),
                attempt,
                ledger.nodes(),
                stage.leaderOf(ledger.name()),
                roles.controller(),
                homes.get(bystander)));
    fault.action().inflict(stage);
    heal();
    awaitRoles(cluster);
    stage.tidying().run();
    if (!recovers()) {
      return false;
    }
    long gaps = 0;
    for (LedgerJob job : List.of(ledger, bystander)) {
      Restarts before = requireNonNull(restarts.get(job));
      boolean spared =
          Collections.disjoint(stage.hit(), requireNonNull(homes.get(job)))
              && Collections.disjoint(
                  stage.hit(), before.movedOnto(cluster, job, stage.struckMillis()))
              && Collections.disjoint(stage.hit(), before.swappedOnto(cluster, job))
              && !(job.equals(ledger) && stage.hit().isEmpty());
      gaps = Math.max(gaps, judge(fault, job, spared, before));
    }
    Optional<Recovery> recovery =
        stage.outlasted() && !Collections.disjoint(stage.hit(), placed)
            ? Recovery.measure(cluster, ledger, stage.struckMillis())
            : Optional.empty();
    round.log("  cost " + gaps + " gaps " + recovery.map(Recovery::toString).orElse(""));
    if (stage.struckMillis() != 0) {
      round.tally().fault(fault.name(), gaps, recovery);
      round.tally().count(cluster.onS3() ? "faults on S3" : "faults on a directory", 1);
    }
    return true;
  }

  /** Returns the gaps that the fault cost a pipeline. */
  private long judge(Fault fault, LedgerJob job, boolean spared, Restarts before)
      throws IOException {
    List<Epoch> gaps = newGaps(job);
    gaps.forEach(gap -> round.log("  " + job.name() + " gap " + gap.number() + " " + gap.gaps()));
    if (gaps.size() > fault.gaps()) {
      round
          .findings()
          .broke(
              Promise.FEW_GAPS,
              "%s cost %s %d gaps".formatted(fault.name(), job.name(), gaps.size()));
    }
    if (spared) {
      round.tally().count("faults that had to leave a pipeline alone", 1);
      Restarts now = Restarts.of(cluster, job);
      if (now.onlyMovedSince(before)) {
        round.tally().count("moves of those, to even out load", now.attempts() - before.attempts());
      } else {
        round
            .findings()
            .broke(
                Promise.ISOLATED,
                "%s restarted %s after attempt %d"
                    .formatted(fault.name(), job.name(), before.attempts()));
      }
    }
    return gaps.size();
  }

  private List<Epoch> newGaps(LedgerJob job) {
    long from = judgedUpTo.getOrDefault(job, 0L);
    long to = job.manifest().settled().lastKey();
    judgedUpTo.put(job, to);
    return job.manifest().settled().subMap(from, false, to, true).values().stream()
        .filter(ManifestWatch::isGap)
        .toList();
  }

  private void heal() throws IOException, InterruptedException {
    if (cluster.canPartition()) {
      cluster.network().heal();
    }
    if (cluster.onS3()) {
      cluster.proxy().passAll();
    }
    for (NodeProcess node : cluster.nodes()) {
      if (node.diedByItself()) {
        round.findings().broke(Promise.RECOVERS, "a node ended by itself; see " + node.log());
      }
      node.resume();
    }
    cluster.startNodes();
    round.log("  healed");
  }

  /** Waits until all nodes are back, and both pipelines are level and list captures again. */
  private boolean recovers() throws IOException, InterruptedException {
    awaitRoles(cluster);
    long since = System.currentTimeMillis();
    for (LedgerJob job : List.of(ledger, bystander)) {
      if (!Wait.until(RECOVERY_LIMIT, () -> healthy(job, since))) {
        String status = cluster.cli().run("status").toString();
        round.findings().broke(Promise.RECOVERS, job.name() + " did not recover; " + status);
        return false;
      }
    }
    return true;
  }

  private static boolean healthy(LedgerJob job, long since) {
    var newest = job.manifest().settled().lastEntry();
    if (newest == null) {
      return false;
    }
    Epoch epoch = newest.getValue();
    return !ManifestWatch.isGap(epoch)
        && epoch.startMillis() >= since
        && epoch.attempt() == job.history().attempt()
        && job.history().pending().stream().allMatch(open -> open.number() > epoch.number())
        && job.manifest().commits().tailMap(epoch.number()).values().stream()
            .anyMatch(commit -> Recovery.caughtUp(job, commit));
  }

  /** Waits until the controller knows of every node. */
  static Reply.Cluster awaitRoles(Cluster cluster) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + RECOVERY_LIMIT.toNanos();
    String last = "";
    while (System.nanoTime() < deadline) {
      try (var client = ClusterClient.connect(cluster.store())) {
        Reply.Cluster roles = client.overview();
        if (roles.nodes().stream().map(node -> node.address()).distinct().count()
            == cluster.nodes().size()) {
          return roles;
        }
        last = roles.toString();
      } catch (IOException e) {
        last = e.toString();
      }
      Thread.sleep(200);
    }
    throw new IOException("the cluster did not form; the last answer was " + last);
  }
}
