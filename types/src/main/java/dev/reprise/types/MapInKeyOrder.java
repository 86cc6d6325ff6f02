package dev.reprise.types;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A map that may have been sorted or hashed. It gives out entries that keep their keys, as a hash
 * table's do: a {@link TreeMap}'s own entry can turn into its neighbour when it is removed.
 */
@SuppressWarnings("serial")
final class MapInKeyOrder extends TreeMap<@Nullable Object, @Nullable Object> {
  MapInKeyOrder() {
    super(KeyOrder.NATURAL);
  }

  @Override
  public Set<Map.Entry<@Nullable Object, @Nullable Object>> entrySet() {
    Set<Map.Entry<@Nullable Object, @Nullable Object>> own = super.entrySet();
    return new AbstractSet<>() {
      @Override
      public int size() {
        return own.size();
      }

      @Override
      public boolean contains(@Nullable Object entry) {
        return own.contains(entry);
      }

      @Override
      public boolean remove(@Nullable Object entry) {
        return own.remove(entry);
      }

      @Override
      public Iterator<Map.Entry<@Nullable Object, @Nullable Object>> iterator() {
        var entries = own.iterator();
        return new Iterator<>() {
          @Override
          public boolean hasNext() {
            return entries.hasNext();
          }

          @Override
          public Map.Entry<@Nullable Object, @Nullable Object> next() {
            return new Lasting(entries.next());
          }

          @Override
          public void remove() {
            entries.remove();
          }
        };
      }
    };
  }

  /** It has the map's value while the map has its key, and after that the last that it saw. */
  private final class Lasting extends AbstractMap.SimpleEntry<@Nullable Object, @Nullable Object> {
    Lasting(Map.Entry<?, ?> entry) {
      super(entry);
    }

    @Override
    public @Nullable Object getValue() {
      super.setValue(getOrDefault(getKey(), super.getValue()));
      return super.getValue();
    }

    @Override
    public @Nullable Object setValue(@Nullable Object value) {
      Object before = getValue();
      replace(getKey(), value);
      super.setValue(value);
      return before;
    }

    @Override
    public String toString() {
      return getKey() + "=" + getValue();
    }
  }
}
