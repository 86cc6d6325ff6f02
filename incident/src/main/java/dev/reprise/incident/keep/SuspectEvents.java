package dev.reprise.incident.keep;

import static java.util.stream.Collectors.toSet;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.incident.trial.EventChanges;
import dev.reprise.replay.EventId;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.verify.HandledEvent;
import dev.reprise.replay.verify.Pairing;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Notes the events that a fix changes, and picks the one that a test should end with. */
final class SuspectEvents implements EventChanges.Listener {
  /** What a test can tell a bug from its fix by, best first. */
  enum Evidence {
    /** The outputs of the event that the bundle was fetched for. */
    FOCUS,
    SINK,
    OUTPUT,
    STATE
  }

  /**
   * The event that a test is about.
   *
   * @param index among the changed events
   * @param dropped its kind, if the fix has no such event at all
   * @param wrong production's outputs, each as its destination and its JSON
   * @param right the fix's
   * @param voices those of either side on the routes for which they differ, if the fix still has
   *     those routes
   */
  record Target(
      Evidence evidence,
      int index,
      int part,
      EventId id,
      Bytes key,
      Event.@Nullable Kind dropped,
      List<List<String>> wrong,
      List<List<String>> right,
      Set<Voice> voices) {}

  /**
   * An event that the fix changes.
   *
   * @param stop for an event that only the fix has
   * @param spoils whether the two versions' states of the key differ after it
   * @param voices those of the fix's outputs
   * @param silenced those that production used here, and that the fix's own operator does not
   * @param sendsNew whether the fix sends something that production did not
   */
  record Suspect(
      int part,
      Excerpt.Place place,
      Bytes key,
      boolean changesATable,
      Excerpt.@Nullable Stop stop,
      boolean spoils,
      Set<Voice> voices,
      Set<Voice> silenced,
      boolean sendsNew) {}

  private final @Nullable EventId focus;
  private final List<Suspect> all = new ArrayList<>();
  private final Map<Evidence, Target> targets = new EnumMap<>(Evidence.class);
  private final Map<Set<Voice>, Set<Voice>> shared = new HashMap<>();

  /** By operator, where the fix can send. */
  private final Map<String, Set<String>> routes = new HashMap<>();

  /** By part and key. */
  private final Map<List<Object>, MovedTimers> timers = new HashMap<>();

  SuspectEvents(Contents contents) {
    this.focus = contents.output() == null ? null : EventId.of(contents.output());
  }

  @Override
  public void changed(int part, Pairing.Pair pair) {
    HandledEvent event = pair.either();
    HandledEvent was = pair.was();
    HandledEvent is = pair.is();
    if (is != null) {
      routes.computeIfAbsent(
          event.log().operator(),
          _ -> is.writes().routes().stream().map(Plan.Route::target).collect(toSet()));
    }
    boolean changesATable = event.event().kind() != Event.Kind.LINE && !event.hasState();
    if (!changesATable) {
      offer(Evidence.STATE, part, pair);
    }
    if (pair.outputsDiffer(_ -> true)) {
      offer(Evidence.OUTPUT, part, pair);
      if (pair.outputsDiffer(route -> route.consumer() == null)) {
        offer(Evidence.SINK, part, pair);
      }
      if (pair.was() != null && event.id().equals(focus)) {
        offer(Evidence.FOCUS, part, pair);
      }
    }
    var place = new Excerpt.Place(event.log().epoch(), event.event().number());
    Bytes key = Bytes.of(event.event().key().toArray());
    List<List<String>> sent = outputs(is);
    if (event.hasState()) {
      timers
          .computeIfAbsent(List.of(part, key), _ -> new MovedTimers())
          .note(all.size(), pair, sent);
    }
    Set<Voice> voices = Voice.allOf(is);
    // A record that never came is the doing of an operator upstream.
    Set<Voice> silenced =
        new LinkedHashSet<>(
            is == null && event.event().kind() == Event.Kind.RECORD ? Set.of() : Voice.allOf(was));
    silenced.removeIf(it -> voices.contains(it) || !hasRoute(it));
    // A key that is no longer spread goes straight to its window, and no result is lost.
    silenced.removeIf(it -> event.reads().isAdder(it.operator()) || event.reads().isAdder(it.to()));
    all.add(
        new Suspect(
            part,
            place,
            key,
            changesATable,
            was != null
                ? null
                : new Excerpt.Stop(
                    place,
                    key,
                    event.event().kind() == Event.Kind.TIMER,
                    Event.first(event.event().input()).time()),
            event.hasState()
                && (was == null
                    || is == null
                    || was.event().state().differsFrom(is.event().state())),
            shared.computeIfAbsent(voices, it -> it),
            shared.computeIfAbsent(silenced, it -> it),
            !outputs(was).containsAll(sent)));
  }

  private boolean hasRoute(Voice voice) {
    return routes.getOrDefault(voice.operator(), Set.of(voice.to())).contains(voice.to());
  }

  /** Takes the first such change, unless a later one is the first to follow the fetched event. */
  private void offer(Evidence evidence, int part, Pairing.Pair pair) {
    HandledEvent event = pair.either();
    Target taken = targets.get(evidence);
    if (taken == null
        || (focus != null
            && taken.id.epoch() < focus.epoch()
            && event.log().epoch() >= focus.epoch())) {

      targets.put(
          evidence,
          new Target(
              evidence,
              all.size(),
              part,
              event.id(),
              Bytes.of(event.event().key().toArray()),
              pair.is() == null ? event.event().kind() : null,
              outputs(pair.was()),
              outputs(pair.is()),
              Stream.of(pair.was(), pair.is())
                  .flatMap(it -> Voice.allOf(it).stream())
                  .filter(it ->
                      hasRoute(it) && pair.outputsDiffer(route -> route.target().equals(it.to())))
                  .collect(Collectors.toCollection(LinkedHashSet::new))));
    }
  }

  private static List<List<String>> outputs(@Nullable HandledEvent event) {
    return event == null
        ? List.of()
        : Transcript.outputs(event, null).stream().map(Transcript.Output::content).toList();
  }

  /** One for each kind of evidence that the fix gives, best first. */
  Collection<Target> targets() {
    return targets.values();
  }

  /** Whether the fix leaves any key of a part with another state. */
  boolean spoilsIn(int part) {
    return all.stream().anyMatch(it -> it.part == part && it.spoils);
  }

  /**
   * Whether what the fix does in a test has the target's values in the whole bundle. If it moves
   * the target's timer, those are the values of the timer in its place.
   */
  boolean hasRealValues(Target target, Transcript test) {
    List<List<String>> sent = sentBeside(target, test);
    return timersOf(target)
        .map(it -> it.hasLine(target, sent))
        .orElse(sent.containsAll(target.right));
  }

  /** Whether a test has those values, and they can't be another timer's. */
  boolean surelyHasRealValues(Target target, Transcript test) {
    return hasRealValues(target, test)
        && timersOf(target).filter(it -> it.isInDoubt(target, sentBeside(target, test))).isEmpty();
  }

  /** As {@link MovedTimers#toRunOnFor}, but 0 if the fix still gives the target's line. */
  int timersToRunOnFor(Target target, Transcript test) {
    return sentBeside(target, test).containsAll(target.wrong)
        ? 0
        : timersOf(target).map(it -> it.toRunOnFor(target)).orElse(0);
  }

  private static List<List<String>> sentBeside(Target target, Transcript test) {
    return test.outputsOf(target.id.operator()).map(Transcript.Output::content).toList();
  }

  /** Empty unless the target is a timer that the fix does not have. */
  private Optional<MovedTimers> timersOf(Target target) {
    return Optional.ofNullable(timers.get(List.of(target.part, target.key)))
        .filter(_ -> target.dropped == Event.Kind.TIMER);
  }

  /** The fix's timers that may be in the place of the target's. */
  List<Suspect> movedTo(Target target) {
    return timersOf(target).stream()
        .flatMap(it -> it.inPlaceOf(target).stream())
        .map(it -> all.get(it.index()))
        .toList();
  }

  /** Whether the bundle ends before the timer in its place. */
  boolean isMovedBeyondTheEnd(Target target) {
    return timersOf(target).filter(it -> it.isBeyondTheEnd(target)).isPresent();
  }

  Suspect at(Target target) {
    return all.get(target.index);
  }

  /** The changed events of other operators that can have led to a target. */
  List<Suspect> upstreamOf(Target target, List<Bundle> parts) {
    return all.subList(0, target.index).stream()
        .filter(it -> !parts.get(it.part).contents().operator().equals(target.id.operator()))
        .filter(it -> it.place.epoch() <= target.id.epoch())
        .toList();
  }

  /** All the changed events that can have led to a target, and the target. */
  List<Suspect> leadingTo(Target target, List<Bundle> parts) {
    return Stream.concat(upstreamOf(target, parts).stream(), upTo(at(target)).stream()).toList();
  }

  /** An event, and the earlier ones of its key and of the tables that it may read. */
  List<Suspect> upTo(Suspect last) {
    return all.subList(0, all.indexOf(last) + 1).stream()
        .filter(it -> it.part == last.part && (it.changesATable || it.key.equals(last.key)))
        .toList();
  }

  /** The later changed events of the same key. */
  List<Suspect> after(Suspect first) {
    return all.subList(all.indexOf(first) + 1, all.size()).stream()
        .filter(it -> it.part == first.part && it.key.equals(first.key))
        .toList();
  }

  /** What the fix sends for each of production's events in a part that it changes. */
  Map<Excerpt.Place, Set<Voice>> voicesIn(int part) {
    Map<Excerpt.Place, Set<Voice>> voices = new HashMap<>();
    all.stream()
        .filter(it -> it.part == part && it.stop == null)
        .forEach(it -> voices.put(it.place, it.voices));
    return voices;
  }

  /** Adds changed events to what is wanted of each part. */
  void want(List<Suspect> events, Map<Integer, Excerpt.Wanted> wanted) {
    for (Suspect suspect : events) {
      Excerpt.Wanted here = wantedOf(suspect.part, wanted);
      here.keys.add(suspect.key);
      var _ = suspect.stop == null ? here.events.add(suspect.place) : here.stops.add(suspect.stop);
    }
  }

  Excerpt.Wanted wantedOf(int part, Map<Integer, Excerpt.Wanted> wanted) {
    return wanted.computeIfAbsent(
        part,
        _ -> {
          var fresh = new Excerpt.Wanted();
          all.stream()
              .filter(it -> it.part == part && it.spoils && it.stop == null)
              .forEach(it -> fresh.spoiling.add(it.place));
          return fresh;
        });
  }
}
