package dev.reprise.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the directory store does beyond the contract that all stores share. */
class DirectoryStoreTest {
  private static final byte[] TEXT = "text".getBytes(UTF_8);

  @TempDir Path dir;
  private final List<Path> synced = new ArrayList<>();
  private Path root;
  private Store store;

  @BeforeEach
  void open() {
    root = dir.resolve("new/store");
    store = new DirectoryStore(root, synced::add);
  }

  @Test
  void readingMakesNothing() throws IOException {
    assertThat(store.list("a/", "")).isEmpty();
    assertThat(store.folders("")).isEmpty();
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void aWriteSyncsThePathToANewFolderOnlyOnce() throws IOException {
    store.put("a/b/1", ByteBuffer.wrap(TEXT));
    assertThat(synced)
        .contains(root.resolve("a/b"), root.resolve("a"), root, root.getParent(), dir);
    synced.clear();
    assertThat(store.create("a/b/2", TEXT)).isTrue();
    assertThat(store.read("a/b/2")).isEqualTo(TEXT);
    assertThat(store.list("", "")).hasSize(2);
    assertThat(synced).containsExactly(root.resolve("a/b"));
  }

  @Test
  void aFolderOfLinksHasItsPathSyncedAgainOnlyOnceItHasBeenPruned() throws IOException {
    store.put("part", ByteBuffer.wrap(TEXT));
    StoredObject part = Checked.describe("part", ByteBuffer.wrap(TEXT));
    store.copy(store, part, "a/b/1");
    assertSynced(root.resolve("a/b"), root.resolve("a"), root);
    store.copy(store, part, "a/b/2");
    assertThat(synced).containsExactly(root.resolve("a/b"));

    Store other = new DirectoryStore(root);
    other.delete("a/b/1");
    other.delete("a/b/2");
    synced.clear();
    store.copy(store, part, "a/b/3");
    assertSynced(root.resolve("a/b"), root.resolve("a"), root);
  }

  @Test
  void whoeverSeesADeadWritersObjectMakesItDurable() throws IOException {
    dieBeforeSyncing();
    for (String folder : List.of("created", "put")) {
      Path[] path = {root.resolve(folder), root};
      assertThat(store.read(folder + "/1")).isEqualTo(TEXT);
      assertSynced(path);
      assertThat(store.list(folder, "")).hasSize(1);
      assertSynced(path);
      assertThat(store.create(folder + "/1", TEXT)).isTrue();
      assertSynced(path);
      assertThat(store.create(folder + "/2", TEXT)).isTrue();
      assertSynced(path);
    }
  }

  @Test
  void oldDraftsAreSweptAndNeverListed() throws IOException {
    dieBeforeSyncing();
    assertThat(store.list("", "")).hasSize(2);
    List<Path> drafts;
    try (var files = Files.list(root)) {
      drafts = files.filter(Files::isRegularFile).toList();
    }
    Files.setLastModifiedTime(drafts.getFirst(), FileTime.fromMillis(0));
    long byASlowClock = System.currentTimeMillis() - Duration.ofMinutes(15).toMillis();
    Files.setLastModifiedTime(drafts.getLast(), FileTime.fromMillis(byASlowClock));
    store.put("other", ByteBuffer.wrap(TEXT));
    assertThat(drafts.stream().map(Files::exists)).containsExactly(false, true);
    assertThat(store.list("", "")).hasSize(3);
  }

  @Test
  void aPipelinesDraftIsDroppedOnceItIsNoObjectsSecondLink() throws IOException {
    var dying =
        new DirectoryStore(
            root,
            _ -> {
              throw new IllegalStateException("killed");
            });
    String name = "pipelines/p/data/1";
    assertThatThrownBy(() -> dying.put(name, ByteBuffer.wrap(TEXT))).hasMessage("killed");
    store.dropDrafts("p");
    assertThat(Files.getAttribute(root.resolve(name), "unix:nlink")).isEqualTo(2);

    store.delete(name);
    store.dropDrafts("pp");
    assertThat(root).isDirectoryContaining("glob:**/.reprise-draft-*");
    store.dropDrafts("p");
    assertThat(root).isDirectoryNotContaining("glob:**/.reprise-draft-*");
  }

  @Test
  void failedWritesAndDeletesLeaveNothing() throws IOException {
    store.put("a/b/file", ByteBuffer.wrap(TEXT));
    assertThatThrownBy(() -> store.put("a/b/file/under", ByteBuffer.wrap(TEXT)))
        .isInstanceOf(IOException.class);
    assertThat(store.create("a/b/file", new byte[1])).isFalse();
    store.delete("a/b/file");
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void aCopyWithinTheStoreIsADurableReadOnlyLink() throws IOException {
    store.put("part", ByteBuffer.wrap(TEXT));
    store.copy(store, Checked.describe("part", ByteBuffer.wrap(TEXT)), "fork/part");
    assertThat(Files.isSameFile(root.resolve("fork/part"), root.resolve("part"))).isTrue();
    assertThat(mode(root.resolve("fork/part"))).doesNotContain("w");
    assertSynced(root.resolve("fork"), root);
  }

  @Test
  void aCopyInAnotherDirectoryIsCheckedAndSharesNothing() throws IOException {
    store.put("part", ByteBuffer.wrap(TEXT));
    StoredObject part = Checked.describe("part", ByteBuffer.wrap(TEXT));
    Path out = dir.resolve("out");
    Store folder = new DirectoryStore(out, synced::add);
    folder.copy(store, part, "part.jsonl");
    assertSynced(out, dir);
    Files.writeString(out.resolve("part.jsonl"), "edit");
    assertThat(store.read("part")).isEqualTo(TEXT);

    store.put("part", ByteBuffer.wrap("rust".getBytes(UTF_8)));
    assertThatThrownBy(() -> folder.copy(store, part, "again.jsonl")).isInstanceOf(Damaged.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBareMountPointTakesNoWriteAndCallsNothingAbsent(boolean usedByAnotherNode)
      throws IOException {
    Store tied = Anchors.tie(store);
    Store command = Anchors.tieIfUsed(store);
    tied.put("a/1", ByteBuffer.wrap(TEXT));
    Files.move(root, dir.resolve("away"));
    Files.createDirectory(root);
    if (usedByAnotherNode) {
      Anchors.tie(store);
    }
    for (ThrowingCallable call :
        List.<ThrowingCallable>of(
            () -> tied.put("a/2", ByteBuffer.wrap(TEXT)),
            () -> command.put("a/2", ByteBuffer.wrap(TEXT)),
            () -> tied.create("a/1", TEXT),
            () -> tied.copy(tied, Checked.describe("a/1", ByteBuffer.wrap(TEXT)), "a/2"),
            () -> tied.delete("a/1"),
            () -> tied.read("a/1"),
            () -> tied.read("a/1", 0, ByteBuffer.allocate(1)),
            () -> tied.has("a/1"),
            () -> tied.version("a/1"),
            () -> tied.list("a/", ""),
            () -> tied.folders(""))) {
      assertThatThrownBy(call)
          .isNotInstanceOf(NoSuchFileException.class)
          .hasMessageContaining("mount drops");
    }
    assertThat(root.resolve("a")).doesNotExist();

    Files.move(root, dir.resolve("covered"));
    Files.move(dir.resolve("away"), root);
    assertThat(tied.create("a/2", TEXT)).isTrue();
    assertThat(tied.list("a/", "")).hasSize(2);
  }

  @Test
  void secretsAreForTheirOwner() throws IOException {
    assertThat(store.create(Store.PRIVATE + "secret", TEXT)).isTrue();
    assertThat(mode(root.resolve("private/secret"))).isEqualTo("rw-------");
  }

  @Test
  void whatAnEarlierReleaseLeftOpenIsClosedWithTheNextWrite() throws IOException {
    Path pipelines = Files.createDirectories(root.resolve("pipelines/old")).getParent();
    Files.setPosixFilePermissions(pipelines, PosixFilePermissions.fromString("rwxrwxr-x"));

    store.put("pipelines/p/put", ByteBuffer.wrap(TEXT));

    assertThat(mode(pipelines)).isEqualTo("rwxrwx---");
  }

  @Test
  void aPipelinesObjectsAreClosedToOtherUsers() throws IOException {
    store.put("pipelines/p/put", ByteBuffer.wrap(TEXT));
    assertThat(store.create("pipelines/p/created", TEXT)).isTrue();
    assertThat(mode(root.resolve("pipelines/p/put"))).endsWith("---");
    assertThat(mode(root.resolve("pipelines/p/created"))).endsWith("---");
  }

  @Test
  void aDanglingLinkIsNotSilentlyLeftOut() throws IOException {
    Files.createSymbolicLink(Files.createDirectories(root).resolve("input"), dir.resolve("gone"));
    assertThatThrownBy(() -> store.list("", "")).hasMessageContaining("link to nothing");
  }

  @Test
  void wholePagesEndAtTheFirstBufferThatIsNotOne() {
    ByteBuffer pages = ByteBuffer.allocateDirect(4 * 4096).alignedSlice(4096).limit(2 * 4096);
    assertThat(Checked.length(FileContent.wholePages(pages, pages.slice(0, 5000), pages)))
        .isEqualTo(3 * 4096);
    assertThat(FileContent.wholePages(pages.slice(1, 4096), pages)).isEmpty();
    assertThat(FileContent.wholePages(ByteBuffer.allocate(4096), pages)).isEmpty();
  }

  @Test
  void urlsArePathsOrFileUrls() {
    assertThat(Stores.open("/a b/c?d").url()).isEqualTo("/a b/c?d");
    assertThat(Stores.open("file:///a%20b/").url()).isEqualTo("/a b");
    assertThatThrownBy(() -> Stores.open("ftp://x")).hasMessageContaining("can't open ftp://");
    assertThatThrownBy(() -> Stores.open("file://a/b")).hasMessageContaining("plain path");
  }

  private void dieBeforeSyncing() {
    var dying =
        new DirectoryStore(
            root,
            _ -> {
              throw new IllegalStateException("killed");
            });
    assertThatThrownBy(() -> dying.create("created/1", TEXT)).hasMessage("killed");
    assertThatThrownBy(() -> dying.put("put/1", ByteBuffer.wrap(TEXT))).hasMessage("killed");
  }

  private void assertSynced(Path... directories) {
    assertThat(synced).contains(directories);
    synced.clear();
  }

  private static String mode(Path file) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
  }
}
