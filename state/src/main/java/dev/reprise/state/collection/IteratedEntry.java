package dev.reprise.state.collection;

import dev.reprise.api.MapState;
import java.util.AbstractMap;
import java.util.Map;

/** An entry from a map's iterator. Setting its value puts that in the map. */
@SuppressWarnings("serial") // It is valid only during its event.
final class IteratedEntry<K, V> extends AbstractMap.SimpleEntry<K, V> {
  private final MapState<K, V> map;

  private IteratedEntry(MapState<K, V> map, K key, V value) {
    super(key, value);
    this.map = map;
  }

  static <K, V> Map.Entry<K, V> of(MapState<K, V> map, PartTree tree, K key, V value) {
    return tree.iteratorsEdit() ? new IteratedEntry<>(map, key, value) : Map.entry(key, value);
  }

  @Override
  public V setValue(V value) {
    map.put(getKey(), value);
    return super.setValue(value);
  }
}
