package dev.reprise.incident.keep;

import static java.util.Objects.requireNonNull;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.verify.HandledEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the events for which the fix sends what a {@link Demand} asks. */
record Witnesses(SuspectEvents suspects, SuspectEvents.Target target, List<Bundle> parts) {
  private static final int MOST_WAYS = 6;

  /**
   * A demand, and the ways to meet it, best first. It has none if the bundle can't.
   *
   * @param anchor the changed event that it is made for
   */
  record Need(Demand demand, SuspectEvents.Suspect anchor, List<Witness> ways) {}

  sealed interface Witness {}

  /** The events that lead to the target are enough. */
  record AlreadyThere() implements Witness {}

  /** An event of production's. */
  record Recorded(int part, Excerpt.Place place, Bytes key) implements Witness {}

  /** A later event of the anchor's key that the fix changes or adds, with those between. */
  record Later(SuspectEvents.Suspect event) implements Witness {}

  /** The timer that the fix has set for the anchor's key, which the bundle may end before. */
  record PendingTimer() implements Witness {}

  /**
   * One for each voice that the fix changes at the target, or takes from a record on the way to it.
   * Each is as like as the bundle allows, but no more than {@code best}.
   */
  List<Need> needs(Demand.Likeness best) throws IOException {
    SuspectEvents.Suspect own = suspects.at(target);
    List<Need> needs = new ArrayList<>();
    for (Voice voice : target.voices()) {
      needs.add(need(voice, best, own));
    }
    if (needs.isEmpty()) {
      var any =
          new Demand(
              new Voice(target.id().operator(), "", false, ""),
              Demand.Likeness.SAME_OPERATOR,
              true);
      needs.add(new Need(any, own, ways(any, own)));
    }
    Map<Voice, SuspectEvents.Suspect> upstream = new LinkedHashMap<>();
    for (SuspectEvents.Suspect it : suspects.upstreamOf(target, parts)) {
      it.silenced().stream().filter(this::goesToAPart).forEach(voice -> upstream.put(voice, it));
    }
    for (var lost : upstream.entrySet()) {
      needs.add(need(lost.getKey(), best, lost.getValue()));
    }
    return needs;
  }

  private boolean goesToAPart(Voice voice) {
    return parts.stream().anyMatch(it -> it.contents().operator().equals(voice.to()));
  }

  private Need need(Voice voice, Demand.Likeness best, SuspectEvents.Suspect anchor)
      throws IOException {
    Need need = null;
    for (Demand.Likeness likeness : EnumSet.range(best, Demand.Likeness.IN_ITS_PLACE)) {
      if (need == null || need.ways.isEmpty()) {
        var demand = new Demand(voice, likeness, anchor.part() == target.part());
        need = new Need(demand, anchor, ways(demand, anchor));
      }
    }
    return requireNonNull(need);
  }

  private List<Witness> ways(Demand demand, SuspectEvents.Suspect anchor) throws IOException {
    boolean mustBeNew = demand.likeness() == Demand.Likeness.IN_ITS_PLACE;
    Predicate<SuspectEvents.Suspect> meets =
        it -> (it.sendsNew() || !mustBeNew) && it.voices().stream().anyMatch(demand::accepts);
    List<Witness> ways = new ArrayList<>();
    if (anchor.equals(suspects.at(target)) && suspects.isMovedBeyondTheEnd(target)) {
      ways.add(new PendingTimer());
    }
    if (suspects.leadingTo(target, parts).stream().anyMatch(meets)) {
      ways.add(new AlreadyThere());
    }
    suspects.after(anchor).stream()
        .filter(meets)
        .findFirst()
        .ifPresent(it -> ways.add(new Later(it)));
    if (mustBeNew || demand.voice().byTimer()) {
      ways.add(new PendingTimer());
    }
    for (int part = 0; !mustBeNew && part <= target.part(); part++) {
      if (part == anchor.part()
          || (anchor.part() != target.part()
              && parts.get(part).contents().operator().equals(demand.voice().operator()))) {
        ways.addAll(recorded(demand, anchor, part));
      }
    }
    return ways.stream().distinct().limit(MOST_WAYS).toList();
  }

  /** The anchor's key's last event before it, another key's first, and the key's first after it. */
  private List<Recorded> recorded(Demand demand, SuspectEvents.Suspect anchor, int part)
      throws IOException {
    Map<Excerpt.Place, Set<Voice>> changed = suspects.voicesIn(part);
    Recorded before = null;
    Recorded other = null;
    Recorded after = null;
    try (Tape tape = parts.get(part).tape()) {
      while (tape.next() instanceof Frame.Opening opening) {
        var task = new Describer(opening.plan(), opening.task());
        while (tape.next() instanceof Step step) {
          for (HandledEvent event : HandledEvent.recorded(opening.header(), task, step, false)) {
            var place = new Excerpt.Place(event.log().epoch(), event.event().number());
            boolean own = event.event().key().equals(anchor.key());
            boolean earlier = place.isBefore(anchor.place());
            if ((own ? !earlier && after != null : other != null)
                || Objects.requireNonNullElseGet(changed.get(place), () -> Voice.allOf(event))
                    .stream()
                    .noneMatch(demand::accepts)) {
              continue;
            }
            var found = new Recorded(part, place, Bytes.of(event.event().key().toArray()));
            other = own ? other : found;
            before = own && earlier ? found : before;
            after = own && !earlier ? found : after;
          }
        }
      }
    }
    return Stream.of(before, other, after).filter(Objects::nonNull).toList();
  }
}
