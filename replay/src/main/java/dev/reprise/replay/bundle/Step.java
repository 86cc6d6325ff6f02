package dev.reprise.replay.bundle;

import dev.reprise.capture.log.Fingerprint;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.capture.log.Trace;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.record.Records;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;

/**
 * One entry of a log with all that came of it.
 *
 * @param firstEvent how many events the task had handled before this step in the epoch
 * @param events how many of the cause's events ended
 * @param numbers each event's number if others were cut from between them, or else empty
 * @param outputs all the bytes for each route that got any, in order of route
 */
public record Step(
    long firstEvent,
    int events,
    List<Long> numbers,
    LogEntry.Cause cause,
    LogEntry.Result result,
    List<LogEntry.Output> outputs)
    implements Frame {

  /** A step in which nothing happens but a rise of the watermarks. */
  public static Step watermarks(long nextEvent, long input, long emitted) {
    return new Step(
        nextEvent,
        0,
        List.of(),
        new LogEntry.Input(0, input, input, Bytes.EMPTY),
        new LogEntry.Result(emitted, Trace.EMPTY),
        List.of());
  }

  /** A step that feeds one record which production never had, and so has no outputs for. */
  public static Step ofRecord(long number, int channel, Bytes record) {

    return new Step(
        number,
        1,
        List.of(),
        new LogEntry.Input(channel, Long.MIN_VALUE, Long.MIN_VALUE, record),
        new LogEntry.Result(Long.MIN_VALUE, new Trace.Builder().end(Fingerprint.NONE).build()),
        List.of());
  }

  /** This step of one record, with another in its place. */
  public Step reading(Bytes record, List<Plan.Route> routes) {
    Event was = split(routes).getFirst();
    return only(List.of(new Event(was.number(), was.kind(), record, was.outputs(), was.state())));
  }

  /** The number of this step's event at {@code index}, or of the one that would follow its last. */
  public long number(int index) {
    if (numbers.isEmpty()) {
      return firstEvent + index;
    }
    return index < numbers.size() ? numbers.get(index) : numbers.getLast() + 1;
  }

  /** The lines, records or fired timers. */
  public Bytes inputs() {
    return switch (cause) {
      case LogEntry.Lines lines -> lines.lines();
      case LogEntry.Input input -> input.records();
      case LogEntry.Timers timers -> timers.fired();
      case LogEntry.DueKeys dueKeys -> dueKeys.keys();
    };
  }

  /** The input watermark that the step raises the task to, if it does. */
  public long inputWatermark() {
    return cause instanceof LogEntry.Input input ? input.watermark() : Long.MIN_VALUE;
  }

  public Event.Kind kind() {
    return switch (cause) {
      case LogEntry.Lines _ -> Event.Kind.LINE;
      case LogEntry.Input _ -> Event.Kind.RECORD;
      case LogEntry.Timers _, LogEntry.DueKeys _ -> Event.Kind.TIMER;
    };
  }

  /** Takes the step apart. {@code routes} are those of the task that took it. */
  public List<Event> split(List<Plan.Route> routes) {
    Map<Integer, ItemCursor> sent = new HashMap<>();
    for (LogEntry.Output output : outputs) {
      if (output.route() < 0 || output.route() >= routes.size()) {
        throw new Malformed(
            "a step has an output on route " + output.route() + ", which its task lacks");
      }
      boolean sink = routes.get(output.route()).consumer() == null;
      sent.put(output.route(), new ItemCursor(output.records(), sink));
    }
    return split(route -> sent.getOrDefault(route, new ItemCursor(Bytes.EMPTY, false)).next());
  }

  /** Takes the step apart, with {@code next} giving the bytes of each output on a route. */
  public List<Event> split(IntFunction<Bytes> next) {
    var inputs = new ItemCursor(inputs(), kind() == Event.Kind.LINE);
    Trace.Cursor trace = result.trace().cursor();
    List<Event> split = new ArrayList<>();
    while (split.size() < events) {
      List<LogEntry.Output> own = new ArrayList<>();
      for (int route; (route = trace.nextRoute()) != Trace.END_OF_EVENT; ) {
        own.add(new LogEntry.Output(route, next.apply(route)));
      }
      split.add(new Event(number(split.size()), kind(), inputs.next(), own, trace.fingerprint()));
    }
    return split;
  }

  /** Whether another run of this cause, with the same routes, had the same events and results. */
  public boolean sameAs(Step other) {
    return result.trace().agreesWith(other.result.trace())
        && outputs.equals(other.outputs)
        && (kind() != Event.Kind.TIMER || inputs().equals(other.inputs()));
  }

  /** Whether one of a keyed step's events is one of these keys'. */
  public boolean has(Set<Bytes> keys) {
    Bytes records = inputs();
    for (var all = new Records().reset(records.array(), records.from(), records.to());
        all.next(); ) {
      if (keys.contains(Event.key(all))) {
        return true;
      }
    }
    return false;
  }

  /** All that is left of a step for a key that has no event in it. */
  public Step withoutEvents() {
    return watermarks(number(events), inputWatermark(), result.watermark());
  }

  /** This step with only some of its events, of which there is at least one. */
  public Step only(List<Event> kept) {
    var inputs = new ByteWriter();
    var trace = new Trace.Builder();
    Map<Integer, ByteWriter> sent = new TreeMap<>();
    for (Event event : kept) {
      append(event.input(), inputs);
      for (LogEntry.Output output : event.outputs()) {
        trace.output(output.route());
        append(output.records(), sent.computeIfAbsent(output.route(), _ -> new ByteWriter()));
      }
      trace.end(event.state());
    }
    List<Long> keptNumbers = kept.stream().map(Event::number).toList();
    OutsideReadings readings =
        OutsideReadings.decode(result.readings()).only(new TreeSet<>(keptNumbers));
    return new Step(
        kept.getFirst().number(),
        kept.size(),
        keptNumbers,
        causeOf(kept, Bytes.of(inputs)),
        new LogEntry.Result(result.watermark(), trace.build(), readings.encode()),
        sent.entrySet().stream()
            .map(route -> new LogEntry.Output(route.getKey(), Bytes.of(route.getValue())))
            .toList());
  }

  /** A step for each of this one's events. Only the last of them raises the watermarks. */
  public List<Step> singly(List<Plan.Route> routes) {
    List<Step> steps = new ArrayList<>();
    for (Event event : split(routes)) {
      Step one = only(List.of(event));
      if (steps.size() < events - 1) {
        steps.add(one.stoppingAt(event));
      } else if (cause instanceof LogEntry.Timers slice) {
        steps.add(one.causedBy(new LogEntry.Timers(slice.time(), slice.key(), one.inputs())));
      } else {
        steps.add(one);
      }
    }
    return events == 0 ? List.of(this) : steps;
  }

  /** This step, without the timers and watermarks that came after its last event. */
  public Step stoppingAt(Event last) {
    LogEntry.Cause upToIt =
        cause instanceof LogEntry.Timers timers
            ? new LogEntry.Timers(Event.first(last.input()).time(), last.key(), timers.fired())
            : cause;
    return new Step(firstEvent, events, numbers, upToIt, result, outputs)
        .ending(Long.MIN_VALUE, Long.MIN_VALUE);
  }

  private LogEntry.Cause causeOf(List<Event> kept, Bytes inputs) {
    Event first = kept.getFirst();
    return switch (cause) {
      case LogEntry.Input input ->
          new LogEntry.Input(input.channel(), input.channelWatermark(), input.watermark(), inputs);
      case LogEntry.Timers timers -> timersOf(kept, timers, inputs);
      case LogEntry.DueKeys _ -> new LogEntry.DueKeys(inputs);
      case LogEntry.Lines lines ->
          lines.part(
              first.input().from(),
              lines.firstLine() + first.number() - firstEvent,
              inputs,
              kept.stream().mapToInt(this::indexOf).toArray());
    };
  }

  /** A slice of timers says at which key it ended, and that must be one of the kept events'. */
  private static LogEntry.Timers timersOf(List<Event> kept, LogEntry.Timers slice, Bytes fired) {
    if (slice.key().length() == 0 || kept.stream().anyMatch(it -> it.key().equals(slice.key()))) {
      return new LogEntry.Timers(slice.time(), slice.key(), fired);
    }
    Event last =
        Collections.max(
            kept.reversed(), Comparator.comparingLong(it -> Event.first(it.input()).time()));
    return new LogEntry.Timers(Event.first(last.input()).time(), last.key(), fired);
  }

  private int indexOf(Event event) {
    return numbers.isEmpty()
        ? (int) (event.number() - firstEvent)
        : Collections.binarySearch(numbers, event.number());
  }

  /** This step of a keyed operator, ending with other watermarks. */
  public Step ending(long input, long emitted) {
    return new Step(
        firstEvent,
        events,
        numbers,
        cause instanceof LogEntry.Input batch
            ? new LogEntry.Input(batch.channel(), input, input, batch.records())
            : cause,
        new LogEntry.Result(emitted, result.trace(), result.readings()),
        outputs);
  }

  /** This step with a trace of the same events that knows more of their states. */
  public Step traced(Trace trace) {
    var fuller = new LogEntry.Result(result.watermark(), trace, result.readings());
    return new Step(firstEvent, events, numbers, cause, fuller, outputs);
  }

  public Step causedBy(LogEntry.Cause other) {
    return new Step(firstEvent, events, numbers, other, result, outputs);
  }

  public Step with(List<LogEntry.Output> newOutputs) {
    return new Step(firstEvent, events, numbers, cause, result, newOutputs);
  }

  private static void append(Bytes bytes, ByteWriter to) {
    to.write(bytes.array(), bytes.from(), bytes.length());
  }
}
