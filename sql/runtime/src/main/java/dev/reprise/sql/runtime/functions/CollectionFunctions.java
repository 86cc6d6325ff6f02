package dev.reprise.sql.runtime.functions;

import static java.util.stream.Collectors.joining;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Functions of arrays and maps. None changes its arguments, and positions start at 1. */
public final class CollectionFunctions {
  private CollectionFunctions() {}

  @SqlFunction("ARRAY_CONTAINS(ARRAY<T>, T) BOOLEAN")
  public static <T> boolean contains(List<@Nullable T> array, @Nullable T sought) {
    return indexOf(array, sought) >= 0;
  }

  @SqlFunction("ARRAY_POSITION(ARRAY<T>, T) INT")
  public static <T> int position(List<@Nullable T> array, T sought) {
    return indexOf(array, sought) + 1;
  }

  @SqlFunction("ARRAY_APPEND(ARRAY<T>, T) ARRAY<T>")
  public static <T> List<@Nullable T> append(List<@Nullable T> array, @Nullable T element) {
    List<@Nullable T> result = new ArrayList<>(array);
    result.add(element);
    return result;
  }

  @SqlFunction("ARRAY_PREPEND(ARRAY<T>, T) ARRAY<T>")
  public static <T> List<@Nullable T> prepend(List<@Nullable T> array, @Nullable T element) {
    List<@Nullable T> result = new ArrayList<>(array);
    result.addFirst(element);
    return result;
  }

  @SqlFunction("ARRAY_CONCAT(ARRAY<T>, ARRAY<T>) ARRAY<T>")
  public static <T> List<@Nullable T> concat(List<@Nullable T> first, List<@Nullable T> second) {
    List<@Nullable T> result = new ArrayList<>(first);
    result.addAll(second);
    return result;
  }

  @SqlFunction("ARRAY_DISTINCT(ARRAY<T>) ARRAY<T>")
  public static <T> List<@Nullable T> distinct(List<@Nullable T> array) {
    Set<@Nullable Object> seen = new HashSet<>();
    List<@Nullable T> result = new ArrayList<>();
    for (T element : array) {
      if (seen.add(element instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : element)) {
        result.add(element);
      }
    }
    return result;
  }

  @SqlFunction("ARRAY_UNION(ARRAY<T>, ARRAY<T>) ARRAY<T>")
  public static <T> List<@Nullable T> union(List<@Nullable T> first, List<@Nullable T> second) {
    return CollectionFunctions.<T>distinct(CollectionFunctions.<T>concat(first, second));
  }

  @SqlFunction("ARRAY_EXCEPT(ARRAY<T>, ARRAY<T>) ARRAY<T>")
  public static <T> List<@Nullable T> except(List<@Nullable T> first, List<@Nullable T> second) {
    List<@Nullable T> result = CollectionFunctions.<T>distinct(first);
    result.removeIf(element -> indexOf(second, element) >= 0);
    return result;
  }

  @SqlFunction("ARRAY_INTERSECT(ARRAY<T>, ARRAY<T>) ARRAY<T>")
  public static <T> List<@Nullable T> intersect(List<@Nullable T> first, List<@Nullable T> second) {
    List<@Nullable T> result = CollectionFunctions.<T>distinct(first);
    result.removeIf(element -> indexOf(second, element) < 0);
    return result;
  }

  @SqlFunction("ARRAY_MIN(ARRAY<O>) O")
  public static <T extends Comparable<T>> @Nullable T min(List<@Nullable T> array) {
    return array.stream().filter(Objects::nonNull).min(CollectionFunctions::compare).orElse(null);
  }

  @SqlFunction("ARRAY_MAX(ARRAY<O>) O")
  public static <T extends Comparable<T>> @Nullable T max(List<@Nullable T> array) {
    return array.stream().filter(Objects::nonNull).max(CollectionFunctions::compare).orElse(null);
  }

  @SqlFunction("ARRAY_SORT(ARRAY<O>) ARRAY<O>")
  public static <T extends Comparable<T>> List<@Nullable T> sort(List<@Nullable T> array) {
    return CollectionFunctions.<T>sort(array, true);
  }

  @SqlFunction("ARRAY_SORT(ARRAY<O>, BOOLEAN) ARRAY<O>")
  public static <T extends Comparable<T>> List<@Nullable T> sort(
      List<@Nullable T> array, boolean ascending) {
    return CollectionFunctions.<T>sort(array, ascending, ascending);
  }

  @SqlFunction("ARRAY_SORT(ARRAY<O>, BOOLEAN, BOOLEAN) ARRAY<O>")
  public static <T extends Comparable<T>> List<@Nullable T> sort(
      List<@Nullable T> array, boolean ascending, boolean nullsFirst) {
    Comparator<T> order = (a, b) -> ascending ? compare(a, b) : compare(b, a);
    List<@Nullable T> result = new ArrayList<>(array);
    result.sort(nullsFirst ? Comparator.nullsFirst(order) : Comparator.nullsLast(order));
    return result;
  }

  @SqlFunction("ARRAY_REMOVE(ARRAY<T>, T) ARRAY<T>")
  public static <T> List<@Nullable T> remove(List<@Nullable T> array, @Nullable T unwanted) {
    List<@Nullable T> result = new ArrayList<>(array);
    result.removeIf(element -> Objects.deepEquals(element, unwanted));
    return result;
  }

  @SqlFunction("ARRAY_REVERSE(ARRAY<T>) ARRAY<T>")
  public static <T> List<@Nullable T> reverse(List<@Nullable T> array) {
    return new ArrayList<>(array.reversed());
  }

  @SqlFunction("ARRAY_SLICE(ARRAY<T>, INT) ARRAY<T>")
  public static <T> List<@Nullable T> slice(List<@Nullable T> array, int first) {
    return CollectionFunctions.<T>slice(array, first, array.size());
  }

  /** Both ends are included, and a negative one counts from the array's end. */
  @SqlFunction("ARRAY_SLICE(ARRAY<T>, INT, INT) ARRAY<T>")
  public static <T> List<@Nullable T> slice(List<@Nullable T> array, int first, int last) {
    int size = array.size();
    int from = Math.max(first < 0 ? first + size + 1 : first, 1);
    int to = Math.min(Math.max(last < 0 ? last + size + 1 : last, 1), size);
    return new ArrayList<>(array.subList(Math.min(from - 1, to), to));
  }

  @SqlFunction("ARRAY_JOIN(ARRAY<STRING>, STRING) STRING")
  public static String join(List<@Nullable String> array, String separator) {
    return array.stream().filter(Objects::nonNull).collect(joining(separator));
  }

  @SqlFunction("ARRAY_JOIN(ARRAY<STRING>, STRING, STRING) STRING")
  public static String join(List<@Nullable String> array, String separator, String forNull) {
    return array.stream().map(text -> text == null ? forNull : text).collect(joining(separator));
  }

  @SqlFunction("MAP_KEYS(MAP<K, V>) ARRAY<K>")
  public static <K, V> List<K> keys(Map<K, @Nullable V> map) {
    return new ArrayList<>(map.keySet());
  }

  @SqlFunction("MAP_VALUES(MAP<K, V>) ARRAY<V>")
  public static <K, V> List<@Nullable V> values(Map<K, @Nullable V> map) {
    return new ArrayList<>(map.values());
  }

  /** Of equal keys, the last counts. */
  @SqlFunction("MAP_FROM_ARRAYS(ARRAY<K>, ARRAY<V>) MAP<K, V>")
  public static <K, V> Map<K, V> map(List<K> keys, List<V> values) {
    if (keys.size() != values.size()) {
      throw new IllegalArgumentException(
          "MAP_FROM_ARRAYS got " + keys.size() + " keys and " + values.size() + " values");
    }
    Map<K, V> map = new LinkedHashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      map.put(Objects.requireNonNull(keys.get(i), "a map's key can't be NULL"), values.get(i));
    }
    return map;
  }

  private static <T extends Comparable<T>> int compare(T a, T b) {
    return a instanceof String first && b instanceof String second
        ? StringFunctions.compare(first, second)
        : a.compareTo(b);
  }

  private static int indexOf(List<? extends @Nullable Object> array, @Nullable Object sought) {
    for (int i = 0; i < array.size(); i++) {
      if (Objects.deepEquals(array.get(i), sought)) {
        return i;
      }
    }
    return -1;
  }
}
