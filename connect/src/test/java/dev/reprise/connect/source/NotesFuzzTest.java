package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.connect.folder.FolderFootprints;
import dev.reprise.connect.folder.MarksUnderWay;
import dev.reprise.connect.folder.OutputFolder;
import dev.reprise.fixtures.Fuzz;
import dev.reprise.store.Checked;
import dev.reprise.store.Content;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Stamp;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damage to the notes that say what was read and published is reported as such. */
class NotesFuzzTest {
  private static final ReadSoFar REACHED =
      new ReadSoFar(
          900, 0, 77, 256, 88, 0, true, 0, FileTraits.NONE.plus(new FileTraits.Start(9, 1)));

  private final Store store = new MemoryStore();

  private static byte[] damaged(byte[] json, Fuzz fuzz) {
    return fuzz.oneOf(List.of(true, false)) ? fuzz.damageJson(json) : fuzz.damage(json);
  }

  private SeenFiles seenFiles(String note) {
    return new SeenFiles(
        "in",
        "folder",
        (_, name, content) -> {
          try {
            store.put(name, content);
            return CompletableFuture.completedFuture(null);
          } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
          }
        },
        () -> note);
  }

  @Test
  void notesOfSeenFiles() throws IOException {
    String note = Layout.data("p", 1, 2, Layout.Kind.SEEN, "a");
    SeenFiles before = seenFiles(note);
    before.saw("a.jsonl", REACHED);
    before.await();
    byte[] sound = store.read(note);
    Fuzz.run(
        1000,
        fuzz -> {
          store.put(note, ByteBuffer.wrap(damaged(sound, fuzz)));
          SeenFiles after = seenFiles(note);
          try {
            after.recall(store, "p", 1, 1);
          } catch (IOException refusal) {
            assertThat(refusal).hasMessageContaining(note);
            return;
          }
          assertThat(after.expected())
              .allSatisfy(it -> {
                assertThat(it.from()).isBetween(0L, it.offset());
                assertThat(it.tailBytes()).isBetween(0, ReadSoFar.MAX_TAIL_BYTES);
              });
        });
  }

  private void publish(Store folder, int epoch) throws IOException {
    String name = "p-out-" + epoch;
    var bytes = ByteBuffer.wrap(name.getBytes(UTF_8));
    store.put(name, bytes);
    Content content = target -> target.copy(store, Checked.describe(name, bytes));
    OutputFolder.lead(store, "p", "out", folder, false, 0, new MarksUnderWay())
        .publish(commit(epoch), Map.of(name, content), (_, _) -> {}, Map::of, Runnable::run);
  }

  @Test
  void epochMarks(@TempDir Path dir) {
    Fuzz.run(
        100,
        fuzz -> {
          Store folder = new DirectoryStore(Files.createTempDirectory(dir, "out"));
          publish(folder, 1);
          String mark =
              folder.list("", "").stream()
                  .map(Store.Listed::name)
                  .filter(it -> it.endsWith(Layout.number(1)))
                  .findAny()
                  .orElseThrow();
          folder.put(mark, ByteBuffer.wrap(damaged(folder.read(mark), fuzz)));
          try {
            assertThat(FolderFootprints.read(store, "p", "p-1", folder)).hasSizeLessThan(2);
            publish(folder, 1);
            publish(folder, 2);
            assertThat(folder.read("p-out-2")).asString(UTF_8).isEqualTo("p-out-2");
          } catch (IOException refusal) {
            assertThat(refusal).message().isNotBlank();
          }
          assertThat(folder.read("p-out-1")).asString(UTF_8).isEqualTo("p-out-1");
        });
  }

  private static Footprint commit(long epoch) {
    return new Footprint(new Stamp("p-1", "p", "out", "", epoch, "token", epoch), "sealed");
  }
}
