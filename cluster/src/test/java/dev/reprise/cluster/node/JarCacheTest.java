package dev.reprise.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.store.Checked;
import dev.reprise.store.Damaged;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JarCacheTest {
  private static final byte[] BYTES = {1, 2, 3};

  private final MemoryStore store = new MemoryStore();
  @TempDir private Path dir;

  @Test
  void aJarIsDownloadedOnce() throws IOException {
    JarCache cache = new JarCache(store, dir);
    StoredObject jar = stored("a.jar");
    cache.giveBack(jar, cache.take(jar));
    store.delete(jar.name());

    assertThat(cache.take(jar)).hasBinaryContent(BYTES);
  }

  @Test
  void aDamagedCopyIsReplacedAndADamagedOriginalIsRefused() throws IOException {
    JarCache cache = new JarCache(store, dir);
    StoredObject jar = stored("a.jar");
    cache.giveBack(jar, Files.write(cache.take(jar), new byte[] {1, 9, 3}));
    assertThat(cache.take(jar)).hasBinaryContent(BYTES);

    store.put(jar.name(), ByteBuffer.wrap(new byte[] {1, 9, 3}));
    assertThatThrownBy(() -> cache.take(jar)).isInstanceOf(Damaged.class);
  }

  @Test
  void onlyAFewUnusedJarsAreKept() throws IOException {
    JarCache cache = new JarCache(store, dir);
    Path inUse = cache.take(stored("running.jar"));
    for (int i = 0; i < 100; i++) {
      StoredObject jar = stored(i + ".jar");
      cache.giveBack(jar, cache.take(jar));
    }

    assertThat(TestCluster.filesUnder(dir)).hasSize(17).contains(inUse);
  }

  @Test
  void aNewStartClearsOnlyItsOwnFiles() throws IOException {
    Path notOurs = Files.write(dir.resolve("precious.jar"), BYTES);
    new JarCache(store, dir).take(stored("a.jar"));

    var _ = new JarCache(store, dir);

    assertThat(TestCluster.filesUnder(dir)).containsExactly(notOurs);
  }

  private StoredObject stored(String name) throws IOException {
    store.put(name, ByteBuffer.wrap(BYTES));
    return Checked.describe(name, ByteBuffer.wrap(BYTES));
  }
}
