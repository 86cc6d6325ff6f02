package dev.reprise.cluster.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.reprise.protocol.Checkup;
import dev.reprise.protocol.Checkup.Write;
import dev.reprise.runtime.ProcessorShare;
import dev.reprise.runtime.Worker;
import dev.reprise.store.Store;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;

/** Takes this node's {@link Checkup checkups}, one at a time. */
final class CheckupRunner {
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(2_000);

  private interface Action {
    /** Returns the milliseconds that a part of the job which it left out would have taken. */
    long run() throws IOException;
  }

  /** A write that hangs is not joined by another. The next checkup goes on timing it. */
  private final class Trial {
    private final Action action;
    private CompletableFuture<Write> result = CompletableFuture.completedFuture(new Write(0, null));
    private long begunAt;

    /** What the write before took. One that is late too is taken to be as slow. */
    private long lastMillis;

    Trial(Action action) {
      this.action = action;
    }

    void begin() {
      if (result.isDone()) {
        lastMillis = result.join().millis();
        begunAt = System.nanoTime();
        result = CompletableFuture.supplyAsync(this::run, threads);
      }
    }

    private Write run() {
      try {
        long leftOut = action.run();
        return new Write(millis() + leftOut, null);
      } catch (IOException | RuntimeException e) {
        return new Write(millis(), e.toString());
      }
    }

    Write await(long deadline) throws InterruptedException {
      try {
        return result.get(deadline - System.nanoTime(), NANOSECONDS);
      } catch (TimeoutException | ExecutionException _) {
        return new Write(Math.max(lastMillis, millis()), null);
      }
    }

    private long millis() {
      return NANOSECONDS.toMillis(System.nanoTime() - begunAt);
    }
  }

  private final Worker worker;
  private final Executor threads;
  private final Trial disk;
  private final Trial upload;

  CheckupRunner(Store store, JarCache jars, Worker worker, Executor threads) {
    this.worker = worker;
    this.threads = threads;
    disk =
        new Trial(() -> {
          jars.tryWriting();
          return 0;
        });
    var probe = new StoreProbe(store, System::nanoTime);
    upload = new Trial(() -> probe.write(worker.congested()));
  }

  private double uploads() {
    return (double) worker.bytesUnderWay(StoreProbe.BYTES) / StoreProbe.BYTES;
  }

  /** Blocks for a second or two. */
  synchronized Checkup examine() throws InterruptedException, IOException {
    long deadline = System.nanoTime() + PATIENCE_NANOS;
    double uploads = uploads();
    disk.begin();
    upload.begin();
    ProcessorShare processor = ProcessorShare.measure();
    uploads = Math.max(uploads, uploads());
    return new Checkup(processor, disk.await(deadline), upload.await(deadline), uploads);
  }
}
