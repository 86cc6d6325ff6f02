package dev.reprise.engine.graph;

import dev.reprise.api.Broadcast;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a pipeline's functions hold of a table. A task that reads it puts its own copy behind it.
 */
public final class TableHandle<K, V> implements Broadcast<K, V> {
  final Stage owner;
  private final BroadcastTable<K, ?, V> table;
  private @Nullable Broadcast<K, V> copy;

  TableHandle(Stage owner, BroadcastTable<K, ?, V> table) {
    this.owner = owner;
    this.table = table;
  }

  public String name() {
    return owner.name();
  }

  public BroadcastTable<K, ?, V> table() {
    return table;
  }

  public void bind(Broadcast<K, V> tasksCopy) {
    copy = tasksCopy;
  }

  private Broadcast<K, V> copy() {
    if (copy == null) {
      throw new IllegalStateException(
          "this operator has no copy of %s: pass it to reading, after keyBy".formatted(name()));
    }
    return copy;
  }

  @Override
  public @Nullable V get(K key) {
    return copy().get(key);
  }

  @Override
  public List<V> values() {
    return copy().values();
  }
}
