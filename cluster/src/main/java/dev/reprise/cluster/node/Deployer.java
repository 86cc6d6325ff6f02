package dev.reprise.cluster.node;

import dev.reprise.protocol.Environment;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.NodeShare;
import dev.reprise.protocol.net.Exchange;
import dev.reprise.protocol.net.Transport;
import dev.reprise.runtime.Assignment;
import dev.reprise.runtime.AttemptLogs;
import dev.reprise.runtime.LocalTasks;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.runtime.Rehearsal;
import dev.reprise.runtime.Report;
import dev.reprise.runtime.TaskWork;
import dev.reprise.runtime.Worker;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives the engine's deployments their code and their connections, and takes both back afterwards.
 */
final class Deployer {
  /** Compiling a pipeline's code again would cost more than this wait. */
  private static final long STOP_MILLIS = 1_000;

  /** Long enough for a new leader to take over. */
  private static final long KEPT_MILLIS = 8_000;

  private static final long LEAST_REHEARSED_RATE = 200_000;

  private final Worker worker;
  private final JarCache jars;
  private final KeptCode code;
  private final Rehearsals rehearsals;
  private final KeptFootprints footprints;
  private final Transport transport;

  Deployer(
      Store store,
      NodeFolder folder,
      Worker worker,
      JarCache jars,
      KeptFootprints footprints,
      Transport transport,
      Executor background) {
    this.worker = worker;
    this.jars = jars;
    this.code = new KeptCode(background, STOP_MILLIS, KEPT_MILLIS);
    this.rehearsals =
        new Rehearsals(
            store, jars, folder.rehearsals(), background, code::discard, LEAST_REHEARSED_RATE);
    this.footprints = footprints;
    this.transport = transport;
  }

  /**
   * Blocks while the jar is fetched and the other nodes are called. Both callbacks come on any
   * thread.
   */
  Connected deploy(
      Assignment assignment,
      Map<Integer, Member> nodes,
      List<Integer> places,
      Consumer<Report> reports,
      Consumer<String> onLoss)
      throws IOException, InterruptedException {
    var connections = new SeatConnections(transport, assignment, nodes, places, onLoss);
    Connected deployed = prepare(assignment, connections, reports);
    try {
      connections.connect();
    } catch (InterruptedException e) {
      deployed.close();
      throw e;
    }
    return deployed;
  }

  private Connected prepare(
      Assignment assignment, SeatConnections connections, Consumer<Report> reports)
      throws IOException {
    LoanedCode loaded = load(assignment.submission());
    Exchange exchange = connections.exchange;
    try {
      LocalTasks tasks = worker.deploy(assignment, loaded.code, connections, reports);
      exchange.receiveInto(tasks.peer());
      exchange.lingerWithin(tasks::patienceNanos);
      return new Connected(assignment, tasks, connections, loaded);
    } catch (RuntimeException e) {
      exchange.close();
      code.discard(loaded);
      throw e;
    }
  }

  /** Classes that have been compiled already, or else fresh ones. */
  private LoanedCode load(Submission submission) throws IOException {
    var rehearsed = rehearsals.take(submission.name(), submission.code(), STOP_MILLIS);
    var kept = code.take(submission.name(), submission.code());
    if (kept.isPresent()) {
      rehearsed.ifPresent(code::discard);
      return kept.get();
    }
    return rehearsed.isPresent() ? rehearsed.get() : new LoanedCode(jars, submission.code());
  }

  /** As {@link Environment#compile}. */
  Environment.@Nullable Compiling compile(Submission submission, Plan plan) {
    return worker.runs(submission) || !worker.canSpare(Rehearsal.CORES)
        ? null
        : rehearsals.order(submission, plan);
  }

  void close() {
    code.close();
  }

  /** Only the control thread uses it. */
  final class Connected implements NodeShare {
    private final Assignment assignment;
    private final LocalTasks tasks;
    private final SeatConnections connections;
    private final LoanedCode loaded;
    private long firstUncommitted;
    private boolean closed;

    private Connected(
        Assignment assignment, LocalTasks tasks, SeatConnections connections, LoanedCode loaded) {
      this.assignment = assignment;
      this.firstUncommitted = assignment.firstEpoch();
      this.tasks = tasks;
      this.connections = connections;
      this.loaded = loaded;
    }

    @Override
    public void start() {
      tasks.start();
    }

    @Override
    public void committedBefore(long epoch) {
      tasks.committedBefore(epoch);
      if (epoch > firstUncommitted) {
        firstUncommitted = epoch;
        footprints.remember(assignment, epoch - 1);
      }
    }

    @Override
    public void meet(Map<Integer, Member> nodes) {
      connections.meet(nodes);
    }

    @Override
    public void takeOver(long epoch, List<TaskSnapshot> snapshots) {
      tasks.takeOver(epoch, snapshots);
    }

    @Override
    public AttemptLogs logs() {
      return tasks.logs();
    }

    @Override
    public void inject(Barrier barrier) {
      tasks.inject(barrier);
    }

    @Override
    public List<OperatorGauge> gauges() {
      return tasks.gauges();
    }

    @Override
    public List<TaskWork> work() {
      return tasks.work();
    }

    boolean closed() {
      return closed;
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        tasks.close();
        connections.exchange.close();
        code.giveBack(assignment.submission().name(), loaded, tasks.stopped());
      }
    }
  }
}
