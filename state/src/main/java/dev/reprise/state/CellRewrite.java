package dev.reprise.state;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A change to a key's state that takes its parts one at a time, so that they need not fit in the
 * heap.
 */
public interface CellRewrite extends UnaryOperator<Cell> {
  /** One key's parts, wherever they are. */
  interface PartMap {
    /** Whether the key came with none. */
    boolean isEmpty();

    byte @Nullable [] get(long id);

    /** With null, it removes the part. */
    void set(long id, byte @Nullable [] bytes);

    /** Removes every other part. The ids are sorted. */
    void retain(long[] ids);
  }

  /** Changes the parts in place. {@code head} and the result are the key's cell without them. */
  Cell apply(Cell head, PartMap parts);

  @Override
  default Cell apply(Cell whole) {
    Map<Long, byte[]> parts = new HashMap<>();
    whole.parts().forEach(part -> parts.put(part.id(), part.bytes()));
    Cell head =
        apply(
            new Cell(whole.key(), whole.value(), whole.wake()),
            new PartMap() {
              @Override
              public boolean isEmpty() {
                return whole.parts().isEmpty();
              }

              @Override
              public byte @Nullable [] get(long id) {
                return parts.get(id);
              }

              @Override
              public void set(long id, byte @Nullable [] bytes) {
                parts.compute(id, (_, _) -> bytes);
              }

              @Override
              public void retain(long[] ids) {
                parts.keySet().removeIf(id -> Arrays.binarySearch(ids, id) < 0);
              }
            });
    var kept = parts.entrySet().stream().map(it -> new Cell.Part(it.getKey(), it.getValue()));
    return new Cell(head.key(), head.value(), head.wake(), kept.toList());
  }
}
