package dev.reprise.state.upload;

import static dev.reprise.state.upload.Uploads.Priority.CAPTURE;
import static dev.reprise.state.upload.Uploads.Priority.CHECKPOINT;
import static dev.reprise.state.upload.Uploads.Priority.COMPACTION;
import static dev.reprise.state.upload.Uploads.Priority.OUTPUT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.reprise.data.host.Threads;
import dev.reprise.state.upload.Uploads.Priority;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All of a node's writes to the store.
 *
 * <p>Each priority has a lane with slots of its own, so a checkpoint never queues behind a capture.
 * Compaction and capture start nothing while a checkpoint is under way, unless that is small and
 * not overdue. {@link Congestion} sets the width of capture's lane.
 */
public final class UploadQueue implements AutoCloseable {
  /** How writes to the store are faring. */
  public enum Pressure {
    NONE,
    /** Captures are queueing behind a store that can't keep up. */
    SLOW,
    /** The store has just refused a write for lack of space. */
    FULL
  }

  private static final Logger LOG = LoggerFactory.getLogger(UploadQueue.class);
  private static final int CHECKPOINT_SLOTS = 16;
  private static final int COMPACTION_SLOTS = 2;
  private static final long BEHIND_NANOS = SECONDS.toNanos(2);
  private static final long FULL_NANOS = SECONDS.toNanos(1);
  private static final long WARNING_NANOS = SECONDS.toNanos(10);
  private static final long LONGEST_RETRY_MILLIS = 500;

  private static final class Lane {
    final Queue<Upload> waiting = new ArrayDeque<>();
    final Queue<Upload> running = new ArrayDeque<>();
  }

  private final Store store;
  private final Map<Priority, Lane> lanes = new EnumMap<>(Priority.class);
  private final Congestion congestion = new Congestion(System.nanoTime());

  /** Platform threads, because a file write would hold a carrier that tasks need. */
  private final ExecutorService threads = Executors.newCachedThreadPool(Threads.shared("upload"));

  private long fullAt = System.nanoTime() - FULL_NANOS;
  private long warnedAt = System.nanoTime() - WARNING_NANOS;
  private boolean closed;

  public UploadQueue(Store store) {
    this.store = store;
    for (Priority priority : Priority.values()) {
      lanes.put(priority, new Lane());
    }
  }

  /** The uploads of one deployment. */
  public final class Session implements Uploads, AutoCloseable {
    private boolean ended;

    private Session() {}

    @Override
    public CompletableFuture<StoredObject> put(
        Priority priority, String name, ByteBuffer... content) {
      return queue(
          new Upload(this, priority, name, () -> Checked.describe(name, content), content));
    }

    @Override
    public CompletableFuture<StoredObject> put(
        Priority priority, StoredObject object, ByteBuffer... content) {
      return queue(new Upload(this, priority, object.name(), () -> object, content));
    }

    private Upload queue(Upload upload) {
      synchronized (UploadQueue.this) {
        if (ended || closed) {
          upload.fail();
        } else {
          lane(upload.priority).waiting.add(upload);
          dispatch();
        }
      }
      return upload;
    }

    /** Cancels every upload of this session. It does not wait for them. */
    @Override
    public void close() {
      synchronized (UploadQueue.this) {
        ended = true;
      }
      withdraw(upload -> upload.session == this);
    }
  }

  private final class Upload extends CompletableFuture<StoredObject> {
    final Session session;
    final Priority priority;
    final String name;
    final Supplier<StoredObject> object;
    final ByteBuffer[] content;
    final long bytes;
    final long queuedAt = System.nanoTime();
    final CountDownLatch withdrawn = new CountDownLatch(1);

    Upload(
        Session session,
        Priority priority,
        String name,
        Supplier<StoredObject> object,
        ByteBuffer[] content) {
      this.session = session;
      this.priority = priority;
      this.name = name;
      this.object = object;
      this.content = content;
      this.bytes = Checked.length(content);
    }

    @Override
    public boolean cancel(boolean interrupt) {
      withdraw(upload -> upload == this);
      return isCancelled();
    }

    void fail() {
      completeExceptionally(new CancellationException("the upload of " + name + " was withdrawn"));
    }
  }

  public Session open() {
    return new Session();
  }

  public synchronized Pressure pressure() {
    long now = System.nanoTime();
    if (now - fullAt < FULL_NANOS) {
      return Pressure.FULL;
    }
    Lane captures = lane(CAPTURE);
    Upload next = captures.waiting.peek();
    boolean behind =
        (next != null && now - next.queuedAt > BEHIND_NANOS)
            || overdue(captures, now - BEHIND_NANOS);
    return behind ? Pressure.SLOW : Pressure.NONE;
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    withdraw(_ -> true);
    threads.shutdown();
  }

  private Lane lane(Priority priority) {
    return Objects.requireNonNull(lanes.get(priority));
  }

  private void dispatch() {
    if (closed) {
      return;
    }
    long now = System.nanoTime();
    // A barrier waits for its epoch's earlier output too, so neither lane holds back the other.
    start(lane(CHECKPOINT), CHECKPOINT_SLOTS);
    start(lane(OUTPUT), CHECKPOINT_SLOTS);
    long awaited = lane(CHECKPOINT).running.stream().mapToLong(upload -> upload.bytes).sum();
    if (awaited < Congestion.SMALL_BYTES && !overdue(lane(CHECKPOINT), now)) {
      start(lane(COMPACTION), COMPACTION_SLOTS);
      start(lane(CAPTURE), congestion.captures());
    }
  }

  private boolean overdue(Lane lane, long now) {
    return lane.running.stream()
        .anyMatch(upload -> congestion.slow(upload.bytes, now - upload.queuedAt));
  }

  private void start(Lane lane, int slots) {
    while (lane.running.size() < slots && !lane.waiting.isEmpty()) {
      Upload upload = lane.waiting.remove();
      lane.running.add(upload);
      threads.execute(() -> run(upload));
    }
  }

  private void withdraw(Predicate<Upload> which) {
    List<Upload> unstarted = new ArrayList<>();
    synchronized (this) {
      for (Lane lane : lanes.values()) {
        lane.running.stream().filter(which).forEach(upload -> upload.withdrawn.countDown());
        lane.waiting.stream().filter(which).forEach(unstarted::add);
        lane.waiting.removeIf(which);
      }
    }
    unstarted.forEach(Upload::fail);
  }

  private void run(Upload upload) {
    try {
      writeUntilItLands(upload);
    } catch (StoreFull | InterruptedException | RuntimeException | Error e) {
      upload.completeExceptionally(e);
    }
    synchronized (this) {
      lane(upload.priority).running.remove(upload);
      dispatch();
    }
  }

  /** A failing upload keeps its slot, which bounds the requests that a sick store gets. */
  private void writeUntilItLands(Upload upload) throws StoreFull, InterruptedException {
    StoredObject object = upload.object.get();
    long retryMillis = 20;
    long pauseNanos = 0;
    while (!upload.withdrawn.await(pauseNanos, NANOSECONDS)) {
      long start = System.nanoTime();
      try {
        store.put(object, upload.content);
        landed(upload, start);
        upload.complete(object);
        return;
      } catch (IOException e) {
        failed(upload, e);
        if (e instanceof StoreFull full && upload.priority == CAPTURE) {
          throw full; // What space is freed belongs to checkpoints.
        }
      }
      retryMillis = Math.min(2 * retryMillis, LONGEST_RETRY_MILLIS);
      pauseNanos = ThreadLocalRandom.current().nextLong(MILLISECONDS.toNanos(retryMillis));
    }
    upload.fail();
  }

  private synchronized void landed(Upload upload, long start) {
    congestion.landed(upload.bytes, start, System.nanoTime());
  }

  private synchronized void failed(Upload upload, IOException e) {
    long now = System.nanoTime();
    if (e instanceof StoreFull) {
      fullAt = now;
    }
    if (now - warnedAt >= WARNING_NANOS) {
      warnedAt = now;
      LOG.warn("Can't write {} yet: {}", upload.name, e.toString());
    }
  }
}
