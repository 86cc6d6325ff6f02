package dev.reprise.cluster.leader;

import dev.reprise.protocol.Capacity;
import dev.reprise.runtime.TaskWork;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows how many records have reached a pipeline's sources, from the backlogs that they count.
 */
final class InputCounts {
  private static final long RATE_MILLIS = 3_000;
  private static final int MOST_COUNTS = 1_024;

  private record Count(long atMillis, long arrived) {}

  /** Oldest first, from about when the oldest unread record came. */
  private List<Count> counts = new ArrayList<>();

  private long read;

  /** {@code before} is how many records earlier attempts had committed. */
  void observe(long before, List<TaskWork> sources, long now) {
    if (sources.isEmpty() || sources.stream().anyMatch(it -> it.backlog() == null)) {
      if (!counts.isEmpty() && now - counts.getLast().atMillis > 3 * RATE_MILLIS) {
        counts.clear();
      }
      return;
    }
    read = before + sources.stream().mapToLong(TaskWork::events).sum();
    long backlog = sources.stream().mapToLong(it -> Objects.requireNonNull(it.backlog())).sum();
    // A backlog is counted a moment before the events, so an earlier total may be too high.
    counts.replaceAll(it -> new Count(it.atMillis, Math.min(it.arrived, read + backlog)));
    counts.add(new Count(now, read + backlog));
    while (counts.size() > 2
        && counts.getFirst().arrived <= read
        && now - counts.get(1).atMillis >= RATE_MILLIS) {
      counts.removeFirst();
    }
    if (counts.size() > MOST_COUNTS) {
      counts =
          IntStream.rangeClosed(0, MOST_COUNTS / 2)
              .mapToObj(i -> counts.get(2 * i))
              .collect(Collectors.toCollection(ArrayList::new));
    }
  }

  Capacity.@Nullable Waiting waiting() {
    if (counts.isEmpty()) {
      return null;
    }
    Count last = counts.getLast();
    Count oldest = counts.stream().filter(it -> it.arrived > read).findFirst().orElse(last);
    return new Capacity.Waiting(last.arrived - read, last.atMillis - oldest.atMillis);
  }

  /** The records that have lately arrived in a second, if that is known. */
  OptionalDouble perSecond() {
    return counts.reversed().stream()
        .filter(it -> counts.getLast().atMillis - it.atMillis >= RATE_MILLIS)
        .mapToDouble(it ->
            Math.max(0, counts.getLast().arrived - it.arrived)
                * 1e3
                / (counts.getLast().atMillis - it.atMillis))
        .findFirst();
  }
}
