package dev.reprise.plugins.postgres;

import dev.reprise.api.connect.Source;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes lines from the thread that reads the database to a source's task, which must not wait. */
final class ChangeQueue implements Source.Reader {
  private static final int MOST_BYTES = 8 << 20;
  private static final int ITEM_BYTES = 128;
  private static final int READ_BYTES = 64 << 10;
  private static final Duration LATELY = Duration.ofSeconds(5);

  /** A line, which is empty if only the position has moved. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Item(byte[] line, Supplier<ChangePosition> after) {
    int weight() {
      return Math.min(line.length + ITEM_BYTES, MOST_BYTES);
    }
  }

  final boolean ofRows;
  private final Queue<Item> items = new ConcurrentLinkedQueue<>();
  private final Semaphore room = new Semaphore(MOST_BYTES);
  private final ByteArrayOutputStream lines = new ByteArrayOutputStream();
  private Supplier<ChangePosition> added;
  private Supplier<ChangePosition> taken;

  /** When the log was last seen to end at a place that has been added. */
  volatile Instant caughtUpAt = Instant.MIN;

  /** What ended the reading for good. The task gets it after all the lines. */
  volatile @Nullable Throwable failure;

  /** {@code ofRows} says that it ends with the table's rows, and does not have the log. */
  ChangeQueue(ChangePosition start, boolean ofRows) {
    this.ofRows = ofRows;
    added = () -> start;
    taken = added;
  }

  /** Returns false if there was no room for a second. */
  boolean offer(byte[] line, Supplier<ChangePosition> after) throws InterruptedException {
    var item = new Item(line, after);
    if (!room.tryAcquire(item.weight(), 1, TimeUnit.SECONDS)) {
      return false;
    }
    items.add(item);
    added = after;
    return true;
  }

  /** Where the thread that adds is to go on. */
  ChangePosition end() {
    return added.get();
  }

  void checkFailure() throws IOException {
    Throwable failed = failure;
    if (failed != null && items.isEmpty()) {
      throw new IOException(failed.getMessage(), failed);
    }
  }

  @Override
  public Source.Status read(int limit, Source.Receiver into) throws IOException {
    boolean caughtUp = caughtUpAt.isAfter(Instant.now().minus(LATELY));
    checkFailure();
    lines.reset();
    int freed = 0;
    for (int count = 0; count < limit && lines.size() < READ_BYTES && !items.isEmpty(); count++) {
      Item next = items.remove();
      lines.writeBytes(next.line);
      taken = next.after;
      freed += next.weight();
    }
    room.release(freed);
    if (lines.size() > 0) {
      into.lines(lines.toByteArray(), 0, lines.size());
    }
    if (ofRows && items.isEmpty() && !taken.get().copying()) {
      return Source.Status.ENDED;
    }
    return !items.isEmpty()
        ? Source.Status.MORE
        : caughtUp ? Source.Status.CAUGHT_UP : Source.Status.WAITING;
  }

  @Override
  public boolean isOrdered() {
    return !ofRows;
  }

  @Override
  public Source.Cursor cursor() {
    return taken.get().cursor();
  }
}
