package dev.reprise.client;

import dev.reprise.protocol.Member;
import dev.reprise.store.BackgroundRead;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The controller that the store names, or that it last named while it fails or hangs. The metrics
 * and the console are needed most when the store is away.
 */
final class KnownController {
  private static final Logger LOG = LoggerFactory.getLogger(KnownController.class);
  private static final long PATIENCE_MILLIS = 1_000;

  private final BackgroundRead.Read<Member> fromStore;
  private volatile @Nullable Member last;
  private @Nullable FutureTask<Member> reading;

  KnownController(BackgroundRead.Read<Member> fromStore) {
    this.fromStore = fromStore;
  }

  Member find() throws IOException {
    Member known = last;
    if (known == null) {
      return read();
    }
    try {
      return sharedRead().get(PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      LOG.debug("The store did not name its controller", e);
      return known;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the store");
    }
  }

  private Member read() throws IOException {
    Member found = fromStore.read();
    last = found;
    return found;
  }

  /** One at a time, so that a store which hangs holds only one thread. */
  private synchronized FutureTask<Member> sharedRead() {
    if (reading == null || reading.isDone()) {
      reading = new FutureTask<>(this::read);
      Thread.ofPlatform().daemon().name("find-controller").start(reading);
    }
    return reading;
  }
}
