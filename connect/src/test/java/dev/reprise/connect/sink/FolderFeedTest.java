package dev.reprise.connect.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.connect.folder.OutputFolder;
import dev.reprise.store.Checked;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderFeedTest {
  private final Store store = new MemoryStore();
  private final Destination to = new Destination("p", "out", "folder");
  private final CountDownLatch answers = new CountDownLatch(1);
  private final List<OutgoingPart> parts = new ArrayList<>();
  private Store folder;
  private NodeOutputs node;
  private FolderFeed feed;

  @BeforeEach
  void open(@TempDir Path dir) throws IOException {
    folder = new DirectoryStore(dir);
    OutputFolder.claim(store, "p", "out", folder);
    node =
        new NodeOutputs(
            store,
            _ -> {
              try {
                answers.await();
              } catch (InterruptedException e) {
                throw new IOException(e);
              }
              return folder;
            },
            () -> 0);
    feed = new FolderFeed(node, to);
  }

  @Test
  void aPartGoesFromMemoryWithoutWaitingForTheStore() throws IOException {
    answers.countDown();
    feed(new CompletableFuture<>()).unused().join();
    assertThat(hide()).containsExactly("part 0");
  }

  @Test
  void aFolderThatHangsGivesMemoryBackAndIsThenFedFromTheStore() throws IOException {
    List<FolderFeed.Fed> first = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      first.add(feedStaged());
    }
    first.forEach(fed -> fed.unawaited().join());
    first.getLast().unused().join();
    assertThat(first.getFirst().unused()).as("it is being read").isNotDone();
    assertThat(feedStaged().unused()).isDone();

    answers.countDown();
    assertThat(hide()).hasSize(13).contains("part 0", "part 11", "part 12");
    assertThat(folder.list(".reprise/p/out/", "")).hasSize(13);
  }

  @Test
  void onlyACopyThatNoLeaderWasGivenIsDiscarded() throws IOException {
    answers.countDown();
    EarlyCopy given = feedStaged().copy();
    hide();
    EarlyCopy rolledBack = feedStaged().copy();
    rolledBack.ticket.join();
    given.giveUp();
    rolledBack.giveUp();
    node.sweep().run();
    assertThat(folder.list(".reprise/p/out/", ""))
        .map(Store.Listed::name)
        .containsExactly(given.ticket.join().orElseThrow());
  }

  private FolderFeed.Fed feedStaged() throws IOException {
    store.put("staged" + parts.size(), nextBytes());
    return feed(CompletableFuture.completedFuture(null));
  }

  private ByteBuffer nextBytes() {
    return ByteBuffer.wrap(("part " + parts.size()).getBytes(UTF_8));
  }

  private FolderFeed.Fed feed(CompletableFuture<?> staged) {
    ByteBuffer bytes = nextBytes();
    var object = Checked.describe("staged" + parts.size(), bytes);
    parts.add(new OutgoingPart(object, "file" + parts.size(), 0, 0, 1, "", 0, null));
    return feed.feed(1, parts.getLast(), new ByteBuffer[] {bytes}, staged);
  }

  /** What the copies hold that an errand gets. */
  private List<String> hide() throws IOException {
    var errand = new PublishingErrand.Hide(to, 1, List.copyOf(parts));
    node.prepare(errand, () -> {}).join();
    List<String> contents = new ArrayList<>();
    for (String ticket : node.run(errand, null, Runnable::run, () -> {}).values()) {
      contents.add(new String(folder.read(ticket), UTF_8));
    }
    return contents;
  }
}
