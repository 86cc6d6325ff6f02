package dev.reprise.state.memory;

import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.state.offheap.Native;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * Where the entries of a batch's keys were when it was prefetched. Most events change a short value
 * that has changed before in this epoch, and leave the timer or move it later. Those are handled
 * here, in place, with no second lookup; for any other, a method declines and does nothing.
 */
public final class Prefetched {
  /** For each key, what {@link EntryLog#locate} gives for the entry that is probably its own. */
  long[] places = new long[0];

  /** The same for the key that was last found due. */
  long due = EntryLog.NOWHERE;

  /** Whether a key that has no entry has no cell. */
  boolean complete;

  private final byte[] scratch = new byte[MemoryEntry.SHORT_BYTES + 32];
  private final OpenValue inPlace = new OpenValue();
  private final LongUnaryOperator locate;
  private long entry;
  private long valueAddress;

  /** Starts with no keys, and so declines everything. */
  public Prefetched() {
    this(_ -> EntryLog.NOWHERE);
  }

  /** {@code locate} gives the place that a hash has now. */
  Prefetched(LongUnaryOperator locate) {
    this.locate = locate;
  }

  /** Entries are about to be moved or frozen. One that is merely replaced says so itself. */
  void forget() {
    Arrays.fill(places, EntryLog.NOWHERE);
    due = EntryLog.NOWHERE;
    entry = 0;
  }

  /** Points {@code value} at a copy of the value of the batch's {@code index}th key. */
  public boolean open(int index, byte[] key, int offset, int length, long hash, ByteReader value) {
    return openAt(index < places.length ? places[index] : 0, key, offset, length, hash, value);
  }

  /** Likewise for the key whose timer has just been found due. */
  public boolean openDue(byte[] key, int length, long hash, ByteReader value) {
    return openAt(due, key, 0, length, hash, value);
  }

  private boolean openAt(
      long place, byte[] key, int offset, int length, long hash, ByteReader value) {
    if (!EntryLog.isDirtyAt(place)) {
      return false;
    }
    long at = EntryLog.addressOf(place);
    long layout = MemoryEntry.layout(at);
    if (!MemoryEntry.isLiveAndShort(layout, length)
        || MemoryEntry.hash(at) != hash
        || !Native.matches(at + MemoryEntry.HEADER_BYTES, key, offset, length)) {
      return false;
    }
    entry = at;
    valueAddress = at + MemoryEntry.valueOffset(length);
    Native.readWords(valueAddress, scratch, 0, MemoryEntry.valueLength(layout));
    value.reset(scratch, 0, MemoryEntry.valueLength(layout));
    return true;
  }

  /** What {@link #openInPlace} opens. It is always the same object. */
  public OpenValue inPlace() {
    return inPlace;
  }

  /**
   * Opens the value of the batch's {@code index}th key where it lies, if the key is known to have
   * an entry or to lack one. Only {@link OpenValue#isDirty} says whether it may be changed.
   *
   * @param row has the key at its cursor
   */
  public boolean openInPlace(int index, Rows row, long hash) {
    return index < places.length
        && (openAt(places[index], row, hash) || openAnew(index, row, hash));
  }

  /** An earlier event of the batch may have made or moved the entry. */
  private boolean openAnew(int index, Rows row, long hash) {
    long place = locate.applyAsLong(hash);
    places[index] = place;
    if (place == EntryLog.NOWHERE) {
      inPlace.open(place, 0, -1);
      return complete;
    }
    return openAt(place, row, hash);
  }

  private boolean openAt(long place, Rows row, long hash) {
    long second = row.secondOfKey();
    if (second < 0) {
      return openAt(place, row.keys(), row.keyOffset(), row.keyLength(), hash);
    }
    long at = EntryLog.addressOf(place);
    long layout = MemoryEntry.layout(at);
    int length = (int) (second >>> 56);
    inPlace.open(place, length, MemoryEntry.valueLength(layout));
    return MemoryEntry.isLive(layout, length)
        && MemoryEntry.hasShortKey(at, row.firstOfKey(), second, length);
  }

  private boolean openAt(long place, byte[] key, int offset, int length, long hash) {
    long at = EntryLog.addressOf(place);
    long layout = MemoryEntry.layout(at);
    inPlace.open(place, length, MemoryEntry.valueLength(layout));
    return MemoryEntry.isLive(layout, length)
        && MemoryEntry.hash(at) == hash
        && Native.matches(at + MemoryEntry.HEADER_BYTES, key, offset, length);
  }

  /** The wake time of the key that has just been opened. */
  public long wake() {
    return MemoryEntry.wake(entry);
  }

  /** Changes the open key, unless that takes a new entry or a new timer. */
  public boolean update(byte[] value, int length, long wake) {
    long at = entry;
    if (at == 0 || wake < MemoryEntry.wake(at)) {
      return false;
    }
    long layout = MemoryEntry.layout(at);
    if (length != MemoryEntry.valueLength(layout)) {
      if (!MemoryEntry.fits(layout, length)) {
        return false;
      }
      MemoryEntry.resize(at, layout, length);
    }
    Native.writeWords(valueAddress, value, 0, length);
    MemoryEntry.wake(at, wake);
    return true;
  }
}
