package dev.reprise.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One key's map, in the natural order of its keys. Its methods mean what those of {@link
 * java.util.NavigableMap} do. Keys that compare as equal, such as the decimals 1.0 and 1.00, are
 * one key. A record is ordered by each of its components in turn, with null first. A list is
 * ordered by its elements, and a byte array by its unsigned bytes.
 */
public interface SortedMapState<K, V> extends MapState<K, V> {
  /** The entries between two keys. It is a view, so it shows later changes to the map. */
  interface Range<K, V> extends Iterable<Map.Entry<K, V>> {
    /** The same entries, in the opposite order. */
    Range<K, V> descending();

    /** Removes these entries from the map. */
    void clear();
  }

  Map.@Nullable Entry<K, V> firstEntry();

  Map.@Nullable Entry<K, V> lastEntry();

  /** The last entry at or before {@code key}, or null. */
  Map.@Nullable Entry<K, V> floorEntry(K key);

  /** The first entry at or after {@code key}, or null. */
  Map.@Nullable Entry<K, V> ceilingEntry(K key);

  /** The last entry before {@code key}, or null. */
  Map.@Nullable Entry<K, V> lowerEntry(K key);

  /** The first entry after {@code key}, or null. */
  Map.@Nullable Entry<K, V> higherEntry(K key);

  /** Removes the first entry and returns it, or null if there is none. */
  Map.@Nullable Entry<K, V> pollFirstEntry();

  /** Removes the last entry and returns it, or null if there is none. */
  Map.@Nullable Entry<K, V> pollLastEntry();

  /** All entries, from the last to the first. */
  Range<K, V> descending();

  Range<K, V> headMap(K to, boolean inclusive);

  Range<K, V> tailMap(K from, boolean inclusive);

  /** It is empty if {@code from} is after {@code to}. */
  Range<K, V> subMap(K from, boolean fromInclusive, K to, boolean toInclusive);
}
