package dev.reprise.state.memory;

import static dev.reprise.state.memory.PagePool.PAGE_BYTES;

import dev.reprise.state.memory.Page.Phase;
import java.lang.foreign.Arena;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** A table's pages. Changed entries and clean ones are appended to separate tails. */
final class EntryLog {
  /** What {@link CellTable#NONE} refers to, so that touching it needs no branch. */
  static final long NOWHERE = MemoryEntry.nobody(Arena.global().allocate(64, 8).address());

  private static final int DEATHS_TOGETHER = 64;

  private final MemoryBudget.Account account;
  private final ArrayDeque<Integer> freeNumbers = new ArrayDeque<>();
  private final SequencedSet<Page> dirty = new LinkedHashSet<>();
  private final SequencedSet<Page> frozen = new LinkedHashSet<>();
  private final SequencedSet<Page> clean = new LinkedHashSet<>();
  private Page[] pages = new Page[4];

  /** Each page's address, plus one if it is dirty: all that a lookup needs, packed tight. */
  private long[] bases = {NOWHERE, 0, 0, 0};

  /** Entries that have died and that their pages don't know of: a reference over a size. */
  private long[] deaths = {};

  /** For each page number, how many pages with that number have been released. */
  private long[] serials = new long[4];

  private long releases;
  private int deathCount;
  private int nextNumber = 1;
  private @Nullable Page dirtyTail;
  private @Nullable Page cleanTail;
  private long dirtyBytes;
  private long bytesEverTaken;

  EntryLog(MemoryBudget.Account account) {
    this.account = account;
  }

  /** An entry's address, plus one if it is dirty. */
  long locate(int reference) {
    return bases[Page.number(reference)] + Page.offset(reference);
  }

  static long addressOf(long place) {
    return place & ~1L;
  }

  static boolean isDirtyAt(long place) {
    return (place & 1) != 0;
  }

  long address(int reference) {
    return addressOf(locate(reference));
  }

  boolean isDirty(int reference) {
    return isDirtyAt(locate(reference));
  }

  /** While this stays the same, a reference that was an entry's still is. */
  long serial(int reference) {
    return serials[Page.number(reference)];
  }

  /** The sum of all serials. */
  long releases() {
    return releases;
  }

  Page page(int reference) {
    return pages[Page.number(reference)];
  }

  /**
   * A page is seldom in the processor's cache, so many are told together, and their misses overlap.
   */
  void noteDeath(int reference, int size) {
    if (deathCount == deaths.length) {
      countDeaths();
      deaths = deaths.length == 0 ? new long[DEATHS_TOGETHER] : deaths;
    }
    deaths[deathCount++] = (long) reference << 32 | size;
  }

  /** Brings each page's {@link Page#deadBytes} up to date. */
  void countDeaths() {
    for (int i = 0; i < deathCount; i++) {
      page((int) (deaths[i] >>> 32)).deadBytes += (int) deaths[i];
    }
    deathCount = 0;
  }

  long dirtyBytes() {
    return dirtyBytes;
  }

  long bytesEverTaken() {
    return bytesEverTaken;
  }

  SequencedSet<Page> dirtyPages() {
    return dirty;
  }

  /** Oldest first. */
  SequencedSet<Page> cleanPages() {
    return clean;
  }

  /** Makes room for an entry, and returns its reference. */
  int append(int size, boolean changed) {
    Page page = changed ? dirtyTail : cleanTail;
    if (page == null || size > page.size - page.used - MemoryEntry.OVERRUN_BYTES) {
      page = addPage(size, changed);
    }
    page.used += size;
    page.entries++;
    return page.reference(page.used - size);
  }

  private Page addPage(int entrySize, boolean changed) {
    int number = freeNumbers.isEmpty() ? nextNumber++ : freeNumbers.pop();
    if (number == pages.length) {
      pages = Arrays.copyOf(pages, number * 2);
      serials = Arrays.copyOf(serials, number * 2);
      bases = Arrays.copyOf(bases, number * 2);
    }
    int size = Math.max(entrySize + MemoryEntry.OVERRUN_BYTES, PAGE_BYTES);
    var page = new Page(number, account.take(size), size, changed ? Phase.DIRTY : Phase.CLEAN);
    pages[number] = page;
    bases[number] = page.address + (changed ? 1 : 0);
    bytesEverTaken += size;
    if (changed) {
      dirty.add(page);
      dirtyBytes += size;
      dirtyTail = size == PAGE_BYTES ? page : dirtyTail;
    } else {
      clean.add(page);
      cleanTail = size == PAGE_BYTES ? page : cleanTail;
    }
    return page;
  }

  boolean isTail(Page page) {
    return page == dirtyTail || page == cleanTail;
  }

  List<Page> freeze() {
    countDeaths();
    var taken = List.copyOf(dirty);
    for (Page page : taken) {
      page.phase = Phase.FROZEN;
      bases[page.number] = page.address;
    }
    frozen.addAll(taken);
    dirty.clear();
    dirtyTail = null;
    dirtyBytes = 0;
    return taken;
  }

  void written(List<Page> generation) {
    for (Page page : generation) {
      page.phase = Phase.CLEAN;
      frozen.remove(page);
      clean.add(page);
    }
  }

  void release(Page page) {
    countDeaths();
    if (dirty.remove(page)) {
      dirtyBytes -= page.size;
    }
    frozen.remove(page);
    clean.remove(page);
    dirtyTail = page == dirtyTail ? null : dirtyTail;
    cleanTail = page == cleanTail ? null : cleanTail;
    page.phase = Phase.RELEASED;
    serials[page.number]++;
    releases++;
    freeNumbers.push(page.number);
    account.giveBack(page.address, page.size);
  }

  List<Page> allPages() {
    var all = new ArrayList<>(clean);
    all.addAll(frozen);
    all.addAll(dirty);
    return all;
  }
}
