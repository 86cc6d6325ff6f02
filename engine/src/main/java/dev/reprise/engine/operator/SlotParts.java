package dev.reprise.engine.operator;

import static java.util.stream.Collectors.toMap;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.record.Keys;
import dev.reprise.effects.DraftState;
import dev.reprise.state.KeyedState;
import dev.reprise.state.collection.Parts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The current event's parts. As with its {@link EventSlot}, changes wait until the event ends. */
final class SlotParts implements Parts {
  /** Up to this many changes are searched one by one. */
  private static final int FEW = 8;

  private final KeyedState state;
  private final Runnable selectKey;
  private final Supplier<ByteReader> key;

  /** Null if the state can change by other means, as a scout's draft does. */
  private final @Nullable RecentParts recent;

  private static final class Change {
    final long id;

    /** Null stands for removal. */
    byte @Nullable [] bytes;

    Change(long id) {
      this.id = id;
    }
  }

  /** In the order of first change. */
  private List<Change> changes = new ArrayList<>();

  private @Nullable Map<Long, Change> manyChanges;

  private @Nullable RuntimeException failure;

  /** Kept in the key's value, by the logic that uses the parts. */
  long nextId;

  /** {@code selectKey} makes the key current in the state. Only an event with parts needs that. */
  SlotParts(KeyedState state, Runnable selectKey, Supplier<ByteReader> key) {
    this.selectKey = selectKey;
    this.state = state;
    this.key = key;
    this.recent = state instanceof DraftState ? null : new RecentParts();
  }

  @Override
  public byte[] read(long id) {
    Change change = changeOf(id);
    byte[] bytes = change == null ? null : change.bytes;
    if (bytes == null && recent != null) {
      bytes = recent.get(key.get(), id);
    }
    return bytes != null ? bytes : stored(id);
  }

  private @Nullable Change changeOf(long id) {
    if (manyChanges != null) {
      return manyChanges.get(id);
    }
    for (int i = 0; i < changes.size(); i++) {
      if (changes.get(i).id == id) {
        return changes.get(i);
      }
    }
    return null;
  }

  private byte[] stored(long id) {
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
    remember(id, bytes);
    return bytes;
  }

  private void remember(long id, byte @Nullable [] bytes) {
    if (recent != null) {
      recent.put(key.get(), id, bytes);
    }
  }

  @Override
  public void write(long id, byte[] bytes) {
    change(id).bytes = bytes;
  }

  @Override
  public void remove(long id) {
    change(id).bytes = null;
  }

  private Change change(long id) {
    selectKey.run();
    Change change = changeOf(id);
    if (change == null) {
      change = new Change(id);
      changes.add(change);
      if (manyChanges != null) {
        manyChanges.put(id, change);
      } else if (changes.size() > FEW) {
        manyChanges = changes.stream().collect(toMap(each -> each.id, each -> each));
      }
    }
    return change;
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
    long hash = 0;
    for (int i = 0; i < changes.size(); i++) {
      byte[] bytes = changes.get(i).bytes;
      hash = (hash + changes.get(i).id + 1) * 0x9E3779B97F4A7C15L;
      hash ^= bytes == null ? 0 : Keys.hash(bytes, 0, bytes.length);
    }
    return hash;
  }

  /** Forgets the changes of an event that failed. */
  void discard() {
    forgetChanges();
    RuntimeException unread = failure;
    failure = null;
    if (unread != null) {
      throw unread;
    }
  }

  void commit() {
    checkReads();
    for (int i = 0; i < changes.size(); i++) {
      Change change = changes.get(i);
      state.writePart(change.id, change.bytes);
      remember(change.id, change.bytes);
    }
    forgetChanges();
  }

  private void forgetChanges() {
    if (manyChanges != null) {
      manyChanges = null;
      changes = new ArrayList<>();
    }
    changes.clear();
  }
}
