package dev.reprise.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.store.Checked;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalCopiesTest {
  private static final int LENGTH = 1000;

  /** Each read of the store takes a quarter of an object's download. */
  private static final int READS_TO_PAY = 4;

  private final MemoryStore store = new MemoryStore();
  private final byte[] content = new byte[LENGTH];
  @TempDir Path dir;
  private LocalCopies copies;
  private long nanos;
  private int downloads;

  @BeforeEach
  void open() {
    new Random(1).nextBytes(content);
    copies =
        new LocalCopies(
            store,
            () -> dir.resolve(downloads + ".run"),
            2 * LENGTH,
            download -> {
              downloads++;
              download.run();
            },
            () -> nanos += LENGTH * 10 / READS_TO_PAY);
  }

  @Test
  void anObjectIsCopiedOnlyOnceItsReadsHavePaidForThat() throws IOException {
    StoredObject object = put("a");
    read(object, READS_TO_PAY - 1);
    assertThat(files()).isEmpty();

    read(object, 1);
    store.delete("a");

    read(object, 50);
    assertThat(downloads).isEqualTo(1);
    assertThat(copies.read(object, LENGTH - 3, ByteBuffer.allocate(10))).isEqualTo(3);
  }

  @Test
  void theCopyThatWasReadLongestAgoMakesRoom() throws IOException {
    List<StoredObject> objects = List.of(put("a"), put("b"), put("c"));
    for (int each : List.of(0, 1, 0, 2)) {
      read(objects.get(each), READS_TO_PAY);
    }
    objects.forEach(it -> store.delete(it.name()));

    assertThat(files()).hasSize(2);
    read(objects.get(0), 1);
    read(objects.get(2), 1);
    assertThatThrownBy(() -> read(objects.get(1), 1)).isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void theStoreIsReadIfACopyHasGoneOrCannotBeMade() throws IOException {
    StoredObject object = put("a");
    read(object, READS_TO_PAY);
    Files.delete(files().getFirst());
    read(object, 2 * READS_TO_PAY);

    read(new StoredObject("a", LENGTH, object.crc32c() + 1), 3 * READS_TO_PAY);

    assertThat(files()).isEmpty();
    assertThat(downloads).isEqualTo(2);
  }

  private StoredObject put(String name) {
    store.put(name, ByteBuffer.wrap(content));
    return Checked.describe(name, ByteBuffer.wrap(content));
  }

  private void read(StoredObject object, int times) throws IOException {
    for (int i = 0; i < times; i++) {
      var into = ByteBuffer.allocate(12).position(2);
      assertThat(copies.read(object, 7L * i, into)).isEqualTo(10);
      assertThat(into.hasRemaining()).isFalse();
      assertThat(Arrays.copyOfRange(into.array(), 2, 12))
          .isEqualTo(Arrays.copyOfRange(content, 7 * i, 7 * i + 10));
    }
  }

  private List<Path> files() throws IOException {
    try (var all = Files.list(dir)) {
      return all.toList();
    }
  }
}
