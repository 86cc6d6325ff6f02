package dev.reprise.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/** How long this process's writes to one server are taking. Any thread may call. */
final class WriteDelay {
  /** A server that is being avoided is tried again after this long. */
  private static final long MEMORY_NANOS = SECONDS.toNanos(10);

  /** A write that is under way until this is closed. */
  interface Write extends AutoCloseable {
    @Override
    void close();
  }

  private final LongSupplier clock;

  /** When each write that is under way began, oldest first. */
  private final Queue<Long> begun = new ArrayDeque<>();

  private long lastNanos;
  private long lastEndedAt;

  WriteDelay(LongSupplier nanos) {
    clock = nanos;
  }

  synchronized Write begin() {
    long start = clock.getAsLong();
    begun.add(start);
    return () -> end(start);
  }

  private synchronized void end(long start) {
    begun.remove(start);
    lastEndedAt = clock.getAsLong();
    lastNanos = lastEndedAt - start;
  }

  /** What the last write took, or what one that is under way has taken, if that is more. */
  synchronized long nanos() {
    long now = clock.getAsLong();
    return Math.max(
        now - lastEndedAt < MEMORY_NANOS ? lastNanos : 0,
        begun.isEmpty() ? 0 : now - begun.element());
  }
}
