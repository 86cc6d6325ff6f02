package dev.reprise.state.collection;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codecs;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A log has hashes of the parts that each event wrote, in order. So a capture replays only if its
 * changes still give the same writes. These digests are of the writes that release 0.4.0 made.
 */
class StoredTreesTest {
  private final CountedParts parts = new CountedParts();
  private final Random random = new Random(1);

  StoredTreesTest() {
    parts.packs = false;
  }

  private static byte[] bytes(Random source, int most) {
    var bytes = new byte[source.nextInt(most + 1)];
    source.nextBytes(bytes);
    return bytes;
  }

  private void endEvent(PartTree tree) {
    var value = new ByteWriter();
    tree.writeOptional(value);
    parts.digest.putByteArray(value.toArray());
    tree.loadOptional(new ByteReader(value.toArray()));
  }

  @ParameterizedTest
  @CsvSource({
    "60,3,8,c91482665a171264",
    "20000,4,20,e6477a85181dcdbd",
    "3000,1200,10,906b106dbf1d95d0",
    "3000,6,3000,58147cc1f871bf4f"
  })
  void ofAMap(int keys, int keyBytes, int valueBytes, String digest) {
    var tree = new PartTree(parts);
    for (int step = 0; step < 40_000; step++) {
      byte[] key = bytes(new Random(random.nextInt(keys) * 0x9E3779B97F4A7C15L), keyBytes);
      int choice = random.nextInt(20_000);
      if (choice < (step / 10_000 % 2 == 0 ? 17_000 : 2_000)) {
        tree.put(key, step - random.nextLong(3000), bytes(random, valueBytes));
      } else if (choice < 19_940) {
        tree.remove(key);
      } else if (choice < 19_996) {
        tree.expire(step - 8000L);
      } else if (choice < 19_999) {
        tree.renew(step - 5000L);
      } else {
        tree.clear();
      }
      endEvent(tree);
    }
    assertEquals(digest, Long.toHexString(parts.digest.getAsLong()));
  }

  @Test
  void ofRecordsByTime() {
    var records = new TimeOrderedView(parts);
    for (int step = 0; step < 40_000; step++) {
      records.add(step - random.nextLong(50), bytes(random, 2), bytes(random, 200));
      if (random.nextInt(300) == 0) {
        records.tree.expire(step - (1L << random.nextInt(16)));
      }
      endEvent(records.tree);
    }
    assertEquals("ad671f2558201e48", Long.toHexString(parts.digest.getAsLong()));
  }

  @ParameterizedTest
  @CsvSource({"20,5778f0433a0238a8", "2000,6846dbca99f16b79"})
  void ofTimers(int ids, String digest) {
    var tree = new PartTree(parts);
    var timers = new TimerSet<>(tree, Codecs.of(Integer.class));
    for (int step = 0; step < 40_000; step++) {
      switch (timers.size() == 0 ? 2 : random.nextInt(8)) {
        case 0 -> timers.cancel(random.nextInt(ids));
        case 1 -> timers.fireFirst(() -> {});
        default -> timers.set(random.nextInt(ids), step / 5000 + random.nextLong(3));
      }
      endEvent(tree);
    }
    assertEquals(digest, Long.toHexString(parts.digest.getAsLong()));
  }
}
