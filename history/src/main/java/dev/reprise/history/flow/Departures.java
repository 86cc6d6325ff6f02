package dev.reprise.history.flow;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.Trace;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.history.flow.Passage.Sent;
import dev.reprise.history.flow.Passage.Stand;
import dev.reprise.history.lines.ChangedLines;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.ItemCursor;
import dev.reprise.replay.bundle.Step;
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
  /** One route, which production, the code or both have. */
  private static final class Departure {
    @Nullable Passages channel;
    @Nullable ChangedLines lines;
    boolean recorded;

    /** Whether its consumer could tell the watermark between two of the task's records. */
    boolean followsTimes;

    /** What is left of the step's bytes. Production's are there only for a sink. */
    Bytes was = Bytes.EMPTY;

    Bytes is = Bytes.EMPTY;

    /** The current event's outputs. */
    int wasCount;

    int isCount;

    /** The outputs of the events before it that have yet to go, all of which go one for one. */
    int even;
  }

  private final Traffic.Holder holder;
  private final List<Departure> all = new ArrayList<>();
  private final Departure[] byRecordedRoute;
  private final List<Departure> touched = new ArrayList<>();
  private final long[] counts;
  private boolean sameRoutes;

  /** Whether several routes lead to one output, so that the order among their lines counts. */
  private final boolean sharesAnOutput;

  private long turns;

  private Step step = Step.watermarks(0, Long.MIN_VALUE, Long.MIN_VALUE);
  private Trace.Cursor trace = Trace.EMPTY.cursor();

  /** How many of the step's events have been passed. */
  private int passed;

  private boolean differed;
  private Stand stand = Stand.awake(Long.MIN_VALUE, Long.MIN_VALUE);

  /** The task's clock. */
  long clock;

  /** How far the task's watermark is at least behind its records, or 0. */
  long delay;

  /** Whether the records' times alone decide that watermark. */
  boolean alone;

  /** The highest watermark that those times can imply. */
  long reached = Long.MAX_VALUE;

  /** Whether a real run would tell its consumers each watermark as it is reached. */
  boolean tellsEach;

  /** Either task is null if only the other side has it. */
  Departures(EpochRun epoch, Plan.@Nullable Task was, Plan.@Nullable Task is) {
    Wiring wiring = epoch.wiring();
    Traffic traffic = epoch.traffic();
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
          way.followsTimes =
              is.operator().kind() == Plan.Kind.SOURCE
                  || route.consumer().operator().kind() == Plan.Kind.PROCESS
                  || route.consumer().operator().kind() == Plan.Kind.JOIN;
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
      add(played, index -> index < step.events() ? step.number(index) : -1);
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
      send(way, count, way.was, count, output.records());
    }
  }

  /**
   * Takes what the code did with some events.
   *
   * @param numbers gives production's number for each, in rising order, or a negative one
   */
  void add(Step played, IntToLongFunction numbers) throws IOException {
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
      endEvent();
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
      endEvent();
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

  private void endEvent() throws IOException {
    for (int i = 0; i < touched.size(); i++) {
      Departure way = touched.get(i);
      if (way.wasCount == way.isCount || !way.recorded) {
        way.even += way.isCount;
      } else {
        sendEven(way);
        send(way, way.wasCount, way.isCount);
      }
      way.wasCount = 0;
      way.isCount = 0;
    }
    touched.clear();
  }

  private void sendEven(Departure way) throws IOException {
    if (way.even > 0) {
      send(way, way.recorded ? way.even : 0, way.even);
      way.even = 0;
    }
  }

  private void send(Departure way, int replaced, int count) throws IOException {
    boolean lines = way.lines != null;
    Bytes was = lines ? first(way.was, replaced, true) : Bytes.EMPTY;
    Bytes is = first(way.is, count, lines);
    way.was = lines ? new Bytes(way.was.array(), was.to(), way.was.to()) : way.was;
    way.is = new Bytes(way.is.array(), is.to(), way.is.to());
    send(way, replaced, was, count, is);
  }

  private static Bytes first(Bytes items, int count, boolean lines) {
    var cursor = new ItemCursor(items, lines);
    cursor.skip(count);
    return new Bytes(items.array(), items.from(), cursor.position());
  }

  private void send(Departure way, int replaced, Bytes was, int count, Bytes is)
      throws IOException {
    if (way.lines != null) {
      way.lines.compare(was, replaced, is, count);
    } else if (way.channel != null) {
      long time = replaced == 0 ? Event.first(is).time() : Long.MAX_VALUE;
      long lag = way.followsTimes ? delay : 0;
      boolean leads = alone && (!way.recorded || time - lag > Math.min(stand.was(), stand.is()));
      way.channel.add(
          new Sent(
              replaced,
              count,
              is,
              clock,
              due(time - lag, leads && lag > 0),
              leads ? lag : 0,
              reached,
              tellsEach && lag > 0),
          holder);
    }
  }

  /** Production's watermarks of this step may have been sent before the record, up to its time. */
  private long due(long time, boolean leads) {
    long later = stand.was() == Long.MAX_VALUE ? Long.MAX_VALUE : stand.was() + 1;
    // A task that fired its timers between added records is ahead of production's step.
    long ahead = leads && reached != Long.MAX_VALUE ? reached : Long.MIN_VALUE;
    return Math.max(later, Math.min(Math.max(step.result().watermark(), ahead), time));
  }

  /** Tells every channel the watermark that production had emitted by now, and the task's own. */
  void stand(Stand next) throws IOException {
    if (next.was() != stand.was()
        || next.is() != stand.is()
        || next.idle() != stand.idle()
        || next.owedAfter() != stand.owedAfter()
        || next.course() != stand.course()) {
      stand = next;
      for (Departure way : all) {
        if (way.channel != null) {
          way.channel.add(stand, holder);
        }
      }
    }
  }

  /** Tells every channel that production's sender may have said times which this one never had. */
  void noteRetimed() {
    for (Departure way : all) {
      if (way.channel != null) {
        way.channel.noteRetimed();
      }
    }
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
