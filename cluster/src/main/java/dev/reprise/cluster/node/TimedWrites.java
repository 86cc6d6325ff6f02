package dev.reprise.cluster.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.reprise.protocol.Checkup.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;

/**
 * One kind of write that checkups time. Each checkup makes its own, so that one late write counts
 * once. While each new one is late too, it is taken to be as slow as the earlier ones have proved.
 */
final class TimedWrites {
  /** So many that hang are evidence enough, and no other joins them. */
  private static final int MOST_UNDER_WAY = 8;

  interface Action {
    /**
     * Returns the milliseconds that a part of the job which it left out would have taken.
     *
     * @param crowded whether an earlier write is still under way
     */
    long run(boolean crowded) throws IOException;
  }

  private record Begun(long nanos, CompletableFuture<Write> result) {}

  private final Action action;
  private final Executor threads;
  private final LongSupplier nanos;

  /** The newest, and those that were under way when it began. */
  private final List<Begun> writes = new ArrayList<>();

  /** The late one that the last checkup waited for, and the late ones just before it. */
  private final List<Begun> late = new ArrayList<>();

  TimedWrites(Action action, Executor threads, LongSupplier nanos) {
    this.action = action;
    this.threads = threads;
    this.nanos = nanos;
  }

  void begin() {
    writes.removeIf(write -> write.result.isDone());
    if (writes.size() < MOST_UNDER_WAY) {
      long start = nanos.getAsLong();
      boolean crowded = !writes.isEmpty();
      writes.add(
          new Begun(start, CompletableFuture.supplyAsync(() -> run(start, crowded), threads)));
    }
  }

  /** Waits for the newest write until the deadline. */
  Write await(long deadline) throws InterruptedException {
    Begun newest = writes.getLast();
    try {
      Write done = newest.result.get(deadline - nanos.getAsLong(), NANOSECONDS);
      late.clear();
      return done;
    } catch (TimeoutException | ExecutionException _) {
      late.add(newest);
      if (late.size() > MOST_UNDER_WAY) {
        late.removeFirst();
      }
      return new Write(late.stream().mapToLong(this::millis).max().orElseThrow(), null, true);
    }
  }

  private Write run(long start, boolean crowded) {
    try {
      long leftOut = action.run(crowded);
      return new Write(millisSince(start) + leftOut, null, false);
    } catch (IOException | RuntimeException e) {
      return new Write(millisSince(start), e.toString(), false);
    }
  }

  private long millis(Begun write) {
    return write.result.state() == Future.State.SUCCESS
        ? write.result.resultNow().millis()
        : millisSince(write.nanos);
  }

  private long millisSince(long start) {
    return NANOSECONDS.toMillis(nanos.getAsLong() - start);
  }
}
