package dev.reprise.plugins.postgres;

import dev.reprise.api.connect.Source;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes lines from the thread that reads the database to a source's task, which must not wait. A
 * transaction that has been begun holds up every epoch, so one is begun only once it is all here,
 * if need be on disk.
 */
final class ChangeQueue implements Source.Reader {
  private static final int MOST_BYTES = 8 << 20;
  private static final int ITEM_BYTES = 128;
  private static final int READ_BYTES = 64 << 10;
  private static final Duration LATELY = Duration.ofSeconds(5);

  /** A line, which is empty if only the position has moved, after any that are spooled. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Item(
      byte[] line, Supplier<ChangePosition> after, @Nullable SpooledLines spooled, int weight) {}

  final boolean ofRows;
  private final Queue<Item> items = new ConcurrentLinkedQueue<>();
  private final Semaphore room = new Semaphore(MOST_BYTES);
  private final ByteArrayOutputStream lines = new ByteArrayOutputStream();
  private Supplier<ChangePosition> added;
  private Supplier<ChangePosition> taken;
  private long addedItems;
  private long takenItems;

  /** How many items had been added when the last transaction ended. */
  private volatile long wholeItems;

  /** The weight of the items that have been added since then. */
  private long openBytes;

  /** The rest of the transaction that is being added, once that alone has filled the queue. */
  private volatile @Nullable SpooledLines spool;

  /** A spool takes all the room that its transaction has left, so that spools can't pile up. */
  private int spoolWeight;

  Path spoolFolder = Path.of(System.getProperty("java.io.tmpdir"));

  /** Whether that transaction does not fit on the disk either, and so must be begun. */
  private volatile boolean overflows;

  /** When the log was last seen to end at a place that has been added. */
  volatile Instant caughtUpAt = Instant.MIN;

  /** What ended the reading for good. The task gets it after all the whole transactions. */
  volatile @Nullable Throwable failure;

  /** {@code ofRows} says that it ends with the table's rows, and does not have the log. */
  ChangeQueue(ChangePosition start, boolean ofRows) {
    this.ofRows = ofRows;
    added = () -> start;
    taken = added;
  }

  /** Returns false if there was no room for a second. */
  boolean offer(byte[] line, Supplier<ChangePosition> after) throws InterruptedException {
    var item = new Item(line, after, null, Math.min(line.length + ITEM_BYTES, MOST_BYTES));
    boolean within = isWithinTransaction(after);
    if (!overflows && openBytes + item.weight() > MOST_BYTES) {
      SpooledLines rest = spool;
      if (rest == null) {
        spoolWeight = (int) (MOST_BYTES - openBytes);
        if (!room.tryAcquire(spoolWeight, 1, TimeUnit.SECONDS)) {
          return false;
        }
        spool = rest = new SpooledLines(spoolFolder);
        openBytes = MOST_BYTES;
      }
      if (rest.add(line) && within) {
        added = after;
        return true;
      }
      item = new Item(new byte[0], after, rest, spoolWeight);
      overflows = within;
    } else if (!room.tryAcquire(item.weight(), 1, TimeUnit.SECONDS)) {
      return false;
    }
    openBytes += item.weight();
    items.add(item);
    spool = null;
    added = after;
    addedItems++;
    if (!within) {
      wholeItems = addedItems;
      openBytes = 0;
      overflows = false;
    }
    return true;
  }

  /** Where the thread that adds is to go on. */
  ChangePosition end() {
    return added.get();
  }

  void checkFailure() throws IOException {
    Throwable failed = failure;
    if (failed != null && !hasMore()) {
      throw new IOException(failed.getMessage(), failed);
    }
  }

  @Override
  public Source.Status read(int limit, Source.Receiver into) throws IOException {
    boolean caughtUp = caughtUpAt.isAfter(Instant.now().minus(LATELY));
    checkFailure();
    lines.reset();
    int freed = 0;
    boolean finishes = isWithinTransaction();
    for (int count = 0; count < limit && lines.size() < READ_BYTES && hasMore(); count++) {
      Item next = items.element();
      if (next.spooled != null) {
        if (!next.spooled.isEmpty()) {
          lines.writeBytes(next.spooled.take()); // No epoch ends here, so the cursor can wait.
          continue;
        }
        next.spooled.close();
      }
      items.remove();
      lines.writeBytes(next.line);
      taken = next.after;
      takenItems++;
      freed += next.weight();
      if (finishes && !isWithinTransaction()) {
        break; // A barrier may be waiting.
      }
    }
    room.release(freed);
    if (lines.size() > 0) {
      into.lines(lines.toByteArray(), 0, lines.size());
    }
    if (ofRows && items.isEmpty() && !taken.get().copying()) {
      return Source.Status.ENDED;
    }
    if (hasMore()) {
      return Source.Status.MORE;
    }
    return caughtUp && items.isEmpty() && !isWithinTransaction()
        ? Source.Status.CAUGHT_UP
        : Source.Status.WAITING;
  }

  private boolean hasMore() {
    return !items.isEmpty() && (takenItems < wholeItems || overflows || isWithinTransaction());
  }

  @Override
  public boolean isWithinTransaction() {
    return isWithinTransaction(taken);
  }

  private boolean isWithinTransaction(Supplier<ChangePosition> position) {
    return !ofRows && position.get().skip() > 0;
  }

  @Override
  public boolean isOrdered() {
    return !ofRows;
  }

  @Override
  public Source.Cursor cursor() {
    return taken.get().cursor();
  }

  void close() throws IOException {
    try (SpooledLines _ = spool) {
      for (Item item : items) {
        if (item.spooled != null) {
          item.spooled.close();
        }
      }
    }
  }
}
