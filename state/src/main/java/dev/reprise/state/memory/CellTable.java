package dev.reprise.state.memory;

import static dev.reprise.state.run.Timer.NO_WAKE;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.state.memory.Page.Phase;
import dev.reprise.state.offheap.Native;
import dev.reprise.state.run.HashRange;
import dev.reprise.state.run.StoredCell;
import java.lang.foreign.Arena;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.IntConsumer;

/**
 * The cells of one task that are in memory: a hash index over a log of entries. The first change to
 * a key after a {@link #freeze} copies its entry to the log's tail, and later ones are made in
 * place. So the changes of an epoch are a list of pages, which a barrier hands over without reading
 * them, and the oldest pages hold the keys that changed least recently.
 *
 * <p>Entries are named by references, which last until the next call that changes the table.
 */
public final class CellTable {
  /** The reference of no entry. */
  public static final int NONE = 0;

  /** References reach 32 GB of pages. */
  public static final long MAX_BYTES = 28L << 30;

  /** An entry that is created with more room than this has a value, which must be written. */
  public static final int MOST_ROOM = MemoryEntry.MAX_SPARE / 2;

  /** So few entries are soon back in the processor's cache, though other tasks ran in between. */
  private static final int CACHED_ENTRIES = 128;

  /** The place of a key that may be in the overflow. It matches no key, and denies none. */
  private static final long UNKNOWN = MemoryEntry.nobody(Arena.global().allocate(64, 8).address());

  private final MemoryBudget.Account account;
  private final SlotIndex index;
  private final Overflow overflow = new Overflow();
  private final EntryLog log;
  private final PartPlaces partPlaces;
  private final ArrayDeque<Page> sparse = new ArrayDeque<>();
  private byte[] scratch = new byte[64];
  private final Prefetched prefetched = new Prefetched(this::placeOf);
  private long[] touchedPlaces = new long[0];
  private long nextSurvey;

  /** Whether two keys may share a hash. A key is always looked for before it is added. */
  private boolean collided;

  @SuppressWarnings("UnusedVariable") // Keeps loads alive whose purpose is to fill the cache.
  private long touched;

  public CellTable(MemoryBudget.Account account) {
    this.account = account;
    index = new SlotIndex(account);
    log = new EntryLog(account);
    partPlaces = new PartPlaces(log);
  }

  public int entries() {
    return index.size() + overflow.size();
  }

  public long dirtyBytes() {
    return log.dirtyBytes();
  }

  /** Rises as the table takes pages, whether or not it has given others back. */
  public long bytesEverTaken() {
    return log.bytesEverTaken();
  }

  public Prefetched prefetched() {
    return prefetched;
  }

  /**
   * As {@link #touch}, and notes where the entries are.
   *
   * @param complete whether the table holds every cell, as it then does until it evicts one
   */
  public void prefetch(long[] hashes, int count, boolean complete) {
    prefetched.complete = complete;
    prefetched.places = locate(hashes, count, prefetched.places);
  }

  /** Brings the entries of these hashes into the processor's cache. */
  public void touch(long[] hashes, int count) {
    if (index.size() >= CACHED_ENTRIES) {
      touchedPlaces = locate(hashes, count, touchedPlaces);
    }
  }

  /** No load in a loop that touches depends on another, so their misses overlap. */
  private long[] locate(long[] hashes, int count, long[] spare) {
    long[] places = spare.length < count ? new long[count] : spare;
    partPlaces.touch(hashes, count);
    boolean large = index.size() >= CACHED_ENTRIES;
    long sum = large ? index.touch(hashes, count) : 0;
    for (int i = 0; i < count; i++) {
      places[i] = placeOf(hashes[i]);
    }
    for (int i = 0; large && i < count; i++) {
      sum += MemoryEntry.touch(EntryLog.addressOf(places[i]));
    }
    for (int i = 0; large && i < count; i++) {
      sum += MemoryEntry.touchEnd(EntryLog.addressOf(places[i]));
    }
    touched = sum;
    return places;
  }

  private long placeOf(long hash) {
    int first = index.first((int) hash);
    return first == NONE && overflow.size() > 0 && overflow.firstToWake(hash) != NONE
        ? UNKNOWN
        : log.locate(first);
  }

  private void enter(long hash, int reference) {
    if (!index.add((int) hash, reference)) {
      overflow.add(log.address(reference), reference);
    }
  }

  private void replace(long entry, int reference, int replacement) {
    if (overflow.remove(entry)) {
      overflow.add(log.address(replacement), replacement);
    } else {
      index.replace((int) MemoryEntry.hash(entry), reference, replacement);
    }
  }

  private void drop(long entry, int reference) {
    if (!overflow.remove(entry)) {
      index.remove((int) MemoryEntry.hash(entry), reference);
    }
  }

  public int find(byte[] key, int offset, int length, long hash) {
    long slot;
    for (int at = index.home((int) hash); (slot = index.get(at)) != 0; at = index.next(at)) {
      if (SlotIndex.tag(slot) == (int) hash) {
        long entry = log.address((int) slot);
        if (MemoryEntry.hash(entry) == hash) {
          if (MemoryEntry.hasKey(entry, key, offset, length)) {
            return (int) slot;
          }
          collided = true;
        }
      }
    }
    return overflow.size() == 0
        ? NONE
        : overflow.find(hash, Arrays.copyOfRange(key, offset, offset + length));
  }

  /** A part's entry if it is where {@link #notePart} last saw it, and otherwise {@link #NONE}. */
  public int recallPart(long ownerHash, long id, ByteWriter key) {
    int reference = partPlaces.guess(ownerHash, id);
    long entry = log.address(reference);
    return MemoryEntry.isLive(MemoryEntry.layout(entry), key.size())
            && MemoryEntry.hasKey(entry, key.array(), 0, key.size())
        ? reference
        : NONE;
  }

  /** Names an entry for one event, over calls that may move it. */
  public long mark(int reference) {
    return log.releases() << 32 | Integer.toUnsignedLong(reference);
  }

  /** A marked entry, or {@link #NONE} if it may have moved. */
  public int marked(long mark) {
    return mark == mark((int) mark)
            && !MemoryEntry.has(MemoryEntry.layout(log.address((int) mark)), MemoryEntry.DEAD)
        ? (int) mark
        : NONE;
  }

  public void notePart(long ownerHash, long id, int reference) {
    partPlaces.note(ownerHash, id, reference, account.bytes());
  }

  /** Of the entries with this hash, the first to wake, or the lowest key among those. */
  public int firstToWake(long hash) {
    int first = overflow.size() == 0 ? NONE : overflow.firstToWake(hash);
    long slot;
    for (int at = index.home((int) hash); (slot = index.get(at)) != 0; at = index.next(at)) {
      if (SlotIndex.tag(slot) == (int) hash
          && MemoryEntry.hash(log.address((int) slot)) == hash
          && (first == NONE || wakesBefore(log.address((int) slot), log.address(first)))) {
        first = (int) slot;
        if (!collided) {
          break;
        }
      }
    }
    return first;
  }

  private static boolean wakesBefore(long entry, long other) {
    return MemoryEntry.wake(entry) != MemoryEntry.wake(other)
        ? MemoryEntry.wake(entry) < MemoryEntry.wake(other)
        : Arrays.compareUnsigned(MemoryEntry.key(entry), MemoryEntry.key(other)) < 0;
  }

  /** Gives the key of an entry whose timer is about to fire, and notes where that entry is. */
  public void takeDue(int reference, ByteWriter out) {
    // An entry of the overflow must not have its wake time changed in place.
    prefetched.due = overflow.size() == 0 ? log.locate(reference) : EntryLog.NOWHERE;
    MemoryEntry.appendKey(log.address(reference), out);
  }

  public long wake(int reference) {
    return MemoryEntry.wake(log.address(reference));
  }

  public boolean hasValue(int reference) {
    return valueLength(reference) >= 0;
  }

  /** It is -1 if the entry has no value. */
  public int valueLength(int reference) {
    return MemoryEntry.valueLength(MemoryEntry.layout(log.address(reference)));
  }

  /** Copies a value that is there to the start of an array. */
  public void readValue(int reference, byte[] into) {
    long entry = log.address(reference);
    MemoryEntry.readValue(entry, MemoryEntry.layout(entry), into);
  }

  public boolean isDirty(int reference) {
    return log.isDirty(reference);
  }

  /** Points {@code value} at a copy of the entry's value, if it has one. */
  public boolean read(int reference, ByteReader value) {
    long entry = log.address(reference);
    long layout = MemoryEntry.layout(entry);
    int length = MemoryEntry.valueLength(layout);
    if (length < 0) {
      return false;
    }
    byte[] into = scratch;
    if (length > ByteWriter.ORDINARY_BYTES) {
      into = new byte[length + 32];
    } else if (length + 32 > into.length) {
      scratch = into = new byte[length + 32 + length / 4];
    }
    MemoryEntry.readValue(entry, layout, into);
    value.reset(into, 0, length);
    return true;
  }

  public StoredCell copy(int reference) {
    long entry = log.address(reference);
    long layout = MemoryEntry.layout(entry);
    var bytes =
        new byte[MemoryEntry.keyLength(layout) + Math.max(MemoryEntry.valueLength(layout), 0)];
    MemoryEntry.read(entry, layout, bytes);
    return new StoredCell(
        MemoryEntry.hash(entry),
        bytes,
        MemoryEntry.keyLength(layout),
        MemoryEntry.valueLength(layout),
        MemoryEntry.wake(entry));
  }

  /** Adds a cell as the runs have it. Its value follows its key in {@code bytes}. */
  public int load(long hash, byte[] bytes, int offset, int keyLength, int valueLength, long wake) {
    int reference = append(hash, keyLength, valueLength, 0, wake, 0, false);
    long entry = log.address(reference);
    Native.writeWords(entry + MemoryEntry.HEADER_BYTES, bytes, offset, keyLength);
    Native.writeWords(
        entry + MemoryEntry.valueOffset(keyLength),
        bytes,
        offset + keyLength,
        Math.max(valueLength, 0));
    enter(hash, reference);
    return reference;
  }

  /**
   * Adds an empty, dirty entry with room for a value.
   *
   * @param fresh whether it is known that no run has a cell for the key
   */
  public int create(byte[] key, int offset, int length, long hash, int valueBytes, boolean fresh) {
    int reference =
        append(hash, length, -1, valueBytes, NO_WAKE, fresh ? MemoryEntry.FRESH : 0, true);
    Native.writeWords(log.address(reference) + MemoryEntry.HEADER_BYTES, key, offset, length);
    enter(hash, reference);
    return reference;
  }

  /** Adds a dirty entry for a key that no run has a cell for. */
  public int add(byte[] key, int offset, int length, long hash, ByteWriter value, long wake) {
    int reference = append(hash, length, value.size(), 0, wake, MemoryEntry.FRESH, true);
    long entry = log.address(reference);
    Native.writeWords(entry + MemoryEntry.HEADER_BYTES, key, offset, length);
    Native.writeWords(entry + MemoryEntry.valueOffset(length), value.array(), 0, value.size());
    enter(hash, reference);
    return reference;
  }

  /**
   * Appends a header. Room beyond {@link MemoryEntry#MAX_SPARE} can't be spare, so it counts as a
   * value, which the caller must then write.
   */
  private int append(
      long hash, int keyLength, int valueLength, int room, long wake, int flags, boolean changed) {
    int length = room > MOST_ROOM ? room : valueLength;
    int needed = Math.max(room, Math.max(length, 0));
    int slack = changed ? Math.min(1 + needed / 8, MemoryEntry.MAX_SPARE / 4) : 0;
    int size = Math.max(32, (MemoryEntry.valueOffset(keyLength) + needed + slack + 7) & ~7);
    int spare = size - MemoryEntry.valueOffset(keyLength) - Math.max(length, 0);
    long layout = MemoryEntry.layout(keyLength, length, spare, flags);
    int reference = log.append(size, changed);
    long entry = log.address(reference);
    Native.putLong(entry, hash);
    MemoryEntry.wake(entry, wake);
    MemoryEntry.layout(entry, layout);
    if (!changed && length < 0 && wake == NO_WAKE) {
      log.page(reference).emptyBytes += size;
    }
    return reference;
  }

  /** Sets the value, or with a length of -1 removes it. Returns the entry's new reference. */
  public int write(int reference, byte[] value, int offset, int length) {
    int current = reference;
    if (!log.isDirty(reference)
        || !MemoryEntry.fits(MemoryEntry.layout(log.address(reference)), length)) {
      current = copyToTail(reference, -1, Math.max(length, 0));
    }
    long entry = log.address(current);
    MemoryEntry.writeValue(entry, MemoryEntry.layout(entry), value, offset, length);
    return current;
  }

  /**
   * Sets a value that differs from the entry's only in a range, by copying that range. It does
   * nothing and returns false if the entry has no value, or can't be changed where it lies.
   */
  public boolean patch(int reference, byte[] value, int length, int from, int to) {
    long entry = log.address(reference);
    long layout = MemoryEntry.layout(entry);
    if (!log.isDirty(reference)
        || MemoryEntry.valueLength(layout) < 0
        || !MemoryEntry.fits(layout, length)) {
      return false;
    }
    MemoryEntry.resize(entry, layout, length);
    int first = from & -Long.BYTES;
    int last = Math.min((to + 7) & -Long.BYTES, length);
    Native.writeWords(
        entry + MemoryEntry.valueOffset(MemoryEntry.keyLength(layout)) + first,
        value,
        first,
        last - first);
    return true;
  }

  /** Sets the wake time. Returns the entry's new reference. */
  public int wake(int reference, long time) {
    int current = reference;
    if (!log.isDirty(reference)) {
      current =
          copyToTail(
              reference, MemoryEntry.valueLength(MemoryEntry.layout(log.address(reference))), 0);
    }
    long entry = log.address(current);
    boolean overflowed = overflow.remove(entry);
    MemoryEntry.wake(entry, time);
    if (overflowed) {
      overflow.add(entry, current);
    }
    return current;
  }

  /** Makes a dirty copy of the key, the wake time, and {@code valueLength} bytes of the value. */
  private int copyToTail(int reference, int valueLength, int room) {
    long old = log.address(reference);
    long layout = MemoryEntry.layout(old);
    boolean fresh =
        log.isDirty(reference)
            ? MemoryEntry.has(layout, MemoryEntry.FRESH)
            : MemoryEntry.isEmpty(old, layout) && log.page(reference).phase == Phase.CLEAN;
    long hash = MemoryEntry.hash(old);
    int keyLength = MemoryEntry.keyLength(layout);
    int flags = fresh ? MemoryEntry.FRESH : 0;
    int copy = append(hash, keyLength, valueLength, room, MemoryEntry.wake(old), flags, true);
    int bytes =
        MemoryEntry.valueOffset(keyLength) - MemoryEntry.HEADER_BYTES + Math.max(valueLength, 0);
    Native.copyWords(
        old + MemoryEntry.HEADER_BYTES, log.address(copy) + MemoryEntry.HEADER_BYTES, bytes);
    replace(old, reference, copy);
    kill(reference, old, layout);
    return copy;
  }

  private void kill(int reference, long entry, long layout) {
    int flags =
        log.isDirty(reference) ? MemoryEntry.DEAD | MemoryEntry.UNWRITTEN : MemoryEntry.DEAD;
    MemoryEntry.layout(entry, layout | (long) flags << 32);
    log.noteDeath(reference, MemoryEntry.size(layout));
  }

  /**
   * Notes that a dirty entry has lost its value or its wake time.
   *
   * @param complete whether the table holds every cell, so that no entry means no cell
   * @return its reference, or {@link #NONE} if nothing of it had to be kept
   */
  public int emptied(int reference, boolean complete) {
    long entry = log.address(reference);
    long layout = MemoryEntry.layout(entry);
    if (!MemoryEntry.isEmpty(entry, layout)) {
      return reference;
    }
    if (complete && MemoryEntry.has(layout, MemoryEntry.FRESH)) {
      drop(entry, reference);
      kill(reference, entry, layout);
      return NONE;
    }
    Page page = log.page(reference);
    page.emptyBytes = Math.min(page.size, page.emptyBytes + MemoryEntry.size(layout));
    return reference;
  }

  /** Hands over the changes since the last freeze. They stay readable here. */
  public Generation freeze() {
    prefetched.forget();
    return new Generation(log.freeze());
  }

  /** Says that the runs now hold a generation, and that no other thread reads it. */
  public void written(Generation generation) {
    log.written(generation.pages());
    nextSurvey = 0;
  }

  /** Drops the oldest clean page and its entries, if there is one. */
  public boolean evict() {
    if (log.cleanPages().isEmpty()) {
      return false;
    }
    prefetched.complete = false;
    vacate(log.cleanPages().getFirst(), false, false);
    return true;
  }

  /**
   * Frees up to {@code pages} pages that are mostly garbage, by moving what lives in them.
   *
   * @param keepEmpty whether clean, empty entries are still needed
   */
  public void tidy(int pages, boolean keepEmpty) {
    if (sparse.isEmpty() && log.bytesEverTaken() >= nextSurvey) {
      log.countDeaths();
      survey(log.cleanPages(), !keepEmpty);
      survey(log.dirtyPages(), false);
      int count = log.cleanPages().size() + log.dirtyPages().size();
      nextSurvey = log.bytesEverTaken() + (1L + count / 32) * PagePool.PAGE_BYTES;
      index.shrinkIfSparse();
    }
    for (int done = 0; done < pages && !sparse.isEmpty(); done++) {
      Page page = sparse.remove();
      if (page.phase == Phase.CLEAN || page.phase == Phase.DIRTY) {
        vacate(page, true, keepEmpty || page.phase == Phase.DIRTY);
      }
    }
  }

  private void survey(Collection<Page> pages, boolean emptyIsGarbage) {
    for (Page page : pages) {
      int live = page.used - page.deadBytes - (emptyIsGarbage ? page.emptyBytes : 0);
      if (live < page.size / 3 && !log.isTail(page)) {
        sparse.add(page);
      }
    }
  }

  private void vacate(Page page, boolean keep, boolean keepEmpty) {
    prefetched.forget();
    log.countDeaths();
    if (page.deadBytes < page.used) {
      touchSlots(page);
      for (int offset = 0; offset < page.used; ) {
        long entry = page.address + offset;
        long layout = MemoryEntry.layout(entry);
        if (!MemoryEntry.has(layout, MemoryEntry.DEAD)) {
          boolean empty = MemoryEntry.isEmpty(entry, layout);
          if (empty ? keepEmpty : keep) {
            move(page, offset, MemoryEntry.size(layout), empty);
          } else {
            drop(entry, page.reference(offset));
          }
        }
        offset += MemoryEntry.size(layout);
      }
    }
    log.release(page);
  }

  /** It gathers the live entries' hashes with no branch, which would stop misses overlapping. */
  private void touchSlots(Page page) {
    long sum = page.touch();
    var live = new long[page.entries + 1];
    int count = 0;
    for (int offset = 0; offset < page.used; ) {
      long layout = MemoryEntry.layout(page.address + offset);
      live[count] = MemoryEntry.hash(page.address + offset);
      count += 1 - Integer.bitCount(MemoryEntry.flags(layout) & MemoryEntry.DEAD);
      offset += MemoryEntry.size(layout);
    }
    touched = sum + index.touch(live, count);
  }

  private void move(Page page, int offset, int size, boolean empty) {
    int moved = log.append(size, page.phase == Phase.DIRTY);
    Native.copyWords(page.address + offset, log.address(moved), size);
    replace(page.address + offset, page.reference(offset), moved);
    log.page(moved).emptyBytes += empty ? size : 0;
  }

  /** Queues every entry's wake time, or only those that are in no run yet. */
  public void queueWakes(TimerWheel timers, boolean cleanToo) {
    for (Page page : log.allPages()) {
      if (cleanToo || page.phase != Phase.CLEAN) {
        forEach(
            page,
            reference -> {
              long entry = log.address(reference);
              if (MemoryEntry.wake(entry) != NO_WAKE) {
                timers.add(MemoryEntry.wake(entry), MemoryEntry.hash(entry));
              }
            });
      }
    }
  }

  /** Gives each entry whose hash is in a range, by passing over all of them. */
  public void forEach(HashRange range, IntConsumer action) {
    for (Page page : log.allPages()) {
      forEach(
          page,
          reference -> {
            if (range.contains(MemoryEntry.hash(log.address(reference)))) {
              action.accept(reference);
            }
          });
    }
  }

  private static void forEach(Page page, IntConsumer action) {
    for (int offset = 0; offset < page.used; ) {
      long layout = MemoryEntry.layout(page.address + offset);
      if (!MemoryEntry.has(layout, MemoryEntry.DEAD)) {
        action.accept(page.reference(offset));
      }
      offset += MemoryEntry.size(layout);
    }
  }

  /** Gives all memory back. No generation may still be being read. */
  public void release() {
    prefetched.forget();
    log.allPages().forEach(log::release);
    index.release();
  }
}
