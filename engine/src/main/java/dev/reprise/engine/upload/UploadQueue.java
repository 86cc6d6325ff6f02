package dev.reprise.engine.upload;

import dev.reprise.engine.upload.Uploads.Priority;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All of a node's writes to the store, run in order of priority and retried until they land. */
public final class UploadQueue implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(UploadQueue.class);
  private static final int THREADS = 12;
  private static final int BACKGROUND_SLOTS = 4;

  private final Store store;
  private final List<Upload> waiting = new ArrayList<>();
  private final List<Upload> running = new ArrayList<>();
  private boolean closed;

  public UploadQueue(Store store) {
    this.store = store;
    for (int i = 0; i < THREADS; i++) {
      // Platform threads, because a file write would hold a carrier that tasks need.
      Thread.ofPlatform().daemon().name("upload-" + i).start(this::work);
    }
  }

  /** The uploads of one deployment. */
  public final class Session implements Uploads, AutoCloseable {
    private boolean ended;

    private Session() {}

    @Override
    public CompletableFuture<StoredObject> put(
        Priority priority, String name, ByteBuffer... content) {
      var upload = new Upload(this, priority, name, content.clone());
      synchronized (UploadQueue.this) {
        if (ended || closed) {
          upload.fail();
        } else {
          waiting.add(upload);
          UploadQueue.this.notifyAll();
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
    final ByteBuffer[] content;
    boolean withdrawn;
    int failures;
    long notBeforeNanos = System.nanoTime();

    Upload(Session session, Priority priority, String name, ByteBuffer[] content) {
      this.session = session;
      this.priority = priority;
      this.name = name;
      this.content = content;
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

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    withdraw(_ -> true);
  }

  private void withdraw(Predicate<Upload> which) {
    List<Upload> idle;
    synchronized (this) {
      running.stream().filter(which).forEach(upload -> upload.withdrawn = true);
      idle = waiting.stream().filter(which).toList();
      waiting.removeIf(which);
      notifyAll();
    }
    idle.forEach(Upload::fail);
  }

  private void work() {
    try {
      for (Upload upload = take(); upload != null; upload = take()) {
        attempt(upload);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized @Nullable Upload take() throws InterruptedException {
    while (!closed) {
      long now = System.nanoTime();
      Upload next = waiting.stream().min(Comparator.comparing(u -> u.priority)).orElse(null);
      if (next == null
          || (next.priority != Priority.CHECKPOINT && running.size() >= BACKGROUND_SLOTS)) {
        wait();
      } else if (next.notBeforeNanos - now > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, next.notBeforeNanos - now);
      } else {
        waiting.remove(next);
        running.add(next);
        return next;
      }
    }
    return null;
  }

  private void attempt(Upload upload) {
    try {
      StoredObject object = Checked.describe(upload.name, upload.content);
      store.put(upload.name, upload.content);
      finish(upload);
      upload.complete(object);
    } catch (IOException e) {
      if (upload.failures == 0) {
        LOG.warn("Can't write {}, and will keep trying: {}", upload.name, e.toString());
      }
      if (!retry(upload)) {
        upload.fail();
      }
    } catch (RuntimeException | Error e) {
      finish(upload);
      upload.completeExceptionally(e);
    }
  }

  private synchronized void finish(Upload upload) {
    running.remove(upload);
    notifyAll();
  }

  private synchronized boolean retry(Upload upload) {
    finish(upload);
    if (upload.withdrawn) {
      return false;
    }
    long millis = Math.min(1000, 25L << Math.min(upload.failures++, 6));
    upload.notBeforeNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
    return waiting.add(upload);
  }
}
