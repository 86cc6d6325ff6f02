package dev.reprise.state.memory;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.state.offheap.Native;
import org.jspecify.annotations.Nullable;

/**
 * A key's value where it lies, to be read and overwritten a word at a time with no copy. It is
 * valid until the state is next called. A word may start anywhere in the value, and its bytes
 * beyond the end mean nothing.
 */
public final class OpenValue {
  private long entry;
  private long address;
  private int length;
  private boolean dirty;
  private @Nullable OpenValue key;

  OpenValue() {}

  void open(long place, int keyLength, int valueLength) {
    entry = EntryLog.addressOf(place);
    dirty = EntryLog.isDirtyAt(place);
    address = entry + MemoryEntry.valueOffset(keyLength);
    length = valueLength;
  }

  /** The key of a value that has an entry, to be read in the same way. */
  public OpenValue key() {
    if (key == null) {
      key = new OpenValue();
    }
    key.open(entry, 0, MemoryEntry.keyLength(MemoryEntry.layout(entry)));
    return key;
  }

  /** Whether it is there, and has changed in this epoch, so that it may be overwritten. */
  public boolean isDirty() {
    return dirty && length >= 0;
  }

  /** It is -1 if the key has no value. */
  public int length() {
    return length;
  }

  /** Where a value that is not empty starts, for a reader that keeps to its words. */
  public long address() {
    return address + checked(0);
  }

  public long word(int at) {
    return Native.getLong(address + checked(at));
  }

  /** Writes a word back, whose bytes beyond the value's end must be as they were read. */
  public void word(int at, long word) {
    Native.putLong(address + checked(at), word);
  }

  /** Nothing checks an address, and the value may have come from a damaged file. */
  private long checked(int at) {
    if (at < 0 || at >= length) {
      throw new Malformed("a key's state ends too soon");
    }
    return at;
  }

  /** Where one or more varints end, which start at an offset. */
  public int afterVarints(int from, int count) {
    for (int at = from, left = count; ; at += Long.BYTES) {
      long stops = ~word(at) & LittleEndian.HIGH_BITS;
      if (Long.bitCount(stops) >= left) {
        return at + (Long.numberOfTrailingZeros(Long.expand(1L << (left - 1), stops)) >>> 3) + 1;
      }
      left -= Long.bitCount(stops);
    }
  }

  /** Appends a range of the value, which is not empty. */
  public void copyTo(ByteWriter out, int from, int to) {
    int bytes = (int) (checked(to - 1) + 1 - checked(from));
    Native.readWords(address + from, out.reserve(bytes + 32), out.size(), bytes);
    out.size(out.size() + bytes);
  }

  /** Puts bytes in the place of as many. */
  public void overwrite(int from, ByteWriter bytes) {
    byte[] array = bytes.reserve(Long.BYTES);
    checked(from + bytes.size() - 1);
    for (int at = 0; at < bytes.size(); at += Long.BYTES) {
      long own = -1L >>> (Byte.SIZE * Math.max(0, at + Long.BYTES - bytes.size()));
      word(from + at, (word(from + at) & ~own) | (LittleEndian.getLong(array, at) & own));
    }
  }

  public long wake() {
    return MemoryEntry.wake(entry);
  }

  /** A timer that moves later needs no new place in the queue. */
  public void postponeWake(long time) {
    MemoryEntry.wake(entry, Math.max(time, wake()));
  }

  /** A copy of a value that is there. */
  public ByteReader copy() {
    var bytes = new byte[length];
    Native.readWords(address, bytes, 0, length);
    return new ByteReader(bytes);
  }

  /** Whether a new value and wake time need neither a new entry nor a new timer. */
  public boolean canBecome(int newLength, long newWake) {
    return dirty
        && newWake >= wake()
        && (newLength == length
            || (length >= 0 && MemoryEntry.fits(MemoryEntry.layout(entry), newLength)));
  }

  /** Makes a change that {@link #canBecome} allows. */
  public void become(ByteWriter value, long newWake) {
    if (value.size() != length) {
      MemoryEntry.resize(entry, MemoryEntry.layout(entry), value.size());
    }
    Native.writeWords(address, value.array(), 0, value.size());
    MemoryEntry.wake(entry, newWake);
  }
}
