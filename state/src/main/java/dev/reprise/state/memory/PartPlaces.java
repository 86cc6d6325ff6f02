package dev.reprise.state.memory;

/**
 * A cache of where parts were last found. Through the index, a part waits for memory three times in
 * a row: for its slot, its header and its bytes. Here a key's places lie side by side, so they are
 * touched with the rest of its batch, and each says how much of the part to touch at once.
 */
final class PartPlaces {
  /** At most half a megabyte of heap, and no more than 32 bytes for each entry of the table. */
  private static final int MOST_PLACES = 1 << 16;

  private static final int LINE_BYTES = 64;
  private static final int LINE_BITS = 6;
  private static final int MOST_LINES = (1 << LINE_BITS) - 1;

  private final EntryLog log;

  /** The {@link EntryLog#serial} of the part's page | its cache lines: 6 bits | its reference. */
  private long[] places = new long[1];

  @SuppressWarnings("UnusedVariable") // Keeps loads alive whose purpose is to fill the cache.
  private long touched;

  PartPlaces(EntryLog log) {
    this.log = log;
  }

  private int index(long ownerHash, long id) {
    return (int) (ownerHash + id) & (places.length - 1);
  }

  /** Brings the places of these keys' first parts into the processor's cache. */
  void touch(long[] ownerHashes, int count) {
    long sum = 0;
    for (int i = 0; places.length > 1 && i < count; i++) {
      sum += places[index(ownerHashes[i], 0)] + places[index(ownerHashes[i], 8)];
    }
    touched = sum;
  }

  /** A reference to an entry that was some part's and may have died, or {@link CellTable#NONE}. */
  int guess(long ownerHash, long id) {
    long place = places[index(ownerHash, id)];
    int reference = (int) place;
    if (log.serial(reference) != place >>> (32 + LINE_BITS)) {
      return CellTable.NONE;
    }
    long line = log.address(reference) & -LINE_BYTES;
    long sum = 0;
    for (long end = line + (place >>> 32 & MOST_LINES) * LINE_BYTES;
        line != end;
        line += LINE_BYTES) {
      sum += Native.getLong(line);
    }
    touched = sum;
    return reference;
  }

  void note(long ownerHash, long id, int reference, int entries) {
    if (places.length < Math.min(2L * entries, MOST_PLACES)) {
      places = new long[2 * places.length];
    }
    long entry = log.address(reference);
    long bytes = (entry & (LINE_BYTES - 1)) + MemoryEntry.size(MemoryEntry.layout(entry));
    long lines = bytes > MOST_LINES * LINE_BYTES ? 0 : Math.ceilDiv(bytes, LINE_BYTES);
    places[index(ownerHash, id)] =
        (log.serial(reference) << LINE_BITS | lines) << 32 | Integer.toUnsignedLong(reference);
  }
}
