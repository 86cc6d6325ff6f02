package dev.reprise.connect.folder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.reprise.store.Checked;
import dev.reprise.store.Content;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.Json;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Parallel;
import dev.reprise.store.RenamingStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import dev.reprise.store.StoreIdentity;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Stamp;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class OutputFolderTest {
  private interface Interruption {
    void run() throws IOException;
  }

  private final Store store = new MemoryStore();
  private final List<String> taken = new ArrayList<>();

  /** If set, all leaders are on one node. */
  private MarksUnderWay sameNode;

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
      assertThat(folder.list("", ""))
          .filteredOn(object -> !object.name().endsWith("/.anchor"))
          .as("the owner and one mark")
          .hasSize(2);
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
        .publish(commit(1), files, commits, helper(local, "out", 1, files), Runnable::run);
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
    for (int call = 0; call < 90; call++) {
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
        assertThat(filesUnder(path)).as("beneath the mount").noneMatch(it -> it.startsWith("p-"));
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

  @Test
  void aFolderThatIsAwayOnlyWhileItsFilesAreShownLosesNone(@TempDir Path dir) throws IOException {
    Path path = dir.resolve("out");
    Path away = dir.resolve("away");
    Store folder = new DirectoryStore(path);
    Store flapping =
        watched(
            folder,
            call -> {
              if (call.equals("rename")) {
                Files.move(path, away);
              } else if (Files.exists(away)) {
                putBack(away, path);
              }
            });
    assertThatIOException().isThrownBy(() -> publish(flapping, "out", 1));
    putBack(away, path);
    publish(folder, "out", 1);
    takeFiles(folder);
    assertThat(taken).containsExactly("p-out-1-0", "p-out-1-1");
  }

  @Test
  void aFolderThatHasHadNoFileYetIsNotTakenForItsMountPoint(@TempDir Path dir) throws IOException {
    Path path = dir.resolve("out");
    Store folder = new DirectoryStore(path);
    OutputFolder.claim(store, "p", "out", folder);
    Files.move(path, dir.resolve("claimed by mistake"));
    lead(folder, "out", false);
    Files.move(path, dir.resolve("away"));

    assertThatIOException()
        .isThrownBy(() -> publish(folder, "out", 1))
        .withMessageContaining("mount");
    Files.move(dir.resolve("claimed by mistake"), path);
    assertThatIOException()
        .isThrownBy(() -> publish(folder, "out", 1))
        .withMessageContaining("mount");
    assertThat(folder.list("p-", "")).isEmpty();
  }

  @Test
  void aFolderThatAnEarlierReleaseUsedIsNotTakenForItsMountPoint(@TempDir Path dir)
      throws IOException {
    Store folder = new DirectoryStore(dir);
    for (int leader = 0; leader < 2; leader++) {
      assertThatIOException()
          .isThrownBy(() -> lead(folder, "out", true))
          .withMessageContaining("mount");
    }
    assertThat(dir).isEmptyDirectory();

    store.delete(store.list(Layout.folders("p"), "").getFirst().name());
    lead(folder, "out", true);
  }

  @ParameterizedTest
  @ValueSource(strings = {".owner", "file"})
  void aFolderThatAnEarlierReleaseUsedIsKnownByWhatThatLeft(String left, @TempDir Path dir)
      throws IOException {
    Store folder = new DirectoryStore(dir);
    folder.create(
        left.equals("file") ? "p-e0000000001-a1-x-t0-p000000.jsonl" : ".reprise/p/.owner",
        StoreIdentity.of(store).getBytes(UTF_8));
    lead(folder, "out", true);
    publish(folder, "out", 2);
    assertThat(folder.list("p-out-2", "")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyThatIsDeletedOnceItIsMarkedStopsTheOutputUntilSomeoneSays(
      boolean seen, @TempDir Path dir) throws IOException {
    Store folder = new DirectoryStore(dir);
    String mark = ".reprise/p/out/.0000000001";
    Store cleaned =
        watched(
            folder,
            call -> {
              if (call.equals("rename")) {
                var marked = EpochMark.parse(mark, folder.read(mark), List.of());
                folder.delete(marked.tickets().get("p-out-1-1"));
              }
            });
    for (Store leaders : List.of(cleaned, folder)) {
      assertThatIOException()
          .isThrownBy(() -> publish(leaders, "out", 1))
          .withMessageContainingAll("can't tell whether p-out-1-1 in", mark);
      takeFiles(folder);
    }
    if (seen) {
      folder.put(mark);
    } else {
      folder.delete(mark);
    }
    publish(folder, "out", 1);
    takeFiles(folder);
    assertThat(taken).isEqualTo(seen ? List.of("p-out-1-0") : List.of("p-out-1-0", "p-out-1-1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {".reprise", ".reprise/p", ".reprise/p/out", ".reprise/p/out/.0"})
  void nothingBehindALinkIsTouched(String link, @TempDir Path dir) throws IOException {
    Path path = dir.resolve("out");
    Path elsewhere = dir.resolve("elsewhere");
    Store folder = new DirectoryStore(path);
    publish(folder, "out", 1);
    Files.createDirectories(path.resolve(link));
    Files.createSymbolicLink(path.resolve(link), Files.move(path.resolve(link), elsewhere));
    Files.writeString(elsewhere.resolve(".0000000000"), "another's");
    List<String> before = filesUnder(elsewhere);

    if (link.endsWith("0")) {
      publish(folder, "out", 2);
    } else {
      assertThatIOException()
          .isThrownBy(() -> publish(folder, "out", 2))
          .withMessageContaining(link + " is a symbolic link");
    }
    assertThat(filesUnder(elsewhere)).isEqualTo(before);
  }

  @Test
  void anOldCopyOfTheFolderIsNotTakenForIt(@TempDir Path dir) throws IOException {
    Path path = dir.resolve("out");
    Store folder = new DirectoryStore(path);
    publish(folder, "out", 1);
    Store copy = new DirectoryStore(dir.resolve("copy"));
    for (Store.Listed object : folder.list("", "")) {
      copy.create(object.name(), folder.read(object.name()));
    }
    publish(folder, "out", 2);
    OutputFolder open = lead(folder, "out", false);
    open.checkHas(2);
    Files.move(path, dir.resolve("away"));
    Files.move(dir.resolve("copy"), path);

    assertThatIOException()
        .isThrownBy(() -> open.hide(3, "p-3", target -> target.put(UTF_8.encode("p-3"))))
        .withMessageContaining("only a copy");
    String note = store.list(Layout.folders("p"), "").getFirst().name();
    assertThatIOException()
        .isThrownBy(() -> lead(folder, "out", false).checkHas(2))
        .withMessageContaining(note);
    store.delete(note);
    OutputFolder.lead(store, "p", "out", folder, false, 2, new MarksUnderWay());
    lead(folder, "out", false).checkHas(2);
  }

  @Test
  void aFileThatAReaderHasHadIsNotPutInDoubtAgain(@TempDir Path dir) throws IOException {
    Store folder = new DirectoryStore(dir);
    String mark = ".reprise/p/out/.0000000002";
    sameNode = new MarksUnderWay();
    publish(folder, "out", 1);
    Store cleaned =
        watched(
            folder,
            call -> {
              if (call.equals("rename")) {
                for (String copy :
                    EpochMark.parse(mark, folder.read(mark), List.of()).tickets().values()) {
                  folder.delete(copy);
                }
              }
            });
    assertThatIOException().isThrownBy(() -> publish(cleaned, "out", 2));
    folder.delete(mark + "-p-out-2-0.doubt");
    assertThatIOException()
        .isThrownBy(() -> publish(folder, "out", 2))
        .withMessageContaining("whether p-out-2-1 in");
    folder.delete(mark);
    publish(folder, "out", 2);
    assertThat(folder.list("p-out-2", "")).map(Store.Listed::name).containsExactly("p-out-2-1");
  }

  @Test
  void triesThatFailLeaveOneCopyOfEachFile(@TempDir Path dir) throws IOException {
    Store folder = new DirectoryStore(dir);
    var refusals = new AtomicInteger(5);
    Map<String, Content> files = new TreeMap<>();
    for (String name : List.of("p-0", "p-1", "p-2")) {
      files.put(
          name,
          target -> {
            if (name.equals("p-2") && refusals.getAndDecrement() > 0) {
              throw new StoreFull(folder.url(), name);
            }
            target.put(UTF_8.encode(name));
          });
    }
    OutputFolder led = lead(folder, "out", false);
    Interruption publish =
        () ->
            led.publish(commit(1), files, commits, helper(folder, "out", 1, files), Runnable::run);
    while (refusals.get() > 0) {
      assertThatIOException().isThrownBy(publish::run);
      assertThat(folder.list(".reprise/p/out/", "")).hasSize(2);
    }
    publish.run();
    takeFiles(folder);
    assertThat(taken).containsExactly("p-0", "p-1", "p-2");
  }

  @Test
  void aMarkThatNamesOtherFilesMovesNone(@TempDir Path dir) throws IOException {
    Store folder = new DirectoryStore(dir);
    folder.put("another/file");
    var forged = new EpochMark(1, 1, Map.of("p-out-1-0", "another/file"), null);
    folder.create(".reprise/p/out/.0000000001", Json.bytes(forged));
    assertThatIOException().isThrownBy(() -> publish(folder, "out", 1));
    assertThat(folder.has("another/file")).isTrue();
  }

  private static List<String> filesUnder(Path folder) throws IOException {
    try (Stream<Path> all = Files.exists(folder) ? Files.walk(folder) : Stream.of()) {
      return all.filter(Files::isRegularFile)
          .map(it -> folder.relativize(it) + "")
          .sorted()
          .toList();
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
                (proxy, method, arguments) -> {
                  if (method.getName().equals("withoutLinks")) {
                    return proxy;
                  } else if (!method.getName().equals("create")) {
                    return method.invoke(folder, arguments);
                  }
                  folder.put((String) arguments[0], ByteBuffer.wrap((byte[]) arguments[1]));
                  return true;
                });
    assertThatIOException()
        .isThrownBy(() -> OutputFolder.claim(new MemoryStore(), "p", "out", careless))
        .withMessageContaining("ignores create-if-absent");
    assertThat(folder.read(".reprise/p/.owner")).isEqualTo(owner);
    assertThat(folder.list("", "")).as("the owner and the anchor").hasSize(2);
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

  /** The leader died when its next system call would have shown the file. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyThatGoesAtTheInstantOfItsMoveIsNotTakenForShown(boolean deleted, @TempDir Path dir)
      throws IOException {
    Store folder = new DirectoryStore(dir);
    publish(folder, "out", 1);
    takeFiles(folder);
    String copy = dieAfterMarking(folder, 2).get("p-out-2-0");
    Path claimed =
        Files.move(dir.resolve(copy), dir.resolve(copy + "-moving-" + UUID.randomUUID()));
    if (deleted) {
      Files.delete(claimed);
      assertThatIOException()
          .isThrownBy(() -> publish(folder, "out", 2))
          .withMessageContaining("can't tell whether p-out-2-0 in");
      folder.delete(".reprise/p/out/.0000000002");
    }
    publish(folder, "out", 2);
    takeFiles(folder);
    assertThat(taken).containsExactlyInAnyOrder("p-out-1-0", "p-out-1-1", "p-out-2-0", "p-out-2-1");
  }

  /** Without whiteouts, the leader died between its note and its move, or just after the move. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyIsKeptOfAFileWhoseMoveWasOnlyBegun(boolean finished, @TempDir Path dir)
      throws IOException {
    Store folder = new DirectoryStore(dir);
    publish(folder, "out", 1);
    takeFiles(folder);
    String copy = dieAfterMarking(folder, 2).get("p-out-2-0");
    byte[] records = folder.read(copy);
    Files.write(dir.resolve(copy + "-moving"), new byte[finished ? 1 : 0]);
    folder.delete(copy);

    publish(folder, "out", 2);
    publish(folder, "out", 3);
    String question = new KeptFiles(folder, "p").question();
    if (finished) {
      assertThat(question).isNull();
    } else {
      assertThat(question).contains("can't tell whether a reader took p-out-2-0");
      assertThat(folder.read(".reprise/p/.kept/p-out-2-0.kept")).isEqualTo(records);
    }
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

  /** The leader dies just after its mark, and a reader has moved every earlier file. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void copiesThatAreSweptAwayBetweenTwoLeadersAreNotTakenForShown(int epoch, @TempDir Path dir)
      throws IOException {
    Store folder = new DirectoryStore(dir);
    for (int earlier = 1; earlier < epoch; earlier++) {
      publish(folder, "out", earlier);
    }
    takeFiles(folder);
    Store dying =
        watched(
            folder,
            call -> {
              if (call.equals("rename")) {
                throw new IOException("killed");
              }
            });
    assertThatIOException().isThrownBy(() -> publish(dying, "out", epoch));
    String mark = ".reprise/p/out/." + Layout.number(epoch);
    for (Store.Listed hidden : folder.list(mark + "-", "")) {
      folder.delete(hidden.name());
    }

    assertThatIOException()
        .isThrownBy(() -> publish(folder, "out", epoch))
        .withMessageContaining("can't tell whether");
    folder.delete(mark);
    publish(folder, "out", epoch);
    takeFiles(folder);
    assertThat(taken).hasSize(2 * epoch).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aCopyThatGoesWhileNothingComesIntoTheFolderIsNotTakenForShown(int epoch, @TempDir Path dir)
      throws IOException {
    Store folder = new DirectoryStore(dir);
    lead(folder, "out", false);
    for (int earlier = 1; earlier < epoch; earlier++) {
      publish(folder, "out", earlier);
    }
    takeFiles(folder);
    Files.setLastModifiedTime(dir, FileTime.from(Instant.now().minusSeconds(2)));
    Store dying =
        watched(
            folder,
            call -> {
              if (call.equals("rename")) {
                throw new IOException("killed");
              }
            });
    assertThatIOException().isThrownBy(() -> publish(dying, "out", epoch));
    String mark = ".reprise/p/out/." + Layout.number(epoch);
    String file = "p-out-" + epoch + "-0";
    folder.delete(Json.parse(folder.read(mark), EpochMark.class).tickets().get(file));

    for (int leader = 0; leader < 2; leader++) {
      assertThatIOException()
          .isThrownBy(() -> publish(folder, "out", epoch))
          .withMessageContaining("can't tell whether " + file + " in");
      takeFiles(folder);
    }
    folder.delete(mark);
    publish(folder, "out", epoch);
    takeFiles(folder);
    assertThat(taken).hasSize(2 * epoch).doesNotHaveDuplicates();
  }

  @Test
  void aCopyThatGoesBehindABusyReaderIsNotTakenForShown(@TempDir Path dir) throws IOException {
    Store folder = new DirectoryStore(dir);
    publish(folder, "out", 1);
    folder.delete(dieAfterMarking(folder, 2).get("p-out-2-0"));
    takeFiles(folder);

    assertThatIOException()
        .isThrownBy(() -> publish(folder, "out", 2))
        .withMessageContaining("can't tell whether p-out-2-0 in");
    takeFiles(folder);
    folder.delete(".reprise/p/out/.0000000002");
    publish(folder, "out", 2);
    takeFiles(folder);
    assertThat(taken).hasSize(4).doesNotHaveDuplicates();
  }

  /** A full disk refuses the note. Once the file has gone, that looks like a deleted copy. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRenameThatLacksItsNoteIsInDoubtOnlyIfItsFileHasGone(boolean gone, @TempDir Path dir)
      throws IOException {
    Store folder = new DirectoryStore(dir);
    Files.move(dir.resolve(dieAfterMarking(folder, 1).get("p-out-1-0")), dir.resolve("p-out-1-0"));
    if (gone) {
      takeFiles(folder);
      assertThatIOException()
          .isThrownBy(() -> publish(folder, "out", 1))
          .withMessageContaining("can't tell whether p-out-1-0 in");
      folder.put(".reprise/p/out/.0000000001");
    }
    publish(folder, "out", 1);
    takeFiles(folder);
    assertThat(taken).containsExactly("p-out-1-0", "p-out-1-1");
  }

  /** A leader may die the moment that its file appears, and a reader take the file. */
  @Test
  void aRenameIsNotedBeforeItsFileAppears(@TempDir Path dir) throws Exception {
    var folder = new DirectoryStore(dir);
    String copy = dieAfterMarking(folder, 1).get("p-out-1-0");
    try (var watcher = dir.getFileSystem().newWatchService()) {
      dir.register(watcher, ENTRY_CREATE);
      var hidden = dir.resolve(copy).getParent().register(watcher, ENTRY_CREATE);
      folder.rename(Map.of(copy, "p-out-1-0"));
      assertThat(watcher.take()).as("the first directory to gain a name").isSameAs(hidden);
    }
    takeFiles(folder);
    publish(folder, "out", 1);
    takeFiles(folder);
    assertThat(taken).containsExactly("p-out-1-0", "p-out-1-1");
  }

  @Test
  void aRenameThatFailsVouchesForNothing(@TempDir Path dir) throws IOException {
    Store folder = new DirectoryStore(dir);
    String copy = dieAfterMarking(folder, 1).get("p-out-1-0");
    Path obstacle = Files.createDirectory(dir.resolve("p-out-1-0"));
    assertThatIOException().isThrownBy(() -> publish(folder, "out", 1));
    Files.delete(obstacle);
    folder.delete(copy);

    assertThatIOException()
        .isThrownBy(() -> publish(folder, "out", 1))
        .withMessageContaining("can't tell whether p-out-1-0 in");
  }

  /** Returns the mark's tickets. */
  private Map<String, String> dieAfterMarking(Store folder, int epoch) throws IOException {
    Store dying =
        watched(
            folder,
            call -> {
              if (call.equals("rename")) {
                throw new IOException("killed");
              }
            });
    assertThatIOException().isThrownBy(() -> publish(dying, "out", epoch));
    byte[] mark = folder.read(".reprise/p/out/." + Layout.number(epoch));
    return Json.parse(mark, EpochMark.class).tickets();
  }

  @Test
  void aFileInDoubtIsNotDroppedWhenItsNameChanges(@TempDir Path dir) throws IOException {
    Store folder = new DirectoryStore(dir);
    lead(folder, "out", false);
    folder.put(".reprise/p/out/.0000000001-p-out-1-0.gz.doubt");
    folder.put(".reprise/p/out/.0000000001-asked");

    assertThatIOException()
        .isThrownBy(() -> publish(folder, "out", 1))
        .withMessageContaining("earlier compression");
  }

  private OutputFolder lead(Store folder, String output, boolean inherited) throws IOException {
    return OutputFolder.lead(
        store,
        "p",
        output,
        folder,
        inherited,
        0,
        sameNode != null ? sameNode : new MarksUnderWay());
  }

  private void publish(Store folder, String output, int epoch) throws IOException {
    Map<String, Content> files = new HashMap<>();
    for (int part = 0; part < 2; part++) {
      String name = "p-" + output + "-" + epoch + "-" + part;
      var bytes = ByteBuffer.wrap(name.getBytes(UTF_8));
      store.put(name, bytes);
      files.put(name, target -> target.copy(store, Checked.describe(name, bytes)));
    }
    lead(folder, output, false)
        .publish(
            commit(epoch), files, commits, helper(folder, output, epoch, files), Runnable::run);
  }

  /** Another node hides the first file, and leaves the rest to the leader. */
  private OutputFolder.Helpers helper(
      Store folder, String output, int epoch, Map<String, Content> files) {
    String first = Collections.min(files.keySet());
    return () ->
        Map.of(
            first,
            OutputFolder.join(store, "p", output, folder).hide(epoch, first, files.get(first)));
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
    return watched(
        folder,
        _ -> {
          if (calls.getAndIncrement() == beforeCall) {
            interruption.run();
          }
        });
  }

  /** Tells the watcher of each call before it is made, also of those to the folder's views. */
  private static Store watched(Store folder, Parallel.Action<String> watcher) {
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {RenamingStore.class},
            (_, method, arguments) -> {
              watcher.apply(method.getName());
              try {
                Object result = method.invoke(folder, arguments);
                return result instanceof RenamingStore view ? watched(view, watcher) : result;
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  private static Footprint commit(long epoch) {
    return new Footprint(new Stamp("p-1", "p", "out", "", epoch, "token", epoch), null);
  }
}
