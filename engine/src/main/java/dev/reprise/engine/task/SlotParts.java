package dev.reprise.engine.task;

import dev.reprise.engine.bytes.Malformed;
import dev.reprise.engine.collection.Parts;
import dev.reprise.engine.record.Keys;
import dev.reprise.engine.state.KeyedState;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The current event's parts. As with its {@link Slot}, changes wait until the event ends. */
final class SlotParts implements Parts {
  /** Enough for the paths to a few leaves; an iteration must not pile up. */
  private static final int MOST_REMEMBERED = 32;

  private final KeyedState state;
  private final Runnable selectKey;
  private final long[] readIds = new long[MOST_REMEMBERED];
  private final byte[][] read = new byte[MOST_REMEMBERED][];
  private int readCount;

  /** In the order of first change. Null stands for removal. */
  private Map<Long, byte @Nullable []> changed = new LinkedHashMap<>();

  private @Nullable RuntimeException failure;

  /** Kept in the key's value, by the logic that uses the parts. */
  long nextId;

  /** {@code selectKey} makes the key current in the state. Only an event with parts needs that. */
  SlotParts(KeyedState state, Runnable selectKey) {
    this.selectKey = selectKey;
    this.state = state;
  }

  @Override
  public byte[] read(long id) {
    byte[] bytes = changed.isEmpty() ? null : changed.get(id);
    return bytes != null ? bytes : stored(id);
  }

  private byte[] stored(long id) {
    for (int i = 0; i < readCount; i++) {
      if (readIds[i] == id) {
        return read[i];
      }
    }
    byte[] bytes;
    try {
      selectKey.run();
      bytes = state.readPart(id);
      if (bytes == null) {
        throw new Malformed("part " + id + " of the key's state is missing");
      }
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    }
    readCount %= MOST_REMEMBERED;
    readIds[readCount] = id;
    read[readCount++] = bytes;
    return bytes;
  }

  @Override
  public void write(long id, byte[] bytes) {
    selectKey.run();
    changed.put(id, bytes);
  }

  @Override
  public void remove(long id) {
    selectKey.run();
    changed.put(id, null);
  }

  @Override
  public long newId() {
    return nextId++;
  }

  /** Parts are read inside the pipeline's code, which may have caught the failure to read one. */
  private void checkReads() {
    if (failure != null) {
      throw failure;
    }
  }

  /** A hash of the event's changes. */
  long hash() {
    if (changed.isEmpty()) {
      return 0;
    }
    long hash = 0;
    for (var change : changed.entrySet()) {
      byte[] bytes = change.getValue();
      hash = (hash + change.getKey() + 1) * 0x9E3779B97F4A7C15L;
      hash ^= bytes == null ? 0 : Keys.hash(bytes, 0, bytes.length);
    }
    return hash;
  }

  /** Forgets the changes of an event that failed. */
  void discard() {
    readCount = 0;
    changed.clear();
    RuntimeException unread = failure;
    failure = null;
    if (unread != null) {
      throw unread;
    }
  }

  void commit() {
    checkReads();
    readCount = 0;
    if (!changed.isEmpty()) {
      changed.forEach(state::writePart);
      changed = new LinkedHashMap<>();
    }
  }
}
