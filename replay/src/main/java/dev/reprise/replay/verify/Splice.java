package dev.reprise.replay.verify;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.describe.Describer;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts what changed code sends from one part of a chain into the recorded order of a later part.
 *
 * <p>An event's records for one key are paired, in order, with those that it sent in production.
 *
 * <ul>
 *   <li>A paired record takes the place of production's.
 *   <li>A record that is no longer sent leaves its place empty.
 *   <li>An added record comes after those sent before it on its channel, and just before the first
 *       of: the next sent on its channel, a record of a later event time, a watermark that reaches
 *       its time, and the end of the epoch.
 *   <li>An added record that is behind its sender's watermark can't overtake that. It waits for the
 *       first of: the next sent on its channel, a higher watermark, and the end of the epoch.
 *   <li>A record that only the changed code spreads goes straight to its window, if the chain lacks
 *       the key that would add it up.
 * </ul>
 *
 * Watermarks, and records from events outside the chain, stay as production had them.
 */
final class Splice {
  /**
   * A frame to play.
   *
   * @param added whether its record is one that production never sent
   * @param watermark one that the task had reached before it, which no earlier frame shows
   */
  record Fed(Frame frame, boolean added, long watermark) {
    Fed(Frame frame, boolean added) {
      this(frame, added, Long.MIN_VALUE);
    }
  }

  private record Key(String operator, Bytes key) {}

  private record Lane(int part, Bytes key, int channel) {}

  private record Link(int channel, Bytes record) {}

  /**
   * One record between two parts.
   *
   * @param order sorts those of one channel and epoch
   * @param behind the watermark that the sender had sent before it
   * @param byTimer whether a timer that only the changed code has sent it
   */
  record Edit(
      long epoch,
      long order,
      int channel,
      @Nullable Bytes was,
      @Nullable Bytes is,
      long behind,
      boolean byTimer) {
    long time() {
      return Event.first(Objects.requireNonNull(is)).time();
    }

    /** The same, on a channel that a task has from the operator that sent it under some plan. */
    Edit rescaled(Plan sentUnder, Plan.Task receiver) {
      int width = sentUnder.operators().getFirst().parallelism();
      int now = receiver.operator().parallelism();
      return new Edit(
          epoch, order, channel / width * now + channel % width % now, was, is, behind, byTimer);
    }

    boolean isAddedLate() {
      return was == null && time() <= behind;
    }
  }

  private final List<Bundle> parts;

  /** The parts that have a key: one for each stretch between gaps, or all that read a table. */
  private final Map<Key, List<Integer>> partsOf = new HashMap<>();

  /** By operator and index, the parts that have a whole task, and so any key of it. */
  private final Map<List<Object>, Integer> wholeTasks = new HashMap<>();

  private final Map<Integer, NavigableMap<Long, List<Edit>>> edits = new HashMap<>();

  private final Map<Long, Plan> plans = new HashMap<>();

  /** By operator and epoch, the type of its input in the code that is running. */
  private final Map<List<Object>, String> schemas = new HashMap<>();

  /** By table, the type of its rows in the code that is running, if production's was another. */
  private final Map<String, String> rowSchemas = new HashMap<>();

  /** The channel of each route that the epoch's sender has used. */
  private final IdentityHashMap<Describer, IdentityHashMap<Plan.Route, Integer>> channels =
      new IdentityHashMap<>();

  /** By attempt, each operator's tasks and edges, from which channels are numbered. */
  private final Map<Long, List<List<Object>>> wirings = new HashMap<>();

  private final ChainParts chain;

  /** The parts that are sent other records than in production. */
  private final BitSet edited = new BitSet();

  final Strays strays;
  final Retiming retiming;
  final ChangeReach reach;

  Splice(ChainParts chain) throws IOException {
    this.chain = chain;
    this.parts = chain.all();
    this.strays = new Strays(chain);
    this.retiming = new Retiming(chain);
    this.reach = new ChangeReach(chain);
    for (int i = 0; i < parts.size(); i++) {
      int part = i;
      Contents contents = parts.get(part).contents();
      if (contents.wholeTask()) {
        wholeTasks.put(List.of(contents.operator(), contents.task()), part);
      } else {
        parts
            .get(part)
            .forEachCell(cell ->
                partsOf
                    .computeIfAbsent(
                        new Key(contents.operator(), Bytes.of(cell.key())), _ -> new ArrayList<>(1))
                    .add(part));
      }
    }
  }

  /**
   * Notes what one part's epoch sent in production and on replay.
   *
   * @param watermarks the part's own, before each event that was played
   */
  void sent(
      List<HandledEvent> recorded,
      List<HandledEvent> played,
      IdentityHashMap<HandledEvent, Long> watermarks) {
    channels.clear();
    List<Pairing.Pair> pairs = Pairing.of(recorded, played);
    reach.note(pairs);
    for (Pairing.Pair pair : pairs) {
      // A test that was kept under the old rules approved the order that they gave.
      note(
          pair,
          pair.either().log().hasOldRules()
              ? Long.MIN_VALUE
              : watermarks.getOrDefault(pair.is(), Long.MIN_VALUE));
    }
  }

  private void note(Pairing.Pair pair, long behind) {
    HandledEvent was = pair.was();
    HandledEvent is = pair.is();
    long epoch = pair.either().log().epoch();
    long order = pair.order();
    boolean byTimer =
        was == null
            && pair.either().event().kind() == Event.Kind.TIMER
            && !pair.either().log().hasOldRules();
    Map<Lane, Queue<Bytes>> old = new LinkedHashMap<>();
    if (was != null) {
      forEachSent(
          was,
          was,
          (lane, record) -> old.computeIfAbsent(lane, _ -> new ArrayDeque<>(1)).add(record));
    }
    if (was != null && is != null) {
      retiming.compare(was, is);
    }
    if (is != null) {
      strays.compare(was, is);
      is.writes()
          .consumers()
          .forEach(it -> schemas.put(List.of(it.name(), epoch), it.inputSchema()));
      Plan.Operator sender = is.writes().operator();
      if (sender.kind() == Plan.Kind.BROADCAST
          && !Objects.equals(sender.stateSchema(), is.reads().operator().stateSchema())) {
        rowSchemas.put(sender.name(), Objects.requireNonNull(sender.stateSchema()));
      }
      forEachSent(
          is,
          was,
          (lane, record) -> {
            Queue<Bytes> left = old.get(lane);
            add(
                lane,
                new Edit(
                    epoch,
                    order,
                    lane.channel,
                    left == null ? null : left.poll(),
                    record,
                    behind,
                    byTimer));
          });
    }
    old.forEach((lane, left) ->
        left.forEach(
            it -> add(lane, new Edit(epoch, order, lane.channel, it, null, behind, false))));
  }

  private void forEachSent(
      HandledEvent event, @Nullable HandledEvent recorded, BiConsumer<Lane, Bytes> action) {
    for (LogEntry.Output output : event.event().outputs()) {
      Plan.Route route = event.route(output);
      if (route.consumer() == null
          || send(event, route, output.records(), action)
          || isSentTo(route.target(), output.records(), recorded)) {
        continue;
      }
      if (!event.writes().isAdder(route.target())) {
        strays.note(event, route.target());
        continue;
      }
      var plain = Unspread.of(event.writes(), route.consumer().operator(), output.records());
      if (!send(event, plain.route(), plain.record(), action)) {
        strays.note(event, plain.route().target());
      }
    }
  }

  /** Whether production sent an operator this record's key. Its total is then in the chain. */
  private static boolean isSentTo(String operator, Bytes record, @Nullable HandledEvent recorded) {
    Bytes key = Event.key(Event.first(record));
    return recorded != null
        && recorded.event().outputs().stream()
            .anyMatch(it ->
                recorded.route(it).target().equals(operator)
                    && Event.key(Event.first(it.records())).equals(key));
  }

  /** Returns whether any part takes the record. */
  private boolean send(
      HandledEvent sender, Plan.Route route, Bytes record, BiConsumer<Lane, Bytes> action) {
    if (route.consumer() == null) {
      return false;
    }
    Bytes key = Event.key(Event.first(record));
    List<Integer> takers = receivers(sender, route.consumer(), key);
    takers.forEach(part -> action.accept(new Lane(part, key, channel(sender, route)), record));
    return !takers.isEmpty();
  }

  /**
   * A route's channel as production numbered them, since the receiver has production's plan. One
   * that only the code has comes after all of those.
   */
  private int channel(HandledEvent sender, Plan.Route route) {
    return channels
        .computeIfAbsent(sender.writes(), _ -> new IdentityHashMap<>())
        .computeIfAbsent(
            route,
            _ -> {
              Plan production = sender.reads().plan();
              int nth = alike(sender.writes().routes(), route).indexOf(route);
              List<Plan.Route> recorded = alike(sender.reads().routes(), route);
              return nth < recorded.size()
                  ? recorded.get(nth).channel()
                  : production.channels(Objects.requireNonNull(route.consumer())).size()
                      + route.channel();
            });
  }

  /** The routes that lead to the same task as this one. */
  private static List<Plan.Route> alike(List<Plan.Route> routes, Plan.Route route) {
    int index = Objects.requireNonNull(route.consumer()).index();
    return routes.stream()
        .filter(it -> it.target().equals(route.target()))
        .filter(it -> it.consumer() != null && it.consumer().index() == index)
        .toList();
  }

  private List<Integer> receivers(HandledEvent sender, Plan.Task consumer, Bytes key) {
    String operator = consumer.operator().name();
    Integer whole = wholeTasks.get(List.of(operator, consumer.index()));
    List<Integer> holders = partsOf.getOrDefault(new Key(operator, key), List.of());
    if (holders.isEmpty()) {
      return whole == null ? List.of() : List.of(whole);
    } else if (sender.writes().operator().kind() == Plan.Kind.BROADCAST) {
      return consumer.index() == 0 ? holders : List.of(); // Every task gets the same changes.
    }
    return holders.reversed().stream()
        .filter(it -> parts.get(it).contents().firstEpoch() <= sender.log().epoch())
        .limit(1)
        .toList();
  }

  private void add(Lane lane, Edit edit) {
    int part = lane.part;
    if (!Objects.equals(edit.was, edit.is)) {
      edited.set(part);
    }
    if (edit.epoch >= parts.get(part).contents().firstEpoch()) {
      edits
          .computeIfAbsent(part, _ -> new TreeMap<>())
          .computeIfAbsent(edit.epoch, _ -> new ArrayList<>())
          .add(edit);
    }
  }

  /** One epoch of a part, an event a step, as the code upstream would have fed it. */
  List<Fed> feed(int part, List<Frame> frames) throws CannotVerify {
    if (!(frames.getFirst() instanceof Frame.Opening opening
        && frames.getLast() instanceof Frame.Closing)) {
      throw new CannotVerify("the bundle's frames are out of order");
    }
    List<List<Object>> own = opening.plan().operators().stream().map(Splice::wiring).toList();
    if (!own.equals(wirings.computeIfAbsent(opening.header().attempt(), _ -> own))) {
      throw new CannotVerify(
          "the chain's parts disagree on how the pipeline's tasks are connected");
    }
    String operator = opening.header().operator();
    if (edited.get(part) && chain.hasHeldRecords(operator)) {
      throw new CannotVerify(Contents.Chain.heldRecords(operator));
    }
    List<Plan.Route> routes = opening.plan().routes(opening.task());
    List<Edit> due = takeDue(part, opening);
    boolean slicedSource =
        opening.task().operator().kind() == Plan.Kind.SOURCE
            && !parts.get(part).contents().wholeTask();
    List<Step> steps =
        singly(frames, routes, slicedSource, due.stream().anyMatch(it -> it.was == null));
    @Nullable Edit[] replacing = match(steps, due);
    Map<Integer, List<Edit>> added = place(steps, due, replacing);
    long sentIn = due.isEmpty() ? opening.header().epoch() : due.getLast().epoch;
    var input =
        new Retyped(opening, schemas.get(List.of(opening.header().operator(), sentIn)), rowSchemas);

    List<Fed> fed = new ArrayList<>(List.of(new Fed(input.opening(), false)));
    long next = 0;
    for (int i = 0; i <= steps.size(); i++) {
      next = i < steps.size() ? steps.get(i).firstEvent() : next;
      for (Edit edit : added.getOrDefault(i, List.of())) {
        if (edit.isAddedLate() && i < steps.size() && steps.get(i).inputWatermark() > edit.behind) {
          // A slice has only the last of several rises, and the sender's own came on the way.
          long emitted = Math.min(edit.behind, steps.get(i).result().watermark());
          fed.add(new Fed(Step.watermarks(next, edit.behind, emitted), false));
        }
        fed.add(new Fed(Step.ofRecord(next, edit.channel, Objects.requireNonNull(edit.is)), true));
      }
      if (i < steps.size()) {
        Step step = steps.get(i);
        Edit edit = replacing[i];
        Bytes record =
            edit != null ? edit.is : isRecord(step) ? input.convert(step.inputs()) : step.inputs();
        fed.add(
            new Fed(
                record == null
                    ? step.withoutEvents()
                    : isRecord(step) ? step.reading(record, routes) : step,
                false,
                slicedSource ? step.result().watermark() : Long.MIN_VALUE));
        next = step.number(step.events());
      }
    }
    fed.add(new Fed(frames.getLast(), false));
    return fed;
  }

  /**
   * A step for each event. A slice of a source has with each step the watermark from before it.
   *
   * @param watermarksApart whether a record may have to come between an event and its watermark
   */
  private static List<Step> singly(
      List<Frame> frames, List<Plan.Route> routes, boolean slicedSource, boolean watermarksApart) {
    List<Step> steps = new ArrayList<>();
    for (Frame frame : frames) {
      if (frame instanceof Step step) {
        for (Step one : step.singly(routes)) {
          if (slicedSource) {
            steps.add(one.ending(Long.MIN_VALUE, step.result().watermark()));
          } else if (watermarksApart && isRecord(one)) {
            steps.add(one.ending(Long.MIN_VALUE, Long.MIN_VALUE));
            steps.add(one.withoutEvents());
          } else {
            steps.add(one);
          }
        }
      }
    }
    return steps;
  }

  private static List<Object> wiring(Plan.Operator operator) {
    List<String> consumers =
        operator.ports().stream().filter(it -> !it.sink()).map(Plan.Port::target).toList();
    return List.of(operator.name(), operator.parallelism(), consumers);
  }

  /** This epoch's edits in order, after the records added in earlier epochs that the part skips. */
  private List<Edit> takeDue(int part, Frame.Opening opening) {
    long epoch = opening.header().epoch();
    plans.put(epoch, opening.plan());
    var due = edits.computeIfAbsent(part, _ -> new TreeMap<>()).headMap(epoch, true);
    List<Edit> taken =
        due.values().stream()
            .flatMap(List::stream)
            .filter(it -> it.epoch == epoch || it.was == null)
            .sorted(Comparator.comparingLong(Edit::epoch).thenComparingLong(Edit::order))
            .map(it -> it.rescaled(plans.getOrDefault(it.epoch, opening.plan()), opening.task()))
            .toList();
    due.clear();
    return taken;
  }

  /** The edit of each step whose record came from the chain. Equal records go in order. */
  private static @Nullable Edit[] match(List<Step> steps, List<Edit> due) {
    Map<Link, Queue<Edit>> links = new HashMap<>();
    for (Edit edit : due) {
      if (edit.was != null) {
        links.computeIfAbsent(new Link(edit.channel, edit.was), _ -> new ArrayDeque<>(1)).add(edit);
      }
    }
    @Nullable Edit[] replacing = new Edit[steps.size()];
    for (int i = 0; i < steps.size(); i++) {
      if (steps.get(i).cause() instanceof LogEntry.Input input) {
        Queue<Edit> same = links.get(new Link(input.channel(), input.records()));
        replacing[i] = same == null ? null : same.poll();
      }
    }
    return replacing;
  }

  /** An added record, and the first and last step that it may come before on its channel. */
  private record Waiting(Edit edit, long time, int earliest, int latest) {
    boolean mustEnter(List<Step> steps, int at) {
      if (latest <= at) {
        return true;
      }
      Step step = steps.get(at);
      return edit.isAddedLate()
          ? step.inputWatermark() > edit.behind
          : step.inputWatermark() >= time
              || (isRecord(step) && Event.first(step.inputs()).time() > time);
    }
  }

  /** The added records, by the index of the step that they come before. */
  static Map<Integer, List<Edit>> place(
      List<Step> steps, List<Edit> due, @Nullable Edit[] replacing) {
    Collection<Queue<Waiting>> channels = waiting(steps, due, replacing);
    Map<Integer, List<Edit>> added = new HashMap<>();
    for (int at = 0; at <= steps.size() && !channels.isEmpty(); ) {
      int next = at;
      List<Queue<Waiting>> ready =
          channels.stream()
              .filter(it -> it.element().earliest <= next)
              .filter(it -> !it.element().edit.isAddedLate() || it.element().mustEnter(steps, next))
              .toList();
      if (ready.stream().anyMatch(it -> it.element().mustEnter(steps, next))) {
        // One must enter here, and so must any of another channel that is earlier than it.
        Queue<Waiting> first =
            Collections.min(ready, Comparator.comparingLong(it -> it.element().time));
        added.computeIfAbsent(at, _ -> new ArrayList<>()).add(first.remove().edit);
        channels.removeIf(Queue::isEmpty);
      } else {
        at++;
      }
    }
    return added;
  }

  /** Each channel's added records, in order. */
  private static Collection<Queue<Waiting>> waiting(
      List<Step> steps, List<Edit> due, @Nullable Edit[] replacing) {
    var places = new IdentityHashMap<@Nullable Edit, Integer>();
    var rises = new TreeMap<Long, Integer>(Map.of(Long.MIN_VALUE, 0));
    for (int i = 0; i < replacing.length; i++) {
      places.put(replacing[i], i);
      if (steps.get(i).inputWatermark() > rises.lastKey()) {
        rises.put(steps.get(i).inputWatermark(), i);
      }
    }
    Map<Integer, Integer> limit = new HashMap<>();
    int[] earliest = new int[due.size()];
    for (int i = 0; i < due.size(); i++) {
      earliest[i] =
          limit.merge(due.get(i).channel, places.getOrDefault(due.get(i), -1) + 1, Math::max);
    }
    limit.clear();
    List<Waiting> all = new ArrayList<>();
    for (int i = due.size() - 1; i >= 0; i--) {
      Edit edit = due.get(i);
      var rise = edit.was == null && !edit.isAddedLate() ? rises.ceilingEntry(edit.time()) : null;
      boolean inTime = rise != null && rise.getValue() >= earliest[i];
      int last =
          places.getOrDefault(edit, rise != null && inTime ? rise.getValue() : replacing.length);
      int latest = limit.merge(edit.channel, last, Math::min);
      if (edit.byTimer && rise != null && !inTime) {
        // A slice fires such a timer only before the key's next event, long after it was due.
        all.add(new Waiting(edit, edit.time(), rise.getValue(), rise.getValue()));
      } else if (edit.was == null) {
        all.add(new Waiting(edit, edit.time(), earliest[i], latest));
      }
    }
    Map<Integer, Queue<Waiting>> channels = new TreeMap<>();
    all.reversed().stream()
        .sorted(Comparator.comparingInt(Waiting::latest))
        .forEach(it -> channels.computeIfAbsent(it.edit.channel, _ -> new ArrayDeque<>()).add(it));
    return channels.values();
  }

  private static boolean isRecord(Step step) {
    return step.events() > 0 && step.kind() == Event.Kind.RECORD;
  }
}
