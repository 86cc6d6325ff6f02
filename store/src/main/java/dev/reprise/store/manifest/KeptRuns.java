package dev.reprise.store.manifest;

import static java.util.stream.Collectors.groupingBy;

import dev.reprise.store.BackgroundRead;
import dev.reprise.store.Damaged;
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
  /**
   * Each earlier change that a commit needs costs its readers a request, and must save this many.
   */
  private static final int FEWEST_RUNS_A_CHANGE = 8;

  private static final String MISFIT = "a commit keeps runs that the one before it lacks";

  /**
   * The commit without the runs that it shares with {@code before}, if those are many.
   *
   * @param earlierChanges how many its readers would then need too
   */
  static Entry.EpochCommitted omit(
      Entry.EpochCommitted whole, List<TaskSnapshot> before, long earlierChanges) {
    List<KeptRuns> kept = new ArrayList<>();
    List<TaskSnapshot> brief = new ArrayList<>();
    for (int task = 0; task < whole.snapshots().size(); task++) {
      TaskSnapshot own = whole.snapshots().get(task);
      brief.add(own.withRuns(newRuns(task, own.runs(), before.get(task).runs(), kept)));
    }
    return kept.stream().mapToInt(KeptRuns::count).sum() < FEWEST_RUNS_A_CHANGE * earlierChanges
        ? whole
        : new Entry.EpochCommitted(
            whole.attempt(), whole.epoch(), whole.startMillis(), brief, kept, null);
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
   * Runs that are unread stay so.
   */
  static List<TaskSnapshot> restore(
      List<TaskSnapshot> brief, List<KeptRuns> kept, List<TaskSnapshot> before) {
    List<TaskSnapshot> whole = new ArrayList<>(brief);
    for (var own : kept.stream().collect(groupingBy(KeptRuns::task)).entrySet()) {
      int task = own.getKey();
      if (task < 0 || task >= Math.min(brief.size(), before.size())) {
        throw new IllegalStateException(MISFIT);
      }
      List<Run> added = brief.get(task).runs();
      List<Run> earlier = before.get(task).runs();
      whole.set(
          task,
          brief
              .get(task)
              .withRuns(
                  added instanceof UnreadRuns || earlier instanceof UnreadRuns
                      ? splicedLater(added, own.getValue(), earlier)
                      : spliced(added, own.getValue(), earlier)));
    }
    return List.copyOf(whole);
  }

  private static List<Run> spliced(List<Run> added, List<KeptRuns> kept, List<Run> before) {
    List<Run> runs = new ArrayList<>(added);
    try {
      for (KeptRuns it : kept) {
        runs.addAll(
            it.at,
            before.subList(it.from, it.from + it.count).stream()
                .map(run -> run.wakingFrom(it.wakesFrom))
                .toList());
      }
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new IllegalStateException(MISFIT, e);
    }
    return List.copyOf(runs);
  }

  private static List<Run> splicedLater(List<Run> added, List<KeptRuns> kept, List<Run> before) {
    int count = kept.stream().mapToInt(KeptRuns::count).sum();
    return new UnreadRuns(
        RunsOutline.of(added).plus(count, RunsOutline.of(before)),
        () -> {
          // This way all the commits that a task's list goes back through are read at once.
          BackgroundRead<List<Run>> reading =
              added instanceof UnreadRuns ? BackgroundRead.of(() -> UnreadRuns.read(added)) : null;
          List<Run> earlier = UnreadRuns.read(before);
          try {
            return spliced(reading == null ? added : reading.get(), kept, earlier);
          } catch (IllegalStateException e) {
            throw new Damaged("a manifest is damaged: " + MISFIT, e);
          }
        });
  }
}
