package dev.reprise.state.collection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Malformed;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartTreeTest {
  @SuppressWarnings("ArrayRecordComponent")
  private record Written(long time, byte[] value) {}

  private final CountedParts parts = new CountedParts();
  private final PartTree tree = new PartTree(parts);

  private static byte[] rest(ByteReader in) {
    return in == null ? null : Arrays.copyOfRange(in.array(), in.position(), in.limit());
  }

  @ParameterizedTest
  @CsvSource({
    "1,30,3,8",
    "2,20000,4,20",
    "3,3000,1200,10",
    "4,3000,6,3000",
    "5,50000,3,1",
    "6,20000,14,4",
    "8,3000,400,150",
    "9,5000,12,9"
  })
  void matchesASortedMap(long seed, int keys, int keyBytes, int valueBytes) {
    var random = new Random(seed);
    parts.packs = seed != 9;
    var model = new TreeMap<byte[], Written>(Arrays::compareUnsigned);
    var cursor = TreeCursor.ofKeys(tree, new byte[0], null);
    byte[] last = null;
    for (int step = 0; step < 40_000; step++) {
      var source = new Random(random.nextInt(keys) * 0x9E3779B97F4A7C15L);
      var key = new byte[source.nextInt(keyBytes + 1)];
      source.nextBytes(key);
      if (seed > 5) { // Keys have much in common, and one may be the start of another.
        for (int i = 0; i < key.length; i++) {
          key[i] = (byte) (i < key.length - 12 ? 0 : key[i] >> 7);
        }
      }
      Written before = model.get(key);
      assertArrayEquals(before == null ? null : before.value, rest(tree.get(key)));
      TreeNode lower = tree.lower(PartTree.key(key), false);
      assertArrayEquals(model.lowerKey(key), lower == null ? null : lower.key());
      int choice = random.nextInt(20_000);
      if (choice < (step / 10_000 % 2 == 0 ? 14_000 : 4_000)) {
        var value = new byte[random.nextInt(valueBytes + 1)];
        random.nextBytes(value);
        long time = step - random.nextLong(3000);
        tree.put(key, time, value);
        model.put(key, new Written(before == null ? time : Math.max(time, before.time), value));
      } else if (choice < 17_000) {
        assertEquals(before != null, tree.remove(key));
        model.remove(key);
      } else if (choice < 19_900) {
        byte[] found = cursor.hasNext() ? cursor.next() : null;
        var expected = last == null ? model.firstEntry() : model.higherEntry(last);
        assertArrayEquals(expected == null ? null : expected.getKey(), found);
        last = found;
        cursor = found == null ? TreeCursor.ofKeys(tree, new byte[0], null) : cursor;
      } else if (choice < 19_960) {
        var stored = new ByteWriter();
        tree.write(stored);
        assertThat(stored.size()).isLessThan(600);
        tree.load(new ByteReader(stored.toArray()));
      } else if (choice < 19_999) {
        long upTo = step - 8000L;
        tree.expire(upTo);
        model.values().removeIf(written -> written.time <= upTo);
        assertThat(tree.earliestTime()).isGreaterThan(upTo);
      } else {
        tree.clear();
        model.clear();
        assertThat(parts.parts).isEmpty();
      }
      assertEquals(model.size(), tree.size());
    }
    model.keySet().forEach(key -> assertTrue(tree.remove(key)));
    assertNull(tree.ceiling(new byte[0]));
    assertThat(parts.parts).isEmpty();
  }

  @Test
  void appendingToAHugeListTouchesAFewKilobytesAndLeavesFullNodes() {
    for (int i = 0; i < 300_000; i++) {
      parts.bytesMoved = 0;
      tree.append(new ByteWriter(), new byte[0], i, new byte[20], 0, 20);
      assertThat(parts.bytesMoved).isLessThan(12_000);
    }
    assertThat(parts.parts.values().stream().mapToInt(part -> part.length).average().orElseThrow())
        .isGreaterThan(480);
  }

  @Test
  void goingThroughAColdTreeWaitsOnceForManyLeaves() {
    for (int i = 0; i < 100_000; i++) {
      tree.append(new ByteWriter(), new byte[0], i, new byte[20], 0, 20);
    }
    for (Runnable pass :
        List.<Runnable>of(
            () -> TreeCursor.ofKeys(tree, new byte[0], null).forEachRemaining(_ -> {}),
            () ->
                new TreeCursor<>(tree, new byte[0], null, true, (key, _) -> key)
                    .forEachRemaining(_ -> {}),
            () -> tree.scan(new ByteWriter(), _ -> true),
            () -> tree.expire(90_000))) {
      int count = parts.parts.size();
      parts.cold.addAll(parts.parts.keySet());
      parts.waits = 0;
      pass.run();
      assertThat(parts.waits).isBetween(1L, count / 20L);
    }
  }

  @Test
  void replacingALargeTreesEntryLeavesTheKeysValueAlone() {
    for (int i = 0; i < 200; i++) {
      tree.put(new byte[] {(byte) i}, 0, new byte[20]);
    }
    var stored = new ByteWriter();
    tree.write(stored);
    tree.load(new ByteReader(stored.toArray()));

    tree.put(new byte[] {100}, 1, new byte[19]);
    assertThat(tree.isAsLoaded()).isTrue();
    tree.remove(new byte[] {100});
    assertThat(tree.isAsLoaded()).isFalse();
  }

  @Test
  void aDamagedNodeIsReportedOrReadWithinItsBounds() {
    var random = new Random(1);
    int reported = 0;
    for (int round = 0; round < 4000; round++) {
      var own = new CountedParts();
      own.packs = round % 4 > 0;
      var damaged = new PartTree(own);
      for (int i = 0; i < 80; i++) {
        damaged.put(new byte[] {1, 2, (byte) (7 * i)}, i, new byte[i % 20 == 0 ? 200 : 9]);
      }
      long id = random.nextLong(own.nextId);
      byte[] part = own.parts.get(id);
      part[random.nextInt(Math.min(40, part.length))] = (byte) random.nextInt();
      own.parts.put(id, Arrays.copyOf(part, random.nextBoolean() ? part.length : round % 40));
      try {
        for (int i = 0; i < 256; i += 5) {
          damaged.lower(PartTree.key(new byte[] {1, 2, (byte) i}), false);
          damaged.remove(new byte[] {1, 2, (byte) i});
          damaged.put(new byte[] {1, 2, (byte) i, 3}, i, new byte[40]);
        }
        damaged.expire(100);
      } catch (Malformed _) {
        reported++;
      }
    }
    assertThat(reported).isGreaterThan(1000);
  }

  @Test
  void timesMayBeAnyDistanceApart() {
    long[] times = {Long.MAX_VALUE - 1, Long.MIN_VALUE + 1, 0, 1L << 55, -1L << 62};
    for (int i = 0; i < 1000; i++) {
      tree.put(new byte[] {(byte) i, (byte) (i >> 8)}, times[i % times.length], new byte[] {7});
    }
    for (long time : Arrays.stream(times).sorted().toArray()) {
      assertEquals(time, tree.earliestTime());
      assertArrayEquals(new byte[] {7}, rest(tree.get(new byte[2])));
      long before = tree.size();
      tree.expire(time);
      assertEquals(before - 200, tree.size());
    }
  }

  @Test
  void longKeysLeaveTheTreeShallow() {
    var random = new Random(1);
    for (int i = 0; i < 2000; i++) {
      var key = new byte[2000];
      random.nextBytes(key);
      parts.bytesMoved = 0;
      tree.put(key, 0, new byte[1]);
      assertThat(parts.bytesMoved).isLessThan(200_000);
    }
  }
}
