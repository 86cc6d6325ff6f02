package dev.reprise.state.memory;

import dev.reprise.state.offheap.Native;
import java.util.Arrays;

/**
 * A cache of where parts were last found. Through the index, a part waits for memory three times in
 * a row: for its slot, its header and its bytes. A place says how much of the part to touch at
 * once.
 *
 * <p>A part is noted twice. Its <em>near</em> place is one of a few that lie side by side for its
 * key, and are touched with the rest of a batch. Its <em>far</em> place serves a key of many parts.
 *
 * <pre>
 * place = its page's serial: 18 bits | tag of its key and id: 8 | cache lines: 6 | reference: 32
 * </pre>
 */
final class PartPlaces {
  /** A megabyte of heap. */
  private static final int MOST_PLACES = 1 << 17;

  /** It grows only as its table does, and takes no more than an eighth as much. */
  private static final int TABLE_BYTES_A_PLACE = 128;

  private static final int NEAR_PLACES = 16;
  private static final int LINE_BYTES = 64;
  private static final int MOST_LINES = 63;
  private static final int TAG_SHIFT = 38;
  private static final int SERIAL_SHIFT = 46;

  private final EntryLog log;

  /** The near places, and then as many far ones. */
  private long[] places = new long[2];

  private long releasesWhenCleared;

  @SuppressWarnings("UnusedVariable") // Keeps loads alive whose purpose is to fill the cache.
  private long touched;

  PartPlaces(EntryLog log) {
    this.log = log;
  }

  private int near(long ownerHash, long id) {
    return (int) (ownerHash + id % NEAR_PLACES) & (places.length / 2 - 1);
  }

  private int far(long ownerHash, long id) {
    return near(ownerHash + id, 0) + places.length / 2;
  }

  private static long tag(long ownerHash, long id) {
    return ((ownerHash >>> 24) + id / NEAR_PLACES) & 0xFF;
  }

  /** Brings these keys' near places into the processor's cache. */
  void touch(long[] ownerHashes, int count) {
    long sum = 0;
    for (int i = 0; places.length > 2 && i < count; i++) {
      long hash = ownerHashes[i];
      sum += places[near(hash, 0)] + places[near(hash, 8)] + places[near(hash, 15)];
    }
    touched = sum;
  }

  /** A reference to an entry that was some part's and may have died, or {@link CellTable#NONE}. */
  int guess(long ownerHash, long id) {
    if ((log.releases() - releasesWhenCleared) >>> (Long.SIZE - SERIAL_SHIFT) != 0) {
      Arrays.fill(places, 0); // A serial may have come round again.
      releasesWhenCleared = log.releases();
    }
    long place = places[near(ownerHash, id)];
    if (!isOf(place, tag(ownerHash, id))) {
      place = places[far(ownerHash, id)];
      if (!isOf(place, tag(ownerHash, id))) {
        return CellTable.NONE;
      }
      places[near(ownerHash, id)] = place;
    }
    touchLines(place);
    return (int) place;
  }

  /** Whether a place has this tag, and its page has not been released since. */
  private boolean isOf(long place, long tag) {
    return (place ^ stamp((int) place, tag)) >>> TAG_SHIFT == 0;
  }

  private long stamp(int reference, long tag) {
    return log.serial(reference) << SERIAL_SHIFT | tag << TAG_SHIFT;
  }

  private void touchLines(long place) {
    long line = log.address((int) place) & -LINE_BYTES;
    long end = line + (place >>> 32 & MOST_LINES) * LINE_BYTES;
    long sum = 0;
    for (; line != end; line += LINE_BYTES) {
      sum += Native.getLong(line);
    }
    touched = sum;
  }

  void note(long ownerHash, long id, int reference, long tableBytes) {
    if (places.length < Math.min(tableBytes / TABLE_BYTES_A_PLACE, MOST_PLACES)) {
      places = new long[2 * places.length];
    }
    long entry = log.address(reference);
    long bytes = (entry & (LINE_BYTES - 1)) + MemoryEntry.size(MemoryEntry.layout(entry));
    long lines = bytes > MOST_LINES * LINE_BYTES ? 0 : Math.ceilDiv(bytes, LINE_BYTES);
    long place =
        stamp(reference, tag(ownerHash, id)) | lines << 32 | Integer.toUnsignedLong(reference);
    places[near(ownerHash, id)] = place;
    places[far(ownerHash, id)] = place;
  }
}
