package dev.reprise.runtime;

import org.jspecify.annotations.Nullable;

/**
 * What one task has done in its attempt.
 *
 * @param events the records and timers that it has handled
 * @param nanos for how long it has had a core
 * @param backlog the records that wait for a source, if all its partitions know
 */
public record TaskWork(int task, long events, long nanos, @Nullable Long backlog) {}
