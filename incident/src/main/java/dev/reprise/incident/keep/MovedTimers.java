package dev.reprise.incident.keep;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;

import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.verify.Pairing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Of one key, finds the fix's timer that takes the place of one that only production had. Timers
 * have no identity but their time, which is what such a fix changes. Events are known by their
 * indexes among the changed ones.
 */
final class MovedTimers {
  private static final Pattern BETWEEN_FIELDS = Pattern.compile("[,{}]");

  /** A timer that only the fix has, and that sends something. */
  record Added(int index, List<List<String>> outputs) {}

  /**
   * A timer that only production had, as the {@code nth} since its key's last record.
   *
   * @param ofAll its place among all such timers of the key
   */
  private record Dropped(int lastRecord, int nth, int ofAll) {}

  private final List<Added> added = new ArrayList<>();
  private final Map<Integer, Dropped> dropped = new HashMap<>();
  private int lastRecord = -1;
  private int droppedSince;
  private int droppedInAll;

  /** Takes the key's next changed event, with what the fix sends for it. */
  void note(int index, Pairing.Pair pair, List<List<String>> outputs) {
    if (pair.either().event().kind() != Event.Kind.TIMER) {
      lastRecord = index;
      droppedSince = 0;
    } else if (pair.is() == null) {
      int sends = pair.either().event().outputs().isEmpty() ? 0 : 1;
      droppedSince += sends;
      droppedInAll += sends;
      dropped.put(index, new Dropped(lastRecord, droppedSince, droppedInAll));
    } else if (pair.was() == null && !outputs.isEmpty()) {
      added.add(new Added(index, outputs));
    }
  }

  private Dropped of(SuspectEvents.Target target) {
    return dropped.getOrDefault(target.index(), new Dropped(target.index(), 1, 1));
  }

  private Stream<Added> sinceTheLastRecord(SuspectEvents.Target target) {
    int since = of(target).lastRecord;
    return added.stream().filter(it -> it.index > since);
  }

  /**
   * If a key has one timer at a time, it is the first since the last record. If it has several, it
   * is the one whose outputs are most like production's. A test needs both where they differ.
   */
  List<Added> inPlaceOf(SuspectEvents.Target target) {
    Optional<Added> first = sinceTheLastRecord(target).findFirst();
    if (first.isEmpty()) {
      return List.of();
    }
    Set<String> fields = fields(target.wrong());
    Optional<Added> likest =
        added.stream()
            .max(
                comparingLong(
                        (Added it) -> fields(it.outputs).stream().filter(fields::contains).count())
                    .thenComparingInt(it -> -Math.abs(it.index - first.get().index)));
    return Stream.of(first, likest).flatMap(Optional::stream).distinct().toList();
  }

  private static Set<String> fields(List<List<String>> outputs) {
    return outputs.stream()
        .flatMap(List::stream)
        .flatMap(BETWEEN_FIELDS::splitAsStream)
        .collect(toSet());
  }

  /** Whether the fix moves the key's timers, and the bundle ends before the target's. */
  boolean isBeyondTheEnd(SuspectEvents.Target target) {
    return !added.isEmpty() && sinceTheLastRecord(target).findAny().isEmpty();
  }

  /** Whether the target's line is among some outputs, as far as the bundle shows. */
  boolean hasLine(SuspectEvents.Target target, List<List<String>> sent) {
    if (isBeyondTheEnd(target)) {
      return sent.containsAll(target.wrong())
          || sent.stream()
              .anyMatch(it -> added.stream().noneMatch(old -> old.outputs.contains(it)));
    }
    return inPlaceOf(target).stream().allMatch(it -> sent.containsAll(it.outputs));
  }

  /** How many timers a test must fire to be sure of the target's, or 0 if the bundle has that. */
  int toRunOnFor(SuspectEvents.Target target) {
    return sinceTheLastRecord(target).findAny().isEmpty() ? of(target).ofAll - added.size() : 0;
  }

  /** Whether it is one of several timers, of which the bundle shows too few to tell its line. */
  boolean isInDoubt(SuspectEvents.Target target, List<List<String>> sent) {
    return of(target).nth > Math.max(1, sinceTheLastRecord(target).count())
        && !sent.containsAll(target.wrong());
  }
}
