package dev.reprise.state.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.store.Checked;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Run;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedIndexTest {
  private final MemoryStore store = new MemoryStore();
  private final AtomicLong charged = new AtomicLong();
  private final AtomicLong limit = new AtomicLong(1 << 20);
  private final IndexCache cache = new IndexCache(limit::get, charged::addAndGet);

  /** Clusters of so many hashes that differ only in their last bits. */
  private static long[] hashes(int cluster) {
    return new Random(cluster)
        .longs(6000 / cluster, 0, Long.MAX_VALUE)
        .flatMap(first -> LongStream.range(first, first + cluster))
        .sorted()
        .toArray();
  }

  private static byte[] keyOf(long hash) {
    return ByteBuffer.allocate(8).putLong(hash).array();
  }

  private Layers written(String name, long[] hashes) throws IOException {
    var out = new ByteArrayOutputStream();
    var writer = new RunWriter(out, 1, 10, false);
    var cell = new BlockCursor();
    for (long hash : hashes) {
      cell.hash = hash;
      cell.bytes = ByteBuffer.allocate(208).putLong(hash).array();
      cell.keyLength = 8;
      cell.valueLength = 200;
      cell.wake = Timer.NO_WAKE;
      writer.add(cell);
    }
    writer.finish();
    StoredObject object = Checked.describe(name, ByteBuffer.wrap(out.toByteArray()));
    store.put(name, ByteBuffer.wrap(out.toByteArray()));
    return Layers.of(
        List.of(new RunReader(new Run(object, 0, 0), 1, RunSource.of(store, object), cache)));
  }

  private static void findAll(Layers layers, long[] hashes) throws IOException {
    for (long hash : hashes) {
      StoredCell found = KeyBatchReader.find(layers, hash, keyOf(hash));
      assertThat(found).isNotNull();
      assertThat(Long.reverseBytes(LittleEndian.getLong(found.bytes(), 0))).isEqualTo(hash);
    }
  }

  /** A small cluster may span two blocks with one prefix, and a large one gives many blocks one. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 40, 6000})
  void everyKeyIsFoundHoweverCloseTheHashesAre(int cluster) throws IOException {
    long[] hashes = hashes(cluster);
    Layers layers = written("run", hashes);
    findAll(layers, hashes);
    assertThat(cache.bytes()).isPositive();
    assertThat(KeyBatchReader.find(layers, hashes[5], keyOf(hashes[6]))).isNull();
    layers.runs().forEach(RunReader::close);
    assertThat(charged.get()).isZero();
  }

  @Test
  void aLowerLimitIsMetAndKeysAreStillFound() throws IOException {
    long[] hashes = hashes(1);
    Layers first = written("first", hashes);
    findAll(first, hashes);
    long one = cache.bytes();
    assertThat(one).isLessThan(hashes.length * 9 / 4);
    Layers second = written("second", hashes);
    findAll(second, hashes);
    limit.set(one * 3 / 2);
    cache.trim();
    assertThat(cache.bytes()).isEqualTo(one);
    findAll(first, hashes);
    findAll(second, hashes);
    assertThat(cache.bytes()).isLessThanOrEqualTo(limit.get());
  }
}
