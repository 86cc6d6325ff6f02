package dev.reprise.runtime.exchange;

import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.connect.InputOrder;
import dev.reprise.engine.task.IdleWatermark;
import dev.reprise.engine.task.TableWaits;
import dev.reprise.store.manifest.CoordinatorState;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Where a commit left an input, or an operator that loads a broadcast table, on all its tasks.
 *
 * @param ended whether it has given all that it ever will
 * @param loaded if it is a followed input, whether it has given all that it had at the start
 * @param watermark the lowest of its tasks, or once it has ended the highest that any had
 * @param coordinator its coordinator's state, if it has one
 * @param cursors by partition, if it has a coordinator
 */
public record InputProgress(
    boolean ended,
    boolean loaded,
    long watermark,
    @Nullable CoordinatorState coordinator,
    Map<String, Cursor> cursors) {
  /** By name. It has only those that an input may wait for, or that have a coordinator. */
  public static Map<String, InputProgress> of(
      Plan plan, Map<String, String> urls, List<TaskSnapshot> epoch) {
    Set<String> inputs = new TreeSet<>(InputOrder.awaitedAmong(urls));
    inputs.addAll(TableWaits.loaders(plan));
    epoch.stream().filter(it -> it.coordinator() != null).forEach(it -> inputs.add(it.operator()));
    Map<String, InputProgress> all = new TreeMap<>();
    for (String input : inputs) {
      List<TaskSnapshot> tasks = epoch.stream().filter(it -> it.operator().equals(input)).toList();
      CoordinatorState state =
          tasks.stream()
              .map(TaskSnapshot::coordinator)
              .filter(Objects::nonNull)
              .findAny()
              .orElse(null);
      if (!tasks.isEmpty()) {
        long lowest = tasks.stream().mapToLong(TaskSnapshot::watermark).min().orElseThrow();
        boolean ended =
            plan.isSource(input)
                ? lowest == Long.MAX_VALUE
                : tasks.stream().allMatch(TaskSnapshot::drained);
        all.put(
            input,
            new InputProgress(
                ended,
                ended
                    || (state == null
                        ? tasks.stream().noneMatch(TaskSnapshot::loadsTable)
                        : state.loaded()),
                ended ? IdleWatermark.highestIn(tasks) : lowest,
                state,
                state == null ? Map.of() : cursors(tasks)));
      }
    }
    return all;
  }

  /** Whether, by a commit, every input on the way to a table has given what it had at the start. */
  public static boolean tablesAreLoaded(Plan plan, Map<String, InputProgress> commit) {
    return TableWaits.loaders(plan).stream()
        .filter(plan::isSource)
        .allMatch(it -> commit.containsKey(it) && commit.get(it).loaded());
  }

  /** Whether the inputs that wait for it may start. */
  public boolean mayBeFollowed() {
    return ended || (coordinator != null && coordinator.loaded());
  }

  private static Map<String, Cursor> cursors(List<TaskSnapshot> tasks) {
    Map<String, Cursor> cursors = new TreeMap<>();
    for (TaskSnapshot task : tasks) {
      for (Position at : task.positions()) {
        cursors.put(
            Objects.requireNonNull(at.name()),
            new Cursor(at.offset(), Objects.requireNonNullElse(at.note(), "")));
      }
    }
    return cursors;
  }
}
