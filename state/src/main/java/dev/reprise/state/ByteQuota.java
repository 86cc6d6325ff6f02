package dev.reprise.state;

import java.util.concurrent.Semaphore;

/** So many bytes, which threads take in the order that they ask. */
final class ByteQuota {
  /** Bytes that have been taken. */
  interface Room extends AutoCloseable {
    Room NONE = () -> {};

    @Override
    void close();
  }

  private final int limitKib;
  private final Semaphore freeKib;

  ByteQuota(long limitBytes) {
    limitKib = Math.clamp(limitBytes >> 10, 1, Integer.MAX_VALUE);
    freeKib = new Semaphore(limitKib, true);
  }

  boolean isAwaited() {
    return freeKib.hasQueuedThreads();
  }

  /** Waits for room. Whoever needs more than all of it gets all of it. */
  Room take(long bytes) {
    int kib = (int) Math.min(bytes >> 10, limitKib);
    if (kib == 0) {
      return Room.NONE;
    }
    freeKib.acquireUninterruptibly(kib);
    return () -> freeKib.release(kib);
  }
}
