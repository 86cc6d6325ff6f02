package dev.reprise.store.upload;

import static dev.reprise.store.upload.Uploads.Priority.CAPTURE;
import static dev.reprise.store.upload.Uploads.Priority.CHECKPOINT;
import static dev.reprise.store.upload.Uploads.Priority.COMPACTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.store.Abort;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import dev.reprise.store.StoredObject;
import dev.reprise.store.upload.Uploads.Priority;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UploadQueueTest {
  private static final int BLOCK = 128 << 10;

  /** A write that has reached the store, and waits there for the test to decide its fate. */
  private record Write(CompletableFuture<Optional<Exception>> fate) {
    void land() {
      fate.complete(Optional.empty());
    }

    void fail(Exception e) {
      fate.complete(Optional.of(e));
    }
  }

  private final ByteBuffer content = ByteBuffer.wrap(new byte[] {1, 2, 3});
  private final BlockingQueue<Write> writes = new LinkedBlockingQueue<>();
  private final AtomicLong nanos = new AtomicLong();
  private final UploadQueue queue = new UploadQueue(heldStore(), () -> nanos.get() / 1e9);
  private final UploadQueue.Session session = queue.open(Duration.ofSeconds(2));

  @AfterEach
  void close() {
    queue.close();
    writes.forEach(Write::land);
  }

  @Test
  void retriesThroughAnOutageAndAFullStore() throws Exception {
    var result = put(CHECKPOINT, "state");
    writes.take().fail(new IOException("down"));
    writes.take().fail(new StoreFull("test", "no space"));
    Write last = writes.take();
    assertThat(queue.storeFull()).isTrue();
    last.land();
    assertThat(result.get()).isEqualTo(Checked.describe("state", content));
  }

  @Test
  void onlyAWriteThatACommitNeedsAndThatIsRefusedForASecondAwaitsRoom() throws Exception {
    for (var priority : List.of(COMPACTION, CHECKPOINT)) {
      var result = put(priority, "state");
      writes.take().fail(new StoreFull("test", "no space"));
      Write second = writes.take();
      assertThat(queue.awaitsRoom()).isFalse();
      nanos.addAndGet(2_000_000_000);
      second.fail(new StoreFull("test", "no space"));
      Write last = writes.take();
      assertThat(queue.awaitsRoom()).isEqualTo(priority == CHECKPOINT);
      last.land();
      result.get();
    }
    nanos.addAndGet(2_000_000_000);
    assertThat(queue.awaitsRoom()).isFalse();
  }

  @Test
  void aCaptureGivesUpOnAFullStore() throws Exception {
    var result = put(CAPTURE, "log");
    writes.take().fail(new IOException("down"));
    writes.take().fail(new StoreFull("test", "no space"));
    assertThatThrownBy(result::get).hasCauseInstanceOf(StoreFull.class);
  }

  @Test
  void aBugIsNotRetried() throws Exception {
    var result = put(CHECKPOINT, "state");
    writes.take().fail(new IllegalStateException());
    assertThatThrownBy(result::get).hasCauseInstanceOf(IllegalStateException.class);
  }

  @Test
  void mergesGoBesideSpillsButWaitForACommit() throws Exception {
    int large = 4 << 20;
    var _ = session.put(CHECKPOINT, "spill", ByteBuffer.allocate(large));
    var _ = session.put(COMPACTION, "merged", ByteBuffer.allocate(BLOCK));
    assertThat(queue.bytesUnderWay(large)).isEqualTo(large + BLOCK);
    session.barrier(1);
    var _ = session.put(COMPACTION, "later", ByteBuffer.allocate(BLOCK));
    assertThat(queue.bytesUnderWay(large)).isEqualTo(large + BLOCK);
    session.committed();
    assertThat(queue.bytesUnderWay(large)).isEqualTo(large + 2 * BLOCK);
    for (int i = 0; i < 3; i++) {
      writes.take().land();
    }
  }

  @Test
  void stuckCapturesHoldUpNoCheckpoint() throws Exception {
    for (int i = 0; i < 50; i++) {
      assertThat(put(CAPTURE, "log" + i)).isNotDone();
    }
    for (int i = 0; i < UploadSchedule.LOG_SLOTS; i++) {
      writes.take();
    }
    var state = put(CHECKPOINT, "state");
    writes.take().land();
    assertThat(state.get().name()).isEqualTo("state");
  }

  @ParameterizedTest
  @CsvSource({"2, 0, 1", "8, 0, 4", "2, 3, 3"})
  void logsInFlightAreWhatALinkThatCarriesStateAndOutputDrainsInAnEpoch(
      int epochSeconds, int blocksOfOutput, int blocksInFlight) throws Exception {
    session.close();
    var tasks = queue.open(Duration.ofSeconds(epochSeconds));
    checkpoint(tasks, blocksOfOutput * BLOCK + 1, 0);
    pass(1000L * epochSeconds);
    tasks.barrier(1);
    tasks.committed();

    for (int i = 0; i < 20; i++) {
      var _ = queue.open().put(CAPTURE, "log" + i, ByteBuffer.allocate(BLOCK));
    }

    assertThat(queue.bytesUnderWay(Long.MAX_VALUE)).isEqualTo((long) blocksInFlight * BLOCK);
    assertThat(session.mostLogBytes() / BLOCK).isEqualTo(blocksInFlight);
    for (int i = 0; i < 20; i++) {
      writes.take().land();
    }
  }

  @Test
  void afterSlowAndLargeStateCapturesWaitForTheCommit() throws Exception {
    session.barrier(1);
    var _ = session.put(CHECKPOINT, "state", ByteBuffer.allocate(4 << 20));
    Write slow = writes.take();
    pass(1100);
    var _ = put(CAPTURE, "log");
    slow.land();

    assertThat(writes.poll(100, TimeUnit.MILLISECONDS)).isNull();
    session.committed();
    assertThat(queue.bytesUnderWay(1)).isPositive();
  }

  @Test
  void aLateCommitHalvesTheLogsInFlight() {
    session.close();
    var tasks = queue.open(Duration.ofSeconds(8));
    tasks.barrier(1);
    pass(4100);

    for (int i = 0; i < 20; i++) {
      tasks.logged(BLOCK);
      var _ = tasks.put(CAPTURE, "log" + i, ByteBuffer.allocate(BLOCK));
    }

    assertThat(queue.bytesUnderWay(Long.MAX_VALUE)).isEqualTo(2L * BLOCK);
  }

  @Test
  void aCaptureThatHasBegunGivesWayToALateCommitAndLandsLater() throws Exception {
    var log = session.put(CAPTURE, "log", ByteBuffer.allocate(2 * BLOCK));
    Write begun = writes.take();
    session.barrier(1);
    pass(1100);

    assertThat(begun.fate().get()).as("it was aborted").isPresent();
    awaitNothingUnderWay();
    assertThat(log).isNotDone();
    assertThat(queue.congested()).isTrue();
    session.committed();
    pass(2100);
    writes.take().land();
    assertThat(log.get().name()).isEqualTo("log");
  }

  @Test
  void aCommitIsNotLateWhileItIsNoSlowerThanItsPipelinesQuickest() throws Exception {
    session.barrier(1);
    pass(2000);
    session.committed();

    var _ = queue.open().put(CAPTURE, "neighbour's log", ByteBuffer.allocate(2 * BLOCK));
    Write begun = writes.take();
    session.barrier(2);
    pass(2000);
    assertThatThrownBy(() -> begun.fate().get(500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);

    pass(2100);
    assertThat(begun.fate().get()).as("it is aborted in the end").isPresent();
  }

  @Test
  void aCaptureThatLandsAfterItWasWithdrawnIsDeleted() throws Exception {
    var log = put(CAPTURE, "log");
    Write begun = writes.take();
    log.cancel(false);
    begun.land();

    writes.take().land();
    assertThatThrownBy(log::get).isInstanceOf(CancellationException.class);
  }

  @Test
  void capturesWaitForAnOverdueCheckpoint() throws Exception {
    var state = put(CHECKPOINT, "state");
    Write slow = writes.take();
    pass(1100);
    var log = put(CAPTURE, "log");
    assertThat(writes.poll(100, TimeUnit.MILLISECONDS)).isNull();
    slow.land();
    writes.take().land();
    assertThat(log.get().name()).isEqualTo("log");
    assertThat(state).isCompleted();
  }

  @Test
  void capturesWaitForALargeCheckpointFromTheStart() throws Exception {
    var state = session.put(CHECKPOINT, "state", ByteBuffer.allocate(4 << 20));
    var log = put(CAPTURE, "log");
    Write first = writes.take();
    assertThat(writes.poll(100, TimeUnit.MILLISECONDS)).isNull();
    first.land();
    writes.take().land();
    assertThat(log.get().name()).isEqualTo("log");
    assertThat(state).isCompleted();
  }

  @Test
  void aWithdrawnUploadCompletesOnlyWhenItsBuffersAreFree() throws Exception {
    var running = put(CHECKPOINT, "state");
    Write write = writes.take();
    pass(1100);
    var waiting = put(CAPTURE, "log");
    assertThat(waiting.cancel(false)).isTrue();
    assertThat(running.cancel(false)).isFalse();
    session.close();
    assertThat(running).isNotDone();
    write.fail(new IOException("down"));
    assertThatThrownBy(running::get).isInstanceOf(CancellationException.class);
    assertThat(put(CHECKPOINT, "too late")).isCancelled();

    var other = queue.open().put(CHECKPOINT, "other", content);
    writes.take().land();
    assertThat(other.get().name()).isEqualTo("other");
  }

  @Test
  void aLogThatHangsMakesWayForOthersUntilItIsSentAgain() throws Exception {
    var _ = session.put(CAPTURE, "hangs", ByteBuffer.allocate(BLOCK));
    Write hung = writes.take();
    var next = session.put(CAPTURE, "next", ByteBuffer.allocate(BLOCK));
    pass(1100);
    var _ = session.put(CHECKPOINT, "state", ByteBuffer.allocate(BLOCK));
    writes.take().land();
    Write overtaking = writes.take();

    hung.fail(new IOException("timed out"));
    Write again = writes.take();
    var _ = session.put(CAPTURE, "last", ByteBuffer.allocate(2 * BLOCK));
    overtaking.land();
    next.get();

    assertThat(writes.poll(100, TimeUnit.MILLISECONDS)).isNull();
    again.land();
    writes.take().land();
  }

  @Test
  void theNextAttemptInheritsNoPause() throws Exception {
    var _ = session.put(CAPTURE, "old", ByteBuffer.allocate(BLOCK));
    Write old = writes.take();
    session.barrier(1);
    pass(1100);
    session.logged(BLOCK);
    session.close();
    var next = queue.open(Duration.ofSeconds(2));
    old.fail(new IOException("timed out"));
    awaitNothingUnderWay();

    var _ = next.put(CAPTURE, "new", content);

    assertThat(queue.bytesUnderWay(1)).isPositive();
    writes.take().land();
  }

  /** Has an upload take so long, and waits until nothing is under way. */
  private void checkpoint(UploadQueue.Session of, int bytes, long millis) throws Exception {
    var upload = of.put(CHECKPOINT, "state", ByteBuffer.allocate(bytes));
    Write write = writes.take();
    pass(millis);
    write.land();
    upload.get();
    awaitNothingUnderWay();
  }

  private void awaitNothingUnderWay() {
    while (queue.bytesUnderWay(Long.MAX_VALUE) > 0) {
      Thread.onSpinWait();
    }
  }

  private void pass(long millis) {
    nanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(millis));
  }

  private CompletableFuture<StoredObject> put(Priority priority, String name) {
    return session.put(priority, name, content);
  }

  private Store heldStore() {
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (_, _, _) -> {
              var write = new Write(new CompletableFuture<>());
              writes.add(write);
              Optional<Exception> failure;
              try (var _ = Abort.by(() -> write.fail(new IOException("aborted")))) {
                failure = write.fate().join();
              }
              if (failure.isPresent()) {
                throw failure.get();
              }
              return null;
            });
  }
}
