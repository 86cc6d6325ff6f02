package dev.reprise.store.upload;

import static dev.reprise.store.upload.Uploads.Priority.CAPTURE;
import static dev.reprise.store.upload.Uploads.Priority.CHECKPOINT;
import static dev.reprise.store.upload.Uploads.Priority.OUTPUT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.reprise.host.Threads;
import dev.reprise.store.Abort;
import dev.reprise.store.Checked;
import dev.reprise.store.Pace;
import dev.reprise.store.ShardedStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Urgency;
import dev.reprise.store.upload.Uploads.Priority;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All of a node's writes to the store. It runs and retries them, and {@link UploadSchedule} says
 * when each starts.
 */
public final class UploadQueue implements AutoCloseable {
  /** A write that is refused for so long is held up. Logs that fail take room for a moment. */
  public static final long HELD_UP_MILLIS = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(UploadQueue.class);
  private static final double SECONDS_BETWEEN_WARNINGS = 10;
  private static final long LONGEST_RETRY_MILLIS = 500;

  /** How often the schedule is shown the time, and the longest wait before a first retry. */
  private static final long TICK_MILLIS = 40;

  private final Store store;
  private final DoubleSupplier clock;

  /** Guarded by this. */
  private final UploadSchedule schedule;

  /** Platform threads, because a file write would hold a carrier that tasks need. */
  private final ExecutorService threads = Executors.newCachedThreadPool(Threads.shared("upload"));

  private volatile double fullAt = Double.NEGATIVE_INFINITY;
  private volatile double heldUpAt = Double.NEGATIVE_INFINITY;
  private volatile long mostLogBytes = Long.MAX_VALUE;
  private double warnedAt = Double.NEGATIVE_INFINITY;
  private boolean closed;
  private boolean watching;

  public UploadQueue(Store store) {
    this(store, () -> System.nanoTime() / 1e9);
  }

  /** {@code clock} gives seconds. */
  UploadQueue(Store store, DoubleSupplier clock) {
    this.store = store;
    this.clock = clock;
    schedule = new UploadSchedule(clock);
  }

  /** Uploads that end together. */
  public final class Session implements Uploads, AutoCloseable {
    private final UploadSchedule.@Nullable Epochs epochs;
    private boolean ended;

    private Session(UploadSchedule.@Nullable Epochs epochs) {
      this.epochs = epochs;
    }

    @Override
    public String name(Supplier<String> choices) {
      return store instanceof ShardedStore servers ? servers.promptName(choices) : choices.get();
    }

    @Override
    public void logged(long bytes) {
      change(() -> schedule.logged(bytes));
    }

    @Override
    public long mostLogBytes() {
      return mostLogBytes;
    }

    /** Says that the node has something for an epoch to commit. */
    public void active(long epoch) {
      if (epochs != null) {
        change(() -> epochs.active(epoch));
      }
    }

    /** Says that an epoch is ending, and so that the one before it has committed. */
    public void barrier(long epoch) {
      if (epochs != null) {
        change(() -> epochs.barrier(epoch));
      }
    }

    /** Says that the last barrier's epoch has committed. */
    public void committed() {
      if (epochs != null) {
        change(epochs::committed);
      }
    }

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
      change(() -> {
        if (ended || closed) {
          upload.fail();
          return;
        }
        if (epochs != null && upload.isAwaited()) {
          epochs.wrote(upload.bytes);
        }
        schedule.add(upload);
      });
      return upload;
    }

    /** Cancels every upload of this session. It does not wait for them. */
    @Override
    public void close() {
      synchronized (UploadQueue.this) {
        ended = true;
      }
      withdraw(upload -> upload.session == this);
      if (epochs != null) {
        change(epochs::close);
      }
    }
  }

  private final class Upload extends CompletableFuture<StoredObject>
      implements UploadSchedule.Write, Pace.Parts {
    final Session session;
    final Priority priority;
    final String name;
    final Supplier<StoredObject> object;
    final ByteBuffer[] content;
    final long bytes;
    final CountDownLatch withdrawn = new CountDownLatch(1);
    volatile Abort abort = new Abort();
    double firstFullAt = Double.POSITIVE_INFINITY;

    // The rest are guarded by the queue.

    /** Whether a thread is writing it. */
    boolean begun;

    /** The size of its present part, or 0 while it waits for the next. */
    long part;

    /** Counts the parts that it has begun to send, so that an old receipt is not believed. */
    long partsBegun;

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
    public Priority priority() {
      return priority;
    }

    @Override
    public long bytes() {
      return bytes;
    }

    @Override
    public void start(long part) {
      this.part = part;
      if (begun) {
        UploadQueue.this.notifyAll();
      } else {
        begun = true;
        abort = new Abort();
        threads.execute(() -> run(this));
      }
    }

    @Override
    public void askForReceipt() {
      long which = partsBegun;
      if (!closed) {
        threads.execute(() -> fetchReceipt(this, which));
      }
    }

    @Override
    public void abort() {
      abort.now();
      UploadQueue.this.notifyAll();
    }

    @Override
    public long first() throws IOException {
      synchronized (UploadQueue.this) {
        if (part > 0) {
          schedule.trying(this); // A store may try again by itself.
        }
        return awaitPart();
      }
    }

    @Override
    public long next(long unsent) throws IOException {
      synchronized (UploadQueue.this) {
        part = 0;
        change(() -> schedule.sent(this, unsent));
        return awaitPart();
      }
    }

    private long awaitPart() throws IOException {
      try {
        while (part == 0 && !isWithdrawn() && !abort.wanted()) {
          UploadQueue.this.wait();
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
      if (part == 0) {
        abort.now();
        throw new InterruptedIOException("the write of " + name + " was given up between parts");
      }
      partsBegun++;
      return part;
    }

    @Override
    public void sent() {
      change(() -> schedule.sent(this, 0));
    }

    @Override
    public boolean cancel(boolean interrupt) {
      withdraw(upload -> upload == this);
      return isCancelled();
    }

    /** Whether a commit needs it. */
    boolean isAwaited() {
      return priority == CHECKPOINT || priority == OUTPUT;
    }

    boolean isWithdrawn() {
      return withdrawn.getCount() == 0;
    }

    void fail() {
      completeExceptionally(new CancellationException("the upload of " + name + " was withdrawn"));
    }
  }

  /** For uploads that no commit waits for. */
  public Session open() {
    return new Session(null);
  }

  /** For the state and output of a pipeline whose epochs are at most so long. */
  public synchronized Session open(Duration epoch) {
    var session = new Session(schedule.open(epoch.toNanos() / 1e9));
    advance();
    return session;
  }

  /** Whether the store has refused a write for lack of space in the last second. */
  public boolean storeFull() {
    return clock.getAsDouble() - fullAt < 1;
  }

  /** Whether state or output has been held up for lack of space in the last second. */
  public boolean awaitsRoom() {
    return clock.getAsDouble() - heldUpAt < 1;
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    withdraw(_ -> true);
    threads.shutdown();
  }

  /** Closes, and waits for the writes that had begun, which a store may hold up for ever. */
  public void awaitEnd() {
    close();
    threads.close();
  }

  /** The size of the writes that have begun and not yet landed, counting only so much of each. */
  public synchronized long bytesUnderWay(long mostOfEach) {
    return schedule.running().mapToLong(write -> Math.min(write.bytes(), mostOfEach)).sum();
  }

  /** Whether the link may have no room to spare. */
  public synchronized boolean congested() {
    return schedule.congested();
  }

  private synchronized void change(Runnable change) {
    change.run();
    advance();
  }

  private void advance() {
    if (closed) {
      return;
    }
    schedule.advance();
    mostLogBytes = schedule.mostLogBytes();
    if (!watching && schedule.needsWatching()) {
      watching = true;
      threads.execute(this::watch);
    }
  }

  /** Nothing else happens when a commit becomes late, or when a pause ends. */
  private synchronized void watch() {
    try {
      while (!closed && schedule.needsWatching()) {
        wait(TICK_MILLIS);
        advance();
      }
    } catch (InterruptedException _) {
      // The next change starts another watch.
    } finally {
      watching = false;
    }
  }

  private void withdraw(Predicate<Upload> which) {
    Predicate<UploadSchedule.Write> chosen = write -> which.test((Upload) write);
    List<UploadSchedule.Write> unstarted;
    synchronized (this) {
      schedule.running().filter(chosen).forEach(write -> ((Upload) write).withdrawn.countDown());
      unstarted = schedule.withdraw(chosen);
      notifyAll();
    }
    unstarted.forEach(write -> ((Upload) write).fail());
  }

  private void run(Upload upload) {
    try {
      writeUntilItLands(upload);
    } catch (StoreFull | InterruptedException | RuntimeException | Error e) {
      upload.completeExceptionally(e);
    }
    synchronized (this) {
      upload.begun = false;
      upload.partsBegun++;
      if (!upload.isDone() && !upload.isWithdrawn()) {
        change(() -> schedule.aborted(upload));
        return;
      }
      change(() -> schedule.ended(upload, upload.state() == CompletableFuture.State.SUCCESS));
    }
    if (!upload.isDone()) {
      upload.fail();
    }
  }

  /**
   * Writes until the upload lands, is withdrawn or is aborted. A failing one keeps its slot. If a
   * server is in trouble, the store itself has each try wait for its turn.
   */
  private void writeUntilItLands(Upload upload) throws StoreFull, InterruptedException {
    StoredObject object = upload.object.get();
    long retryMillis = TICK_MILLIS;
    long pauseMillis = 0;
    while (!upload.withdrawn.await(pauseMillis, MILLISECONDS) && !upload.abort.wanted()) {
      synchronized (this) {
        schedule.trying(upload);
      }
      try {
        (upload.isAwaited() ? Urgency.USUAL : Urgency.BACKGROUND).call(() -> put(upload, object));
        if (upload.priority == CAPTURE && upload.isWithdrawn()) {
          store.delete(upload.name); // It may have been purged, and the sweep have passed.
          return;
        }
        upload.complete(object);
        return;
      } catch (IOException e) {
        if (upload.abort.wanted()) {
          return;
        }
        failed(upload, e);
        if (e instanceof StoreFull full && upload.priority == CAPTURE) {
          throw full; // What space is freed belongs to checkpoints.
        }
      }
      pauseMillis = ThreadLocalRandom.current().nextLong(retryMillis);
      retryMillis = Math.min(2 * retryMillis, LONGEST_RETRY_MILLIS);
    }
  }

  private StoredObject put(Upload upload, StoredObject object) throws IOException {
    if (upload.priority == CAPTURE) {
      Pace.call(
          upload.bytes,
          upload,
          () -> {
            upload.abort.put(store, object, upload.content);
            return object;
          });
    } else {
      store.put(object, upload.content);
    }
    return object;
  }

  /** A link that keeps the order of bytes carries this read only after the log's part. */
  private void fetchReceipt(Upload log, long which) {
    boolean answered = true;
    try {
      var _ = Urgency.BACKGROUND.call(() -> store.holder(log.name).version(log.name + ".none"));
    } catch (IOException | RuntimeException e) {
      answered = e instanceof NoSuchFileException;
    }
    synchronized (this) {
      if (log.partsBegun != which) {
        return;
      }
      if (answered) {
        change(() -> schedule.crossed(log));
      } else if (log.part == 0) {
        log.abort();
      }
    }
  }

  private synchronized void failed(Upload upload, IOException e) {
    double now = clock.getAsDouble();
    if (e instanceof StoreFull) {
      fullAt = now;
      upload.firstFullAt = Math.min(upload.firstFullAt, now);
      if (upload.isAwaited() && now - upload.firstFullAt >= HELD_UP_MILLIS / 1e3) {
        heldUpAt = now;
      }
    }
    if (now - warnedAt >= SECONDS_BETWEEN_WARNINGS) {
      warnedAt = now;
      LOG.warn("Can't write {} yet: {}", upload.name, e.toString());
    }
  }
}
