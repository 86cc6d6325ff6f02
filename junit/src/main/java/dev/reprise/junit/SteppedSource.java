package dev.reprise.junit;

import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.task.SourceTask;
import dev.reprise.engine.task.Task;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.List;
import java.util.stream.IntStream;

/** Reads a few records at a time, from any partition that has some. */
final class SteppedSource extends SteppedTask {
  private final TestInput input;
  private SourceTask task;

  SteppedSource(Stepper stepper, Plan.Task self, List<TaskSnapshot> snapshots) {
    super(stepper, self);
    this.input = stepper.input(self.operator().name());
    List<Position> fresh =
        IntStream.range(0, input.partitions())
            .filter(partition -> partition % self.operator().parallelism() == self.index())
            .mapToObj(partition -> new Position(partition, 0, 0, Long.MIN_VALUE))
            .toList();
    this.task = open(own(snapshots).map(TaskSnapshot::positions).orElse(fresh));
  }

  private SourceTask open(List<Position> positions) {
    long watermark = positions.isEmpty() ? Long.MAX_VALUE : Long.MIN_VALUE;
    return new SourceTask(stepper.define(), stepper.plan, header(watermark, positions))
        .refusingFutureTimes();
  }

  private List<Position> readable() {
    return task.positions().stream()
        .filter(at -> at.watermark() != Long.MAX_VALUE && input.hasMore(at.partition()))
        .toList();
  }

  @Override
  Task task() {
    return task;
  }

  @Override
  boolean hasCause() {
    return !readable().isEmpty();
  }

  @Override
  void applyCause() {
    List<Position> readable = readable();
    Position from = readable.get(stepper.random.nextInt(readable.size()));
    // One record at a time at first, which gives a short test the most interleavings.
    int most = Math.clamp(from.lines() / 16, 1, 256);
    task.apply(noted(input.read(from, 1 + stepper.random.nextInt(most))));
  }

  @Override
  long watermark() {
    return Math.max(task.emittedWatermark(), input.watermark());
  }

  @Override
  long lastWatermark() {
    return Math.max(task.lastWatermark(), EndOfInput.last(input.watermark()));
  }

  @Override
  TaskSnapshot snapshot() {
    return snapshot(task.positions(), List.of());
  }

  @Override
  void restore() {
    task = open(task.positions());
  }
}
