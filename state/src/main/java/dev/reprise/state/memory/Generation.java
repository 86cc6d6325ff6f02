package dev.reprise.state.memory;

import dev.reprise.host.Background;
import dev.reprise.state.run.CellCursor;
import dev.reprise.state.run.RadixSort;
import dev.reprise.state.run.RunWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The frozen changes between two flushes, which any one thread may read in a run's order. */
public final class Generation {
  private static final int TOUCH_AHEAD = 32;

  private final List<Page> pages;

  Generation(List<Page> pages) {
    this.pages = pages;
  }

  List<Page> pages() {
    return pages;
  }

  public long bytes() {
    return pages.stream().mapToLong(page -> (long) page.used - page.deadBytes).sum();
  }

  /**
   * The heap that {@link #sorted} takes: two arrays of a word an entry, each a quarter too long,
   * and copies of the largest value as it is written.
   */
  public long sortBytes() {
    return 20 * entries()
        + RunWriter.heapFor(pages.stream().mapToLong(page -> page.size).max().orElse(0));
  }

  private long entries() {
    return pages.stream().mapToLong(page -> page.entries).sum();
  }

  public CellCursor sorted() {
    return new Sorted();
  }

  private final class Sorted extends CellCursor {
    private final long[] bases = pages.stream().mapToLong(page -> page.address).toArray();

    /** The high half of each entry's hash, over its place in {@link #bases}. */
    private long[] order = RadixSort.take(Math.toIntExact(entries()));

    private int count;
    private int next;

    @SuppressWarnings("UnusedVariable") // Keeps loads alive whose purpose is to fill the cache.
    private long touched;

    Sorted() {
      for (int i = 0; i < bases.length; i++) {
        touched += pages.get(i).touch();
        collect(i, pages.get(i).used);
        Background.giveWay();
      }
      order = RadixSort.sort(order, count, 32);
      for (int from = 0, to; from < count; from = to) {
        to = from + 1;
        while (to < count && (order[to] ^ order[from]) >>> 32 == 0) {
          to++;
        }
        if (to - from > 1) {
          sortTies(from, to);
        }
      }
    }

    private void collect(int page, int used) {
      for (int offset = 0; offset < used; ) {
        long entry = bases[page] + offset;
        long layout = MemoryEntry.layout(entry);
        if (!MemoryEntry.has(layout, MemoryEntry.UNWRITTEN)
            && !(MemoryEntry.has(layout, MemoryEntry.FRESH)
                && MemoryEntry.isEmpty(entry, layout))) {
          order[count++] = (MemoryEntry.hash(entry) & -1L << 32) | (long) page << 13 | offset >>> 3;
        }
        offset += MemoryEntry.size(layout);
      }
    }

    private long address(long item) {
      return bases[Page.number((int) item)] + Page.offset((int) item);
    }

    private void sortTies(int from, int to) {
      Comparator<Long> byHash =
          Comparator.comparing(item -> MemoryEntry.hash(address(item)), Long::compareUnsigned);
      Long[] ties = Arrays.stream(order, from, to).boxed().toArray(Long[]::new);
      Arrays.sort(
          ties,
          byHash.thenComparing(item -> MemoryEntry.key(address(item)), Arrays::compareUnsigned));
      for (int i = from; i < to; i++) {
        order[i] = ties[i - from];
      }
    }

    @Override
    public boolean next() {
      if (next == count) {
        RadixSort.give(order);
        order = new long[0];
        return false;
      }
      if (next % TOUCH_AHEAD == 0) {
        touch(Math.min(count, next + TOUCH_AHEAD));
      }
      long entry = address(order[next++]);
      long layout = MemoryEntry.layout(entry);
      hash = MemoryEntry.hash(entry);
      wake = MemoryEntry.wake(entry);
      keyLength = MemoryEntry.keyLength(layout);
      valueLength = MemoryEntry.valueLength(layout);
      int length = length();
      if (length + 32 > bytes.length) {
        bytes = new byte[length + 32 + length / 4];
      }
      MemoryEntry.read(entry, layout, bytes);
      return true;
    }

    private void touch(int to) {
      long sum = 0;
      for (int i = next; i < to; i++) {
        sum += MemoryEntry.touch(address(order[i]));
      }
      touched = sum;
    }
  }
}
