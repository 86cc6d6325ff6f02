package dev.reprise.replay.stored;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogReader;
import dev.reprise.capture.log.Mark;
import dev.reprise.capture.log.SegmentNotes;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.engine.task.TableCopies;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.ItemCursor;
import dev.reprise.replay.bundle.Step;
import dev.reprise.state.Cell;
import dev.reprise.store.BackgroundRead;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Picks events, with production's outputs for them, out of one task's epoch by ranged reads. */
public final class SliceReader {
  /**
   * An event whose outputs have yet to be read.
   *
   * @param channel the one that a record came on, or else -1
   * @param arrival how many records had come on that channel before it
   * @param places each output's place on its route
   */
  public record Placed(Event event, int channel, long arrival, List<Long> places) {
    /** Whether the output at this place on a route is one of the event's. */
    public boolean gave(int route, Predicate<Long> place) {
      return IntStream.range(0, places.size())
          .anyMatch(i -> event.outputs().get(i).route() == route && place.test(places.get(i)));
    }
  }

  /** A step and those of its events that are wanted, which may be none. */
  private record Picked(Step step, List<Placed> events) {}

  private final Capture capture;
  private final Plan.Task task;
  private final List<Plan.Route> routes;
  private final Set<Bytes> tables;
  private final IndexedLog log;
  private final DroppedBytes dropped;
  private final BackgroundRead<Frame.Opening> opening;
  private final Map<Integer, BackgroundRead<IndexedLog>> consumers = new ConcurrentHashMap<>();

  public SliceReader(Capture capture, Plan.Task task) throws IOException {
    this.capture = capture;
    this.task = task;
    this.routes = capture.plan().routes(task);
    this.tables = TableCopies.keys(capture.plan(), task.operator().name());
    IndexedLog own = new IndexedLog(capture, task);
    this.log = own;
    this.dropped = new DroppedBytes(capture, task);
    this.opening = BackgroundRead.of(() -> StepReader.opening(own.header(), capture, task));
  }

  public Frame.Opening opening() throws IOException {
    return opening.get();
  }

  /** A step that raises the watermarks to those of the epoch's end. */
  public Step end() {
    return reaching(log.mark(log.segments()));
  }

  private static Step reaching(Mark mark) {
    return Step.watermarks(mark.events(), mark.watermark(), mark.emittedWatermark());
  }

  /** The keys of the task's broadcast tables, whose events belong in every key's slice. */
  public Set<Bytes> tables() {
    return tables;
  }

  /** In order, every segment that may have an event of the key or of a table. */
  public List<Integer> candidates(byte[] key) throws IOException {
    return candidates(withTables(Set.of(Bytes.of(key))));
  }

  public List<Integer> candidates(Set<Bytes> keys) throws IOException {
    Set<Integer> found = new TreeSet<>(keys.isEmpty() ? List.of() : log.unfiltered());
    for (Bytes key : keys) {
      found.addAll(log.withKey(key));
    }
    return List.copyOf(found);
  }

  public Set<Bytes> withTables(Set<Bytes> own) {
    Set<Bytes> keys = new HashSet<>(tables);
    keys.addAll(own);
    return keys;
  }

  /** How many events the task handled. */
  public long events() {
    return log.mark(log.segments()).events();
  }

  /** How many outputs it gave on a route. */
  public long sent(int route) {
    return log.mark(log.segments()).sent().get(route).records();
  }

  /** How many segments the log has. */
  public int segments() {
    return log.segments();
  }

  /** A segment's length before compression. */
  public long bytes(int segment) {
    return log.mark(segment + 1).offset() - log.mark(segment).offset();
  }

  /** The events of the key, and the changes to the tables that it reads. */
  public Segment ofKey(int segment, byte[] key) throws IOException {
    return ofKeys(segment, withTables(Set.of(Bytes.of(key))));
  }

  public Segment ofKeys(int segment, Set<Bytes> keys) throws IOException {
    return new Segment(segment, step -> step.has(keys), it -> keys.contains(it.event.key()));
  }

  /** The events of a segment that {@code wanted} accepts. */
  public Segment pick(int segment, Predicate<Placed> wanted) throws IOException {
    return new Segment(segment, _ -> true, wanted);
  }

  /** The segment that has the event which gave the output at a place on a route. */
  public int segmentOfOutput(int route, long place) {
    return log.segmentOf(place, mark -> mark.sent().get(route).records());
  }

  /** The one event that gave an output. */
  public Segment ofOutput(int route, long line) throws IOException {
    return one(segmentOfOutput(route, line), it -> it.gave(route, place -> place == line));
  }

  /** The one event that was the record sent at a place on a channel. Null if that was held. */
  public @Nullable Segment ofSent(int channel, long place) throws IOException {
    long arrival = carried(channel) + place;
    int segment = log.segmentOf(arrival, mark -> mark.received().get(channel));
    Predicate<Placed> wanted = it -> it.channel == channel && it.arrival == arrival;
    return capture.endsHolding(task.operator()) && pick(segment, wanted).events().isEmpty()
        ? null
        : one(segment, wanted);
  }

  /** How many of a channel's first records were sent in earlier epochs. */
  public long carried(int channel) throws IOException {
    return carried(opening(), channel);
  }

  private static long carried(Frame.Opening opening, int channel) {
    return opening.header().carried().getOrDefault(channel, 0L);
  }

  /** How many records the log has of a channel, with those that it carried and held. */
  public long received(int channel) {
    return log.mark(log.segments()).received().get(channel);
  }

  public int segmentOfEvent(long number) {
    return log.segmentOf(number, Mark::events);
  }

  /** The event that so many came before. */
  public Segment ofEvent(long number) throws IOException {
    return one(segmentOfEvent(number), it -> it.event.number() == number);
  }

  private Segment one(int segment, Predicate<Placed> wanted) throws IOException {
    Segment found = pick(segment, wanted);
    if (found.events().isEmpty()) {
      throw new Malformed("the log of " + task + " lacks an event that its index counts");
    }
    return found;
  }

  /** Some events of one segment. Their outputs are read only when {@link #steps} is called. */
  public final class Segment {
    private final int number;
    private final List<LogEntry> betweenSteps = new ArrayList<>();
    private final List<Picked> picked = new ArrayList<>();

    private Segment(int number, Predicate<Step> worthSplitting, Predicate<Placed> wanted)
        throws IOException {
      this.number = number;
      var walker = new LogWalker(log.entries(number), log.mark(number), betweenSteps::add);
      for (Step step; (step = walker.next()) != null; ) {
        List<Placed> some = worthSplitting.test(step) ? place(step, walker) : List.of();
        picked.add(new Picked(step, some.stream().filter(wanted).toList()));
      }
    }

    private static List<Placed> place(Step step, LogWalker walker) {
      long[] sent = walker.firstPlaces();
      List<Placed> all = new ArrayList<>();
      for (Event event : step.split(_ -> Bytes.EMPTY)) {
        List<Long> places = new ArrayList<>();
        event.outputs().forEach(output -> places.add(sent[output.route()]++));
        all.add(new Placed(event, walker.channel(), walker.arrival() + all.size(), places));
      }
      return all;
    }

    public int number() {
      return number;
    }

    /** The events, without their outputs' bytes. */
    public List<Event> events() {
      return placed().stream().map(Placed::event).toList();
    }

    public List<Placed> placed() {
      return picked.stream().flatMap(it -> it.events.stream()).toList();
    }

    /** The key's state before its first event here, if production noted it. */
    public @Nullable Cell anchor() {
      List<Event> events = events().stream().filter(it -> !tables.contains(it.key())).toList();
      return !events.isEmpty()
              && !betweenSteps.isEmpty()
              && betweenSteps.getLast() instanceof LogEntry.Anchors anchors
          ? SegmentNotes.anchored(
              anchors, events.getFirst().number(), events.getFirst().key().toArray())
          : null;
    }

    /** The segment's steps, with no events but the wanted ones. */
    public List<Step> steps() throws IOException {
      List<Step> steps = new ArrayList<>(List.of(reaching(log.mark(number))));
      Map<Integer, Outputs> outputs = new HashMap<>();
      for (Picked next : picked) {
        List<Event> events = new ArrayList<>();
        for (Placed placed : next.events) {
          events.add(withOutputs(placed, outputs));
        }
        steps.add(
            events.isEmpty() ? next.step.withoutEvents() : dropped.restore(next.step).only(events));
      }
      return steps;
    }

    private Event withOutputs(Placed placed, Map<Integer, Outputs> open) throws IOException {
      Event event = placed.event;
      List<LogEntry.Output> outputs = new ArrayList<>();
      for (long place : placed.places) {
        int route = event.outputs().get(outputs.size()).route();
        Outputs some = open.get(route);
        if (some == null || place >= some.end) {
          some = read(route, place);
          open.put(route, some);
        }
        outputs.add(new LogEntry.Output(route, some.take(place)));
      }
      return new Event(event.number(), event.kind(), event.input(), outputs, event.state());
    }

    /** The outputs on a route that are stored together with the one at {@code place}. */
    private Outputs read(int route, long place) throws IOException {
      if (log.mark(number).sent().size() != routes.size()) {
        throw new Malformed("the index of " + task + "'s log has other routes than the task");
      }
      Mark.Sent from = log.mark(number).sent().get(route);
      Mark.Sent to = log.mark(number + 1).sent().get(route);
      return switch (EdgePlace.of(opening().header(), route, routes.get(route))) {
        case EdgePlace.Staged _ -> {
          byte[] lines = StagedPieces.read(capture.store(), capture.staged(task, route), from, to);
          yield new Outputs(new ItemCursor(Bytes.of(lines), true), from.records(), to.records());
        }
        case EdgePlace.OwnLog own -> {
          var joined = new ByteWriter();
          betweenSteps.forEach(entry -> append(own.recordsIn(entry), joined));
          yield new Outputs(new ItemCursor(Bytes.of(joined), false), from.records(), to.records());
        }
        case EdgePlace.ConsumerLog edge -> received(edge, place);
      };
    }
  }

  /** The records of an edge in the consumer's segment that has the one at {@code place}. */
  private Outputs received(EdgePlace.ConsumerLog edge, long place) throws IOException {
    Plan.Task consumer = edge.consumer();
    IndexedLog other =
        consumers
            .computeIfAbsent(
                consumer.id(), _ -> BackgroundRead.of(() -> new IndexedLog(capture, consumer)))
            .get();
    long carried =
        capture.beginsHolding(consumer.operator())
            ? carried(StepReader.opening(other.header(), capture, consumer), edge.channel())
            : 0;
    int segment = other.segmentOf(carried + place, mark -> mark.received().get(edge.channel()));
    var joined = new ByteWriter();
    LogReader entries = other.entries(segment);
    for (LogEntry entry; (entry = entries.next()) != null; ) {
      append(edge.recordsIn(entry), joined);
    }
    return new Outputs(
        new ItemCursor(Bytes.of(joined), false),
        other.mark(segment).received().get(edge.channel()) - carried,
        other.mark(segment + 1).received().get(edge.channel()) - carried);
  }

  private static void append(Bytes records, ByteWriter to) {
    to.write(records.array(), records.from(), records.length());
  }

  /** Consecutive outputs on one route, which are taken in order. */
  private static final class Outputs {
    private final ItemCursor items;
    private final long end;
    private long next;

    Outputs(ItemCursor items, long first, long end) {
      this.items = items;
      this.next = first;
      this.end = end;
    }

    Bytes take(long place) {
      items.skip(place - next);
      next = place + 1;
      return items.next();
    }
  }
}
