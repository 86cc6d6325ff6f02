package dev.reprise.incident.keep;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.UnrecordedValue;
import dev.reprise.engine.graph.Logic;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.state.KeyedState;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Looks for a test of one target, with the best witnesses that give one. */
record WitnessedSearch(
    Shrinker versions,
    ChainParts whole,
    SuspectEvents suspects,
    Excerpt excerpt,
    SuspectEvents.Target target) {
  /** Null if no choice of witnesses makes a sound test. */
  SubsetSearch.@Nullable Found run() throws IOException, CannotVerify {
    var witnesses = new Witnesses(suspects, target, whole.all());
    Set<List<Demand>> tried = new HashSet<>();
    for (Demand.Likeness best :
        EnumSet.range(Demand.Likeness.SAME_VOICE, Demand.Likeness.IN_ITS_PLACE)) {
      List<Witnesses.Need> needs = witnesses.needs(best);
      List<Demand> demands = needs.stream().map(Witnesses.Need::demand).toList();
      int choices =
          tried.add(demands) ? needs.stream().mapToInt(it -> it.ways().size()).max().orElse(0) : 0;
      for (int choice = 0; choice < choices; choice++) {
        var search = new SubsetSearch(versions, whole, excerpt, suspects, target, demands);
        SortedMap<Integer, Excerpt.Wanted> wanted = wanted(needs, choice);
        List<Excerpt.Piece> pieces = read(wanted);
        SubsetSearch.Found found = search.among(pieces);
        if (found == null && wantSenders(pieces, wanted)) {
          found = search.among(read(wanted));
        }
        if (found != null) {
          return found;
        }
      }
    }
    return null;
  }

  /** The events that lead to the target, with no witness. */
  SubsetSearch.Found ofTheStateAlone() throws IOException, CannotVerify {
    return new SubsetSearch.Found(excerpt.write(read(wanted(List.of(), 0)), null), null);
  }

  /**
   * A voice that the fix removes, and that it uses on no record of the same route in the bundle.
   */
  Optional<Voice> unwitnessed() throws IOException {
    return new Witnesses(suspects, target, whole.all())
        .needs(Demand.Likeness.SAME_ROUTE).stream()
            .filter(it -> it.ways().stream().allMatch(Witnesses.PendingTimer.class::isInstance))
            .map(it -> it.demand().voice())
            .findFirst();
  }

  /** What leads to the target, and for each need the witness with this rank, or else its last. */
  private SortedMap<Integer, Excerpt.Wanted> wanted(List<Witnesses.Need> needs, int rank)
      throws IOException, CannotVerify {
    SortedMap<Integer, Excerpt.Wanted> wanted = new TreeMap<>();
    suspects.want(suspects.leadingTo(target, whole.all()), wanted);
    suspects.movedTo(target).forEach(it -> suspects.want(suspects.upTo(it), wanted));
    for (Witnesses.Need need : needs) {
      switch (need.ways().isEmpty()
          ? new Witnesses.AlreadyThere()
          : need.ways().get(Math.min(rank, need.ways().size() - 1))) {
        case Witnesses.AlreadyThere _ -> {}
        case Witnesses.Later it -> suspects.want(suspects.upTo(it.event()), wanted);
        case Witnesses.Recorded it -> {
          suspects.wantedOf(it.part(), wanted).keys.add(it.key());
          suspects.wantedOf(it.part(), wanted).events.add(it.place());
        }
        case Witnesses.PendingTimer _ -> wantPendingTimer(need.anchor(), wanted);
      }
    }
    return wanted;
  }

  /**
   * A record that the fix adds keeps its place only among those whose senders are there too.
   * Returns whether that wants any more events.
   */
  private boolean wantSenders(List<Excerpt.Piece> pieces, SortedMap<Integer, Excerpt.Wanted> wanted)
      throws IOException {
    Set<List<Object>> records = new HashSet<>();
    pieces.forEach(it -> records.add(List.of(it.epoch(), it.step().inputs())));
    boolean more = false;
    for (int part = target.part() - 1; part >= 0; part--) {
      try (Tape tape = whole.all().get(part).tape()) {
        while (tape.next() instanceof Frame.Opening opening) {
          long epoch = opening.header().epoch();
          List<Plan.Route> routes = opening.plan().routes(opening.task());
          while (tape.next() instanceof Step step) {
            for (Event event : step.split(routes)) {
              if (event.outputs().stream()
                  .anyMatch(it -> records.contains(List.of(epoch, it.records())))) {
                Excerpt.Wanted here = suspects.wantedOf(part, wanted);
                here.keys.add(Bytes.of(event.key().toArray()));
                more |= here.events.add(new Excerpt.Place(epoch, event.number()));
                records.add(List.of(epoch, Bytes.of(event.input().toArray())));
              }
            }
          }
        }
      }
    }
    return more;
  }

  /** Lets time run on, just after an event, until the timer that the fix then has for its key. */
  private void wantPendingTimer(
      SuspectEvents.Suspect anchor, SortedMap<Integer, Excerpt.Wanted> wanted)
      throws IOException, CannotVerify {
    var next = new Excerpt.Place(anchor.place().epoch(), anchor.place().number() + 1);
    List<Excerpt.Piece> before =
        read(wanted.headMap(anchor.part() + 1)).stream()
            .filter(it ->
                it.part() < anchor.part()
                    || new Excerpt.Place(it.epoch(), it.step().firstEvent()).isBefore(next))
            .toList();
    if (before.isEmpty()) {
      return;
    }
    String operator = whole.all().get(anchor.part()).contents().operator();
    try (Bundle bundle = Bundle.open(excerpt.write(before, null))) {
      long wake =
          StateTrail.of(bundle, versions.fixed(), versions.scratch())
              .lastWake(operator, anchor.key());
      if (wake != KeyedState.NO_WAKE && wake <= Logic.MAX_TIME) {
        suspects
            .wantedOf(anchor.part(), wanted)
            .stops
            .add(new Excerpt.Stop(next, anchor.key(), true, wake));
      }
    } catch (UnrecordedValue _) {
      // The fix can't start from these pieces' state, so the search will refuse them too.
    }
  }

  private List<Excerpt.Piece> read(SortedMap<Integer, Excerpt.Wanted> wanted)
      throws IOException, CannotVerify {
    List<Excerpt.Piece> pieces = new ArrayList<>();
    for (var part : wanted.entrySet()) {
      pieces.addAll(
          excerpt.read(
              part.getKey(), whole.all().get(part.getKey()), part.getValue(), versions.buggy()));
    }
    return pieces;
  }
}
