package dev.reprise.runtime;

import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Waits until a deployment's tasks say themselves that they have no work, however slow they are.
 */
public final class Quiescence {
  private Quiescence() {}

  /** Returns once a whole pass over the tasks has changed nothing, or a task has {@code failed}. */
  public static void await(Deployment deployment, BooleanSupplier failed)
      throws InterruptedException {
    List<List<Long>> before;
    do {
      before = progress(deployment);
      for (TaskRunner runner : runners(deployment)) {
        // The first rest may end a step that began before the task's input came.
        long rested = runner.rests.get() + 2;
        while (runner.rests.get() < rested && runner.isPresent() && !failed.getAsBoolean()) {
          runner.wake();
          Thread.sleep(0, 200_000);
        }
      }
    } while (!before.equals(progress(deployment))
        || (deployment instanceof MovingTasks it && !it.isStill() && !failed.getAsBoolean()));
  }

  private static List<TaskRunner> runners(Deployment deployment) {
    return deployment instanceof MovingTasks it
        ? it.runners().toList()
        : ((RunningTasks) deployment).runners();
  }

  private static List<List<Long>> progress(Deployment deployment) {
    return deployment.gauges().stream().map(it -> List.of(it.events(), it.watermark())).toList();
  }
}
