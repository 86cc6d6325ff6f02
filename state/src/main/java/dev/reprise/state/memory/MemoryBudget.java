package dev.reprise.state.memory;

import dev.reprise.state.offheap.Native;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that a node's state may use. Taking memory never blocks or fails; instead each task
 * asks for its {@link Account#allowance} as it grows, and sheds the excess. The largest shed first.
 */
public final class MemoryBudget implements AutoCloseable {
  /** A task may always keep this much, so that it can make progress. */
  private static final long LEAST_ALLOWANCE = 8L * PagePool.PAGE_BYTES;

  private static final long LEVEL_VALID_NANOS = 2_000_000;

  private final long limit;
  private final PagePool pool = new PagePool();
  private final AtomicLong used = new AtomicLong();
  private final Set<Account> tasks = ConcurrentHashMap.newKeySet();
  private final Account shared = new Account();
  private long level;
  private long levelNanos = System.nanoTime() - LEVEL_VALID_NANOS;

  public MemoryBudget(long limit) {
    this.limit = limit;
  }

  public long limit() {
    return limit;
  }

  public long used() {
    return used.get();
  }

  /** Whether shedding is near, so that changes should be written out ahead of it. */
  public boolean isTight() {
    return used() > limit / 10 * 7;
  }

  /** For upload buffers and cached indexes, which tasks make room for. */
  public Account shared() {
    return shared;
  }

  public Account openAccount() {
    var account = new Account();
    tasks.add(account);
    return account;
  }

  /** Leaves room for the buffers that writing changes out takes. */
  private long target() {
    return limit / 8 * 7;
  }

  /** The size to which the largest tasks must shrink for the total to meet the target. */
  private synchronized long level() {
    long now = System.nanoTime();
    if (now - levelNanos >= LEVEL_VALID_NANOS) {
      long[] sizes = tasks.stream().mapToLong(Account::bytes).sorted().toArray();
      long room = target() - shared.bytes();
      int smaller = 0;
      while (smaller < sizes.length - 1 && sizes[smaller] < room / (sizes.length - smaller)) {
        room -= sizes[smaller++];
      }
      level = room / Math.max(1, sizes.length - smaller);
      levelNanos = now;
    }
    return level;
  }

  @Override
  public void close() {
    pool.close();
  }

  /** One holder's share. */
  public final class Account {
    private final AtomicLong bytes = new AtomicLong();

    private Account() {}

    public long bytes() {
      return bytes.get();
    }

    /** Counts memory that is held elsewhere, or with a negative size stops counting it. */
    public void charge(long size) {
      bytes.addAndGet(size);
      used.addAndGet(size);
    }

    /** The most that this task should hold now. */
    public long allowance() {
      long total = used();
      if (total <= target()) {
        return Long.MAX_VALUE;
      }
      long fair = level();
      // A larger task that is idle sheds only at its next barrier. Until then, busy ones make do.
      long now = Math.max(bytes() - (total - limit), fair / 8);
      return Math.max(LEAST_ALLOWANCE, Math.min(fair, now));
    }

    /** Takes a page, or for a greater size a block of its own. */
    long take(int size) {
      long address = size == PagePool.PAGE_BYTES ? pool.take() : Native.allocate(size);
      charge(size);
      return address;
    }

    void giveBack(long address, int size) {
      charge(-size);
      if (size == PagePool.PAGE_BYTES) {
        pool.giveBack(address);
      } else {
        Native.free(address);
      }
    }

    public void close() {
      tasks.remove(this);
    }
  }
}
