package dev.reprise.sql.runtime.values;

import dev.reprise.sql.runtime.functions.CollectionFunctions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Makes, converts and compares arrays and maps. */
public final class NestedValues {
  private NestedValues() {}

  /** Counts from 1, and gives NULL outside the array. */
  public static <E> @Nullable E item(List<@Nullable E> array, long index) {
    return index < 1 || index > array.size() ? null : array.get((int) index - 1);
  }

  public static <V> @Nullable V get(Map<?, V> map, Object key) {
    if (key instanceof Comparable) {
      return map.get(key);
    }
    return map.entrySet().stream()
        .filter(it -> equal(it.getKey(), key))
        .reduce((_, last) -> last)
        .map(Map.Entry::getValue)
        .orElse(null);
  }

  public static <E> @Nullable E only(List<@Nullable E> array) {
    if (array.size() > 1) {
      throw new IllegalArgumentException(
          "ELEMENT was given an array of " + array.size() + " elements");
    }
    return array.isEmpty() ? null : array.getFirst();
  }

  public static <A, B> List<B> convert(List<A> array, Function<A, B> element) {
    List<B> converted = new ArrayList<>(array.size());
    for (A each : array) {
      converted.add(element.apply(each));
    }
    return converted;
  }

  public static <A, B, K, V> Map<K, V> convert(
      Map<A, B> map, Function<A, K> key, Function<B, V> value) {
    return CollectionFunctions.map(
        convert(new ArrayList<>(map.keySet()), key), convert(new ArrayList<>(map.values()), value));
  }

  public static <E> String text(List<E> array, Function<E, String> element) {
    return convert(array, element).toString();
  }

  public static <K, V> String text(
      Map<K, V> map, Function<K, String> key, Function<V, String> value) {
    return convert(map, key, value).toString();
  }

  /** Compares bytes by their content, at any depth. */
  public static boolean equal(@Nullable Object a, @Nullable Object b) {
    return comparable(a).equals(comparable(b));
  }

  /** Agrees with {@link #equal}. */
  public static int hash(Object value) {
    return comparable(value).hashCode();
  }

  private static Object comparable(@Nullable Object value) {
    return switch (value) {
      case null -> Optional.empty();
      case byte[] bytes -> ByteBuffer.wrap(bytes);
      case List<?> array -> convert(array, NestedValues::comparable);
      case Map<?, ?> map -> convert(map, NestedValues::comparable, NestedValues::comparable);
      default -> value;
    };
  }
}
