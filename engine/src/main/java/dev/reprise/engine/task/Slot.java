package dev.reprise.engine.task;

import dev.reprise.engine.bytes.ByteReader;
import dev.reprise.engine.bytes.ByteWriter;
import dev.reprise.engine.bytes.LittleEndian;
import dev.reprise.engine.log.SegmentNotes;
import dev.reprise.engine.state.Cell;
import dev.reprise.engine.state.KeyedState;
import org.jspecify.annotations.Nullable;

/**
 * The current event's key and state. Changes reach the task's state only when the event ends, so a
 * failed event leaves the state that a crash bundle needs, and the pipeline's code can never catch
 * a failure of the store.
 */
final class Slot {
  /** A crash keeps no more than this of its key's lists and maps. */
  private static final int CRASH_PART_BYTES = 32 << 20;

  private final KeyedState state;
  private final ByteReader key = new ByteReader();
  private final ByteReader stored = new ByteReader();
  private final ByteWriter written = new ByteWriter();
  private int keyOffset;
  private int storedOffset;
  private long keyHash;
  private long storedWake;
  private boolean wasPresent;
  private boolean present;
  private boolean changed;
  private @Nullable SlotParts parts;

  /** The key's wake time, as the event will leave it. */
  long wake;

  /** The operator's input watermark. */
  long watermark;

  Slot(KeyedState state) {
    this.state = state;
  }

  /** The two extreme values mean "no timer" and "no watermark yet". */
  static long wakeTime(long asked) {
    return Math.clamp(asked, Long.MIN_VALUE + 1, KeyedState.NO_WAKE - 1);
  }

  SlotParts parts() {
    if (parts == null) {
      parts = new SlotParts(state);
    }
    return parts;
  }

  void open(byte[] keys, int offset, int length, long hash) {
    state.select(keys, offset, length, hash);
    key.reset(keys, offset, offset + length);
    keyOffset = offset;
    keyHash = hash;
    present = wasPresent = state.read(stored);
    storedOffset = stored.position();
    wake = storedWake = state.wake();
    changed = false;
  }

  ByteReader key() {
    key.position(keyOffset);
    return key;
  }

  /** Whether the key had a value before this event. */
  boolean hadValue() {
    return wasPresent;
  }

  /** The value from before this event. */
  ByteReader stored() {
    stored.position(storedOffset);
    return stored;
  }

  /** An empty writer for the key's new value. */
  ByteWriter replace() {
    changed = true;
    present = true;
    written.clear();
    return written;
  }

  void remove() {
    changed = true;
    present = false;
  }

  /** Makes a value that is too large the event's failure, and not the store's. */
  void checkSize() {
    if (changed && present) {
      KeyedState.checkSize(written.size());
    }
  }

  /** A hash of the key and of the state that the event leaves. Call it before {@link #commit}. */
  long hash() {
    long value;
    if (!present) {
      value = 0;
    } else if (changed) {
      value = fold(written.array(), 0, written.size());
    } else {
      value = fold(stored.array(), storedOffset, stored.limit());
    }
    if (parts != null) {
      value += parts.hash();
    }
    long mixed = (value ^ keyHash) * 0xBF58476D1CE4E5B9L + wake;
    return (mixed ^ (mixed >>> 31)) * 0x94D049BB133111EBL;
  }

  /** Cheaper than a key's hash: it need only tell values apart, not spread them evenly. */
  private static long fold(byte[] array, int from, int to) {
    long sum = to - from + 1L;
    int at = from;
    for (; to - at > 8; at += 8) {
      sum = Long.rotateLeft((sum ^ LittleEndian.getLong(array, at)) * 0x9E3779B97F4A7C15L, 29);
    }
    return (sum ^ LittleEndian.getPartialLong(array, at, to - at)) * 0x9E3779B97F4A7C15L;
  }

  /** Call it before {@link #commit}. A value is not all of the state once parts are in use. */
  void note(SegmentNotes notes, long event) {
    if (notes.wantsAnchor(keyHash) && parts == null) {
      notes.anchor(event, storedWake, wasPresent ? stored() : null);
    }
  }

  void commit() {
    if (parts != null) {
      parts.commit();
    }
    if (changed && present) {
      state.update(written.array(), written.size(), wake);
      return;
    }
    if (changed && wasPresent) {
      state.remove();
    }
    if (wake != storedWake) {
      state.wake(wake);
    }
  }

  /** The key's state before this event. */
  Cell before() {
    if (parts != null) {
      parts.discard();
    }
    return state.cell(CRASH_PART_BYTES);
  }
}
