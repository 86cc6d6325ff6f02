package dev.reprise.incident.fetch;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.incident.fetch.ChainFetch.Seen;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.stored.Capture;
import dev.reprise.state.Cell;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The way that some of an operator's keys take through a chain's epochs. Keys that share one can
 * share a bundle, which has one task in each epoch and carries their state from each to the next.
 *
 * @param owners the index of their task at each parallelism
 * @param breaks the epochs that follow a gap in which their state changed, and so begin a new
 *     bundle
 */
record KeyCourse(Map<Integer, Integer> owners, NavigableSet<Long> breaks) {
  /** Groups events by the course of their keys. */
  static Map<KeyCourse, Set<Seen>> of(ChainWindow window, String operator, Set<Seen> events)
      throws IOException {
    Map<Integer, Plan> byWidth = new TreeMap<>();
    Map<Long, Set<Bytes>> changed = new TreeMap<>();
    Set<Bytes> keys = events.stream().map(Seen::key).collect(toSet());
    for (long epoch : window.allEpochs(operator)) {
      byWidth.put(window.version(epoch).width(), window.version(epoch).plan());
      Long before = window.allEpochs(operator).lower(epoch);
      if (before != null && before < epoch - 1) {
        changed.put(epoch, changedInGap(window, operator, before, epoch, keys));
      }
    }
    Map<KeyCourse, Set<Seen>> courses = new LinkedHashMap<>();
    for (Seen event : events) {
      var course = new KeyCourse(new TreeMap<>(), new TreeSet<>(changed.keySet()));
      course.breaks.removeIf(it -> !requireNonNull(changed.get(it)).contains(event.key()));
      byWidth.forEach((width, it) ->
          course.owners.put(width, Capture.owner(it, operator, event.key().toArray()).index()));
      course.owners.put(
          window.version(event.epoch()).width(), event.task()); // A table's change goes to all.
      courses.computeIfAbsent(course, _ -> new LinkedHashSet<>()).add(event);
    }
    return courses;
  }

  private static Set<Bytes> changedInGap(
      ChainWindow window, String operator, long before, long after, Set<Bytes> keys)
      throws IOException {
    Capture from = window.capture(before).startingAtItsEnd();
    Capture to = window.capture(after);
    Set<Bytes> changed = new HashSet<>(keys);
    if (from.startingTables(operator).equals(to.startingTables(operator))) {
      Set<Cell> was = cells(from, operator, keys);
      cells(to, operator, keys).stream()
          .filter(was::contains)
          .forEach(it -> changed.remove(Bytes.of(it.key())));
    }
    String gap =
        "%s has a gap from epoch %s to %s, so its events there are unknown."
            .formatted(operator, before + 1, after - 1);
    window.limitAt(
        operator,
        after,
        changed.isEmpty()
            ? gap
                + " They changed the state of no key in the chain. A fix might, so each key starts"
                + " again there from production's state."
            : "%s They changed the state of %s in the chain, such as %s. Such a key starts again from production's state, so what a fix changes before the gap does not reach its later lines."
                .formatted(
                    gap,
                    Plurals.of(changed.size(), "key"),
                    new Describer(to.plan(), window.task(after, operator, 0))
                        .key(changed.iterator().next())));
    return changed;
  }

  private static Set<Cell> cells(Capture capture, String operator, Set<Bytes> keys)
      throws IOException {
    Set<Cell> cells = new HashSet<>();
    for (var own :
        keys.stream()
            .collect(Collectors.groupingBy(it -> capture.owner(operator, it.toArray()), toSet()))
            .entrySet()) {
      cells.addAll(capture.startingCells(own.getKey(), own.getValue()));
    }
    return cells;
  }

  Plan.Task task(Version version, String operator) {
    return version.plan().tasks(operator).get(requireNonNull(owners.get(version.width())));
  }

  /** An operator's epochs, cut at the breaks, in order. */
  List<NavigableSet<Long>> stretches(NavigableSet<Long> epochs) {
    List<NavigableSet<Long>> stretches = new ArrayList<>();
    long from = Long.MIN_VALUE;
    for (long next : breaks) {
      stretches.add(epochs.subSet(from, true, next, false));
      from = next;
    }
    stretches.add(epochs.tailSet(from, true));
    return stretches;
  }
}
