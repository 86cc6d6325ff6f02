package dev.reprise.store.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.reprise.store.Checked;
import dev.reprise.store.Content;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.RenamingStore;
import dev.reprise.store.Store;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutputFolderTest {
  private interface Interruption {
    void run() throws IOException;
  }

  private final Store store = new MemoryStore();
  private final List<String> taken = new ArrayList<>();
  private OutputFolder.Commits commits = (_, _) -> {};

  @Test
  void ofTwoStoresThatClaimOneNameInOneFolderOnlyTheFirstHasIt(@TempDir Path dir)
      throws IOException {
    Store folder = new DirectoryStore(dir);
    Store rival = new MemoryStore();
    OutputFolder.claim(store, "p", "out", folder);

    assertThatExceptionOfType(OutputFolder.Taken.class)
        .isThrownBy(() -> OutputFolder.claim(rival, "p", "other", folder))
        .withMessageContaining("another pipeline called p");
    OutputFolder.claim(store, "p", "out", folder);
    OutputFolder.claim(rival, "q", "out", folder);
  }

  /** Before each call of one leader in turn, another takes over and gets so many epochs out. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aDirectoryShowsEachFileOnceWhereverALeaderStalls(int epochs, @TempDir Path dir)
      throws IOException {
    for (int call = 0; ; call++) {
      taken.clear();
      Store folder = new DirectoryStore(dir.resolve("out" + call));
      Store stalling =
          interrupted(
              folder,
              call,
              () -> {
                takeFiles(folder);
                for (int epoch = 1; epoch <= epochs; epoch++) {
                  publish(folder, "out", epoch);
                  takeFiles(folder);
                }
              });
      try {
        publish(stalling, "out", 1);
      } catch (NoSuchFileException _) {
        publish(stalling, "out", 1);
      }
      if (taken.isEmpty()) {
        assertThat(call).isGreaterThan(5);
        return;
      }
      takeFiles(folder);
      assertThat(taken).as("stalled at call %d", call).hasSize(2 * epochs).doesNotHaveDuplicates();
      assertThat(folder.list("", "")).as("the owner and one mark").hasSize(2);
    }
  }

  @Test
  void noEpochThatWasMarkedIsRepeated(@TempDir Path dir) throws IOException {
    Store folder = new DirectoryStore(dir);
    for (int epoch : new int[] {1, 2, 1, 2, 3}) {
      publish(folder, "out", epoch);
      takeFiles(folder);
    }
    assertThat(taken).hasSize(6).doesNotHaveDuplicates();
  }

  @Test
  void aCopyInAnotherDirectoryThanTheLeadersDoesNotCount(@TempDir Path dir) throws IOException {
    Store folder = new DirectoryStore(dir.resolve("leader"));
    Store local = new DirectoryStore(dir.resolve("helper"));
    OutputFolder.claim(store, "p", "out", local);
    Map<String, Content> files =
        Map.of("p-0", to -> to.put(ByteBuffer.wrap("p-0".getBytes(UTF_8))));
    OutputFolder.claim(store, "p", "out", folder)
        .publish(1, Instant.EPOCH, files, commits, helper(local, "out", 1, files), Runnable::run);
    takeFiles(folder);
    assertThat(taken).containsExactly("p-0");
  }

  @Test
  void outputsThatShareAFolderDoNotShareMarks(@TempDir Path dir) throws IOException {
    Store folder = new DirectoryStore(dir);
    publish(folder, "a", 1);
    publish(folder, "b", 1);
    takeFiles(folder);
    assertThat(taken).containsExactly("p-a-1-0", "p-a-1-1", "p-b-1-0", "p-b-1-1");
  }

  @Test
  void aFolderThatGoesAwayAtAnyMomentLosesNoFile(@TempDir Path dir) throws IOException {
    for (int call = 0; call < 60; call++) {
      Path path = dir.resolve("out" + call);
      Path away = dir.resolve("away" + call);
      Store folder = new DirectoryStore(path);
      publish(folder, "out", 1);
      try {
        publish(interrupted(folder, call, () -> Files.move(path, away)), "out", 2);
      } catch (IOException _) {
        assertThatIOException()
            .isThrownBy(() -> publish(folder, "out", 2))
            .withMessageContaining("not the folder that this pipeline has published to");
        putBack(away, path);
        publish(folder, "out", 2);
      }
      if (Files.exists(away)) {
        putBack(away, path);
      }
      taken.clear();
      takeFiles(folder);
      assertThat(taken).containsExactly("p-out-1-0", "p-out-1-1", "p-out-2-0", "p-out-2-1");
    }
  }

  /** As a mount that returns, and covers whatever was written beneath it. */
  private static void putBack(Path away, Path path) throws IOException {
    if (Files.exists(path)) {
      Files.move(path, path.resolveSibling("covered-" + path.getFileName()));
    }
    Files.move(away, path);
  }

  @Test
  void aFolderThatWasEmptiedOnPurposeIsUsedOnceSomeoneSaysSo(@TempDir Path dir) throws IOException {
    Store folder = new DirectoryStore(dir.resolve("out"));
    publish(folder, "out", 1);
    Files.move(dir.resolve("out"), dir.resolve("old"));
    String note = store.list(Layout.folders("p"), "").getFirst().name();
    assertThatIOException().isThrownBy(() -> publish(folder, "out", 2)).withMessageContaining(note);
    store.delete(note);
    publish(folder, "out", 2);
    takeFiles(folder);
    assertThat(taken).containsExactly("p-out-2-0", "p-out-2-1");
  }

  @Test
  void aFolderThatIgnoresCreateIfAbsentIsRefusedAndKeepsItsOwner(@TempDir Path dir)
      throws IOException {
    Store folder = new DirectoryStore(dir);
    OutputFolder.claim(store, "p", "out", folder);
    byte[] owner = folder.read(".reprise/p/.owner");
    var careless =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {RenamingStore.class},
                (_, method, arguments) -> {
                  if (!method.getName().equals("create")) {
                    return method.invoke(folder, arguments);
                  }
                  folder.put((String) arguments[0], ByteBuffer.wrap((byte[]) arguments[1]));
                  return true;
                });
    assertThatIOException()
        .isThrownBy(() -> OutputFolder.claim(new MemoryStore(), "p", "out", careless))
        .withMessageContaining("ignores create-if-absent");
    assertThat(folder.read(".reprise/p/.owner")).isEqualTo(owner);
    assertThat(folder.list("", "")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void nothingIsSkippedOrAddedAfterAnEpochThatThePipelineDisowns(int epoch, @TempDir Path dir)
      throws IOException {
    Store folder = new DirectoryStore(dir);
    publish(folder, "out", 1);
    publish(folder, "out", 2);
    commits =
        (number, committed) -> {
          throw new IOException(number + " at " + committed.toEpochMilli());
        };
    assertThatIOException().isThrownBy(() -> publish(folder, "out", epoch)).withMessage("2 at 2");
    assertThat(folder.list("p-", "")).hasSize(4);
  }

  @Test
  void anEpochThatRelease020LeftHalfShownIsFinished(@TempDir Path dir) throws IOException {
    Store folder = new DirectoryStore(dir);
    String mark = ".reprise/p/out/.0000000001";
    String batch = "3f2a8c1e-0000-4000-8000-000000000000";
    folder.put(mark, ByteBuffer.wrap(batch.getBytes(UTF_8)));
    folder.put(mark + "-" + batch + "-0000000001", ByteBuffer.wrap("p-out-1-1".getBytes(UTF_8)));
    publish(folder, "out", 1);
    takeFiles(folder);
    assertThat(taken).containsExactly("p-out-1-1");
  }

  private void publish(Store folder, String output, int epoch) throws IOException {
    Map<String, Content> files = new HashMap<>();
    for (int part = 0; part < 2; part++) {
      String name = "p-" + output + "-" + epoch + "-" + part;
      var bytes = ByteBuffer.wrap(name.getBytes(UTF_8));
      store.put(name, bytes);
      files.put(name, target -> target.copy(store, Checked.describe(name, bytes)));
    }
    OutputFolder.claim(store, "p", output, folder)
        .publish(
            epoch,
            Instant.ofEpochMilli(epoch),
            files,
            commits,
            helper(folder, output, epoch, files),
            Runnable::run);
  }

  /** Another node hides and shows the first file, and leaves the rest to the leader. */
  private OutputFolder.Helpers helper(
      Store folder, String output, int epoch, Map<String, Content> files) {
    String first = Collections.min(files.keySet());
    return new OutputFolder.Helpers() {
      @Override
      public Map<String, String> hide() throws IOException {
        return Map.of(first, joined().hide(epoch, first, files.get(first)));
      }

      @Override
      public Set<String> show(long madeMillis, Map<String, String> tickets) throws IOException {
        joined().show(epoch, madeMillis, Map.of(first, tickets.get(first)), Runnable::run);
        return Set.of(first);
      }

      private OutputFolder joined() throws IOException {
        return OutputFolder.join(store, "p", output, folder);
      }
    };
  }

  /** As a reader that moves files away. */
  private void takeFiles(Store folder) throws IOException {
    for (Store.Listed file : folder.list("p-", "")) {
      assertThat(folder.read(file.name())).asString(UTF_8).isEqualTo(file.name());
      taken.add(file.name());
      folder.delete(file.name());
    }
  }

  private static Store interrupted(Store folder, int beforeCall, Interruption interruption) {
    var calls = new AtomicInteger();
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {RenamingStore.class},
            (_, method, arguments) -> {
              if (calls.getAndIncrement() == beforeCall) {
                interruption.run();
              }
              try {
                return method.invoke(folder, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
