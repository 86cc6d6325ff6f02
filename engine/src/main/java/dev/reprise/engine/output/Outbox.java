package dev.reprise.engine.output;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.TraceWriter;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.store.manifest.Plan;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a task does to the outside: the bytes on each route, and a trace. Production
 * ships and records them; replay compares them. Whoever takes bytes clears their writer.
 */
public final class Outbox {

  private final List<Plan.Route> routes;
  private final ByteWriter[] buffers;
  private final long[] outputs;
  private final TraceWriter trace;
  private int fullBytes = Integer.MAX_VALUE;
  private IntConsumer onFull = route -> {};

  private @Nullable Thread handler;
  private volatile boolean strayed;

  private long time;
  private long events;
  private long late;

  Outbox(List<Plan.Route> routes, LogHeader start) {
    this.trace = new TraceWriter(routes.size(), start);
    this.routes = routes;
    this.outputs = new long[routes.size()];
    this.buffers = routes.stream().map(route -> new ByteWriter()).toArray(ByteWriter[]::new);
  }

  /** The routes of the code that is running, which a fix may have changed. */
  public List<Plan.Route> routes() {
    return routes;
  }

  /** Whole records, or whole lines for a sink. */
  public ByteWriter buffer(int route) {
    return buffers[route];
  }

  public TraceWriter trace() {
    return trace;
  }

  /** Has a route emptied whenever it holds {@code bytes}, even in the middle of an event. */
  public void whenFull(int bytes, IntConsumer empty) {
    fullBytes = bytes;
    onFull = empty;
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

  public void countLate() {
    late++;
  }

  /** Notes one more record in an edge's buffer. */
  public void wrote(int route) {
    if (trace.on()) {
      trace.output(route);
    }
    count(route);
  }

  /** Notes one more line in a sink's buffer. */
  public void wroteLine(int route) {
    if (trace.on()) {
      trace.line(route, buffers[route].size());
    }
    count(route);
  }

  private void count(int route) {
    outputs[route]++;
    if (buffers[route].size() >= fullBytes) {
      onFull.accept(route);
    }
  }

  /** Counts an event, once the trace has had its end. */
  public void endEvent() {
    events++;
  }
}
