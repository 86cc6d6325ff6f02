package dev.reprise.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One key's map. It may be larger than memory: a change rewrites a few kilobytes, and iteration
 * reads as it goes. Entries come in the order of their keys' encoded bytes, which depends on the
 * keys alone but is not their natural order. It may be changed while it is being iterated. It is
 * valid only during the call that it was got in. A value goes in as a copy. One that comes out is
 * stored with its changes when the call returns, unless it has been put in this map again.
 */
public interface MapState<K, V> extends Iterable<Map.Entry<K, V>> {
  @Nullable V get(K key);

  default boolean containsKey(K key) {
    return get(key) != null;
  }

  void put(K key, V value);

  /** Returns the value that the key had, or null. */
  @Nullable V remove(K key);

  long size();

  default boolean isEmpty() {
    return size() == 0;
  }

  void clear();
}
