package dev.reprise.state.memory;

import dev.reprise.state.offheap.Native;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A node's off-heap pages. All are one size, so that any task can use what another gives back, and
 * resident memory never exceeds the most that was in use at once.
 */
final class PagePool {
  static final int PAGE_BYTES = 64 * 1024;

  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final long SLAB_BYTES = 64 << 20;

  private final List<Long> slabs = new ArrayList<>();
  private long[] free = new long[64];
  private int freeCount;
  private long next;
  private long slabEnd;
  private long taken;
  private boolean closed;

  synchronized long take() {
    if (freeCount == 0 && next == slabEnd) {
      addSlab();
    }
    taken++;
    if (freeCount > 0) {
      return free[--freeCount];
    }
    next += PAGE_BYTES;
    return next - PAGE_BYTES;
  }

  private void addSlab() {
    long slab = Native.allocate(SLAB_BYTES + HUGE_PAGE_BYTES);
    slabs.add(slab);
    next = (slab + HUGE_PAGE_BYTES - 1) & -HUGE_PAGE_BYTES;
    slabEnd = next + SLAB_BYTES;
    // A replay of one key is done with its first few pages before huge ones would pay.
    long plain = slabs.size() == 1 ? HUGE_PAGE_BYTES : 0;
    Native.adviseHugePages(next + plain, SLAB_BYTES - plain);
  }

  synchronized void giveBack(long page) {
    if (freeCount == free.length) {
      free = Arrays.copyOf(free, freeCount * 2);
    }
    free[freeCount++] = page;
    taken--;
    freeIfUnused();
  }

  /** Frees the memory once the last page is back, since an upload may still be reading some. */
  synchronized void close() {
    closed = true;
    freeIfUnused();
  }

  private void freeIfUnused() {
    if (closed && taken == 0) {
      slabs.forEach(Native::free);
      slabs.clear();
      freeCount = 0;
      next = slabEnd;
    }
  }
}
