package dev.reprise.history.flow;

import dev.reprise.history.lines.ChangedLines;
import dev.reprise.history.lines.LineChanges;
import dev.reprise.history.lines.RouteIds;
import dev.reprise.replay.stored.Capture;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Plan;
import java.util.Queue;
import java.util.function.LongConsumer;

/**
 * What the tasks share while they run one epoch.
 *
 * @param changed takes each route's changed lines
 * @param handled hears of production's events as they are passed, and may throw to stop the task
 */
record EpochRun(
    Capture capture,
    Wiring wiring,
    Traffic traffic,
    LineChanges lineChanges,
    Queue<ChangedLines> changed,
    LongConsumer handled) {
  /** Either number is {@link Wiring#NONE} if only the other side has the route. */
  ChangedLines lines(Plan.Task task, String output, int recordedRoute, int route) {
    ChangedLines lines =
        lineChanges.open(
            task.operator().name(),
            task.index(),
            new RouteIds(output, ids(task, recordedRoute), ids(task, route) + "c"));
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
