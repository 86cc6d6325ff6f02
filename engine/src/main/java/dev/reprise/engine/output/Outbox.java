package dev.reprise.engine.output;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.TraceWriter;
import dev.reprise.data.batch.RowCodec;
import dev.reprise.data.batch.RowPacker;
import dev.reprise.data.batch.RowWriter;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.formats.OutgoingValues;
import dev.reprise.formats.table.LimitCheck;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a task does to the outside: the bytes on each route, and a trace. Production
 * ships and records them; replay compares them. Whoever takes bytes clears their writer.
 */
public final class Outbox {

  /** What the routes of one port share. A route has rows only while some wait on it. */
  private record Edge(RowCodec<?> codec, RowPacker packer, ArrayDeque<Waiting> spare) {}

  private record Waiting(
      Edge edge, RowWriter rows, Stamps.Writer stamps, ReadingPositions.Writer positions) {}

  private final List<Plan.Route> routes;
  private final @Nullable ByteWriter[] buffers;

  /** By port. */
  private final Map<Integer, Edge> edges = new HashMap<>();

  private final @Nullable Waiting[] waiting;

  /** The routes to operators that have been written to since their last batch was taken. */
  private final BitSet inUse = new BitSet();

  private final long[] outputs;
  private final TraceWriter trace;
  private boolean keepsStamps;
  private Stamps stampsOfBatch = Stamps.NONE;
  private final boolean[] keepsPositions;
  private LongSupplier position = () -> 0;
  private ReadingPositions positionsOfBatch = ReadingPositions.NONE;
  private @Nullable StampListener stampListener;
  private LongSupplier stamp = () -> Stamps.UNSTAMPED;
  private int fullBytes = Integer.MAX_VALUE;
  private int fullLineBytes = Integer.MAX_VALUE;
  private IntUnaryOperator batchBytes = route -> Integer.MAX_VALUE;

  /** By route in use, the size at which its batch is full. */
  private final int[] fullAt;

  private IntConsumer onFull = route -> {};

  private final @Nullable IntConsumer[] onLine;
  private final @Nullable LimitCheck[] limits;
  private @Nullable RuntimeException refusal;
  private @Nullable Thread handler;
  private volatile boolean strayed;

  private long time;
  private long timer = ReadingOrder.NO_TIMER;
  private @Nullable IntConsumer lineListener;
  private long events;
  private long late;
  private long droppedTimers;
  private long remakes;

  Outbox(List<Plan.Route> routes, LogHeader start) {
    this.trace = new TraceWriter(routes.size(), start);
    this.routes = routes;
    this.waiting = new Waiting[routes.size()];
    this.onLine = new IntConsumer[routes.size()];
    this.keepsPositions = new boolean[routes.size()];
    this.limits = new LimitCheck[routes.size()];
    this.outputs = new long[routes.size()];
    this.fullAt = new int[routes.size()];
    this.buffers = new ByteWriter[routes.size()];
  }

  /** The routes of the code that is running, which a fix may have changed. */
  public List<Plan.Route> routes() {
    return routes;
  }

  /** Whole records in canonical form, or whole lines for a sink. */
  public ByteWriter buffer(int route) {
    ByteWriter buffer = buffers[route];
    if (buffer == null) {
      buffers[route] = buffer = new ByteWriter();
    }
    Waiting its = waiting[route];
    if (its != null) {
      its.rows.drainTo(buffer);
    }
    return buffer;
  }

  private int bufferedBytes(int route) {
    ByteWriter buffer = buffers[route];
    return buffer == null ? 0 : buffer.size();
  }

  public boolean isEmpty(int route) {
    Waiting its = waiting[route];
    return bufferedBytes(route) == 0 && (its == null || its.rows.count() == 0);
  }

  /** The first route to an operator, from this one on, that may have records; or -1. */
  public int nextInUse(int route) {
    return inUse.nextSetBit(route);
  }

  /** Empties a route to an operator. The batch lasts until the outbox is next used. */
  public Bytes takeBatch(int route) {
    Waiting its = waiting[route];
    Bytes records;
    if (its != null && its.rows.count() > 0 && bufferedBytes(route) == 0) {
      records = its.edge.packer.pack(its.rows);
    } else {
      ByteWriter buffer = buffer(route);
      records = Bytes.of(buffer);
      buffer.release(2L * fullBytes);
    }
    inUse.clear(route);
    stampsOfBatch = its == null ? Stamps.NONE : its.stamps.take();
    positionsOfBatch = its == null ? ReadingPositions.NONE : its.positions.take();
    if (its != null) {
      waiting[route] = null;
      its.edge.spare.push(its);
    }
    return records;
  }

  /** Gives the stamp of a record that is being written, or {@link Stamps#UNSTAMPED}. */
  public void stampWith(LongSupplier watermark) {
    stamp = watermark;
  }

  /** Keeps records' stamps from now on, until their batch is taken. */
  public void keepStamps() {
    keepsStamps = true;
  }

  /** Hears the stamp of each record that is written to a channel. */
  public interface StampListener {
    void stamped(int route, long stamp);
  }

  /** Takes the place of {@link #keepStamps}, for a caller that cuts batches only later. */
  public void reportStampsTo(StampListener listener) {
    stampListener = listener;
  }

  /** Has the route of each line to a sink reported, in place of any earlier listener. */
  public void reportLinesTo(IntConsumer listener) {
    lineListener = listener;
  }

  /** The stamps of the batch that was last taken. */
  public Stamps stampsOfBatch() {
    return stampsOfBatch;
  }

  /** Keeps the reading position of each record for these operators, until its batch is taken. */
  public void keepPositions(Set<String> consumers, LongSupplier ofNext) {
    position = ofNext;
    for (int route = 0; route < routes.size(); route++) {
      keepsPositions[route] = consumers.contains(routes.get(route).target());
    }
  }

  /** The reading positions of the batch that was last taken. */
  public ReadingPositions positionsOfBatch() {
    return positionsOfBatch;
  }

  /** The rows of a route, for an edge to write. */
  RowWriter rows(int route, RowCodec<?> codec) {
    Waiting its = waiting[route];
    return (its != null ? its : lendRows(route, codec)).rows;
  }

  private Waiting lendRows(int route, RowCodec<?> codec) {
    Edge edge =
        edges.computeIfAbsent(
            routes.get(route).port(), _ -> new Edge(codec, new RowPacker(), new ArrayDeque<>()));
    Waiting lent =
        edge.spare.isEmpty()
            ? new Waiting(
                edge, new RowWriter(edge.codec), new Stamps.Writer(), new ReadingPositions.Writer())
            : edge.spare.pop();
    waiting[route] = lent;
    use(route);
    return lent;
  }

  private void use(int route) {
    if (!inUse.get(route)) {
      inUse.set(route);
      fullAt[route] = Math.min(fullBytes, batchBytes.applyAsInt(route));
    }
  }

  public TraceWriter trace() {
    return trace;
  }

  /** Has a route emptied whenever it holds so many bytes, even in the middle of an event. */
  public void whenFull(int edgeBytes, int sinkBytes, IntConsumer empty) {
    fullBytes = edgeBytes;
    fullLineBytes = sinkBytes;
    onFull = empty;
    Arrays.fill(fullAt, edgeBytes);
  }

  /** Lets a route to an operator be full sooner. This is asked as each of its batches begins. */
  public void limitBatches(IntUnaryOperator bytesOfRoute) {
    batchBytes = bytesOfRoute;
  }

  /**
   * Has one more action follow each line on a sink's route, before the route can be emptied. It is
   * told where the line starts in the route's buffer.
   */
  public void afterEachLine(int route, IntConsumer action) {
    IntConsumer earlier = onLine[route];
    onLine[route] = earlier == null ? action : earlier.andThen(action);
  }

  /**
   * Has an event fail on a line that is beyond the limits which a plan has for its output. Only
   * production and the replay of a crash do this: no committed epoch has such a line, and a fix may
   * be meant for a wider column.
   *
   * @param ports those of the code that is running
   */
  public void enforceLimits(List<Plan.Port> ports, Plan plan) {
    for (int route = 0; route < routes.size(); route++) {
      Plan.Port port = ports.get(routes.get(route).port());
      String stored = port.sink() ? plan.limitsOf(port.target()) : null;
      limits[route] = stored == null ? null : OutgoingValues.limitCheck(port, stored);
    }
  }

  /** Holds the line that starts there, and ends the route's buffer, to its limits. */
  void checkLine(int route, int start) {
    LimitCheck check = limits[route];
    if (check != null) {
      try {
        check.check(buffer(route), start);
      } catch (RuntimeException e) {
        refusal = e;
        throw e;
      }
    }
  }

  /** Throws a line's refusal again, since code that caught it would go another way in a replay. */
  public void rethrowRefusal() {
    if (refusal != null) {
      throw refusal;
    }
  }

  /** Resets the counts and the digest, and says whether to trace from here on. */
  public void beginEpoch(boolean traced) {
    trace.beginEpoch(traced);
    events = 0;
    late = 0;
    Arrays.fill(outputs, 0);
  }

  /** The events that have ended in this epoch. */
  public long events() {
    return events;
  }

  public long late() {
    return late;
  }

  /** The clock timers that the end of input has left unfired, in all epochs. */
  public long droppedTimers() {
    return droppedTimers;
  }

  /** How often a call has started again to make a record anew, in all epochs. */
  public long remakes() {
    return remakes;
  }

  /** The records written to a route in this epoch. */
  public long outputs(int route) {
    return outputs[route];
  }

  public LogEntry.Trailer trailer() {
    return new LogEntry.Trailer(events, Arrays.stream(outputs).sum(), trace.digest());
  }

  /** Says that this thread is about to handle events. */
  public void enter() {
    handler = Thread.currentThread();
  }

  /** Refuses a record from any other thread, whose bytes would mix with the task's own. */
  void checkThread() {
    if (!Thread.currentThread().equals(handler)) {
      strayed = true;
      throw strayRecord();
    }
  }

  /** Fails if a record was ever refused, since its thread may have told nobody. */
  public void checkNoneStrayed() {
    if (strayed) {
      throw strayRecord();
    }
  }

  private static IllegalStateException strayRecord() {
    return new IllegalStateException(
        "a record was emitted from another thread; collect the results, and emit them in the"
            + " function");
  }

  /** The event time that outputs take. */
  public long time() {
    return time;
  }

  public void time(long newTime) {
    time = newTime;
  }

  /**
   * The time of the timer that is firing, or {@link ReadingOrder#NO_TIMER} if there is none, or if
   * it was set for a time that had passed, and so does not fire in order of time.
   */
  public long timer() {
    return timer;
  }

  public void timer(long newTimer) {
    timer = newTimer;
  }

  public void countLate() {
    late++;
  }

  public void countDroppedTimers(long count) {
    droppedTimers += count;
  }

  void countRemake() {
    remakes++;
  }

  /** Takes back what an event has counted, since it is to be handled again. */
  public void resetCounts(long lateBefore, long droppedTimersBefore) {
    late = lateBefore;
    droppedTimers = droppedTimersBefore;
  }

  /** Notes one more record in an edge's buffer. */
  public void wrote(int route) {
    if (trace.on()) {
      trace.output(route);
    }
    use(route);
    count(route, bufferedBytes(route) >= fullAt[route]);
  }

  /** Adds the row that an edge has filled in. Rows take about twice their canonical bytes. */
  public void endRow(int route, RowWriter rows) {
    boolean full = rows.end(2L * fullAt[route]);
    Waiting its = Objects.requireNonNull(waiting[route]);
    if (keepsPositions[route]) {
      its.positions.add(position.getAsLong());
    }
    if (keepsStamps && !its.stamps.isIncomplete()) {
      its.stamps.add(time, stamp.getAsLong());
    } else if (stampListener != null) {
      stampListener.stamped(route, stamp.getAsLong());
    }
    if (trace.on()) {
      trace.output(route);
    }
    count(route, full);
  }

  /** Notes one more line in a sink's buffer, which starts there. */
  public void wroteLine(int route, int start) {
    if (trace.on()) {
      trace.line(route, bufferedBytes(route));
    }
    IntConsumer action = onLine[route];
    if (action != null) {
      action.accept(start);
    }
    if (lineListener != null) {
      lineListener.accept(route);
    }
    count(route, bufferedBytes(route) >= fullLineBytes);
  }

  private void count(int route, boolean full) {
    outputs[route]++;
    if (full) {
      onFull.accept(route);
    }
  }

  /** Counts an event, once the trace has had its end. */
  public void endEvent() {
    events++;
  }
}
