package dev.reprise.engine.state.run;

import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the partition indexes that runs keep in memory. A hit takes no lock: an index lives in its
 * run's {@link Slot}, and this class only empties slots, by the clock algorithm.
 */
public final class IndexCache {
  private static final int OVERHEAD_BYTES = 48;

  /** The place of one index. */
  static final class Slot {
    volatile byte @Nullable [] index;
    boolean used;
  }

  private final long limit;
  private final LongConsumer charge;
  private final ArrayDeque<Slot> filled = new ArrayDeque<>();
  private long bytes;
  private int dropped;

  /** {@code charge} is told each change in the bytes held. */
  public IndexCache(long limit, LongConsumer charge) {
    this.limit = limit;
    this.charge = charge;
  }

  synchronized void fill(Slot slot, byte[] index) {
    if (slot.index != null) {
      return;
    }
    slot.index = index;
    slot.used = false;
    filled.add(slot);
    count(index.length + OVERHEAD_BYTES);
    while (bytes > limit) {
      Slot oldest = filled.remove();
      if (oldest.used && oldest.index != null) {
        oldest.used = false;
        filled.add(oldest);
      } else {
        empty(oldest);
      }
    }
  }

  synchronized void drop(Slot[] slots) {
    for (Slot slot : slots) {
      empty(slot);
    }
    dropped += slots.length;
    if (dropped > filled.size() / 2) {
      filled.removeIf(slot -> slot.index == null);
      dropped = 0;
    }
  }

  private void empty(Slot slot) {
    byte[] index = slot.index;
    if (index != null) {
      slot.index = null;
      count(-index.length - OVERHEAD_BYTES);
    }
  }

  private void count(long change) {
    bytes += change;
    charge.accept(change);
  }
}
