package dev.reprise.history.flow;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.Trace;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.engine.graph.SharedKeys;
import dev.reprise.engine.output.Outbox;
import dev.reprise.engine.output.ReadingOrder;
import dev.reprise.engine.output.Stamps;
import dev.reprise.history.flow.Passage.Sent;
import dev.reprise.history.flow.Passage.Signal;
import dev.reprise.history.lines.ChangedLines;
import dev.reprise.history.lines.RecordedCauses;
import dev.reprise.replay.bundle.ItemCursor;
import dev.reprise.replay.bundle.Step;
import dev.reprise.runtime.exchange.Idleness;
import dev.reprise.store.Damaged;
import dev.reprise.store.manifest.Plan;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sets what a task's events send in one epoch beside what they sent in production. Records go on to
 * their channels, with the number of production's that they replace. Lines are compared.
 *
 * <p>Production's trace says how many outputs each event had on each route, so its code need not
 * run.
 */
final class Departures implements Closeable {
  private static final long[] NO_STAMPS = {};

  /** One route, which production, the code or both have. */
  private static final class Departure {
    @Nullable Passages channel;
    @Nullable ChangedLines lines;
    boolean recorded;

    /** The stamps of the records in {@link #is}. */
    final LongQueue stamps = new LongQueue();

    /** Their reading positions, if the route {@link #needsPositions}. */
    final LongQueue positions = new LongQueue();

    boolean needsPositions;

    /** The times of the timers that wrote its lines, if the route {@link #needsTimers}. */
    final LongQueue timers = new LongQueue();

    boolean needsTimers;

    /** Whether records have gone since the last signal, which says that the task is awake. */
    boolean hasSent;

    /** What is left of the step's bytes. Production's are there only for a sink. */
    Bytes was = Bytes.EMPTY;

    Bytes is = Bytes.EMPTY;

    /** The current event's outputs. */
    int wasCount;

    int isCount;

    /** The outputs of the events before it that have yet to go, all of which go one for one. */
    int even;
  }

  private final Plan.@Nullable Task recordedTask;
  private final Traffic.Holder holder;
  private final List<Departure> all = new ArrayList<>();
  private final Departure[] byRecordedRoute;
  private final List<Departure> touched = new ArrayList<>();
  private final long[] counts;
  private boolean sameRoutes;
  private boolean keepsPositions;

  /** Whether several routes lead to one output, so that the order among their lines counts. */
  private final boolean sharesAnOutput;

  private long turns;

  private Step step = Step.watermarks(0, Long.MIN_VALUE, Long.MIN_VALUE);
  private Trace.Cursor trace = Trace.EMPTY.cursor();

  /** How many of the step's events have been passed. */
  private int passed;

  private boolean differed;
  private @Nullable Signal signal;

  /** The task's clock. */
  long clock;

  /** Either task is null if only the other side has it. */
  Departures(EpochRun epoch, Plan.@Nullable Task was, Plan.@Nullable Task is) {
    Wiring wiring = epoch.wiring();
    Traffic traffic = epoch.traffic();
    this.recordedTask = was;
    this.holder = traffic.new Holder();
    List<Plan.Route> old = was == null ? List.of() : wiring.was.routes(was);
    this.byRecordedRoute = new Departure[old.size()];
    this.counts = new long[old.size()];
    if (is != null) {
      List<Plan.Route> routes = wiring.is.routes(is);
      int[] recorded = wiring.recordedRoutes(is);
      sameRoutes = Arrays.equals(recorded, IntStream.range(0, old.size()).toArray());
      for (int number = 0; number < routes.size(); number++) {
        Plan.Route route = routes.get(number);
        var way = new Departure();
        all.add(way);
        way.recorded = recorded[number] != Wiring.NONE;
        if (way.recorded) {
          byRecordedRoute[recorded[number]] = way;
        }
        if (route.consumer() == null) {
          way.lines = epoch.lines(is, route.target(), recorded[number], number);
        } else if (wiring.runs(route.consumer().operator())) {
          way.channel = traffic.channel(is, number);
        }
      }
    }
    for (int number = 0; was != null && number < old.size(); number++) {
      if (byRecordedRoute[number] == null) {
        var way = new Departure();
        all.add(way);
        byRecordedRoute[number] = way;
        way.recorded = true;
        if (old.get(number).consumer() == null) {
          way.lines = epoch.lines(was, old.get(number).target(), number, Wiring.NONE);
        }
      }
    }
    List<String> outputs =
        all.stream()
            .map(it -> it.lines)
            .filter(Objects::nonNull)
            .map(ChangedLines::output)
            .toList();
    this.sharesAnOutput = Set.copyOf(outputs).size() < outputs.size();
  }

  private void noteTurns(Step of, boolean inProduction) {
    Trace.Cursor cursor = of.result().trace().cursor();
    for (int event = 0; sharesAnOutput && event < of.events(); event++) {
      for (int route; (route = cursor.nextRoute()) != Trace.END_OF_EVENT; ) {
        ChangedLines lines = (inProduction ? byRecordedRoute[route] : all.get(route)).lines;
        if (lines != null) {
          lines.turn(inProduction, turns++);
        }
      }
    }
  }

  /** Says on which of the code's routes the reading positions count. */
  void keepPositions(List<Plan.Route> routes, SharedKeys shared) {
    for (int number = 0; number < routes.size(); number++) {
      Departure way = all.get(number);
      String target = routes.get(number).target();
      way.needsPositions =
          way.lines != null
              ? shared.outputs().contains(target)
              : way.channel != null && shared.operators().contains(target);
      keepsPositions |= way.needsPositions;
    }
  }

  /** Has the times of timers noted too, on those of these routes whose outputs go by them. */
  void keepTimers(Plan plan, Plan.Task self, Outbox outbox) {
    List<Plan.Route> routes = plan.routes(self);
    for (int number = 0; number < routes.size(); number++) {
      Departure way = all.get(number);
      way.needsTimers =
          way.needsPositions
              && way.lines != null
              && SharedKeys.isSoleWriter(plan, self.operator(), routes.get(number).target());
    }
    outbox.reportLinesTo(route -> {
      if (all.get(route).needsTimers) {
        all.get(route).timers.add(outbox.timer());
      }
    });
  }

  /** Takes the reading positions of a step's events, before the step itself. */
  void notePositions(Step played, ReadingOrder order) {
    Trace.Cursor cursor = played.result().trace().cursor();
    for (int event = 0; keepsPositions && event < played.events(); event++) {
      for (int route; (route = cursor.nextRoute()) != Trace.END_OF_EVENT; ) {
        if (all.get(route).needsPositions) {
          all.get(route).positions.add(order.next(event));
        }
      }
    }
  }

  /** Begins one of production's steps. */
  void begin(Step recorded) throws Damaged {
    if (recorded.events() == 0 && !recorded.outputs().isEmpty()) {
      throw new Damaged("the store has more outputs than a task's log counts");
    }
    noteTurns(recorded, true);
    step = recorded;
    trace = recorded.result().trace().cursor();
    passed = 0;
    recorded.outputs().forEach(it -> byRecordedRoute[it.route()].was = it.records());
  }

  /** Takes what the code did with the step's cause. Its own reader may have cut other lines. */
  void addWhole(Step played) throws IOException {
    if (!sameRoutes
        || played.events() != step.events()
        || !step.result().trace().agreesWith(played.result().trace())) {
      if (played.events() == step.events()) {
        add(played, step::number);
      } else {
        addEach(
            played,
            index -> index < step.events() ? step.number(index) : -1,
            _ -> RecordedCauses.UNKNOWN);
      }
      passUpTo(Long.MAX_VALUE);
      return;
    }
    played.outputs().forEach(it -> all.get(it.route()).is = it.records());
    noteTurns(played, false);
    Arrays.fill(counts, 0);
    passed = step.result().trace().count(counts);
    for (LogEntry.Output output : played.outputs()) {
      Departure way = all.get(output.route());
      int count = (int) counts[output.route()];
      send(way, count, way.was, count, output.records(), RecordedCauses.UNKNOWN);
    }
  }

  /**
   * Takes what the code did with some events.
   *
   * @param numbers gives production's number for each, in rising order, or a negative one
   */
  void add(Step played, IntToLongFunction numbers) throws IOException {
    add(played, numbers, _ -> RecordedCauses.UNKNOWN);
  }

  /** {@code causes} says where each event came from that production did not have. */
  void add(Step played, IntToLongFunction numbers, IntToLongFunction causes) throws IOException {
    addEach(
        played,
        numbers,
        index -> {
          long number = numbers.applyAsLong(index);
          return number < 0 || recordedTask == null
              ? causes.applyAsLong(index)
              : RecordedCauses.of(recordedTask, number);
        });
  }

  private void addEach(Step played, IntToLongFunction numbers, IntToLongFunction causes)
      throws IOException {
    played.outputs().forEach(it -> all.get(it.route()).is = it.records());
    noteTurns(played, false);
    Trace.Cursor own = played.result().trace().cursor();
    for (int index = 0; index < played.events(); index++) {
      long number = numbers.applyAsLong(index);
      passUpTo(number);
      for (int route; (route = own.nextRoute()) != Trace.END_OF_EVENT; ) {
        touch(all.get(route)).isCount++;
      }
      if (number >= 0) {
        countRecorded();
      }
      differed |= number < 0 || trace.fingerprint().differsFrom(own.fingerprint());
      endEvent(causes.applyAsLong(index));
    }
    for (LogEntry.Output output : played.outputs()) {
      sendEven(all.get(output.route()));
    }
  }

  /** Production's events before this one have no counterpart. */
  void passUpTo(long number) throws IOException {
    while (passed < step.events() && step.number(passed) < number) {
      differed = true;
      countRecorded();
      endEvent(RecordedCauses.UNKNOWN);
    }
  }

  private void countRecorded() {
    for (int route; (route = trace.nextRoute()) != Trace.END_OF_EVENT; ) {
      touch(byRecordedRoute[route]).wasCount++;
    }
    passed++;
  }

  private Departure touch(Departure way) {
    if (way.wasCount + way.isCount == 0) {
      touched.add(way);
    }
    return way;
  }

  private void endEvent(long cause) throws IOException {
    for (int i = 0; i < touched.size(); i++) {
      Departure way = touched.get(i);
      if (way.wasCount == way.isCount || (!way.recorded && way.lines == null)) {
        way.even += way.isCount;
      } else {
        sendEven(way);
        send(way, way.wasCount, way.isCount, cause);
      }
      way.wasCount = 0;
      way.isCount = 0;
    }
    touched.clear();
  }

  private void sendEven(Departure way) throws IOException {
    if (way.even > 0) {
      send(way, way.recorded ? way.even : 0, way.even, RecordedCauses.UNKNOWN);
      way.even = 0;
    }
  }

  private void send(Departure way, int replaced, int count, long cause) throws IOException {
    boolean lines = way.lines != null;
    Bytes was = lines ? first(way.was, replaced, true) : Bytes.EMPTY;
    Bytes is = first(way.is, count, lines);
    way.was = lines ? new Bytes(way.was.array(), was.to(), way.was.to()) : way.was;
    way.is = new Bytes(way.is.array(), is.to(), way.is.to());
    send(way, replaced, was, count, is, cause);
  }

  private static Bytes first(Bytes items, int count, boolean lines) {
    var cursor = new ItemCursor(items, lines);
    cursor.skip(count);
    return new Bytes(items.array(), items.from(), cursor.position());
  }

  private void send(Departure way, int replaced, Bytes was, int count, Bytes is, long cause)
      throws IOException {
    long[] positions = way.positions.take(count);
    if (way.lines != null) {
      way.lines.compare(was, replaced, is, count, cause, positions, way.timers.take(count));
    } else if (way.channel != null) {
      way.channel.add(
          new Sent(replaced, count, is, takeStamps(way, count), positions, clock, cause), holder);
      way.hasSent |= count > 0;
    }
  }

  /** Takes the stamp of a record that the task is writing. */
  void stamp(int route, long stamp) {
    Departure way = all.get(route);
    if (way.channel != null) {
      way.stamps.add(stamp);
    }
  }

  private static long[] takeStamps(Departure way, int count) {
    long[] stamps = way.stamps.take(count);
    for (long stamp : stamps) {
      if (stamp != Stamps.UNSTAMPED) {
        return stamps;
      }
    }
    return NO_STAMPS;
  }

  /**
   * Says that the task has input, unless its consumers know. {@code own} is as in {@link Signal}.
   */
  void sayAwake(boolean own) throws IOException {
    if (signal == null) {
      say(Long.MIN_VALUE, Long.MIN_VALUE, Idleness.AWAKE, own);
    } else if (signal.idle()) {
      say(signal.was(), signal.is(), Idleness.AWAKE, own);
    }
  }

  /**
   * Says how the task stands, as far as that is news. As on a node, a watermark goes ahead of
   * idleness, and the {@code last} one ahead of the end.
   */
  void stand(long was, long is, long last, long idleness, boolean own) throws IOException {
    long told = signal == null ? Long.MIN_VALUE : signal.is();
    boolean idle = idleness != Idleness.AWAKE;
    if (is == Long.MAX_VALUE && told < last) {
      // The sender's log lacks production's last watermark, so this one is placed as its equal.
      say(
          Math.max(signal == null ? Long.MIN_VALUE : signal.was(), Math.min(was, last)),
          last,
          Idleness.AWAKE,
          own);
    }
    if (is > told || (!idle && (signal == null || signal.idle() || was > signal.was()))) {
      say(was, is, Idleness.AWAKE, own);
    }
    if (idle
        && (signal == null
            || signal.idleness() != idleness
            || all.stream().anyMatch(it -> it.hasSent))) {
      say(was, is, idleness, own);
    }
  }

  private void say(long was, long is, long idleness, boolean own) throws IOException {
    var next = new Signal(was, is, idleness, clock, own);
    signal = next;
    for (Departure way : all) {
      if (way.channel != null) {
        way.channel.add(next, holder);
        way.hasSent = false;
      }
    }
  }

  /** Goes on from what the task had said by the end of the epoch before. */
  void carryOn(Departures before) {
    signal = before.signal;
  }

  /** Whether any event so far was added or left out, or is known to have left another state. */
  boolean differed() {
    return differed;
  }

  @Override
  public void close() throws IOException {
    for (Departure way : all) {
      if (way.lines != null) {
        way.lines.close();
      }
      if (way.channel != null) {
        way.channel.finish(holder);
      }
    }
  }
}
