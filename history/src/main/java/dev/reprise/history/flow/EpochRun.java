package dev.reprise.history.flow;

import dev.reprise.history.lines.ChangedLines;
import dev.reprise.history.lines.LineChanges;
import dev.reprise.history.lines.RecordedCauses;
import dev.reprise.replay.stored.Capture;
import dev.reprise.runtime.exchange.Standing;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What the tasks share while they run one epoch.
 *
 * @param changed takes each route's changed lines
 * @param handled hears of production's events as they are passed, and may throw to stop the task
 * @param standings those that the barrier before it would carry, which are two epochs old
 * @param recordedStandings those that it did carry in production
 * @param ends takes how each task ends it
 */
record EpochRun(
    Capture capture,
    Wiring wiring,
    Traffic traffic,
    LineChanges lineChanges,
    Queue<ChangedLines> changed,
    LongConsumer handled,
    CompletableFuture<Map<String, Standing>> standings,
    Map<String, Standing> recordedStandings,
    Queue<TaskSnapshot> ends) {
  /** Whether a task can be moved on, and so must not begin before the standings are known. */
  static boolean goesByStandings(Plan.Task task) {
    return task.operator().kind() != Plan.Kind.SOURCE
        && !task.operator().ports().stream().allMatch(Plan.Port::sink);
  }

  Map<String, Standing> standingsFor(Plan.Task task) {
    return goesByStandings(task) ? standings.join() : Map.of();
  }

  /** Notes what a task's snapshot would say of its time. */
  void noteEnd(Plan.Task task, long watermark, @Nullable Long last, @Nullable Long idleUpTo) {
    ends.add(
        new TaskSnapshot(
            task.operator().name(),
            task.index(),
            watermark,
            List.of(),
            List.of(),
            List.of(),
            0,
            0,
            false,
            null,
            null,
            last,
            0,
            null,
            idleUpTo,
            null,
            null,
            null,
            null,
            false,
            null));
  }

  /** Either number is {@link Wiring#NONE} if only the other side has the route. */
  ChangedLines lines(Plan.Task task, String output, int recordedRoute, int route) {
    ChangedLines lines =
        lineChanges.open(
            task.operator().name(),
            task.index(),
            output,
            ids(task, recordedRoute),
            ids(task, route) + "c",
            new RecordedCauses(wiring.was, capture.epoch().attempt(), number()));
    changed.add(lines);
    return lines;
  }

  private String ids(Plan.Task task, int route) {
    Epoch epoch = capture.epoch();
    return Layout.outputIds(
        task.operator().name(), task.index(), epoch.attempt(), epoch.number(), route);
  }

  long number() {
    return capture.epoch().number();
  }
}
