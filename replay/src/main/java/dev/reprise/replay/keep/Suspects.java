package dev.reprise.replay.keep;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.replay.EventId;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.trial.Changes;
import dev.reprise.replay.verify.Handled;
import dev.reprise.replay.verify.Pairing;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Notes the events that a fix changes, and picks the one that a test should end with. */
final class Suspects implements Changes.Listener {
  /** What a test can tell a bug from its fix by, best first. */
  enum Evidence {
    /** The outputs of the event that the bundle was fetched for. */
    FOCUS,
    SINK,
    OUTPUT,
    STATE
  }

  /** {@code stop} is for an event that only the fix has. */
  private record Suspect(int part, Excerpt.Place place, Bytes key, Excerpt.@Nullable Stop stop) {}

  private final @Nullable EventId focus;
  private final List<Suspect> all = new ArrayList<>();
  private final Map<Evidence, Integer> first = new EnumMap<>(Evidence.class);

  Suspects(Contents contents) {
    this.focus = contents.output() == null ? null : EventId.of(contents.output());
  }

  @Override
  public void changed(int part, Pairing.Pair pair) {
    Handled event = pair.either();

    if (event.event().kind() != Event.Kind.LINE && !event.hasState()) {
      return; // Every change to a table is kept.
    }
    offer(Evidence.STATE, event);
    if (pair.outputsDiffer(_ -> true)) {
      offer(Evidence.OUTPUT, event);
      if (pair.outputsDiffer(route -> route.consumer() == null)) {
        offer(Evidence.SINK, event);
      }
      if (pair.was() != null && event.id().equals(focus)) {
        first.put(Evidence.FOCUS, all.size());
      }
    }
    var place = new Excerpt.Place(event.log().epoch(), event.event().number());
    Bytes key = Bytes.of(event.event().key().toArray());
    all.add(
        new Suspect(
            part,
            place,
            key,
            pair.was() != null
                ? null
                : new Excerpt.Stop(
                    place,
                    key,
                    event.event().kind() == Event.Kind.TIMER,
                    Event.first(event.event().input()).time())));
  }

  /** Takes the first such change, unless a later one is the first to follow the fetched event. */
  private void offer(Evidence evidence, Handled event) {
    Integer taken = first.get(evidence);
    if (taken == null
        || (focus != null
            && all.get(taken).place.epoch() < focus.epoch()
            && event.log().epoch() >= focus.epoch())) {
      first.put(evidence, all.size());
    }
  }

  /** The kinds that the fix gives, best first. */
  Set<Evidence> evidence() {
    return first.keySet();
  }

  /** By part, the changed events that can have led to the first with such evidence. */
  SortedMap<Integer, Excerpt.Wanted> leadingTo(Evidence evidence, List<Bundle> parts) {
    int end = Objects.requireNonNull(first.get(evidence));
    Suspect target = all.get(end);
    String operator = parts.get(target.part).contents().operator();
    SortedMap<Integer, Excerpt.Wanted> wanted = new TreeMap<>();
    for (Suspect suspect : all.subList(0, end + 1)) {
      boolean upstream = !parts.get(suspect.part).contents().operator().equals(operator);
      if (upstream
          ? suspect.place.epoch() <= target.place.epoch()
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
    return wanted;
  }
}
