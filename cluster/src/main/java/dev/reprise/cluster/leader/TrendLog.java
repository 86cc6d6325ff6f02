package dev.reprise.cluster.leader;

import dev.reprise.protocol.Capacity;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Reply;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;

/** A leader's readings of its pipeline over the last hour, for the console's charts. */
final class TrendLog {
  private static final long EVERY_MILLIS = 5_000;
  private static final long KEPT_MILLIS = 3_600_000;

  private final Deque<Reply.Trend.Point> points = new ArrayDeque<>();

  void tick(long wallMillis, Supplier<PipelineStatus> status) {
    if (!points.isEmpty() && wallMillis - points.getLast().atMillis() < EVERY_MILLIS) {
      return;
    }
    PipelineStatus now = status.get();
    Capacity.Waiting waiting = now.capacity() == null ? null : now.capacity().waiting();
    points.add(
        new Reply.Trend.Point(
            wallMillis,
            now.state() == PipelineStatus.State.RUNNING ? now.inputPerSecond() : 0,
            waiting == null ? null : waiting.records(),
            now.freshness() == null ? 0 : now.freshness().ageMillis()));
    while (wallMillis - points.getFirst().atMillis() > KEPT_MILLIS) {
      points.removeFirst();
    }
  }

  Reply reply() {
    return new Reply.Trend(List.copyOf(points));
  }
}
