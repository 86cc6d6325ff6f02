package dev.reprise.sql.runtime.operators;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.MapState;
import dev.reprise.api.SortedMapState;
import dev.reprise.sql.runtime.functions.StringFunctions;
import dev.reprise.sql.runtime.values.LongValues;
import dev.reprise.sql.runtime.values.NestedValues;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The steps that generated {@link Aggregator}s are made of. */
public final class Accumulators {
  public static final String SEVERAL_ROWS = "a subquery that is used as a value has several rows";

  private static final int SORTED_BYTES = 4000;

  private Accumulators() {}

  /**
   * Notes a value for several DISTINCT aggregates, each of which has a bit in the mask. Returns the
   * bits of those to which it is new.
   */
  public static <V> long firstSeen(MapState<V, Long> seen, V value, long mask) {
    long before = Objects.requireNonNullElse(seen.get(value), 0L);
    if ((mask & ~before) != 0) {
      seen.put(value, before | mask);
    }
    return mask & ~before;
  }

  /**
   * The same for a whole number, and masks of {@code width} bits. Neighbouring numbers share an
   * entry, so ids that are dense take few.
   */
  public static long firstSeen(MapState<Long, Long> seen, long value, long mask, int width) {
    int neighbours = Long.SIZE / width;
    int shift = Math.floorMod(value, neighbours) * width;
    return firstSeen(seen, Math.floorDiv(value, neighbours), mask << shift) >>> shift;
  }

  /**
   * Counts a value in or out for {@code width} DISTINCT aggregates, each of which has a bit in the
   * mask. Returns the bits of those for which it has just appeared or disappeared.
   */
  public static <V> long recount(
      MapState<V, long[]> seen, V value, long mask, int width, int weight) {
    long[] stored = seen.get(value);
    long[] counts = stored == null ? new long[width] : stored.clone();
    long changed = 0;
    boolean any = false;
    for (int i = 0; i < width; i++) {
      if (((mask >>> i) & 1) != 0 && counts[i] + weight >= 0) {
        changed |= counts[i] == 0 || counts[i] + weight == 0 ? 1L << i : 0;
        counts[i] += weight;
      }
      any |= counts[i] > 0;
    }
    if (any) {
      seen.put(value, counts);
    } else {
      seen.remove(value);
    }
    return changed;
  }

  /** The greater or the lesser of two values. A null is passed over. */
  public static <V extends Comparable<V>> @Nullable V extreme(
      @Nullable V a, @Nullable V b, boolean greatest) {
    return a == null || (b != null && (b.compareTo(a) > 0) == greatest) ? b : a;
  }

  /** The greater or the lesser of two texts, by code points. A null is passed over. */
  public static @Nullable String extreme(@Nullable String a, @Nullable String b, boolean greatest) {
    return a == null || (b != null && (StringFunctions.compare(b, a) > 0) == greatest) ? b : a;
  }

  /** Counts a value in or out, and returns the extreme, which was {@code before}. */
  public static <V extends Comparable<V>> @Nullable V extreme(
      SortedMapState<V, Long> counts, @Nullable V before, V value, int weight, boolean greatest) {
    boolean gone = count(counts, value, weight);
    if (weight > 0) {
      return extreme(before, value, greatest);
    }
    return gone && value.equals(before) ? end(counts, greatest) : before;
  }

  /**
   * Counts a text in or out by its UTF-8, and returns the extreme, which was {@code before}. A long
   * text is counted under its start and its digest, and {@code wholes} has the rest.
   */
  public static @Nullable String extreme(
      SortedMapState<byte[], Long> counts,
      MapState<byte[], String> wholes,
      @Nullable String before,
      String value,
      int weight,
      boolean greatest) {
    byte[] key = value.getBytes(UTF_8);
    if (key.length > SORTED_BYTES) {
      byte[] digest = LongValues.digest(value).getBytes(UTF_8);
      key =
          ByteBuffer.allocate(SORTED_BYTES + digest.length)
              .put(key, 0, SORTED_BYTES)
              .put(digest)
              .array();
    }
    boolean gone = count(counts, key, weight);
    if (key.length > SORTED_BYTES && gone) {
      wholes.remove(key);
    } else if (key.length > SORTED_BYTES) {
      wholes.put(key, value);
    }
    if (weight > 0) {
      return extreme(before, value, greatest);
    } else if (!gone || !value.equals(before)) {
      return before;
    }
    byte[] end = end(counts, greatest);
    if (end == null || end.length <= SORTED_BYTES) {
      return end == null ? null : new String(end, UTF_8);
    }
    byte[] last = Arrays.copyOf(end, SORTED_BYTES + 1);
    last[SORTED_BYTES] = Byte.MAX_VALUE;
    String best = null;
    for (Map.Entry<byte[], Long> alike :
        counts.subMap(Arrays.copyOf(end, SORTED_BYTES), false, last, false)) {
      best = extreme(best, wholes.get(alike.getKey()), greatest);
    }
    return best;
  }

  /** A copy of the list with the value added last, or with its first occurrence taken out. */
  public static <V> List<@Nullable V> listed(
      List<@Nullable V> values, @Nullable V value, int weight) {
    List<@Nullable V> result = new ArrayList<>(values);
    if (weight > 0) {
      result.add(value);
      return result;
    }
    for (int i = 0; i < result.size(); i++) {
      if (NestedValues.equal(result.get(i), value)) {
        result.remove(i);
        break;
      }
    }
    return result;
  }

  /** The last {@code limit} values, once this one has been added. */
  public static <V> List<@Nullable V> recent(
      List<@Nullable V> values, @Nullable V value, int limit) {
    return Accumulators.<V>listed(
        values.subList(Math.max(values.size() - limit + 1, 0), values.size()), value, 1);
  }

  /** The value of a scalar subquery that has rows. */
  public static <V> @Nullable V single(List<@Nullable V> values) {
    if (values.size() > 1) {
      throw new IllegalArgumentException(SEVERAL_ROWS);
    }
    return values.getFirst();
  }

  /** Returns whether the value is then absent. */
  private static <V> boolean count(MapState<V, Long> counts, V value, int weight) {
    long count = Objects.requireNonNullElse(counts.get(value), 0L) + weight;
    if (count > 0) {
      counts.put(value, count);
    } else {
      counts.remove(value);
    }
    return count <= 0;
  }

  private static <V> @Nullable V end(SortedMapState<V, Long> counts, boolean last) {
    Map.Entry<V, Long> entry = last ? counts.lastEntry() : counts.firstEntry();
    return entry == null ? null : entry.getKey();
  }
}
