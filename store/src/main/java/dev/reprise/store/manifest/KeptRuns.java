package dev.reprise.store.manifest;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Consecutive runs that a task had in the commit before, and that its own commit therefore leaves
 * out. A terabyte of state has tens of thousands of runs, and an epoch changes few.
 *
 * @param task the index of its snapshot, in both commits
 * @param at where they stand in its whole list
 * @param from where they stood in the list before
 * @param wakesFrom for {@link Run#wakingFrom}
 */
public record KeptRuns(int task, int at, int from, int count, long wakesFrom) {
  /** Reading the snapshots then takes more requests, which is not worth it for fewer. */
  private static final int FEWEST_TO_OMIT = 256;

  /** The commit without the runs that it shares with {@code before}, if those are many. */
  static Entry.EpochCommitted omit(Entry.EpochCommitted whole, List<TaskSnapshot> before) {
    List<KeptRuns> kept = new ArrayList<>();
    List<TaskSnapshot> brief = new ArrayList<>();
    for (int task = 0; task < whole.snapshots().size(); task++) {
      TaskSnapshot own = whole.snapshots().get(task);
      brief.add(own.withRuns(newRuns(task, own.runs(), before.get(task).runs(), kept)));
    }
    return kept.stream().mapToInt(KeptRuns::count).sum() < FEWEST_TO_OMIT
        ? whole
        : new Entry.EpochCommitted(
            whole.attempt(), whole.epoch(), whole.startMillis(), brief, kept);
  }

  private static List<Run> newRuns(
      int task, List<Run> runs, List<Run> before, List<KeptRuns> kept) {
    long wakesFrom = runs.stream().mapToLong(Run::wakesFrom).min().orElse(0);
    Map<Run, Integer> places = new HashMap<>();
    for (int from = 0; from < before.size(); from++) {
      places.put(before.get(from).wakingFrom(wakesFrom), from);
    }
    List<Run> added = new ArrayList<>();
    for (int at = 0; at < runs.size(); ) {
      Integer from = places.get(runs.get(at));
      if (from == null) {
        added.add(runs.get(at++));
        continue;
      }
      int count = 1;
      while (at + count < runs.size()
          && places.getOrDefault(runs.get(at + count), -1) == from + count) {
        count++;
      }
      kept.add(new KeptRuns(task, at, from, count, wakesFrom));
      at += count;
    }
    return added;
  }

  /**
   * Puts back what {@link #omit} left out. It throws IllegalStateException if that does not fit.
   */
  static List<TaskSnapshot> restore(
      List<TaskSnapshot> brief, List<KeptRuns> kept, List<TaskSnapshot> before) {
    List<TaskSnapshot> whole = new ArrayList<>(brief);
    try {
      for (KeptRuns it : kept) {
        List<Run> runs = new ArrayList<>(whole.get(it.task).runs());
        runs.addAll(
            it.at,
            before.get(it.task).runs().subList(it.from, it.from + it.count).stream()
                .map(run -> run.wakingFrom(it.wakesFrom))
                .toList());
        whole.set(it.task, whole.get(it.task).withRuns(List.copyOf(runs)));
      }
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new IllegalStateException("a commit keeps runs that the one before it lacks", e);
    }
    return List.copyOf(whole);
  }
}
