package dev.reprise.incident.trace;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.EventId;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.verify.HandledEvent;
import dev.reprise.replay.verify.NarratedEvent;
import dev.reprise.replay.verify.Narration;
import dev.reprise.state.Cell;
import dev.reprise.state.collection.TreeJson;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Works out a {@link Lineage} from a chain's events, which are upstream first and then in order.
 */
final class Tracer {
  /** After so many writes, those to lists and maps are left out unless they bear on the event. */
  private static final int NEWEST_WRITES = 8;

  /** The indexes of the events that may have led to another, likeliest first. */
  private record Candidates(Lineage.Link link, List<Integer> indexes) {}

  private final List<Narration> parts;
  private final Contents contents;
  private List<HandledEvent> events;

  /** Whether a part is played again for a state that was too large to keep. */
  private boolean playsAgain = true;

  Tracer(List<Narration> parts, Contents contents) {
    this.parts = parts;
    this.contents = contents;
    this.events = eventsOf(parts);
  }

  private static List<HandledEvent> eventsOf(List<Narration> parts) {
    return parts.stream().flatMap(it -> it.events().stream()).toList();
  }

  Lineage trace(List<String> notes) throws IOException, CannotVerify {
    Contents.Focus focus = Objects.requireNonNull(contents.output());
    EventId id = EventId.of(focus);
    int start = last(events.size(), it -> it.id().equals(id));
    if (start < 0) {
      throw new CannotVerify("the bundle lacks " + id);
    }
    List<Lineage.Cause> causes = causes(start, notes);
    playsAgain = false;
    List<Lineage.Branch> branches = branches(causes, notes);
    List<NarratedEvent> consequences = new ArrayList<>();
    if (EventId.parse(focus.id()) != null) {
      addConsequences(start, consequences);
    }
    if (events.stream().anyMatch(it -> it.after() == null && it.hasState())) {
      notes.add(NarratedEvent.STATES_UNKNOWN);
    }
    notes.addAll(Objects.requireNonNull(contents.chain()).limits());
    return new Lineage(focus.id(), causes, branches, consequences, notes, List.of());
  }

  /** An event, then what caused it, and so on back to a source's line. */
  private List<Lineage.Cause> causes(int start, List<String> notes)
      throws IOException, CannotVerify {
    List<Lineage.Cause> causes = new ArrayList<>(List.of(cause(start, null, List.of())));
    for (int at = start; events.get(at).event().kind() != Event.Kind.LINE; ) {
      boolean timer = events.get(at).event().kind() == Event.Kind.TIMER;
      Candidates found = timer ? setters(at) : senders(at);
      if (found.indexes.isEmpty()) {
        notes.add(
            timer
                ? "The event that set the timer %s is before the chain, or among those whose states are not shown."
                    .formatted(events.get(at).id())
                : "The event that sent the record %s is not in the chain. Trace that id to go on."
                    .formatted(events.get(at).id()));
        break;
      }
      at = found.indexes.getFirst();
      causes.add(cause(at, found.link, found.indexes.subList(1, found.indexes.size())));
    }
    return causes;
  }

  /**
   * Follows the events whose state the causes need, and then those that these need. Where that is
   * not known, it follows the last writers of the state that the first causes had.
   */
  private List<Lineage.Branch> branches(List<Lineage.Cause> first, List<String> notes)
      throws IOException, CannotVerify {
    List<Lineage.Branch> branches = new ArrayList<>();
    Set<String> shown =
        first.stream().map(it -> it.event().id()).collect(toCollection(HashSet::new));
    for (var waiting = new ArrayDeque<>(first); !waiting.isEmpty(); ) {
      Lineage.Cause reader = waiting.remove();
      List<NarratedEvent> needs = reader.needs();
      List<NarratedEvent> writers =
          needs != null
              ? needs
              : first.contains(reader)
                  ? reader.stateFrom().reversed().stream().map(Lineage.Write::event).toList()
                  : List.of();
      for (NarratedEvent writer : writers) {
        if (branches.size() < Lineage.MOST_BRANCHES && shown.add(writer.id())) {
          EventId id = EventId.parse(writer.id());
          List<Lineage.Cause> causes = causes(last(events.size(), it -> it.id().equals(id)), notes);
          causes.forEach(it -> shown.add(it.event().id()));
          branches.add(
              new Lineage.Branch(reader.event().id(), needs != null && wasTried(reader), causes));
          waiting.addAll(causes);
        }
      }
    }
    return branches;
  }

  private boolean wasTried(Lineage.Cause reader) {
    Contents.Depth depth = Objects.requireNonNull(contents.chain()).depth();
    return depth == null
        || depth.untried() == null
        || !depth.untried().contains(reader.event().id());
  }

  /** The search ran some events together, and so has the needs of them all for each. */
  private @Nullable List<NarratedEvent> needs(int at) {
    HandledEvent event = events.get(at);
    Contents.Depth depth = Objects.requireNonNull(contents.chain()).depth();
    List<String> ids = depth == null ? null : depth.needed().get(event.id().toString());
    if (ids == null) {
      return null;
    }
    Set<EventId> needed = ids.stream().map(EventId::parse).collect(toSet());
    return events.subList(0, at).stream()
        .filter(it -> needed.contains(it.id()) && (sameKey(it, event) || !it.hasState()))
        .map(HandledEvent::moment)
        .toList();
  }

  private Lineage.Cause cause(int at, Lineage.@Nullable Link link, List<Integer> others)
      throws IOException, CannotVerify {
    int index = at;
    for (Narration part : parts) {
      if (playsAgain && index >= 0 && index < part.events().size()) {
        part.lookAt(index);
      }
      index -= part.events().size();
    }
    events = eventsOf(parts);
    List<String> older = new ArrayList<>();
    List<NarratedEvent> needs = needs(at);
    return new Lineage.Cause(
        events.get(at).moment(),
        link,
        others.stream().map(it -> events.get(it).id().toString()).toList(),
        writes(at, needs, older),
        older,
        needs,
        needs == null ? buildUp(at) : null);
  }

  /** Null if the key's state had so few changes that the trace names about all of them. */
  private Lineage.@Nullable BuildUp buildUp(int at) {
    long changes = 0;
    int first = at;
    for (int i = at;
        events.get(at).hasState() && (i = lastChange(i, events.get(at))) >= 0;
        changes++) {
      first = i;
    }
    return changes > NEWEST_WRITES
        ? new Lineage.BuildUp(changes, events.get(first).id().toString())
        : null;
  }

  /** A bundle knows a record by its bytes, so equal ones can't be told apart. */
  private Candidates senders(int at) {
    return new Candidates(
        Lineage.Link.SENT_THE_RECORD,
        before(at).filter(it -> sent(events.get(it), events.get(at))).boxed().toList());
  }

  /** Finds the timers in the key's state, and for each the event that put it there. */
  private Candidates setters(int at) {
    HandledEvent timer = events.get(at);
    long time = Event.first(timer.event().input()).time();
    if (!hasStates(timer)) {
      return new Candidates(Lineage.Link.SET_THE_TIMER, List.of());
    }
    Set<TreeJson.Timer> left = timers(timer, timer.after());
    Set<TreeJson.Timer> due = timers(timer, timer.before());
    // A visit to a due key fires all that the clock has passed, and not only the timer that it came
    // for.
    Set<TreeJson.Timer> open =
        due.stream().filter(it -> it.time() == time || !left.contains(it)).collect(toSet());
    if (open.stream().noneMatch(it -> it.time() == time)) {
      return new Candidates(Lineage.Link.WROTE_THE_STATE, writer(at, time).boxed().toList());
    }
    List<Integer> found = new ArrayList<>();
    boolean named = false;
    for (int i = at; !open.isEmpty() && (i = lastChange(i, timer)) >= 0; ) {
      Set<TreeJson.Timer> earlier = timers(events.get(i), events.get(i).before());
      boolean own = open.stream().anyMatch(it -> it.time() == time && !earlier.contains(it));
      if (open.retainAll(earlier)) {
        found.add(own && !named ? 0 : found.size(), i);
        named |= own;
      }
    }
    return new Candidates(Lineage.Link.SET_THE_TIMER, named ? found : List.of());
  }

  /**
   * The records that waited for a time, last first, or else the last before it that changed the
   * key's state.
   */
  private IntStream writer(int at, long time) {
    List<Integer> waited = new ArrayList<>();
    List<Integer> records = new ArrayList<>();
    for (int i = at; (i = lastChange(i, events.get(at))) >= 0; ) {
      Event event = events.get(i).event();
      if (event.kind() == Event.Kind.RECORD && Event.first(event.input()).time() <= time) {
        (Event.first(event.input()).time() == time ? waited : records).add(i);
      }
    }
    return (waited.isEmpty() ? records.stream().limit(1) : waited.stream())
        .mapToInt(Integer::intValue);
  }

  private static Set<TreeJson.Timer> timers(HandledEvent event, @Nullable Cell cell) {
    return event.writes().timers(Objects.requireNonNull(cell));
  }

  private static boolean hasStates(HandledEvent event) {
    return event.before() != null && event.after() != null;
  }

  /**
   * The last event before {@code at} that changed a key's state. It is -1 if there is none, or if
   * one whose states are unknown may have.
   */
  private int lastChange(int at, HandledEvent ofKey) {
    int found =
        last(
            at,
            it ->
                sameKey(it, ofKey) && (!hasStates(it) || !Objects.equals(it.before(), it.after())));
    return found >= 0 && hasStates(events.get(found)) ? found : -1;
  }

  private static IntStream before(int at) {
    return IntStream.iterate(at - 1, it -> it >= 0, it -> it - 1);
  }

  private static boolean sent(HandledEvent sender, HandledEvent receiver) {
    long epochs = receiver.log().epoch() - sender.log().epoch();
    return (epochs == 0 || (epochs > 0 && !receiver.log().carried().isEmpty()))
        && sender.event().outputs().stream()
            .anyMatch(it ->
                it.records().equals(receiver.event().input())
                    && sender.route(it).target().equals(receiver.log().operator()));
  }

  private static boolean sameKey(HandledEvent one, HandledEvent other) {
    return one.log().operator().equals(other.log().operator())
        && one.event().key().equals(other.event().key());
  }

  private int last(int at, Predicate<HandledEvent> wanted) {
    return before(at).filter(it -> wanted.test(events.get(it))).findFirst().orElse(-1);
  }

  /**
   * Goes back through the key's events until each part of its state is accounted for. Of a large
   * list or map it names the newest changes, and those to what the event or its outputs mention. If
   * the events that its outputs need are known, it names their changes to those instead.
   */
  private List<Lineage.Write> writes(
      int at, @Nullable List<NarratedEvent> needs, List<String> older) {
    HandledEvent event = events.get(at);
    if (event.before() == null) {
      return List.of();
    }
    NarratedEvent moment = event.moment();
    String mentions = moment.input() + moment.outputs();
    Map<StateParts.Part, JsonNode> open = StateParts.of(event.plain(event.before()));
    Set<String> needed =
        needs == null ? Set.of() : needs.stream().map(NarratedEvent::id).collect(toSet());
    Predicate<StateParts.Part> beside = it -> it.isOfACollection() && !it.isNamedIn(mentions);
    List<Lineage.Write> writes = new ArrayList<>();
    Cell later = event.before();
    for (int i = at; !open.isEmpty() && (i = lastChange(i, event)) >= 0; ) {
      HandledEvent earlier = events.get(i);
      var before = StateParts.of(earlier.plain(Objects.requireNonNull(earlier.before())));
      boolean matters = needed.isEmpty() || needed.contains(earlier.id().toString());
      List<String> changed = new ArrayList<>();
      if (!later.equals(earlier.after())) {
        // A part that had another value here was written by an event which the chain skips.
        var after = StateParts.of(earlier.plain(Objects.requireNonNull(earlier.after())));
        open.entrySet().removeIf(part -> !part.getValue().equals(after.get(part.getKey())));
      }
      later = Objects.requireNonNull(earlier.before());
      for (var all = open.entrySet().iterator(); all.hasNext(); ) {
        var part = all.next();
        if (!part.getValue().equals(before.get(part.getKey()))) {
          if (matters || !beside.test(part.getKey())) {
            changed.add(part.getKey().change(before, part.getValue()));
          }
          all.remove();
        }
      }
      if (!changed.isEmpty()) {
        writes.add(new Lineage.Write(earlier.moment(), changed));
      }
      if (writes.size() == NEWEST_WRITES && needed.isEmpty()) {
        open.keySet().removeIf(beside);
      }
    }
    if (!needed.isEmpty()) {
      open.keySet().removeIf(beside);
    }
    open.entrySet().stream()
        .filter(it -> !it.getValue().isNull())
        .map(it -> it.getKey().path())
        .distinct()
        .forEach(older::add);
    return writes;
  }

  private void addConsequences(int at, List<NarratedEvent> found) {
    for (int i = at + 1; i < events.size(); i++) {
      if (sent(events.get(at), events.get(i))) {
        found.add(events.get(i).moment());
        addConsequences(i, found);
      }
    }
  }
}
