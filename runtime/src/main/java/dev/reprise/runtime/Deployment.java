package dev.reprise.runtime;

import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.List;

/** A node's running share of an attempt. No method blocks. */
public interface Deployment extends AutoCloseable {
  /** Starts the tasks. Every node of the attempt must be ready to take batches by now. */
  void start();

  /** Has the sources here end an epoch. The epoch before it must have committed. */
  void inject(Barrier barrier);

  /** The epochs before this one have committed. */
  void committedBefore(long epoch);

  /**
   * Opens the tasks that came here at the barrier of an epoch, which has committed with these
   * {@link NeededSnapshots}. It may be repeated until {@link Report.TookOver} comes.
   */
  void takeOver(long epoch, List<TaskSnapshot> snapshots);

  /** The logs that have not landed. The result keeps nothing else of this deployment alive. */
  AttemptLogs logs();

  /** How each operator's tasks here are doing. */
  List<OperatorGauge> gauges();

  /** What each task here has done so far. */
  List<TaskWork> work();

  /**
   * Stops the tasks and their uploads. Their memory is freed once they have stopped. The logs of
   * checkpointed epochs go on to the store, and are still reported.
   */
  @Override
  void close();
}
