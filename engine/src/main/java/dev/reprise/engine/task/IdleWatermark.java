package dev.reprise.engine.task;

import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.List;
import java.util.Objects;

/**
 * The watermark that a source's task tells its consumers once it is idle: the highest that it has
 * had. The task's own goes only by the partitions that are still there.
 */
public final class IdleWatermark {
  /** All that one knows, for a task that moves. */
  public record Remembered(long departed, boolean speaks, long highest) {}

  /** That of a partition that went in an earlier attempt, if it was ahead of all others. */
  private final long departed;

  /** A task that has had no partition would seem to have input, so it speaks only if none has. */
  private boolean speaks;

  private long highest = Long.MIN_VALUE;

  /** {@code restored} has the snapshots of the task's operator. */
  public IdleWatermark(int taskIndex, List<TaskSnapshot> restored) {
    long last = highestIn(restored);
    List<Position> positions = restored.stream().flatMap(it -> it.positions().stream()).toList();
    departed = positions.stream().anyMatch(it -> it.watermark() >= last) ? Long.MIN_VALUE : last;
    speaks = taskIndex == 0 && positions.isEmpty();
  }

  public IdleWatermark(Remembered other) {
    departed = other.departed;
    speaks = other.speaks;
    highest = other.highest;
  }

  public Remembered remembered() {
    return new Remembered(departed, speaks, highest);
  }

  /** The highest watermark, short of the end, in the snapshots of a source. */
  public static long highestIn(List<TaskSnapshot> snapshots) {
    return snapshots.stream()
        .map(TaskSnapshot::lastWatermark)
        .filter(Objects::nonNull)
        .reduce(Long.MIN_VALUE, Math::max);
  }

  /** Looks at the task, and returns what it would say if it were idle. */
  public long after(SourceTask task) {
    speaks |= task.hasPartitions();
    highest = Math.max(highest, task.lastWatermark());
    return speaks ? Math.max(highest, departed) : highest;
  }
}
