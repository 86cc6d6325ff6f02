package dev.reprise.runtime;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.Mark;
import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.sink.AtLeastOnceSender;
import dev.reprise.connect.sink.Interleaving;
import dev.reprise.connect.sink.KeyPositions;
import dev.reprise.connect.sink.Stager;
import dev.reprise.connect.sink.TaskOutput;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Rule;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.SharedKeys;
import dev.reprise.engine.output.Outbox;
import dev.reprise.engine.output.ReadingOrder;
import dev.reprise.engine.task.SourceTask;
import dev.reprise.engine.task.Task;
import dev.reprise.host.Beats;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Credit;
import dev.reprise.runtime.exchange.Handover;
import dev.reprise.runtime.exchange.Idleness;
import dev.reprise.runtime.exchange.Outlet;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.StagedPart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Empties a task's outbox: onto channels, waiting for their credit, and into staged output.
 *
 * <p>A route goes when it is full. Otherwise its records linger, for longer the wider the shuffle,
 * so that many small batches don't cost more than their records. They also wait for the next beat
 * of the pipeline's {@link Linger}.
 */
final class Shipper {
  private static final int ALL_EDGES_BYTES = 512 << 10;
  private static final int BATCH_BYTES = 32 << 10;

  /** This fills a batch with about a third of so many small records. */
  private static final int FIRST_BYTES_A_RECORD = 5;

  private static final long LINGER_NANOS_A_CHANNEL = 250_000;

  /** Hurrying gains nothing while a task still has input, or its node has no core to spare. */
  private static final int LINGERS_WHEN_BUSY = 8;

  private final TaskRunner runner;
  private final Task task;
  private final Outbox outbox;
  private final List<Outlet> outlets;
  private final TaskOutput output;
  private final List<Sink> sinks = new ArrayList<>();
  private final List<Exit> exits = new ArrayList<>();
  private final long lingerNanos;

  /** Lets the consumers' first lookups overlap. It is 0 once a batch has gone. */
  private int firstBatchBytes;

  private long flushedAt = System.nanoTime();
  private long watermarksSentAt = flushedAt;
  private long leastWatermark = Long.MIN_VALUE;

  private sealed interface Exit {}

  /** Stands for all the routes of a shuffle. */
  private record Edge(Outlet outlet) implements Exit {}

  private record Sink(int route, Plan.Port port, Stager stager, @Nullable AtLeastOnceSender sender)
      implements Exit {}

  Shipper(TaskRunner runner, Task task, Dataflow dataflow) throws IOException {
    this.runner = runner;
    this.task = task;
    this.outbox = task.outbox();
    Plan plan = runner.owner.assignment.plan();
    if (!describe(outbox.routes()).equals(describe(plan.routes(runner.self)))) {
      throw new IllegalStateException("define built another dataflow than when it was submitted");
    }
    output = new TaskOutput(runner.owner.staging, runner.self, runner.firstEpoch);
    Plan.Operator operator = runner.self.operator();
    int room =
        Credit.room(operator.parallelism(), runner.owner.tasksOf(operator, runner.firstEpoch));
    outlets =
        runner.owner.shuffles.outlets(
            runner.self, runner.owner.barriersBefore(runner.firstEpoch), runner::wake);
    Handover moved = runner.outset.handover();
    for (int i = 0; moved != null && i < outlets.size(); i++) {
      outlets.get(i).takeOver(moved.outlets().get(i));
      sayAtLeast(moved.outlets().get(i).watermark());
    }
    Iterator<Outlet> nextOutlet = outlets.iterator();
    for (Plan.Route route : plan.routes(runner.self)) {
      Plan.Task consumer = route.consumer();
      int number = exits.size();
      if (consumer == null) {
        Plan.Port port = runner.self.operator().ports().get(route.port());
        sinks.add(new Sink(number, port, output.stager(number, port), sender(port)));
        exits.add(sinks.getLast());
      } else {
        exits.add(consumer.index() == 0 ? new Edge(nextOutlet.next()) : exits.getLast());
      }
    }
    keepPositions(dataflow, plan);
    sinks.stream().collect(groupingBy(sink -> sink.port.target())).forEach(this::keepInOrder);
    int edges = exits.size() - sinks.size();
    this.lingerNanos = Math.clamp(edges * LINGER_NANOS_A_CHANNEL, 1_000_000, 25_000_000);
    int edgeBytes = Math.clamp(room * allEdgesBytes() / (edges + 1), 2 << 10, BATCH_BYTES);
    outbox.enforceLimits(operator.ports(), plan);
    outbox.keepStamps();
    outbox.whenFull(edgeBytes, BATCH_BYTES, this::empty);
    firstBatchBytes =
        runner.taskEffects.firstRecords() * FIRST_BYTES_A_RECORD / operator.parallelism();
    outbox.limitBatches(this::batchBytes);
    if (task instanceof SourceTask source) {
      source.compareNewPartitionsWith(() -> Math.max(runner.lastWatermark(), highestOfConsumers()));
    }
  }

  /** Lines that are sent at once can't be put in any order afterwards. */
  private void keepPositions(Dataflow dataflow, Plan plan) {
    if (!Gate.READING_POSITIONS.isOpenAt(runner.owner.assignment.level())) {
      return;
    }
    boolean appendedToo = Gate.POSITIONS_OF_APPENDED_KEYS.isOpenAt(runner.owner.assignment.level());
    var shared =
        SharedKeys.of(
            dataflow,
            plan,
            it -> urlIfAtOnce(it) == null && (appendedToo || !dataflow.onlyAppendsTo(it)));
    outbox.keepPositions(shared.operators(), runner::readingPosition);
    for (Sink sink : sinks) {
      if (shared.outputs().contains(sink.port.target())) {
        String url = runner.owner.assignment.submission().outputs().get(sink.port.target());
        KeyPositions keys =
            output.keyPositions(sink.port.target(), requireNonNullElse(url, ""), sink.stager);
        ByteWriter lines = outbox.buffer(sink.route);
        LongSupplier timer =
            Rule.LATEST_TIMER.isIn(runner.owner.assignment.level())
                    && SharedKeys.isSoleWriter(plan, runner.self.operator(), sink.port.target())
                ? outbox::timer
                : () -> ReadingOrder.NO_TIMER;
        outbox.afterEachLine(
            sink.route,
            start -> keys.add(lines, start, runner.readingPosition(), timer.getAsLong()));
      }
    }
  }

  private @Nullable String urlIfAtOnce(String output) {
    String url = runner.owner.assignment.submission().outputs().get(output);
    return url != null && OutputUrl.parse(url).atOnce() ? url : null;
  }

  /** Records that take one encoding to an output share a route, and others need this. */
  private void keepInOrder(String target, List<Sink> ways) {
    if (ways.stream().map(Sink::port).distinct().count() == 1) {
      return;
    }
    for (Sink sink : ways) {
      if (sink.sender == null) {
        Interleaving order = output.interleaving(target);
        outbox.afterEachLine(sink.route, _ -> order.add(sink.route));
      } else {
        List<Sink> others = ways.stream().filter(it -> it.route != sink.route).toList();
        outbox.afterEachLine(
            sink.route, _ -> others.stream().filter(this::isUrgent).forEach(this::stage));
      }
    }
  }

  /** What the rows on all of a task's edges may take. They need about three times that of heap. */
  private int allEdgesBytes() {
    long share = Runtime.getRuntime().maxMemory() / 32 / runner.owner.runners().size();
    return Math.clamp(share, ALL_EDGES_BYTES, 2 * ALL_EDGES_BYTES);
  }

  private @Nullable AtLeastOnceSender sender(Plan.Port port) throws IOException {
    String output = port.target();
    String url = urlIfAtOnce(output);
    if (url == null) {
      return null;
    }
    try {
      for (Sink earlier : sinks) {
        if (earlier.sender != null && earlier.port.target().equals(output)) {
          return new AtLeastOnceSender(earlier.sender, port.encoding());
        }
      }
      String family =
          Ancestry.familyOf(runner.owner.worker.store, runner.owner.assignment.submission());
      return new AtLeastOnceSender(
          runner.owner.connectors().sink(output, url), family, port.encoding());
    } catch (IOException | RuntimeException e) {
      discard();
      closeSinks();
      throw e;
    }
  }

  private static List<String> describe(List<Plan.Route> routes) {
    return routes.stream()
        .filter(route -> route.consumer() == null || route.consumer().index() == 0)
        .map(route -> route.port() + " " + route.target())
        .toList();
  }

  private int batchBytes(int route) {
    if (!runner.timesItsBatches()) {
      return Integer.MAX_VALUE;
    }
    Outlet outlet = ((Edge) exits.get(route)).outlet;
    return Math.max(firstBatchBytes, outlet.batchBytes(route - outlet.firstRoute()));
  }

  private void empty(int route) {
    switch (exits.get(route)) {
      case Edge edge -> send(edge.outlet, route, false);
      case Sink sink -> stage(sink);
    }
  }

  private void send(Outlet outlet, int route, boolean beforeBarrier) {
    Bytes records = outbox.takeBatch(route);
    if (records.length() == 0) {
      return;
    } else if (runner.mustRecordOutputTo(outlet.target())) {
      runner.record(new LogEntry.Output(route, records));
    }
    if (!outlet.hasSpoken()) {
      sayAwake();
    }
    firstBatchBytes = 0;
    // The end is for all consumers to hear together.
    long watermark = watermark() == Long.MAX_VALUE ? runner.lastWatermark() : watermark();
    Batch batch =
        Batch.copyOf(records, outbox.stampsOfBatch(), outbox.positionsOfBatch(), watermark);
    if (beforeBarrier) {
      outlet.sendAtOnce(route - outlet.firstRoute(), batch);
      return;
    }
    outlet.send(route - outlet.firstRoute(), batch);
    boolean large = records.length() > 2 * BATCH_BYTES;
    while (outlet.isBlocked() || (large && outlet.isOverdrawn())) {
      runner.awaitCredit(outlet);
    }
  }

  /** Sends the records that wait for some operators. */
  private void sendWaiting(Predicate<String> operators, boolean beforeBarrier) {
    for (int route = outbox.nextInUse(0); route >= 0; route = outbox.nextInUse(route + 1)) {
      if (exits.get(route) instanceof Edge(Outlet outlet) && operators.test(outlet.target())) {
        send(outlet, route, beforeBarrier);
      }
    }
  }

  private void say(long idleness, @Nullable Barrier barrier) {
    if (barrier == null && !runner.knowsItsInput()) {
      return;
    }
    long watermark = watermark();
    long last = watermark == Long.MAX_VALUE ? runner.lastWatermark() : watermark;
    for (Outlet outlet : outlets) {
      outlet.say(watermark, last, idleness, barrier);
    }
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
    outlets.forEach(Outlet::sayAwake);
  }

  /** Whether consumers have heard from it in this attempt. */
  boolean hasSpoken() {
    return outlets.isEmpty() || outlets.getFirst().hasSpoken();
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
    sendWaiting(runner::mustRecordOutputTo, false);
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
    sendWaiting(_ -> true, false);
    if (quietChannelsToo) {
      say(idleness(), null);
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

  private boolean hasNews() {
    for (Outlet outlet : outlets) {
      if (outlet.isNews(watermark(), idleness())) {
        return runner.knowsItsInput();
      }
    }
    return false;
  }

  /** When the next flush is due, if the last was at {@code since}. */
  private long dueAt(long since, int lingers) {
    return since
        + Math.max(lingers * lingerNanos, Beats.untilNext(since, runner.owner.lingerNanos));
  }

  void flushIfOverdue(long now) {
    if (now - dueAt(flushedAt, LINGERS_WHEN_BUSY) >= 0) {
      flush(now);
    }
  }

  /** Returns 0 if it flushed, or else the nanoseconds until it must. */
  long flushIfIdle(long now) {
    long untilWatermarks = dueAt(watermarksSentAt, LINGERS_WHEN_BUSY) - now;
    long wait = Long.MAX_VALUE;
    if (outbox.nextInUse(0) >= 0) {
      wait = dueAt(flushedAt, Carriers.saturated() ? LINGERS_WHEN_BUSY : 1) - now;
    }
    wait = hasNews() ? Math.min(wait, untilWatermarks) : wait;
    for (Sink sink : sinks) {
      wait = isUrgent(sink) ? Math.min(wait, flushedAt + lingerNanos - now) : wait;
    }
    if (wait > 0) {
      return wait;
    }
    flush(now, untilWatermarks <= 0);
    return 0;
  }

  /**
   * Sends the barrier on every channel, and returns the epoch's output once it is durable.
   *
   * @param holdsTime whether consumers must wait for its watermark, though it may be idle
   */
  CompletableFuture<List<StagedPart>> endEpoch(Barrier barrier, boolean holdsTime) {
    outbox.rethrowRefusal();
    sendWaiting(_ -> true, true);
    say(holdsTime ? Idleness.AWAKE : idleness(), barrier);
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

  /** Closes its outlets after the barrier at which the task leaves the node. */
  List<Outlet.Said> leave() {
    boolean early = task instanceof SourceTask && runner.owner.moves.sources.allowed;
    return outlets.stream().map(Outlet::leave).map(it -> early ? it : it.withoutRoom()).toList();
  }

  long longestLingerNanos() {
    return Math.max(lingerNanos * LINGERS_WHEN_BUSY, runner.owner.lingerNanos);
  }

  /** The latest news of the lowest watermark among this operator's tasks. */
  long consumersWatermark() {
    return outlets.isEmpty() ? Long.MAX_VALUE : highestOfConsumers();
  }

  private long highestOfConsumers() {
    long highest = Long.MIN_VALUE;
    for (Outlet outlet : outlets) {
      highest = Math.max(highest, outlet.consumersWatermark());
    }
    return highest;
  }

  /** The same of one operator that this one feeds. */
  long watermarkOf(String consumer) {
    long highest = Long.MIN_VALUE;
    for (Outlet outlet : outlets) {
      highest =
          outlet.target().equals(consumer)
              ? Math.max(highest, outlet.consumersWatermark())
              : highest;
    }
    return highest;
  }

  /** Whether some task behind this one has timers to catch up with before it takes more input. */
  boolean paused() {
    for (Outlet outlet : outlets) {
      if (outlet.paused()) {
        return true;
      }
    }
    return false;
  }

  /** Has one consumer send its watermark, which wakes this task. */
  void askForWatermark(long now) {
    flush(now);
    Outlet outlet = outlets.getFirst();
    outlet.askForWatermark();
    while (outlet.isBlocked()) {
      runner.awaitCredit(outlet);
    }
  }

  /** Drops the output that is not yet durable. */
  void discard() {
    sinks.forEach(sink -> sink.stager.discard());
  }

  /** Closes the outputs that are sent at once. */
  void closeSinks() {
    for (Sink sink : sinks) {
      if (sink.sender != null) {
        sink.sender.discard();
      }
    }
  }
}
