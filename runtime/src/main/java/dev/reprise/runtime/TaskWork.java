package dev.reprise.runtime;

import org.jspecify.annotations.Nullable;

/**
 * What one task has done in its attempt.
 *
 * @param events the records and timers that it has handled
 * @param nanos for how long it has had a core
 * @param backlog the records that wait for a source, if all its partitions know
 * @param busyNanos for how long it has had work, with or without a core. Release 0.6.0 gives 0
 */
public record TaskWork(int task, long events, long nanos, @Nullable Long backlog, long busyNanos) {
  /** One that has never waited for a core. */
  public TaskWork(int task, long events, long nanos, @Nullable Long backlog) {
    this(task, events, nanos, backlog, nanos);
  }
}
