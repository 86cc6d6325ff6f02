package dev.reprise.runtime;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for one worker with three, among which tasks move at every barrier as a seed decides.
 * With {@code -Dmoves=SEED}, every test that plays the leader to a worker runs on one of these.
 */
public final class MovingCluster implements AutoCloseable {
  private final List<Worker> workers = new ArrayList<>();
  private final List<MovingTasks> deployed = new ArrayList<>();
  private final Random random;

  /** The first worker stays the caller's to close. */
  public MovingCluster(Worker first, Store store, Worker.Limits limits, long seed) {
    random = new Random(seed);
    workers.addAll(
        List.of(first, new Worker(store, null, limits), new Worker(store, null, limits)));
  }

  /** The seed that was asked for on the command line, if any. */
  public static @Nullable Long askedFor() {
    return Long.getLong("moves");
  }

  /** {@code code} is asked once for each node's stay in the attempt. */
  public MovingTasks deploy(
      Assignment whole, Supplier<Supplier<PipelineDefinition>> code, Consumer<Report> reports) {
    for (Worker worker : workers) {
      worker.clock = workers.getFirst().clock;
      worker.interrupters = workers.getFirst().interrupters;
      worker.longestWaitForTimersNanos = workers.getFirst().longestWaitForTimersNanos;
    }
    deployed.add(new MovingTasks(workers, whole, code, new Random(random.nextLong()), reports));
    return deployed.getLast();
  }

  @Override
  public void close() {
    deployed.forEach(MovingTasks::close);
    workers.stream().skip(1).forEach(Worker::close);
  }
}
