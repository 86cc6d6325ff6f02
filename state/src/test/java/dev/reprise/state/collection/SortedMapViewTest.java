package dev.reprise.state.collection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.reprise.api.ListState;
import dev.reprise.api.MapState;
import dev.reprise.api.SortedMapState;
import dev.reprise.api.StateField;
import dev.reprise.data.codec.Codecs;
import java.math.BigDecimal;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SortedMapViewTest {
  private final Random random = new Random(1);
  private final CountedParts parts = new CountedParts();

  @Test
  void numbersMatchATreeMap() {
    new Trial<>(Long.class, () -> random.nextLong(-20, 20)).run();
    new Trial<>(Long.class, () -> random.nextLong(-20_000, 20_000)).run();
  }

  @Test
  void longStringsMatchATreeMap() {
    new Trial<>(String.class, () -> "x".repeat(200) + random.nextInt(3000)).run();
  }

  @Test
  void equalDecimalsAreOneKeyThatKeepsItsFirstScale() {
    new Trial<>(
            BigDecimal.class,
            () -> BigDecimal.valueOf(random.nextInt(-900, 900), 1).setScale(random.nextInt(1, 4)))
        .run();
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 4", "true, 0", "true, 4"})
  void aDecimalThatIsPutBackAtAnotherScaleIsTheSameKeyToAnIterator(boolean backwards, int scale) {
    var map =
        new SortedMapView<>(
            Codecs.of(BigDecimal.class),
            new EntryValues<>(new PartTree(parts), Codecs.of(Integer.class), () -> 0));
    List.of(1, 2, 3).forEach(n -> map.put(BigDecimal.valueOf(100L * n, 2), n));
    int sum = 0;
    for (var all = backwards ? map.descending().iterator() : map.iterator(); all.hasNext(); ) {
      var entry = all.next();
      sum += map.remove(entry.getKey());
      map.put(entry.getKey().setScale(scale), entry.getValue());
      if (entry.getValue() == 2) {
        all.remove();
      }
    }
    assertThat(sum).isEqualTo(6);
    assertThat(map.size()).isEqualTo(2);
  }

  @Test
  @SuppressWarnings("unchecked")
  void iteratorsOfOtherCollectionsEditThemUnlessAnOldReleaseIsReplayed() {
    var list =
        (ListState<Long>)
            Views.of(
                StateField.list("l", Long.class),
                new PartTree(parts),
                () -> 0,
                new ChangedEntries(_ -> false));
    var tree = new PartTree(parts);
    var map =
        (MapState<Long, Long>)
            Views.of(
                StateField.map("m", Long.class, Long.class),
                tree,
                () -> 0,
                new ChangedEntries(_ -> false));
    for (long i = 0; i < 3; i++) {
      list.add(i);
      map.put(i, i);
    }
    for (Iterator<?> each : List.of(list.iterator(), map.iterator())) {
      each.next();
      each.next();
      each.remove();
    }
    map.iterator().next().setValue(9L);
    assertThat(list).containsExactly(0L, 2L);
    assertThat(map).containsExactly(Map.entry(0L, 9L), Map.entry(2L, 2L));

    tree.makeIteratorsReadOnly();
    var old = map.iterator();
    Map.Entry<Long, Long> entry = old.next();
    assertThrows(UnsupportedOperationException.class, () -> entry.setValue(1L));
    assertThrows(UnsupportedOperationException.class, old::remove);
  }

  private final class Trial<K extends Comparable<K>> {
    private final TreeMap<K, Integer> model = new TreeMap<>();
    private final SortedMapState<K, Integer> map;
    private final Supplier<K> keys;

    Trial(Class<K> type, Supplier<K> keys) {
      this.keys = keys;
      map =
          new SortedMapView<>(
              Codecs.of(type),
              new EntryValues<>(new PartTree(parts), Codecs.of(Integer.class), () -> 0));
    }

    void run() {
      for (int step = 0; step < 10_000; step++) {
        change();
        K key = keys.get();
        assertEquals(model.get(key), map.get(key));
        assertEquals(model.floorEntry(key), map.floorEntry(key));
        assertEquals(model.ceilingEntry(key), map.ceilingEntry(key));
        assertEquals(model.lowerEntry(key), map.lowerEntry(key));
        assertEquals(model.higherEntry(key), map.higherEntry(key));
        assertEquals(model.firstEntry(), map.firstEntry());
        assertEquals(model.lastEntry(), map.lastEntry());
        assertEquals(model.size(), map.size());
        if (step % 100 == 0) {
          useARange(key, keys.get(), random.nextBoolean(), random.nextBoolean());
        }
      }
      map.descending().clear();
      assertThat(parts.parts).isEmpty();
    }

    private void change() {
      K key = keys.get();
      switch (random.nextInt(12)) {
        case 0 -> assertEquals(model.pollFirstEntry(), map.pollFirstEntry());
        case 1 -> assertEquals(model.pollLastEntry(), map.pollLastEntry());
        case 2, 3 -> assertEquals(model.remove(key), map.remove(key));
        default -> {
          int value = random.nextInt();
          model.put(key, value);
          map.put(key, value);
        }
      }
    }

    private void useARange(K from, K to, boolean withFrom, boolean withTo) {
      NavigableMap<K, Integer> between =
          from.compareTo(to) > 0 ? new TreeMap<>() : model.subMap(from, withFrom, to, withTo);
      switch (random.nextInt(8)) {
        case 0 -> iterate(model, map);
        case 1 -> iterateEitherWay(model.descendingMap(), map.descending());
        case 2, 3 -> iterateEitherWay(model.headMap(to, withTo), map.headMap(to, withTo));
        case 4 -> iterateEitherWay(model.tailMap(from, withFrom), map.tailMap(from, withFrom));
        case 5, 6 -> iterateEitherWay(between, map.subMap(from, withFrom, to, withTo));
        default -> {
          between.clear();
          map.subMap(from, withFrom, to, withTo).clear();
        }
      }
    }

    private void iterateEitherWay(
        NavigableMap<K, Integer> expected, SortedMapState.Range<K, Integer> range) {
      iterate(expected, range);
      iterate(expected.descendingMap(), range.descending());
    }

    /** The map changes meanwhile. */
    private void iterate(NavigableMap<K, Integer> expected, Iterable<Map.Entry<K, Integer>> range) {
      var actual = range.iterator();
      for (var next = expected.firstEntry();
          next != null;
          next = expected.higherEntry(next.getKey())) {
        Map.Entry<K, Integer> entry = actual.next();
        assertEquals(next, entry);
        switch (random.nextInt(40)) {
          case 0, 1 -> change();
          case 2 -> assertEquals(model.put(next.getKey(), 7), entry.setValue(7));
          case 3 -> {
            assertEquals(expected.higherKey(next.getKey()) != null, actual.hasNext());
            actual.remove();
            model.remove(next.getKey());
            assertThrows(IllegalStateException.class, actual::remove);
          }
          default -> {}
        }
      }
      assertFalse(actual.hasNext());
    }
  }
}
