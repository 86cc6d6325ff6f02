package dev.reprise.history.flow;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.ItemCursor;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.StepReader;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * When production got round to its clock timers in one epoch. After a restart, or with a backlog,
 * that is long after they were due. A timer that production has yet to visit must wait for that
 * visit, which has its clock, its random values and its answers.
 */
final class ClockVisits {
  /** Production's own clock timers have fired so long after they were due, unless it was behind. */
  private static final long SLACK_MILLIS = 1000;

  /** One step, and the times of its first and last timer. */
  private record Visit(long event, long clock, long first, long last) {}

  /** When the clock that leaves out stops fell further behind. */
  final List<OutsideReadings.Stop> stops = new ArrayList<>();

  private final List<Visit> visits = new ArrayList<>();

  /** For each visit, the earliest timer of it and of all that follow. */
  private final long[] waiting;

  private int next;

  /** {@code task} is null if production had no such task. */
  ClockVisits(Capture capture, Plan.@Nullable Task task) throws IOException {
    StepReader log = task == null ? null : new StepReader(capture, task);
    for (Frame frame; log != null && (frame = log.next()) != null; ) {
      if (frame instanceof Step step) {
        stops.addAll(OutsideReadings.decode(step.result().readings()).stops());
      }
      if (frame instanceof Step step && step.cause() instanceof LogEntry.DueKeys due) {
        var times = new LongSummaryStatistics();
        for (var keys = new ItemCursor(due.keys(), false); keys.hasNext(); ) {
          times.accept(Event.first(keys.next()).time());
        }
        long clock = OutsideReadings.decode(step.result().readings()).clock();
        visits.add(new Visit(step.firstEvent(), clock, times.getMin(), times.getMax()));
      }
    }
    waiting = new long[visits.size() + 1];
    waiting[visits.size()] = Long.MAX_VALUE;
    for (int i = visits.size() - 1; i >= 0; i--) {
      waiting[i] = Math.min(waiting[i + 1], visits.get(i).first);
    }
  }

  /** The latest time of a timer that production would have fired before one of its events. */
  long firedUpTo(long event, long clock) {
    while (next < visits.size() && visits.get(next).event < event) {
      next++;
    }
    long upTo = Math.min(clock - SLACK_MILLIS, waiting[next] - 1);
    // A backlog may go on into the next epoch.
    Visit latest = next == 0 ? null : visits.get(next - 1);
    return latest != null && latest.clock > clock - SLACK_MILLIS
        ? Math.min(upTo, latest.last - 1)
        : upTo;
  }
}
