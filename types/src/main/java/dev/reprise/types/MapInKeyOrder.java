package dev.reprise.types;

import java.io.Serializable;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A map that may have been sorted or hashed. It has an entry object for each mapping, as a hash
 * table does: a {@link TreeMap}'s own entry can turn into its neighbour when it is removed.
 */
public final class MapInKeyOrder extends AbstractMap<@Nullable Object, @Nullable Object>
    implements Serializable {
  private static final long serialVersionUID = 1;

  private final TreeMap<@Nullable Object, Map.Entry<@Nullable Object, @Nullable Object>> entries =
      new TreeMap<>(KeyOrder.NATURAL);

  /** Its name is in the bytes of any such map that a pipeline has serialized. */
  private static final class Mapping extends SimpleEntry<@Nullable Object, @Nullable Object> {
    private static final long serialVersionUID = 1;

    Mapping(@Nullable Object key) {
      super(key, null);
    }
  }

  @Override
  public int size() {
    return entries.size();
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return entries.containsKey(key);
  }

  @Override
  public @Nullable Object get(@Nullable Object key) {
    var entry = entries.get(key);
    return entry == null ? null : entry.getValue();
  }

  @Override
  public @Nullable Object put(@Nullable Object key, @Nullable Object value) {
    return entries.computeIfAbsent(key, Mapping::new).setValue(value);
  }

  @Override
  public @Nullable Object remove(@Nullable Object key) {
    var entry = entries.remove(key);
    return entry == null ? null : entry.getValue();
  }

  @Override
  public void clear() {
    entries.clear();
  }

  @Override
  public Set<@Nullable Object> keySet() {
    return entries.keySet();
  }

  @Override
  public Set<Map.Entry<@Nullable Object, @Nullable Object>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return entries.size();
      }

      @Override
      public boolean contains(@Nullable Object other) {
        return other instanceof Map.Entry<?, ?> it && it.equals(entries.get(it.getKey()));
      }

      @Override
      public boolean remove(@Nullable Object other) {
        return other instanceof Map.Entry<?, ?> it
            && contains(it)
            && entries.remove(it.getKey()) != null;
      }

      @Override
      public Iterator<Map.Entry<@Nullable Object, @Nullable Object>> iterator() {
        return entries.values().iterator();
      }
    };
  }
}
