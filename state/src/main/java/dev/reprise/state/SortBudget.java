package dev.reprise.state;

import dev.reprise.state.memory.MemoryBudget;

/**
 * Bounds the heap that a node's flushes sort in, and that they and merges copy large values in, and
 * counts it as state's memory.
 */
final class SortBudget {
  private final MemoryBudget.Account account;
  private final ByteQuota quota;

  SortBudget(long limitBytes, MemoryBudget.Account account) {
    this.account = account;
    quota = new ByteQuota(limitBytes);
  }

  /** Waits for room. A sort that needs more than all of it runs alone. */
  ByteQuota.Room reserve(long bytes) {
    ByteQuota.Room room = quota.take(bytes);
    account.charge(bytes);
    return () -> {
      account.charge(-bytes);
      room.close();
    };
  }
}
