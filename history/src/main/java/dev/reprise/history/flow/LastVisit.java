package dev.reprise.history.flow;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Step;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a task has just visited, until it has another event or its watermark rises.
 *
 * <p>Before records go ahead of due timers, their own keys are visited once. A trial takes that
 * visit from the log, unknown to its driver. A key may still be due afterwards, since what a timer
 * wrote may have expired already, but it has no function left to call and gets no second visit.
 */
final class LastVisit {
  private final ByteWriter keys = new ByteWriter();
  private long watermark;

  /** Must follow each cause, with the watermark that it left. */
  void note(Step played, long itsWatermark) {
    if (played.events() > 0 || itsWatermark != watermark) {
      keys.clear();
    }
    watermark = itsWatermark;
    if (played.cause() instanceof LogEntry.DueKeys(Bytes visited)) {
      keys.write(visited.array(), visited.from(), visited.length());
    }
  }

  /** The other keys of a cause, or null if it has none. */
  LogEntry.@Nullable DueKeys unvisited(LogEntry.DueKeys due) {
    Set<Bytes> visited = new HashSet<>();
    for (var all = new Records().reset(keys.array(), 0, keys.size()); all.next(); ) {
      if (Event.value(all).length() == 0) { // Otherwise its visit stopped short.
        visited.add(Event.key(all));
      }
    }
    var rest = new ByteWriter();
    Bytes asked = due.keys();
    for (var all = new Records().reset(asked.array(), asked.from(), asked.to()); all.next(); ) {
      if (!visited.contains(Event.key(all))) {
        rest.write(all.array(), all.start(), all.end() - all.start());
      }
    }
    return rest.size() == 0 ? null : new LogEntry.DueKeys(Bytes.of(rest));
  }
}
