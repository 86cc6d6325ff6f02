package dev.reprise.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchIOException;

import dev.reprise.connect.folder.OutputFolder;
import dev.reprise.fixtures.Minio;
import dev.reprise.fixtures.NeedsMinio;
import dev.reprise.store.Checked;
import dev.reprise.store.Content;
import dev.reprise.store.Deferring;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.ShardedStore;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.Stamp;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An output folder on S3, whose reader moves files away. */
@NeedsMinio
@Tag("slow")
class PublishingTest {
  private interface Interruption {
    void before(Method call) throws IOException;
  }

  private static Minio minio;
  private static Store staging;

  private final Store store = new MemoryStore();
  private final List<String> taken = new ArrayList<>();

  /** If set, every try is this one's, and none is a new node's. */
  private OutputFolder sameNode;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    minio = Minio.start(dir);
    staging = Stores.open(minio.url("staging"));
  }

  @AfterAll
  static void stop() {
    staging.close();
    minio.close();
  }

  /** Before each call of one leader in turn, another takes over and gets so many epochs out. */
  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "2, 3"})
  void eachFileAppearsOnceWhereverALeaderStalls(int epochs, int servers) throws IOException {
    for (int call = 0; ; call++) {
      taken.clear();
      try (Store folder =
          claimed(
              servers == 1
                  ? newFolder()
                  : new ShardedStore("several" + call, servers, _ -> newFolder()))) {
        // A later leader goes by what has become of an earlier epoch's files.
        publish(folder, 0);
        takeFiles(folder);
        taken.clear();
        var callsLeft = new AtomicInteger(call);
        Store stalling =
            interrupted(
                folder,
                _ -> {
                  for (int epoch = 1; callsLeft.get() == 0 && epoch <= epochs; epoch++) {
                    takeFiles(folder);
                    publish(folder, epoch);
                    takeFiles(folder);
                  }
                  callsLeft.decrementAndGet();
                });
        if (!succeeds(stalling)) {
          publish(stalling, 1);
        }
        if (taken.isEmpty()) {
          assertThat(call).isGreaterThan(5);
          return;
        }
        takeFiles(folder);
        assertThat(taken)
            .as("stalled at call %d", call)
            .hasSize(2 * epochs)
            .doesNotHaveDuplicates();
      }
    }
  }

  @Test
  void leadersThatRaceLoseNoFile() throws Exception {
    try (Store folder = claimed(newFolder());
        var leaders = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int round = 1; round <= 10; round++) {
        int epoch = round;
        Callable<Void> leader =
            () -> {
              publish(folder, epoch);
              return null;
            };
        leaders.invokeAll(List.of(leader, leader, leader));
        takeFiles(folder);
        publish(folder, epoch);
        takeFiles(folder);
      }
      assertThat(taken).hasSize(20).doesNotHaveDuplicates();
    }
  }

  @Test
  void aLargeCopyInPiecesIsHeldUntilItIsShownOrDiscarded() throws IOException {
    var random = new byte[300_000];
    new Random(1).nextBytes(random);
    ByteBuffer piece = ByteBuffer.allocateDirect(random.length).put(random).flip();
    Content twice = target -> target.put(Checked.crc32c(piece, piece), piece, piece);
    try (var folder = (Deferring) newFolder()) {
      String dropped = folder.defer("p é+1", twice);
      String kept = folder.defer("p é+1", twice);
      folder.discard("p é+1", dropped);
      assertThat(folder.holds("p é+1", dropped)).isFalse();
      assertThat(folder.holds("p é+1", kept)).isTrue();
      assertThat(folder.redeem("p é+1", kept)).isTrue();
      assertThat(folder.holds("p é+1", kept)).isFalse();
      assertThat(folder.read("p é+1")).hasSize(600_000).startsWith(random).endsWith(random);
    }
  }

  @Test
  void theUploadsOfALeaderThatDiedAreAborted() throws IOException {
    try (var folder = claimed((Deferring) newFolder())) {
      String ticket = folder.defer("p-1-put", target -> target.put(bytes("p-1-put")));

      publish(folder, 1);

      assertThat(folder.redeem("p-1-put", ticket)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void uploadsThatMayHaveExpiredStopTheOutputUntilSomeoneSays(boolean seen) throws IOException {
    try (var folder = claimed((Deferring) newFolder())) {
      Interruption death =
          call -> {
            if (call.getName().equals("redeem")) {
              throw new IOException("died");
            }
          };
      assertThat(succeeds(interrupted(folder, death))).isFalse();
      String mark = ".reprise/p/out/.0000000001";
      String marked = new String(folder.read(mark), UTF_8);
      folder.put(mark, bytes(marked.replaceFirst("\"madeMillis\":\\d+", "\"madeMillis\":0")));
      folder.discard("p-1-put");

      for (int leader = 0; leader < 2; leader++) {
        assertThatIOException()
            .isThrownBy(() -> publish(folder, 1))
            .withMessageContainingAll("can't tell whether p-1-put in", mark);
      }
      assertThat(folder.list("p-", "")).map(Store.Listed::name).containsExactly("p-1-copy");
      if (seen) {
        folder.put(mark);
      } else {
        folder.delete(mark);
      }
      for (int leader = 0; leader < 2; leader++) {
        publish(folder, 1);
        takeFiles(folder);
      }
      assertThat(taken).isEqualTo(seen ? List.of("p-1-copy") : List.of("p-1-copy", "p-1-put"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUploadThatGoesWithoutItsFileStopsEveryLeaderUntilSomeoneSays(boolean answered)
      throws IOException {
    try (var folder = claimed((Deferring) newFolder())) {
      sameNode = OutputFolder.join(store, "p", "out", losing(folder, "p-1-put", answered));
      if (!answered) {
        assertThatIOException().isThrownBy(() -> publish(folder, 1)).withMessage("crashed");
      }
      for (int leader = 0; leader < 2; leader++) {
        takeFiles(folder);
        assertThatIOException()
            .isThrownBy(() -> publish(folder, 1))
            .withMessageContaining("can't tell whether p-1-put in");
        sameNode = null;
      }
      folder.delete(".reprise/p/out/.0000000001");
      publish(folder, 1);
      takeFiles(folder);
      assertThat(taken).containsExactly("p-1-copy", "p-1-put");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaderThatDiesWithTheServerLosesNoFileWhereNoReaderMovesAny(boolean first)
      throws IOException {
    try (var folder = claimed((Deferring) newFolder())) {
      if (!first) {
        publish(folder, 1);
      }
      assertThatIOException().isThrownBy(() -> publish(losing(folder, "p-2-put", false), 2));
      assertThatIOException()
          .isThrownBy(() -> publish(folder, 2))
          .withMessageContaining("can't tell whether p-2-put in");
    }
  }

  /** Before each call of a leader that finds an upload spoilt, another takes over. */
  @Test
  void anUploadThatHasLostItsPartIsWrittenAgainOnce() throws IOException {
    for (int call = 0; ; call++) {
      taken.clear();
      try (var folder = claimed((Deferring) newFolder())) {
        Interruption death =
            method -> {
              if (method.getName().equals("redeem")) {
                throw new IOException("died");
              }
            };
        assertThat(succeeds(interrupted(folder, death))).isFalse();
        // The server refuses a part with another tag just as it does one that is missing.
        String mark = ".reprise/p/out/.0000000001";
        String marked = new String(folder.read(mark), UTF_8);
        folder.put(mark, bytes(marked.replaceFirst("(\"p-1-put\":\"\\S+ \\W*)", "$1ff")));
        var callsLeft = new AtomicInteger(call);
        succeeds(
            interrupted(
                folder,
                _ -> {
                  if (callsLeft.getAndDecrement() == 0) {
                    succeeds(folder);
                    publish(folder, 1);
                    takeFiles(folder);
                  }
                }));
        publish(folder, 1);
        takeFiles(folder);
        assertThat(taken).as("stalled at call %d", call).containsExactly("p-1-copy", "p-1-put");
        if (callsLeft.get() >= 0) {
          return;
        }
      }
    }
  }

  /** Drops the file's upload as it is first to be completed, and may then fail to answer. */
  private static Store losing(Deferring folder, String file, boolean answers) {
    var struck = new AtomicBoolean();
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Deferring.class},
            (_, method, arguments) -> {
              if (method.getName().equals("redeem")
                  && arguments[0].equals(file)
                  && !struck.getAndSet(true)) {
                folder.discard(file);
                if (!answers) {
                  throw new IOException("crashed");
                }
              }
              return method.invoke(folder, arguments);
            });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aServerMayAcceptASecondCompletionOnlyIfThatDoesNothing(boolean revives) throws IOException {
    try (var folder = (Deferring) newFolder()) {
      var lenient =
          (Store)
              Proxy.newProxyInstance(
                  Store.class.getClassLoader(),
                  new Class<?>[] {Deferring.class},
                  (_, method, arguments) -> {
                    Object result = method.invoke(folder, arguments);
                    boolean again = method.getName().equals("redeem") && result.equals(false);
                    if (again && revives) {
                      folder.put((String) arguments[0], bytes("again"));
                    }
                    return again ? true : result;
                  });
      if (revives) {
        assertThat(catchIOException(() -> claimed(lenient)))
            .hasMessageContaining("brings a deleted file back");
      } else {
        var claimed = claimed(lenient);
        assertThat(folder.list("", "")).as("the owner").hasSize(1);
        assertThat(succeeds(claimed)).isTrue();
      }
      assertThat(folder.list(revives ? "" : "p-", "")).hasSize(revives ? 0 : 2);
    }
  }

  private <S extends Store> S claimed(S folder) throws IOException {
    OutputFolder.claim(store, "p", "out", folder);
    return folder;
  }

  private static Store newFolder() {
    return Stores.open(minio.url(UUID.randomUUID().toString()));
  }

  private static ByteBuffer bytes(String text) {
    return ByteBuffer.wrap(text.getBytes(UTF_8));
  }

  private boolean succeeds(Store folder) {
    try {
      publish(folder, 1);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private void publish(Store folder, int epoch) throws IOException {
    String copied = "p-" + epoch + "-copy";
    String put = "p-" + epoch + "-put";
    String staged = UUID.randomUUID().toString();
    staging.put(staged, bytes(copied));
    Map<String, Content> files =
        Map.of(
            copied, target -> target.copy(staging, Checked.describe(staged, bytes(copied))),
            put, target -> target.put(bytes(put)));
    (sameNode != null ? sameNode : OutputFolder.join(store, "p", "out", folder))
        .publish(commit(epoch), files, (_, _) -> {}, helper(folder, epoch, files), Runnable::run);
  }

  /** Another node hides the first file, and leaves the rest to the leader. */
  private OutputFolder.Helpers helper(Store folder, int epoch, Map<String, Content> files) {
    String first = Collections.min(files.keySet());
    return () ->
        Map.of(
            first,
            OutputFolder.join(store, "p", "out", folder).hide(epoch, first, files.get(first)));
  }

  @Test
  void uploadsThatAreAllAbortedBetweenTwoLeadersAreNotTakenForMovedFiles() throws IOException {
    try (var folder = claimed((Deferring) newFolder())) {
      publish(folder, 1);
      takeFiles(folder);
      Interruption death =
          method -> {
            if (method.getName().equals("redeem")) {
              throw new IOException("died");
            }
          };
      assertThatIOException().isThrownBy(() -> publish(interrupted(folder, death), 2));
      for (String name : List.of("p-2-put", "p-2-copy", ".reprise/p/out/.0000000002-witness")) {
        folder.discard(name);
      }

      assertThatIOException()
          .isThrownBy(() -> publish(folder, 2))
          .withMessageContaining("can't tell whether");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBucketWithVersionsTellsAnAbortedUploadFromAMovedFile(boolean aborted, @TempDir Path dir)
      throws Exception {
    try (Minio versioned = Minio.start(dir);
        var folder = (Deferring) Stores.open(versioned.url("out"))) {
      VersioningTest.setVersioning(versioned, "Enabled");
      publish(claimed(folder), 1);
      takeFiles(folder);
      Interruption death =
          method -> {
            if (aborted ? method.getName().equals("redeem") : folder.list("p-2", "").size() == 2) {
              throw new IOException("died");
            }
          };
      assertThatIOException().isThrownBy(() -> publish(interrupted(folder, death), 2));
      takeFiles(folder);

      if (aborted) {
        folder.discard("p-2-put");
        assertThatIOException()
            .isThrownBy(() -> publish(folder, 2))
            .withMessageContaining("can't tell whether p-2-put in");
        takeFiles(folder);
        folder.delete(".reprise/p/out/.0000000002");
      }
      publish(folder, 2);
      takeFiles(folder);
      assertThat(taken).hasSize(4).doesNotHaveDuplicates();
    }
  }

  @Test
  void aFileThatIsTakenOnTrustIsKept() throws IOException {
    try (var folder = claimed((Deferring) newFolder())) {
      publish(folder, 1);
      takeFiles(folder);
      Interruption death =
          method -> {
            if (method.getName().equals("redeem")) {
              throw new IOException("died");
            }
          };
      assertThatIOException().isThrownBy(() -> publish(interrupted(folder, death), 2));
      folder.discard("p-2-copy");

      publish(folder, 2);
      publish(folder, 3);

      String kept = ".reprise/p/.kept/p-2-copy.kept";
      assertThat(folder.list(".reprise/p/.kept/", ""))
          .map(Store.Listed::name)
          .containsExactly(kept);
      assertThat(folder.read(kept)).asString(UTF_8).isEqualTo("p-2-copy");
    }
  }

  @Test
  void aLeaderThatRepeatsTheEpochBeforeKeepsWhatThatSaysOfTheReader() throws IOException {
    try (var folder = claimed(newFolder())) {
      publish(folder, 1);
      takeFiles(folder);
      Interruption deathOnceAllAreShown =
          _ -> {
            if (folder.list("p-2", "").size() == 2) {
              throw new IOException("died");
            }
          };
      assertThatIOException()
          .isThrownBy(() -> publish(interrupted(folder, deathOnceAllAreShown), 2));
      takeFiles(folder);

      publish(folder, 1);
      publish(folder, 2);
      takeFiles(folder);
      assertThat(taken).hasSize(4).doesNotHaveDuplicates();
      assertThat(folder.has(".reprise/p/out/.0000000001")).isFalse();
    }
  }

  private void takeFiles(Store folder) throws IOException {
    for (Store.Listed file : folder.list("p-", "")) {
      assertThat(folder.read(file.name())).asString(UTF_8).isEqualTo(file.name());
      taken.add(file.name());
      folder.delete(file.name());
    }
  }

  private static Store interrupted(Store folder, Interruption interruption) {
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            folder.getClass().getInterfaces(),
            (_, method, arguments) -> {
              interruption.before(method);
              try {
                return method.invoke(folder, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  private static Footprint commit(long epoch) {
    return new Footprint(new Stamp("p-1", "p", "out", "", epoch, "token", epoch), null);
  }
}
