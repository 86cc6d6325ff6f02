package dev.reprise.engine.operator;

import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.record.Keys;
import dev.reprise.engine.operator.OpenParts.Open;
import dev.reprise.state.KeyedState;
import dev.reprise.state.PartBuffer;
import dev.reprise.state.collection.Parts;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The current event's parts. As with its {@link EventSlot}, changes wait until the event ends. */
final class SlotParts implements Parts {
  private final KeyedState state;
  private final Runnable selectKey;
  private final boolean packsNewTrees;
  private final OpenParts open = new OpenParts();
  private @Nullable RuntimeException failure;

  /** Kept in the key's value, by the logic that uses the parts. */
  long nextId;

  /** {@code selectKey} makes the key current in the state. Only an event with parts needs that. */
  SlotParts(KeyedState state, Runnable selectKey, boolean packsNewTrees) {
    this.packsNewTrees = packsNewTrees;
    this.selectKey = selectKey;
    this.state = state;
  }

  @Override
  public PartBuffer read(long id) {
    Open part = open.find(id);
    return part != null ? part.buffer : stored(id);
  }

  private PartBuffer stored(long id) {
    Open part = open.spare();
    try {
      selectKey.run();
      if (!state.readPart(id, part.buffer)) {
        throw new Malformed("part " + id + " of the key's state is missing");
      }
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    }
    return open.add(part).buffer;
  }

  @Override
  public void readAhead(long id, Supplier<long[]> together) {
    try {
      selectKey.run();
      if (state.isCold(id) && open.find(id) == null) {
        state.prefetchParts(together.get());
      }
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    }
  }

  @Override
  public PartBuffer create() {
    return addEmpty(nextId++).buffer;
  }

  private Open addEmpty(long id) {
    selectKey.run();
    Open part = open.spare();
    part.buffer.open(id, 0);
    return open.add(part);
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void write(PartBuffer buffer) {
    Open part = open.find(buffer.id());
    // It may have lost its place before this first change, and may even have been read again.
    open.noteChange(part != null && part.buffer == buffer ? part : open.add(new Open(buffer)));
  }

  @Override
  public void remove(long id) {
    Open part = open.find(id);
    part = part != null ? part : addEmpty(id);
    part.buffer.release();
    part.removed = true;
    open.noteChange(part);
  }

  @Override
  public boolean packsNewTrees() {
    return packsNewTrees;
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
    List<Open> changes = open.changes();
    for (int i = 0; i < changes.size(); i++) {
      PartBuffer part = changes.get(i).buffer;
      hash = (hash + part.id() + 1) * 0x9E3779B97F4A7C15L;
      hash ^= changes.get(i).removed ? 0 : Keys.hash(part.array(), 0, part.length());
    }
    return hash;
  }

  /** Forgets the changes of an event that failed. */
  void discard() {
    open.clear();
    RuntimeException unread = failure;
    failure = null;
    if (unread != null) {
      throw unread;
    }
  }

  void commit() {
    checkReads();
    List<Open> changes = open.changes();
    for (int i = 0; i < changes.size(); i++) {
      Open part = changes.get(i);
      if (part.removed) {
        state.writePart(part.buffer.id(), null);
      } else {
        state.writePart(part.buffer);
      }
    }
    open.clear();
  }
}
