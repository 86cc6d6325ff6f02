package dev.reprise.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A small table, such as rules, of which each task that is {@link KeyedFlow#reading} it has a copy.
 * Read it in that operator's functions, or in the steps behind them. It changes only between
 * events.
 */
public interface Broadcast<K, V> {
  /** The key's value, or null if it has none. */
  @Nullable V get(K key);

  /** All values, in the order of their keys' encoded bytes. */
  List<V> values();
}
