package dev.reprise.replay.keep;

import static java.util.stream.Collectors.toSet;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.replay.EventId;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.trial.EventChanges;
import dev.reprise.replay.verify.HandledEvent;
import dev.reprise.replay.verify.Pairing;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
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
   * @param changed the destinations for which those differ
   * @param destinations all that its operator has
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
      Set<String> changed,
      Set<String> destinations) {}

  /**
   * An event that the fix changes.
   *
   * @param stop for an event that only the fix has
   * @param spoils whether the two versions' states of the key differ after it
   * @param sendsTo the destinations of the fix's outputs
   */
  private record Suspect(
      int part,
      Excerpt.Place place,
      Bytes key,
      Excerpt.@Nullable Stop stop,
      boolean spoils,
      Set<String> sendsTo) {}

  private final @Nullable EventId focus;
  private final List<Suspect> all = new ArrayList<>();
  private final Map<Evidence, Target> targets = new EnumMap<>(Evidence.class);
  private final Map<Set<String>, Set<String>> shared = new HashMap<>();

  SuspectEvents(Contents contents) {
    this.focus = contents.output() == null ? null : EventId.of(contents.output());
  }

  @Override
  public void changed(int part, Pairing.Pair pair) {
    HandledEvent event = pair.either();
    if (event.event().kind() != Event.Kind.LINE && !event.hasState()) {
      return; // Every change to a table is kept.
    }
    offer(Evidence.STATE, part, pair);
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
    HandledEvent was = pair.was();
    HandledEvent is = pair.is();
    all.add(
        new Suspect(
            part,
            place,
            key,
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
            shared.computeIfAbsent(sendsTo(is), it -> it)));
  }

  private static Set<String> sendsTo(@Nullable HandledEvent event) {
    return event == null
        ? Set.of()
        : event.event().outputs().stream().map(it -> event.route(it).target()).collect(toSet());
  }

  /** Takes the first such change, unless a later one is the first to follow the fetched event. */
  private void offer(Evidence evidence, int part, Pairing.Pair pair) {
    HandledEvent event = pair.either();
    Target taken = targets.get(evidence);
    if (taken == null
        || (focus != null
            && taken.id.epoch() < focus.epoch()
            && event.log().epoch() >= focus.epoch())) {
      Set<String> destinations =
          Stream.of(pair.was(), pair.is())
              .filter(Objects::nonNull)
              .flatMap(it -> it.writes().routes().stream())
              .map(Plan.Route::target)
              .collect(toSet());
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
              destinations.stream()
                  .filter(to -> pair.outputsDiffer(route -> route.target().equals(to)))
                  .collect(toSet()),
              destinations));
    }
  }

  private static List<List<String>> outputs(@Nullable HandledEvent event) {
    return event == null
        ? List.of()
        : event.event().outputs().stream()
            .map(it -> List.of(event.route(it).target(), event.writes().output(it)))
            .toList();
  }

  /** One for each kind of evidence that the fix gives, best first. */
  Collection<Target> targets() {
    return targets.values();
  }

  /** By part, the changed events that can have led to a target. */
  SortedMap<Integer, Excerpt.Wanted> leadingTo(Target target, List<Bundle> parts) {
    SortedMap<Integer, Excerpt.Wanted> wanted = new TreeMap<>();
    for (Suspect suspect : all.subList(0, target.index + 1)) {
      boolean upstream =
          !parts.get(suspect.part).contents().operator().equals(target.id.operator());
      if (upstream
          ? suspect.place.epoch() <= target.id.epoch()
          : suspect.part == target.part && suspect.key.equals(target.key)) {
        Excerpt.Wanted here = wanted.computeIfAbsent(suspect.part, _ -> new Excerpt.Wanted());
        here.keys.add(suspect.key);
        if (suspect.stop == null) {
          here.events.add(suspect.place);
        } else {
          here.stops.add(suspect.stop);
        }
      }
    }
    for (Suspect suspect : all) {
      Excerpt.Wanted here = wanted.get(suspect.part);
      if (here != null && suspect.spoils && suspect.stop == null) {
        here.spoiling.add(suspect.place);
      }
    }
    return wanted;
  }

  /** An event for which the fix emits something, and so can show that code is not merely silent. */
  record Witness(Excerpt.Place place, Bytes key) {}

  /**
   * Events of the target's part that the fix has send to one of some destinations: the key's last
   * before the target, another key's first, and the key's first after it.
   */
  List<Witness> witnesses(Target target, Bundle part, Set<String> destinations) throws IOException {
    Map<Excerpt.Place, Set<String>> changed = new HashMap<>();
    all.stream()
        .filter(it -> it.part == target.part && it.stop == null)
        .forEach(it -> changed.put(it.place, it.sendsTo));
    Witness before = null;
    Witness other = null;
    Witness after = null;
    try (Tape tape = part.tape()) {
      while (tape.next() instanceof Frame.Opening opening) {
        var task = new Describer(opening.plan(), opening.task());
        while (tape.next() instanceof Step step) {
          for (HandledEvent event : HandledEvent.recorded(opening.header(), task, step, false)) {
            var place = new Excerpt.Place(event.log().epoch(), event.event().number());
            if (Collections.disjoint(changed.getOrDefault(place, sendsTo(event)), destinations)) {
              continue;
            }
            var found = new Witness(place, Bytes.of(event.event().key().toArray()));
            if (!found.key.equals(target.key)) {
              other = other == null ? found : other;
            } else if (place.epoch() == target.id.epoch()
                ? place.number() < target.id.number()
                : place.epoch() < target.id.epoch()) {
              before = found;
            } else {
              after = after == null ? found : after;
            }
          }
        }
      }
    }
    return Stream.of(before, other, after).filter(Objects::nonNull).toList();
  }
}
