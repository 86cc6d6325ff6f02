package dev.reprise.state;

import dev.reprise.state.memory.MemoryBudget;
import java.util.concurrent.Semaphore;

/**
 * Bounds the heap that a node's flushes sort in, and that they and merges copy large values in, and
 * counts it as state's memory.
 */
final class SortBudget {
  /** Room that a flush holds. */
  interface Room extends AutoCloseable {
    @Override
    void close();
  }

  private final MemoryBudget.Account account;
  private final int limitKib;
  private final Semaphore freeKib;

  SortBudget(long limitBytes, MemoryBudget.Account account) {
    this.account = account;
    limitKib = Math.clamp(limitBytes >> 10, 1, Integer.MAX_VALUE);
    freeKib = new Semaphore(limitKib, true);
  }

  /** Waits for room. A sort that needs more than all of it runs alone. */
  Room reserve(long bytes) {
    int kib = (int) Math.min(bytes >> 10, limitKib);
    if (kib > 0) {
      freeKib.acquireUninterruptibly(kib);
    }
    account.charge(bytes);
    return () -> {
      account.charge(-bytes);
      freeKib.release(kib);
    };
  }
}
