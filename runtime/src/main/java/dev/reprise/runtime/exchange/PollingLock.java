package dev.reprise.runtime.exchange;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * A lock for short steps that tasks share with the network's threads. An ordinary lock wakes its
 * waiters in turn, so all wait while the first, a virtual thread, queues for a core behind hundreds
 * of tasks. This one has no queue. Its holder must not block, or take another lock.
 */
final class PollingLock implements AutoCloseable {
  private static final int SPINS = 1_000;
  private static final long PAUSE_NANOS = 50_000;

  private final AtomicBoolean held = new AtomicBoolean();

  /** Takes the lock, which closing releases. */
  PollingLock hold() {
    if (!held.compareAndSet(false, true)) {
      await();
    }
    return this;
  }

  private void await() {
    int tries = 0;
    while (held.get() || !held.compareAndSet(false, true)) {
      if (++tries < SPINS) {
        Thread.onSpinWait();
      } else {
        LockSupport.parkNanos(PAUSE_NANOS);
      }
    }
    if (tries >= SPINS) {
      LockSupport.unpark(Thread.currentThread()); // A pause may have used up the task's wake-up.
    }
  }

  @Override
  public void close() {
    held.set(false);
  }
}
