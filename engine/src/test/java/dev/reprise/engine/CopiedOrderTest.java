package dev.reprise.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.types.DeepCopy;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** Code may pair a hashed collection with a list that it made by going through it. */
class CopiedOrderTest {
  private final Random random = new Random(1);

  @Test
  @SuppressWarnings("JdkObsolete")
  void aCopyOfAHashedMapHasItsOrder() {
    for (int i = 0; i < 200; i++) {
      for (Map<String, Long> map :
          List.<Map<String, Long>>of(
              new HashMap<>(), new HashMap<>(256), new Hashtable<>(), new ConcurrentHashMap<>(i))) {
        random.longs(i % 40).forEach(it -> map.put("k" + it, it));
        map.values().removeIf(it -> it % 3 == 0);

        Map<String, Long> copy = DeepCopy.of(map);

        assertThat(copy).isNotSameAs(map).hasSameClassAs(map);
        assertThat(List.copyOf(copy.keySet())).isEqualTo(List.copyOf(map.keySet()));
      }
    }
  }

  /** {@code merge} lets a table get fuller than {@code put} does. */
  @Test
  void soHasACopyOfOneThatWasFilledByMerging() {
    Map<String, Long> map = new HashMap<>();
    for (int i = 0; i < 60; i++) {
      map.merge("k" + random.nextLong(), 1L, Long::sum);
      assertThat(List.copyOf(DeepCopy.of(map).keySet())).isEqualTo(List.copyOf(map.keySet()));
    }
  }

  @Test
  void aCopyOfAFullMapGrowsWhenTheOriginalDoes() {
    Map<String, Long> map = new HashMap<>();
    for (long i = 0; i < 60; i++) {
      Map<String, Long> copy = DeepCopy.of(map);
      String key = "k" + random.nextLong();
      map.put(key, i);
      copy.put(key, i);
      assertThat(List.copyOf(copy.keySet())).isEqualTo(List.copyOf(map.keySet()));
    }
  }

  @Test
  void aCopyOfAHashedSetHasItsOrder() {
    for (int i = 0; i < 200; i++) {
      for (Set<String> set :
          List.<Set<String>>of(
              new HashSet<>(), new HashSet<>(256), ConcurrentHashMap.newKeySet(i))) {
        random.longs(i % 40).forEach(it -> set.add("k" + it));

        Set<String> copy = DeepCopy.of(set);

        assertThat(copy).isNotSameAs(set).hasSameClassAs(set);
        assertThat(List.copyOf(copy)).isEqualTo(List.copyOf(set));
      }
    }
  }
}
