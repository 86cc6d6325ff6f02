package dev.reprise.faults.inject;

import static java.util.Objects.requireNonNull;

import dev.reprise.faults.check.Findings;
import dev.reprise.faults.check.Promise;
import dev.reprise.faults.check.ReplayCheck;
import dev.reprise.faults.load.LedgerJob;
import dev.reprise.faults.rig.Cluster;
import dev.reprise.faults.rig.NodeProcess;
import dev.reprise.protocol.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** What one fault has to work with, and the note of what it did. */
public final class Stage {
  /** Whom a fault is aimed at. */
  enum Role {
    LEADER,
    CONTROLLER,
    WORKER;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** What can be put right only in a cluster that is whole. */
  @FunctionalInterface
  public interface Tidying {
    void run() throws IOException, InterruptedException;
  }

  /** How long a pipeline may take to get round a fault that goes on. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  final Cluster cluster;
  final LedgerJob ledger;
  final Random random;
  final Findings findings;
  final ReplayCheck replays;
  private final Reply.Cluster roles;
  private final Consumer<String> log;
  private final boolean alwaysLasting;
  private final Set<Integer> hit = new TreeSet<>();
  private Tidying tidying = () -> {};
  private long struckMillis;
  private boolean outlasted;

  /** With {@code alwaysLasting}, no fault is put right before the pipeline has got round it. */
  public Stage(
      Cluster cluster,
      LedgerJob ledger,
      Reply.Cluster roles,
      Random random,
      boolean alwaysLasting,
      ReplayCheck replays,
      Findings findings,
      Consumer<String> log) {
    this.cluster = cluster;
    this.ledger = ledger;
    this.roles = roles;
    this.random = random;
    this.alwaysLasting = alwaysLasting;
    this.replays = replays;
    this.findings = findings;
    this.log = log;
  }

  /** The nodes whose pipelines may notice the fault. */
  public Set<Integer> hit() {
    return hit;
  }

  /** When the fault began, or 0 if the moment that it waited for never came. */
  public long struckMillis() {
    return struckMillis;
  }

  /** Whether the pipeline got going again while the fault lasted. */
  public boolean outlasted() {
    return outlasted;
  }

  void afterHealing(Tidying last) {
    tidying = last;
  }

  /** The caller runs this once every node is back. */
  public Tidying tidying() {
    return tidying;
  }

  public int leaderOf(String pipeline) {
    return cluster.nodeAt(requireNonNull(roles.leaders().get(pipeline)).address());
  }

  int pick(Role role) {
    int leader = leaderOf(ledger.name());
    return switch (role) {
      case LEADER -> leader;
      case CONTROLLER -> cluster.nodeAt(roles.controller().address());
      case WORKER -> workerBut(leader);
    };
  }

  /** Another node, with tasks of the ledger if there is one. */
  int workerBut(int node) {
    List<Integer> workers = ledger.nodes().stream().filter(other -> other != node).toList();
    List<Integer> choice = workers.isEmpty() ? others(node) : workers;
    return choice.get(random.nextInt(choice.size()));
  }

  List<Integer> others(int node) {
    return cluster.all().stream().filter(other -> other != node).toList();
  }

  /** Notes that the fault reaches these nodes now. */
  void strike(Collection<Integer> nodes) {
    struckMillis = struckMillis == 0 ? System.currentTimeMillis() : struckMillis;
    hit.addAll(nodes);
    note("  strikes nodes " + nodes);
  }

  NodeProcess strike(int node) {
    strike(List.of(node));
    return cluster.nodes().get(node);
  }

  void note(String text) {
    log.accept(text);
  }

  /** Lets the fault stand for a moment, or until the pipeline has got round it. */
  void linger() throws IOException, InterruptedException {
    if (alwaysLasting || random.nextInt(5) < 3) {
      outlast();
    } else {
      sleep(100, 6_000);
    }
  }

  /**
   * Requires the pipeline to commit while the fault stands. One commit may be under way already.
   */
  void outlast() throws IOException, InterruptedException {
    outlasted = ledger.commits(3, PATIENCE);
    if (!outlasted) {
      findings.broke(Promise.RECOVERS, "nothing committed while nodes " + hit + " were faulty");
    }
  }

  void sleep(int leastMillis, int mostMillis) throws InterruptedException {
    Thread.sleep(random.nextInt(leastMillis, mostMillis));
  }

  /** Has the ledger begin a new attempt, at another parallelism. */
  void rescale() throws IOException, InterruptedException {
    rescale(otherParallelism());
  }

  int otherParallelism() {
    int now = ledger.history().version().plan().operator("post").parallelism();
    return 2 + Math.floorMod(now - 2 + 1 + random.nextInt(4), 5);
  }

  void rescale(int next) throws IOException, InterruptedException {
    note("  rescales to " + next);
    cluster.cli().run("rescale", ledger.name(), "--parallelism", next).orThrow();
  }
}
