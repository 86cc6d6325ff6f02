package dev.reprise.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.fixtures.Minio;
import dev.reprise.fixtures.NeedsMinio;
import dev.reprise.store.Checked;
import dev.reprise.store.Damaged;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.Store.Listed;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What every store must do. It lives here because this module sees them all. */
@Tag("slow")
class StoreContractTest {
  @Nested
  class InMemory extends Contract {
    @Override
    Store open() {
      return new MemoryStore();
    }
  }

  @Nested
  class InADirectory extends Contract {
    @TempDir Path dir;

    @Override
    Store open() {
      return Stores.open(dir.resolve("not/made/yet/" + UUID.randomUUID()).toString());
    }
  }

  @Nested
  @NeedsMinio
  class OnMinio extends Contract {
    static Minio minio;

    @BeforeAll
    static void start(@TempDir Path dir) throws Exception {
      minio = Minio.start(dir);
    }

    @AfterAll
    static void stop() {
      minio.close();
    }

    @Override
    Store open() {
      return Stores.open(minio.url("a prefix/" + UUID.randomUUID()));
    }

    /** It reads a folder's names, and then leaves out those that have gone. */
    @Override
    boolean seesSuccessors() {
      return false;
    }

    @Test
    void theServerRefusesContentThatIsNotWhatWasSigned() throws IOException {
      for (int length : new int[] {1, S3Writer.ZERO_COPY_BYTES}) {
        var content = ByteBuffer.allocateDirect(length);
        StoredObject object = Checked.describe("a b/%41?é+", content);
        store.put(object, content);
        content.put(0, (byte) 1);
        assertThatThrownBy(() -> store.put(object, content)).hasMessageContaining("400");
        assertThat(Checked.read(store, object)).hasSize(length);
        assertThat(store.list("", "")).hasSize(1);
      }
    }
  }

  abstract static class Contract {
    Store store;

    abstract Store open();

    @BeforeEach
    void openStore() {
      store = open();
    }

    @AfterEach
    void closeStore() {
      store.close();
    }

    @Test
    void passesTheProbeAndIsLeftEmpty() throws IOException {
      Stores.probe(store);
      assertThat(store.list("", "")).isEmpty();
      assertThat(store.folders("")).isEmpty();
    }

    @Test
    void putReplaces() throws IOException {
      put("a/b", "first");
      put("a/b", "");
      assertThat(store.read("a/b")).isEmpty();
      assertThat(store.list("", "")).containsExactly(new Listed("a/b", 0));
    }

    @Test
    void putJoinsBuffersOfAnyKindAndLeavesThemAlone() throws IOException {
      var random = new Random(1);
      for (int round = 0; round < 20; round++) {
        var content = new ByteBuffer[1 + random.nextInt(12)];
        int wholePages = random.nextInt(content.length + 1);
        for (int i = 0; i < content.length; i++) {
          content[i] =
              i <= wholePages || random.nextBoolean()
                  ? ByteBuffer.allocateDirect((256 << 10) + 4095).alignedSlice(4096)
                  : ByteBuffer.allocate(600_000);
          byte[] bytes = new byte[content[i].capacity()];
          random.nextBytes(bytes);
          content[i].put(0, bytes);
          if (i >= wholePages) {
            content[i].limit(100 + random.nextInt(bytes.length - 100));
            content[i].position(random.nextBoolean() ? 0 : random.nextInt(100));
          }
        }
        String before = Arrays.toString(content);
        store.put("object", content);
        assertThat(Arrays.toString(content)).isEqualTo(before);
        assertThat(store.read("object")).isEqualTo(new BufferStream(content).readAllBytes());
      }
    }

    @Test
    void createKeepsTheFirstContentAndKnowsItsOwn() throws IOException {
      assertThat(store.create("log/1", bytes("mine"))).isTrue();
      assertThat(store.create("log/1", bytes("rival"))).isFalse();
      assertThat(store.create("log/1", bytes("mine"))).isTrue();
      assertThat(store.read("log/1")).isEqualTo(bytes("mine"));
    }

    @Test
    void racingCreatesHaveOneWinner() throws Exception {
      for (int round = 0; round < 20; round++) {
        String name = "race/" + round;
        List<Boolean> won = inParallel(8, i -> store.create(name, bytes("rival " + i)));
        assertThat(won).containsOnlyOnce(true);
        assertThat(store.read(name)).isEqualTo(bytes("rival " + won.indexOf(true)));
      }
    }

    @Test
    void readersSeeOnlyWholeObjects() throws Exception {
      List<String> versions = List.of("a".repeat(300_000), "b".repeat(200_000));
      put("object", versions.getFirst());
      List<Boolean> whole =
          inParallel(
              60,
              i -> {
                put("object", versions.get(i % 2));
                return versions.contains(new String(store.read("object"), UTF_8));
              });
      assertThat(whole).containsOnly(true);
    }

    @Test
    void writesSurviveTheDeletionOfTheirLastNeighbour() throws Exception {
      List<String> read =
          inParallel(
              200,
              i -> {
                put("a/b/c/" + i, "x");
                byte[] bytes = store.read("a/b/c/" + i);
                store.delete("a/b/c/" + i);
                return new String(bytes, UTF_8);
              });
      assertThat(read).containsOnly("x");
    }

    @Test
    void readsRanges() throws IOException {
      put("digits", "0123456789");
      put("empty", "");
      assertThat(range("digits", 2, 3)).isEqualTo("234");
      assertThat(range("digits", 7, 10)).isEqualTo("789");
      assertThat(range("digits", 3, 0)).isEmpty();
      assertThat(range("digits", 10, 4)).isEmpty();
      assertThat(range("digits", 1L << 40, 4)).isEmpty();
      assertThat(range("empty", 0, 4)).isEmpty();
    }

    @Test
    void missingObjectsAreNoSuchFile() throws IOException {
      put("a/gone", "x");
      store.delete("a/gone");
      store.delete("a/gone");
      assertThatThrownBy(() -> store.read("a/gone")).isInstanceOf(NoSuchFileException.class);
      assertThatThrownBy(() -> range("a/gone", 0, 1)).isInstanceOf(NoSuchFileException.class);
      assertThatThrownBy(() -> range("a/gone", 0, 0)).isInstanceOf(NoSuchFileException.class);
    }

    @Test
    void listsInOrderByPrefixAndStart() throws IOException {
      List<String> names = List.of("a-b/z", "a.b", "a/b/c", "a/b0", "a/c", "a0", "ab/c", "b");
      for (String name : names.reversed()) {
        put(name, name);
      }
      for (String prefix : List.of("", "a", "a/", "a/b", "a/b/c", "none/", "b/")) {
        for (String start : List.of("", "a", "a.b", "a/", "a/b/c", "a/b0", "a0", "z")) {
          assertThat(store.list(prefix, start))
              .as("prefix '%s' after '%s'", prefix, start)
              .isEqualTo(
                  names.stream()
                      .filter(name -> name.startsWith(prefix) && name.compareTo(start) > 0)
                      .map(name -> new Listed(name, name.length()))
                      .toList());
        }
      }
      assertThat(store.folders("")).containsExactly("a", "a-b", "ab");
      assertThat(store.folders("a")).containsExactly("b");
      assertThat(store.folders("a/")).containsExactly("b");
      assertThat(store.folders("none")).isEmpty();
    }

    /** Whether a list has an object or the one that was written before that was deleted. */
    boolean seesSuccessors() {
      return true;
    }

    @Test
    void aListSeesEveryObjectThatOutlastsItWhileOthersComeAndGo() throws Exception {
      List<String> lasting = List.of("boundary/0", "boundary/1100-", "boundary/9");
      for (String name : lasting) {
        put(name, "");
      }
      put("boundary/1000", "");
      var done = new AtomicBoolean();
      Job<Boolean> replace =
          _ -> {
            try {
              for (int i = 1000; i < 1200; i++) {
                put("boundary/" + (i + 1), "");
                store.delete("boundary/" + i);
              }
            } finally {
              done.set(true);
            }
            return true;
          };
      Job<Boolean> watch =
          _ -> {
            boolean seen = true;
            while (!done.get()) {
              var names = store.list("boundary/", "").stream().map(Listed::name).toList();
              seen &= names.containsAll(lasting);
              seen &= !seesSuccessors() || names.size() > lasting.size();
            }
            return seen;
          };
      assertThat(inParallel(3, i -> (i == 0 ? replace : watch).run(i))).containsOnly(true);
    }

    @Test
    void listsMoreThanAPage() throws Exception {
      List<String> names = IntStream.range(1000, 2010).mapToObj(i -> "many/" + i).toList();
      assertThat(inParallel(names.size(), i -> store.create(names.get(i), bytes("x"))))
          .containsOnly(true);
      assertThat(store.list("many/", "")).extracting(Listed::name).isEqualTo(names);
    }

    @Test
    void namesAreJustText() throws IOException {
      List<String> names = List.of(" a b+c", "%41?x=1#y", "&<'\">", ".hidden", "tab\t", "é/雪");
      for (String name : names) {
        StoredObject object = put(name, name);
        assertThat(store.read(name)).isEqualTo(bytes(name));
        store.copy(store, object, "copy/" + name);
        assertThat(store.read("copy/" + name)).isEqualTo(bytes(name));
        store.delete("copy/" + name);
      }
      assertThat(store.list("", "")).extracting(Listed::name).isEqualTo(names);
    }

    @Test
    void refusesNamesThatLeaveTheStore() {
      for (String name : List.of("", "/a", "../a", "a/../../b", "a//b", "a/", "./a", "a\0")) {
        assertThatThrownBy(() -> put(name, "x")).isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> store.read(name)).isInstanceOf(IllegalArgumentException.class);
        assertThatThrownBy(() -> store.delete(name)).isInstanceOf(IllegalArgumentException.class);
      }
    }

    @Test
    void aCopyMayBeRepeatedAndOutlivesItsOriginal() throws IOException {
      for (Store target : List.of(open(), new MemoryStore())) {
        try (target) {
          StoredObject original = put("staged/part", "lines");
          target.copy(store, original, "part.jsonl");
          target.copy(store, original, "part.jsonl");
          store.delete("staged/part");
          assertThat(target.list("", "")).containsExactly(new Listed("part.jsonl", 5));
          store.copy(target, new StoredObject("part.jsonl", 5, original.crc32c()), "back");
          assertThat(store.read("back")).isEqualTo(bytes("lines"));
        }
      }
    }

    @Test
    void aDamagedOrMissingOriginalIsNotCopied() throws IOException {
      StoredObject original = put("part", "lines");
      var foreign = new MemoryStore();
      foreign.put("part", ByteBuffer.wrap(bytes("limes")));
      assertThatThrownBy(() -> store.copy(foreign, original, "copy")).isInstanceOf(Damaged.class);
      put("part", "line");
      assertThatThrownBy(() -> store.copy(store, original, "copy")).isInstanceOf(Damaged.class);
      store.delete("part");
      assertThatThrownBy(() -> store.copy(store, original, "copy"))
          .isInstanceOf(NoSuchFileException.class);
      assertThat(store.list("", "")).isEmpty();
    }

    private StoredObject put(String name, String text) throws IOException {
      var content = ByteBuffer.wrap(bytes(text));
      store.put(name, content);
      return Checked.describe(name, content);
    }

    private String range(String name, long offset, int length) throws IOException {
      byte[] bytes = new byte[2 + length];
      var into = ByteBuffer.wrap(bytes).position(2);
      int count = store.read(name, offset, into);
      assertThat(into.position()).isEqualTo(2 + count);
      return new String(bytes, 2, count, UTF_8);
    }
  }

  private interface Job<T> {
    T run(int index) throws IOException;
  }

  private static <T> List<T> inParallel(int count, Job<T> job) throws Exception {
    try (var threads = Executors.newFixedThreadPool(8)) {
      var jobs = IntStream.range(0, count).<Callable<T>>mapToObj(i -> () -> job.run(i)).toList();
      List<T> results = new ArrayList<>();
      for (Future<T> result : threads.invokeAll(jobs)) {
        results.add(result.get());
      }
      return results;
    }
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
