package dev.reprise.state;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.host.Interrupts;
import dev.reprise.state.run.Reads;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Does one task's reads for a batch. A read from the kernel's cache takes less time than waking a
 * thread, so they are done in turn while they are that quick, and otherwise overlapped.
 */
final class ReadTogether implements Reads {
  private static final long QUICK_NANOS = 25_000;

  /** A pause this long in one batch is put down to the scheduler. */
  private static final long GRACE_NANOS = 500_000;

  private static final int MAX_HELPERS = 48;

  /** A read that takes this long goes to a distant store, which can serve far more at once. */
  private static final long DISTANT_NANOS = 5_000_000;

  private static final int MAX_HELPERS_IF_DISTANT = 192;

  private final Executor helpers;
  private final ByteWriter scratch = new ByteWriter();

  /** The mean time of the reads that were last overlapped, or 0 if reads have been quick. */
  private long slowNanos;

  ReadTogether(Executor helpers) {
    this.helpers = helpers;
  }

  boolean areSlow() {
    return slowNanos > 0;
  }

  @Override
  public void run(int count, Read reads) throws IOException {
    if (count == 0) {
      return;
    }
    int done = 0;
    long start = System.nanoTime();
    while (done < count && (slowNanos == 0 || count - done == 1)) {
      reads.read(done++, scratch);
      if (done % 16 == 1) {
        long elapsed = System.nanoTime() - start;
        slowNanos = elapsed > GRACE_NANOS + done * QUICK_NANOS ? elapsed / done : slowNanos;
      }
    }
    if (done < count) {
      overlap(done, count, reads);
    }
  }

  private void overlap(int from, int to, Read reads) throws IOException {
    var next = new AtomicInteger(from);
    var slowReads = new AtomicInteger();
    var slowTotal = new AtomicLong();
    var failure = new AtomicReference<@Nullable Throwable>();
    int most = slowNanos >= DISTANT_NANOS ? MAX_HELPERS_IF_DISTANT : MAX_HELPERS;
    int threads = Math.min(to - from, Math.clamp(slowNanos / 10_000, 4, most));
    var finished = new CountDownLatch(threads);
    Runnable helper =
        () -> {
          try {
            var own = new ByteWriter();
            for (int i; failure.get() == null && (i = next.getAndIncrement()) < to; ) {
              long start = System.nanoTime();
              reads.read(i, own);
              long elapsed = System.nanoTime() - start;
              if (elapsed > 2 * QUICK_NANOS) {
                slowReads.incrementAndGet();
                slowTotal.addAndGet(elapsed);
              }
            }
          } catch (IOException | RuntimeException | Error e) {
            failure.compareAndSet(null, e);
          } finally {
            finished.countDown();
          }
        };
    for (int i = 0; i < threads; i++) {
      helpers.execute(helper);
    }
    try {
      Interrupts.outlastPause(finished::await);
    } catch (InterruptedException e) {
      failure.set(e);
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading state");
    }
    Throwable cause = failure.get();
    if (cause != null) {
      throw cause instanceof IOException e ? e : new IOException("could not read state", cause);
    }
    // Helpers also wait for a core, so a few slow reads among many prove nothing.
    slowNanos = slowReads.get() * 8 >= to - from ? slowTotal.get() / slowReads.get() : 0;
  }
}
