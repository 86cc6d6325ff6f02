package dev.reprise.cluster.node;

import dev.reprise.cluster.net.Exchange;
import dev.reprise.cluster.net.Transport;
import dev.reprise.cluster.protocol.Member;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.runtime.Assignment;
import dev.reprise.runtime.AttemptLogs;
import dev.reprise.runtime.Deployment;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.runtime.Report;
import dev.reprise.runtime.Worker;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Peer;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the engine's deployments their code and their connections, and takes both back afterwards.
 * Each has a class loader of its own, so nothing of a failed attempt's statics reaches the next.
 */
final class Deployer {
  private static final Logger LOG = LoggerFactory.getLogger(Deployer.class);

  private final Worker worker;
  private final JarCache jars;
  private final Transport transport;
  private final Executor background;

  Deployer(Worker worker, JarCache jars, Transport transport, Executor background) {
    this.worker = worker;
    this.jars = jars;
    this.transport = transport;
    this.background = background;
  }

  /**
   * Blocks while the jar is fetched and the other nodes are called. Both callbacks come on any
   * thread.
   */
  Connected deploy(
      Assignment assignment,
      List<Member> nodeOfTask,
      Consumer<Report> reports,
      Consumer<String> onLoss)
      throws IOException, InterruptedException {
    Connected deployed = prepare(assignment, nodeOfTask, reports, onLoss);
    try {
      deployed.exchange.connect();
    } catch (InterruptedException e) {
      deployed.close();
      throw e;
    }
    return deployed;
  }

  private Connected prepare(
      Assignment assignment,
      List<Member> nodeOfTask,
      Consumer<Report> reports,
      Consumer<String> onLoss)
      throws IOException {
    StoredObject jar = assignment.submission().code();
    Path file = jars.take(jar);
    PipelineCode code = null;
    Exchange exchange = null;
    try {
      code = PipelineCode.load(file);
      String attempt = assignment.submission().name() + "/" + assignment.attempt();
      exchange = transport.exchange(attempt, onLoss);
      Peer[] peers = new Peer[nodeOfTask.size()];
      for (int task = 0; task < peers.length; task++) {
        if (!assignment.tasks().contains(task)) {
          peers[task] = exchange.peer(nodeOfTask.get(task));
        }
      }
      Deployment tasks = worker.deploy(assignment, code, task -> peers[task], reports);
      exchange.receiveInto(tasks);
      PipelineCode loaded = code;
      return new Connected(tasks, exchange, () -> release(loaded, jar, file));
    } catch (IOException | RuntimeException e) {
      if (exchange != null) {
        exchange.close();
      }
      release(code, jar, file);
      throw e;
    }
  }

  private void release(@Nullable PipelineCode code, StoredObject jar, Path file) {
    try {
      if (code != null) {
        code.close();
      }
      jars.giveBack(jar, file);
    } catch (IOException e) {
      LOG.warn("Could not release {}", file, e);
    }
  }

  /** Only the control thread uses it. */
  final class Connected implements Deployment {
    private final Deployment tasks;
    private final Exchange exchange;
    private final Runnable releaseCode;
    private boolean closed;

    private Connected(Deployment tasks, Exchange exchange, Runnable releaseCode) {
      this.tasks = tasks;
      this.exchange = exchange;
      this.releaseCode = releaseCode;
    }

    @Override
    public void start() {
      tasks.start();
    }

    @Override
    public void committedBefore(long epoch) {
      tasks.committedBefore(epoch);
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
    public void deliver(int task, int channel, Batch batch) {
      tasks.deliver(task, channel, batch);
    }

    @Override
    public void grant(int task, int route, int bytes, long consumerWatermark) {
      tasks.grant(task, route, bytes, consumerWatermark);
    }

    boolean closed() {
      return closed;
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        tasks.close();
        exchange.close();
        background.execute(releaseCode);
      }
    }
  }
}
