package dev.reprise.state.memory;

import static dev.reprise.state.memory.PagePool.PAGE_BYTES;
import static dev.reprise.state.run.Timer.NO_WAKE;

import dev.reprise.state.offheap.Native;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;

/**
 * A queue of (time, key hash) in exact order, which sorts only what is about to be due.
 *
 * <p>It is a radix heap on the pair as one 128-bit number, six bits a level. A timer lies in the
 * bucket of the highest digit in which it differs from the <em>base</em>, which trails the
 * watermark. The first bucket is spread over lower levels until it is small enough to sort. Going
 * on into the hash keeps that cheap when a million windows close at one instant.
 */
public final class TimerWheel {
  private static final int DIGITS = 11;
  private static final int LEVELS = 2 * DIGITS;
  private static final int SORTED_BUCKET = 24;

  /** So many timers of one time are sorted in one go. */
  private static final int SPREAD_BUCKET = 512;

  private static final int LOOK_AHEAD = 192;

  /** A chunk is the address of the one before it, 8 unused bytes, and then timers of 16. */
  private static final int CHUNK_BYTES = 512;

  private record Late(long time, long hash) implements Comparable<Late> {
    @Override
    public int compareTo(Late other) {
      return compare(time, hash, other.time, other.hash);
    }
  }

  private final MemoryBudget.Account account;
  private final CellTable table;
  private final List<Long> pages = new ArrayList<>();
  private long freeChunk;

  private final long[] occupied = new long[LEVELS];
  private int occupiedLevels;

  /** For each bucket: where its next timer goes, how many it has, and its earliest time. */
  private long[] buckets = new long[0];

  private long baseTime = Long.MIN_VALUE;
  private long baseHash;

  /** Sorted timers, none above the base. */
  private long[] times = new long[0];

  private long[] hashes = new long[0];
  private long[] unsorted = new long[0];
  private int[] starts = new int[0];
  private int head;
  private int end;

  /** Timers that were added below the base. */
  private final PriorityQueue<Late> late = new PriorityQueue<>();

  private long size;
  private long firstHash;
  private boolean firing;

  @SuppressWarnings("UnusedVariable") // Keeps loads alive whose purpose is to fill the cache.
  private long touched;

  /** The table's entries are touched as their timers come near. */
  public TimerWheel(MemoryBudget.Account account, CellTable table) {
    this.account = account;
    this.table = table;
  }

  private static int compare(long time, long hash, long otherTime, long otherHash) {
    return time != otherTime
        ? Long.compare(time, otherTime)
        : Long.compareUnsigned(hash, otherHash);
  }

  /**
   * Whether it holds far more timers, or far more memory, than the table's entries need. Memory can
   * wait until those that are due have fired, which may leave nothing to queue again.
   */
  public boolean isBloated() {
    return size > 3L * table.entries() + 4096 || (!firing && pages.size() > 32 + size / 512);
  }

  public void add(long time, long hash) {
    size++;
    if (time > baseTime || (time == baseTime && Long.compareUnsigned(hash, baseHash) >= 0)) {
      place(time, hash);
    } else {
      late.add(new Late(time, hash));
    }
  }

  private void place(long time, long hash) {
    int level;
    int digit;
    if (time != baseTime) {
      level = (63 - Long.numberOfLeadingZeros(time ^ baseTime)) / 6;
      digit = (int) ((time ^ Long.MIN_VALUE) >>> (6 * level)) & 63;
      level += DIGITS;
    } else {
      level = (63 - Long.numberOfLeadingZeros((hash ^ baseHash) | 1)) / 6;
      digit = (int) (hash >>> (6 * level)) & 63;
    }
    int bucket = 3 * (level * 64 + digit);
    if ((occupied[level] & 1L << digit) == 0) {
      open(level, digit, bucket);
    }
    long at = buckets[bucket];
    if ((at & (CHUNK_BYTES - 1)) == 0) {
      at = addChunk(at);
    }
    Native.putLong(at, time);
    Native.putLong(at + 8, hash);
    buckets[bucket] = at + 16;
    buckets[bucket + 1]++;
    buckets[bucket + 2] = Math.min(time, buckets[bucket + 2]);
  }

  private void open(int level, int digit, int bucket) {
    if (buckets.length == 0) {
      buckets = new long[3 * 64 * LEVELS];
    }
    occupied[level] |= 1L << digit;
    occupiedLevels |= 1 << level;
    buckets[bucket] = 0;
    buckets[bucket + 1] = 0;
    buckets[bucket + 2] = NO_WAKE;
  }

  /** Links a chunk to the one that ends at {@code previousEnd}; returns its first place. */
  private long addChunk(long previousEnd) {
    if (freeChunk == 0) {
      long page = account.take(PAGE_BYTES);
      pages.add(page);
      for (long chunk = page; chunk < page + PAGE_BYTES; chunk += CHUNK_BYTES) {
        free(chunk);
      }
    }
    long chunk = freeChunk;
    freeChunk = Native.getLong(chunk);
    Native.putLong(chunk, previousEnd);
    return chunk + 16;
  }

  private void free(long chunk) {
    Native.putLong(chunk, freeChunk);
    freeChunk = chunk;
  }

  /**
   * The time of the first timer, whose hash is then {@link #firstHash}. If that time is after
   * {@code upTo}, the hash is only a lower bound. An empty queue gives {@code NO_WAKE}.
   */
  public long first(long upTo) {
    long time = findFirst(upTo);
    firing = time <= upTo;
    return time;
  }

  private long findFirst(long upTo) {
    if (head == end && occupiedLevels != 0 && buckets[firstBucket() + 2] <= upTo) {
      sortAhead(upTo);
    }
    if (lateIsFirst()) {
      firstHash = late.element().hash();
      return late.element().time();
    }
    if (head < end) {
      firstHash = hashes[head];
      return times[head];
    }
    long time = occupiedLevels == 0 ? NO_WAKE : buckets[firstBucket() + 2];
    firstHash = time == baseTime ? baseHash : 0;
    return time;
  }

  public long firstHash() {
    return firstHash;
  }

  private boolean lateIsFirst() {
    Late first = late.peek();
    return first != null
        && (head == end || compare(first.time(), first.hash(), times[head], hashes[head]) < 0);
  }

  /** Removes the timer that {@link #first} found due. */
  public void removeFirst() {
    size--;
    if (lateIsFirst()) {
      late.remove();
    } else {
      head++;
    }
  }

  private int firstBucket() {
    int level = Integer.numberOfTrailingZeros(occupiedLevels);
    return 3 * (level * 64 + Long.numberOfTrailingZeros(occupied[level]));
  }

  private void sortAhead(long upTo) {
    head = 0;
    end = 0;
    while (end < LOOK_AHEAD && occupiedLevels != 0) {
      int bucket = firstBucket();
      long earliest = buckets[bucket + 2];
      if (earliest > upTo) {
        break;
      }
      int level = bucket / (3 * 64);
      int digit = bucket / 3 % 64;
      occupied[level] &= ~(1L << digit);
      if (occupied[level] == 0) {
        occupiedLevels &= ~(1 << level);
      }
      long latest = level < DIGITS ? earliest : earliest | ((1L << (6 * (level - DIGITS))) - 1);
      long count = buckets[bucket + 1];
      if (level == 0
          || (count <= (level < DIGITS ? SPREAD_BUCKET : SORTED_BUCKET) && latest <= upTo)) {
        if (level > 1 && count > SORTED_BUCKET) {
          spread(buckets[bucket], (int) count, earliest, 6 * level);
        } else {
          drain(buckets[bucket], true);
        }
        baseTime = times[end - 1];
        baseHash = hashes[end - 1];
      } else if (level == DIGITS + 1
          && count <= SPREAD_BUCKET
          && latest <= upTo
          && spreadOverTimes(buckets[bucket], (int) count)) {
        baseTime = times[end - 1];
        baseHash = hashes[end - 1];
      } else {
        baseTime = earliest;
        baseHash =
            level < DIGITS ? (((baseHash >>> (6 * level)) & ~63L) | digit) << (6 * level) : 0;
        drain(buckets[bucket], false);
      }
    }
    table.touch(hashes, end);
  }

  private void drain(long lastEnd, boolean sort) {
    for (long chunkEnd = lastEnd; chunkEnd != 0; ) {
      long chunk = (chunkEnd - 1) & -CHUNK_BYTES;
      touch(chunk);
      for (long at = chunk + 16; at < chunkEnd; at += 16) {
        if (sort) {
          insert(Native.getLong(at), Native.getLong(at + 8));
        } else {
          place(Native.getLong(at), Native.getLong(at + 8));
        }
      }
      chunkEnd = Native.getLong(chunk);
      free(chunk);
    }
  }

  /**
   * Sorts timers of one time, whose hashes differ only below bit {@code bits}. Counting them by the
   * next bits leaves each within a place or two of its own.
   */
  private void spread(long lastEnd, int count, long time, int bits) {
    int ranges = Math.min(2 * Integer.highestOneBit(count), SPREAD_BUCKET);
    int shift = bits - Integer.numberOfTrailingZeros(ranges);
    clearStarts(ranges);
    int taken = 0;
    for (long chunkEnd = lastEnd; chunkEnd != 0; ) {
      long chunk = (chunkEnd - 1) & -CHUNK_BYTES;
      for (long at = chunk + 16; at < chunkEnd; at += 16) {
        long hash = Native.getLong(at + 8);
        unsorted[taken++] = hash;
        starts[1 + ((int) (hash >>> shift) & (ranges - 1))]++;
      }
      chunkEnd = Native.getLong(chunk);
      free(chunk);
    }
    for (int range = 0; range < ranges; range++) {
      starts[range + 1] += starts[range];
    }
    int first = end;
    reserve(count);
    for (int i = 0; i < count; i++) {
      hashes[first + starts[(int) (unsorted[i] >>> shift) & (ranges - 1)]++] = unsorted[i];
    }
    for (int i = 0; i < count; i++) {
      insert(time, hashes[first + i]);
    }
  }

  /**
   * Sorts timers whose times differ only in their last digit, by counting each time's. It does
   * nothing and returns false if one time has too many to sort by insertion.
   */
  private boolean spreadOverTimes(long lastEnd, int count) {
    clearStarts(64);
    int most = 0;
    for (long chunkEnd = lastEnd; chunkEnd != 0; ) {
      long chunk = (chunkEnd - 1) & -CHUNK_BYTES;
      for (long at = chunk + 16; at < chunkEnd; at += 16) {
        most = Math.max(most, ++starts[1 + ((int) Native.getLong(at) & 63)]);
      }
      chunkEnd = Native.getLong(chunk);
    }
    if (most > SORTED_BUCKET) {
      return false;
    }
    for (int time = 0; time < 64; time++) {
      starts[time + 1] += starts[time];
    }
    int first = end;
    reserve(count);
    for (long chunkEnd = lastEnd; chunkEnd != 0; ) {
      long chunk = (chunkEnd - 1) & -CHUNK_BYTES;
      for (long at = chunk + 16; at < chunkEnd; at += 16) {
        int to = first + starts[(int) Native.getLong(at) & 63]++;
        times[to] = Native.getLong(at);
        hashes[to] = Native.getLong(at + 8);
      }
      chunkEnd = Native.getLong(chunk);
      free(chunk);
    }
    for (int i = first; i < first + count; i++) {
      insert(times[i], hashes[i]);
    }
    return true;
  }

  private void clearStarts(int ranges) {
    if (unsorted.length == 0) {
      unsorted = new long[SPREAD_BUCKET];
      starts = new int[SPREAD_BUCKET + 1];
    }
    Arrays.fill(starts, 0, ranges + 1, 0);
  }

  private void reserve(int more) {
    if (end + more > times.length) {
      times = Arrays.copyOf(times, Math.max(2 * end + more, 32));
      hashes = Arrays.copyOf(hashes, times.length);
    }
  }

  /** A chunk was written long ago. This lets the misses of its lines overlap. */
  private void touch(long chunk) {
    long sum = 0;
    for (int line = 0; line < CHUNK_BYTES; line += 64) {
      sum += Native.getLong(chunk + line);
    }
    touched = sum;
  }

  private void insert(long time, long hash) {
    reserve(1);
    int at = end++;
    for (; at > 0 && compare(time, hash, times[at - 1], hashes[at - 1]) < 0; at--) {
      times[at] = times[at - 1];
      hashes[at] = hashes[at - 1];
    }
    times[at] = time;
    hashes[at] = hash;
  }

  /** Empties the queue and gives its memory back. */
  public void clear() {
    pages.forEach(page -> account.giveBack(page, PAGE_BYTES));
    pages.clear();
    freeChunk = 0;
    Arrays.fill(occupied, 0);
    occupiedLevels = 0;
    baseTime = Long.MIN_VALUE;
    baseHash = 0;
    head = 0;
    end = 0;
    late.clear();
    size = 0;
  }
}
