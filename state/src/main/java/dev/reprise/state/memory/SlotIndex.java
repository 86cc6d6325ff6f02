package dev.reprise.state.memory;

import static dev.reprise.state.memory.PagePool.PAGE_BYTES;

import dev.reprise.state.offheap.Native;
import java.lang.foreign.Arena;

/**
 * Finds entries by hash, with linear probing. A slot is the hash's low half, its <em>tag</em>, over
 * an entry's reference; zero is a free slot. The tag alone fixes a slot's home, so resizing and
 * removal never read an entry. The high half would not do: a task's keys share its first bits.
 */
final class SlotIndex {
  private static final int PAGE_SHIFT = 13;
  private static final int PAGE_SLOTS = 1 << PAGE_SHIFT;

  /** Hashes that are spread evenly never come near this. */
  private static final int MOST_PROBES = 512;

  /** A slot with the same tag has its entry read and compared. */
  private static final int PROBES_FOR_AN_ENTRY = 64;

  /** Stands in for the pages of an index that has never held anything. */
  private static final long[] NO_PAGES = {Arena.global().allocate(8, 8).address()};

  private final MemoryBudget.Account account;
  private long[] pages = NO_PAGES;
  private int mask;
  private int shift = 32;
  private int size;

  SlotIndex(MemoryBudget.Account account) {
    this.account = account;
  }

  static int tag(long slot) {
    return (int) (slot >>> 32);
  }

  int size() {
    return size;
  }

  int home(int tag) {
    return (int) ((tag & 0xFFFFFFFFL) >>> shift);
  }

  int next(int position) {
    return (position + 1) & mask;
  }

  long get(int position) {
    return Native.getLong(address(position));
  }

  /** The reference in the first slot with a tag, or {@link CellTable#NONE}. */
  int first(int tag) {
    int at = home(tag);
    long slot = get(at);
    while (tag(slot) != tag && slot != 0) {
      at = next(at);
      slot = get(at);
    }
    return (int) slot;
  }

  /** Brings the hashes' first few slots, which may lie in two lines, into the processor's cache. */
  long touch(long[] hashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += touch((int) hashes[i]);
    }
    return sum;
  }

  long touch(int tag) {
    int home = home(tag);
    long page = pages[home >>> PAGE_SHIFT];
    return Native.getLong(page + offset(home)) + Native.getLong(page + offset((home + 4) & mask));
  }

  private long address(int position) {
    return pages[position >>> PAGE_SHIFT] + offset(position);
  }

  private static long offset(long position) {
    return (position & (PAGE_SLOTS - 1)) << 3;
  }

  private static long slot(int tag, int reference) {
    return (long) tag << 32 | (reference & 0xFFFFFFFFL);
  }

  /** Returns false, and adds nothing, if finding the entry would take long. */
  boolean add(int tag, int reference) {
    if (size >= (mask >>> 3) * 5) {
      resize(Math.max(PAGE_SLOTS, (mask + 1) * 2));
    }
    int at = home(tag);
    int probes = 0;
    for (long slot; (slot = get(at)) != 0; at = next(at)) {
      probes += tag(slot) == tag ? PROBES_FOR_AN_ENTRY : 1;
      if (probes >= MOST_PROBES) {
        return false;
      }
    }
    Native.putLong(address(at), slot(tag, reference));
    size++;
    return true;
  }

  void replace(int tag, int reference, int replacement) {
    Native.putLong(address(find(tag, slot(tag, reference))), slot(tag, replacement));
  }

  void remove(int tag, int reference) {
    int hole = find(tag, slot(tag, reference));
    long slot;
    for (int at = next(hole); (slot = get(at)) != 0; at = next(at)) {
      if (((at - home(tag(slot))) & mask) >= ((at - hole) & mask)) {
        Native.putLong(address(hole), slot);
        hole = at;
      }
    }
    Native.putLong(address(hole), 0);
    size--;
  }

  private int find(int tag, long slot) {
    int at = home(tag);
    while (get(at) != slot) {
      at = next(at);
    }
    return at;
  }

  void shrinkIfSparse() {
    if (pages.length > 1 && size < mask / 6) {
      resize(Math.max(PAGE_SLOTS, Integer.highestOneBit(size) * 4));
    }
  }

  private void resize(int slots) {
    long[] old = pages;
    boolean hadPages = mask != 0;
    pages = new long[slots / PAGE_SLOTS];
    mask = slots - 1;
    shift = Integer.numberOfLeadingZeros(mask);
    for (int i = 0; i < pages.length; i++) {
      pages[i] = account.take(PAGE_BYTES);
      Native.zero(pages[i], PAGE_BYTES);
    }
    for (int i = 0; hadPages && i < old.length; i++) {
      addAll(old[i]);
      account.giveBack(old[i], PAGE_BYTES);
    }
  }

  private void addAll(long page) {
    for (int offset = 0; offset < PAGE_BYTES; offset += 8) {
      long slot = Native.getLong(page + offset);
      if (slot != 0) {
        Native.putLong(address(find(tag(slot), 0)), slot);
      }
    }
  }

  void release() {
    for (int i = 0; mask != 0 && i < pages.length; i++) {
      account.giveBack(pages[i], PAGE_BYTES);
    }
    pages = NO_PAGES;
    mask = 0;
    shift = 32;
    size = 0;
  }
}
