package dev.reprise.runtime;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.Mark;
import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.sink.AtLeastOnceSender;
import dev.reprise.connect.sink.Interleaving;
import dev.reprise.connect.sink.Stager;
import dev.reprise.connect.sink.TaskOutput;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.engine.output.Outbox;
import dev.reprise.engine.output.Stamps;
import dev.reprise.engine.task.SourceTask;
import dev.reprise.engine.task.Task;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.EarnedCredit;
import dev.reprise.runtime.exchange.Idleness;
import dev.reprise.runtime.exchange.Outlet;
import dev.reprise.runtime.exchange.Peer;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.StagedPart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Empties a task's outbox: onto channels, waiting for their credit, and into staged output.
 *
 * <p>A route goes when it is full. Otherwise its records linger, for longer the wider the shuffle,
 * so that many small batches don't cost more than their records.
 */
final class Shipper {
  private static final int ALL_EDGES_BYTES = 512 << 10;
  private static final int BATCH_BYTES = 32 << 10;

  /** Any credit lets a batch go, so large records could otherwise wait on every channel at once. */
  private static final int MOST_OVERDRAFT_BYTES = 2 << 20;

  private static final long LINGER_NANOS_A_CHANNEL = 250_000;

  /** Hurrying gains nothing while a task still has input, or its node has no core to spare. */
  private static final int LINGERS_WHEN_BUSY = 8;

  private final TaskRunner runner;
  private final Task task;
  private final Outbox outbox;
  private final List<Edge> edges = new ArrayList<>();
  private final TaskOutput output;
  private final List<Sink> sinks = new ArrayList<>();
  private final List<Exit> exits = new ArrayList<>();
  private final AtomicLong consumersWatermark = new AtomicLong(Long.MIN_VALUE);
  private final Map<String, AtomicLong> watermarkOfConsumer = new HashMap<>();
  private final Set<Integer> pausedRoutes = ConcurrentHashMap.newKeySet();
  private final long lingerNanos;
  private long flushedAt = System.nanoTime();
  private long watermarksSentAt = flushedAt;
  private long leastWatermark = Long.MIN_VALUE;
  private boolean allKnowAwake;
  private volatile boolean asked;

  private sealed interface Exit {}

  private record Edge(int route, int port, String consumer, Outlet outlet) implements Exit {}

  private record Sink(int route, Plan.Port port, Stager stager, @Nullable AtLeastOnceSender sender)
      implements Exit {}

  Shipper(TaskRunner runner, Task task) throws IOException {
    this.runner = runner;
    this.task = task;
    this.outbox = task.outbox();
    Plan plan = runner.owner.assignment.plan();
    if (!describe(outbox.routes()).equals(describe(plan.routes(runner.self)))) {
      throw new IllegalStateException("define built another dataflow than when it was submitted");
    }
    output =
        new TaskOutput(
            runner.owner.staging,
            runner.self,
            runner.owner.assignment.firstEpoch(),
            () -> runner.objectName(Layout.Kind.OUTPUT));
    // On many nodes a packet costs more, credit returns later, and each node has fewer buffers.
    Plan.Operator operator = runner.self.operator();
    int room =
        Math.clamp(operator.parallelism() / runner.owner.assignment.tasksOf(operator) / 2, 1, 4);
    Map<String, Integer> channels = new HashMap<>();
    for (Plan.Route route : plan.routes(runner.self)) {
      Plan.Task consumer = route.consumer();
      int number = exits.size();
      if (consumer == null) {
        Plan.Port port = runner.self.operator().ports().get(route.port());
        sinks.add(new Sink(number, port, output.stager(number, port), sender(port)));
        exits.add(sinks.getLast());
      } else {
        int count = channels.computeIfAbsent(route.target(), _ -> plan.channels(consumer).size());
        Peer peer = runner.owner.peerOf(consumer.id());
        var outlet = new Outlet(peer, consumer, route.channel(), count, room, earned(peer, count));
        edges.add(new Edge(number, route.port(), route.target(), outlet));
        exits.add(edges.getLast());
        watermarkOfConsumer.putIfAbsent(route.target(), new AtomicLong(Long.MIN_VALUE));
      }
    }
    sinks.stream().collect(groupingBy(sink -> sink.port.target())).forEach(this::keepInOrder);
    this.lingerNanos = Math.clamp(edges.size() * LINGER_NANOS_A_CHANNEL, 1_000_000, 25_000_000);
    int edgeBytes = Math.clamp(room * allEdgesBytes() / (edges.size() + 1), 2 << 10, BATCH_BYTES);
    outbox.keepStamps();
    outbox.whenFull(edgeBytes, BATCH_BYTES, this::empty);
    if (task instanceof SourceTask source) {
      source.compareNewPartitionsWith(
          () -> Math.max(runner.lastWatermark(), consumersWatermark.get()));
    }
  }

  /** Records that take one encoding to an output share a route, and others need this. */
  private void keepInOrder(String target, List<Sink> ways) {
    if (ways.stream().map(Sink::port).distinct().count() == 1) {
      return;
    }
    for (Sink sink : ways) {
      if (sink.sender == null) {
        Interleaving order = output.interleaving(target);
        outbox.afterEachLine(sink.route, () -> order.add(sink.route));
      } else {
        List<Sink> others = ways.stream().filter(it -> it.route != sink.route).toList();
        outbox.afterEachLine(
            sink.route, () -> others.stream().filter(this::isUrgent).forEach(this::stage));
      }
    }
  }

  /** Credit comes back late from another node, and from a task that takes turns with hundreds. */
  private EarnedCredit earned(Peer peer, int channels) {
    return new EarnedCredit(
        peer.equals(runner.owner) ? 128 << 10 : 1 << 20,
        Math.clamp(channels * 3_000_000L, 64_000_000, 200_000_000),
        System::nanoTime);
  }

  /** What the rows on all of a task's edges may take. They need about three times that of heap. */
  private int allEdgesBytes() {
    long share = Runtime.getRuntime().maxMemory() / 32 / runner.owner.runners().size();
    return Math.clamp(share, ALL_EDGES_BYTES, 2 * ALL_EDGES_BYTES);
  }

  private @Nullable AtLeastOnceSender sender(Plan.Port port) throws IOException {
    String output = port.target();
    String url = runner.owner.assignment.submission().outputs().get(output);
    if (url == null || !OutputUrl.parse(url).atOnce()) {
      return null;
    }
    try {
      for (Sink earlier : sinks) {
        if (earlier.sender != null && earlier.port.target().equals(output)) {
          return new AtLeastOnceSender(earlier.sender, port.encoding());
        }
      }
      return new AtLeastOnceSender(runner.owner.connectors().sink(output, url), port.encoding());
    } catch (IOException | RuntimeException e) {
      discard();
      throw e;
    }
  }

  private static List<String> describe(List<Plan.Route> routes) {
    return routes.stream().map(route -> route.port() + " " + route.target()).toList();
  }

  private void empty(int route) {
    switch (exits.get(route)) {
      case Edge edge -> send(edge, null);
      case Sink sink -> stage(sink);
    }
  }

  private void send(Edge edge, @Nullable Barrier barrier) {
    while (barrier == null && !edge.outlet.hasCredit()) {
      runner.park(Long.MAX_VALUE);
    }
    Bytes records = outbox.takeBatch(edge.route);
    Stamps stamps = outbox.takeStamps(edge.route);
    if (records.length() > 0 && runner.mustRecordOutputTo(edge.consumer)) {
      runner.record(new LogEntry.Output(edge.route, records));
    }
    long idleness = records.length() == 0 ? idleness() : Idleness.AWAKE;
    allKnowAwake &= idleness == Idleness.AWAKE;
    long watermark = edge.outlet.toSay(watermark(), idleness);
    if (watermark == Long.MAX_VALUE && edge.outlet.isBehind(runner.lastWatermark())) {
      edge.outlet.send(Batch.copyOf(records, stamps, runner.lastWatermark(), null));
      records = Bytes.EMPTY;
      stamps = Stamps.NONE;
    }
    edge.outlet.send(Batch.copyOf(records, stamps, watermark, barrier));
    boolean large = records.length() > 2 * BATCH_BYTES;
    while (large && barrier == null && overdraft() > MOST_OVERDRAFT_BYTES) {
      runner.park(Long.MAX_VALUE);
    }
  }

  private long overdraft() {
    return edges.stream().mapToLong(edge -> edge.outlet.overdraft()).sum();
  }

  private long watermark() {
    return Math.max(task.emittedWatermark(), leastWatermark);
  }

  /** Has consumers told this watermark from now on, until the task's own is higher. */
  void sayAtLeast(long watermark) {
    leastWatermark = Math.max(leastWatermark, watermark);
  }

  private long idleness() {
    return runner.idle() ? Idleness.upTo(runner.owedAfter()) : Idleness.AWAKE;
  }

  /**
   * Tells every consumer that the task has input. It must come before that is handled, which may
   * take long, or stop for the credit of a consumer that is waiting to hear from other tasks.
   */
  void sayAwake() {
    if (!allKnowAwake) {
      edges.forEach(edge -> edge.outlet.sayAwake());
      allKnowAwake = true;
    }
  }

  private void stage(Sink sink) {
    runner.stopIfClosed();
    outbox.trace().staging(sink.route, outbox.buffer(sink.route).array());
    if (sink.sender != null) {
      sink.sender.send(Bytes.of(outbox.buffer(sink.route)), runner.outputIds(sink.route));
    }
    try {
      sink.stager.append(outbox.buffer(sink.route), outbox.outputs(sink.route));
      outbox.buffer(sink.route).release();
    } catch (InterruptedException e) {
      throw new Stopped();
    }
  }

  /** Puts all output so far where a reader of the log's open segment will look for it. */
  void settle() {
    sinks.forEach(this::stage);
    for (Edge edge : edges) {
      if (!outbox.isEmpty(edge.route) && runner.mustRecordOutputTo(edge.consumer)) {
        send(edge, null);
      }
    }
  }

  /** Where each route stands, once settled. */
  List<Mark.Sent> sent() {
    List<Mark.Sent> sent = new ArrayList<>();
    for (Exit exit : exits) {
      long records = outbox.outputs(sent.size());
      sent.add(
          exit instanceof Sink sink ? sink.stager.sent(records) : new Mark.Sent(records, 0, 0));
    }
    return sent;
  }

  /** Sends every channel's records, and the watermark where it is news. */
  void flush(long now) {
    flush(now, true);
  }

  private void flush(long now, boolean quietChannelsToo) {
    for (Edge edge : edges) {
      if (!outbox.isEmpty(edge.route) || (quietChannelsToo && hasNews(edge))) {
        send(edge, null);
      }
    }
    for (Sink sink : sinks) {
      if (isUrgent(sink)) {
        stage(sink);
      }
    }
    flushedAt = now;
    watermarksSentAt = quietChannelsToo ? now : watermarksSentAt;
  }

  private boolean isUrgent(Sink sink) {
    return sink.sender != null && outbox.buffer(sink.route).size() > 0;
  }

  private boolean hasNews(Edge edge) {
    return edge.outlet.isNews(watermark(), idleness());
  }

  void flushIfOverdue(long now) {
    if (now - flushedAt >= lingerNanos * LINGERS_WHEN_BUSY) {
      flush(now);
    }
  }

  /** Returns 0 if it flushed, or else the nanoseconds until it must. */
  long flushIfIdle(long now) {
    long untilWatermarks = watermarksSentAt + lingerNanos * LINGERS_WHEN_BUSY - now;
    long wait = Long.MAX_VALUE;
    for (Edge edge : edges) {
      if (!outbox.isEmpty(edge.route)) {
        long linger = lingerNanos * (Carriers.saturated() ? LINGERS_WHEN_BUSY : 1);
        wait = Math.min(wait, flushedAt + linger - now);
        break;
      }
      wait = hasNews(edge) ? untilWatermarks : wait;
    }
    for (Sink sink : sinks) {
      wait = isUrgent(sink) ? Math.min(wait, flushedAt + lingerNanos - now) : wait;
    }
    if (wait > 0) {
      return wait;
    }
    flush(now, untilWatermarks <= 0);
    return 0;
  }

  /** Sends the barrier on every channel, and returns the epoch's output once it is durable. */
  CompletableFuture<List<StagedPart>> endEpoch(Barrier barrier) {
    edges.forEach(edge -> send(edge, barrier));
    for (Sink sink : sinks) {
      stage(sink);
      if (sink.sender != null) {
        sink.sender.endEpoch();
      }
      try {
        sink.stager.endEpoch(outbox.outputs(sink.route));
      } catch (InterruptedException e) {
        throw new Stopped();
      }
    }
    return output.endEpoch();
  }

  long longestLingerNanos() {
    return lingerNanos * LINGERS_WHEN_BUSY;
  }

  /** The latest news of the lowest watermark among this operator's tasks. */
  long consumersWatermark() {
    return edges.isEmpty() ? Long.MAX_VALUE : consumersWatermark.get();
  }

  /** The same of one operator that this one feeds. */
  long watermarkOf(String consumer) {
    return requireNonNull(watermarkOfConsumer.get(consumer)).get();
  }

  /** Whether some task behind this one has timers to catch up with before it takes more input. */
  boolean paused() {
    return !pausedRoutes.isEmpty();
  }

  /** Has one consumer send its watermark, which wakes this task. */
  void askForWatermark(long now) {
    flush(now);
    asked = true;
    send(edges.get(runner.self.index() % edges.size()), null);
  }

  /** Takes a grant, on any thread, and returns whether the task should wake for it. */
  boolean granted(int route, int bytes, long consumerWatermark) {
    if (consumerWatermark == Peer.PAUSE) {
      return pausedRoutes.add(route);
    } else if (consumerWatermark == Peer.RESUME) {
      return pausedRoutes.remove(route);
    }
    boolean rose =
        consumersWatermark.getAndAccumulate(consumerWatermark, Math::max) < consumerWatermark;
    boolean answers = rose && asked;
    if (answers) {
      asked = false;
    }
    var edge = (Edge) exits.get(route);
    requireNonNull(watermarkOfConsumer.get(edge.consumer))
        .accumulateAndGet(consumerWatermark, Math::max);
    return edge.outlet.grant(bytes) || answers;
  }

  void discard() {
    output.discard();
    for (Sink sink : sinks) {
      sink.stager.discard();
      if (sink.sender != null) {
        sink.sender.discard();
      }
    }
  }
}
