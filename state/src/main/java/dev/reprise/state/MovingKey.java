package dev.reprise.state;

import dev.reprise.state.run.PartKeys;
import dev.reprise.state.run.StoredCell;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A key on its way from a snapshot into a task's state. Its parts go straight there, and are
 * rewritten in place, so the heap holds only their ids.
 */
final class MovingKey implements CellRewrite.PartMap {
  private static final long[] NONE = {};

  private final KeyedState state;
  private Cell head;
  private boolean cameWithParts;

  // Of every part that has been set, some more than once.
  private long[] ids = NONE;
  private int count;

  MovingKey(KeyedState state, byte[] key) {
    this.state = state;
    head = Cell.empty(key);
  }

  /** Takes the key's own cell, or one of its parts. */
  void add(StoredCell cell) {
    if (PartKeys.isPart(cell)) {
      cameWithParts = true;
      select();
      set(PartKeys.id(cell), cell.value());
    } else {
      head = new Cell(head.key(), cell.value(), cell.wake());
    }
  }

  void finish(CellRewrite rewrite) {
    select();
    state.put(rewrite.apply(head, this));
  }

  private void select() {
    state.select(head.key(), 0, head.key().length, Runs.hash(head.key()));
  }

  @Override
  public byte @Nullable [] get(long id) {
    return state.readPart(id);
  }

  @Override
  public boolean isEmpty() {
    return !cameWithParts;
  }

  @Override
  public void set(long id, byte @Nullable [] bytes) {
    if (bytes != null) {
      ids = count < ids.length ? ids : Arrays.copyOf(ids, 2 * count + 1);
      ids[count++] = id;
    }
    state.writePart(id, bytes);
  }

  @Override
  public void retain(long[] kept) {
    Arrays.stream(ids, 0, count)
        .filter(id -> Arrays.binarySearch(kept, id) < 0)
        .forEach(id -> set(id, null));
  }
}
