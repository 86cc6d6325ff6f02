package dev.reprise.engine.task;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.operator.FieldsLogic;
import dev.reprise.engine.output.Stamps;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gives a task a batch as if the watermark rose to each record's stamp, and all due timers fired,
 * before that record.
 *
 * <p>The batch is cut only where the operator could tell the difference. The pieces are recorded as
 * causes like any other, so a replay needs no stamps.
 */
public final class Pacer {
  private final TimeUse use;
  private final long[] keysInPiece = new long[32];
  private final Rows rows = new Rows();
  private final Records cursor = new Records();
  private LogEntry.@Nullable Input batch;

  /** Empty if the batch goes whole. */
  private Stamps stamps = Stamps.NONE;

  /** The last real watermark that the batch may be given. */
  private long limit;

  /** Where the next piece starts, in bytes and in records. */
  private int from;

  private int firstRow;

  /** The number of the record at the cursor. */
  private int row;

  /** Whether the timers of the next piece's own keys have just been given out. */
  private boolean visited;

  public Pacer(TimeUse use) {
    this.use = use;
  }

  /** Takes the next batch, once the last has been given out. */
  public void take(LogEntry.Input next, Stamps itsStamps, KeyedTask task) {
    stamps = use.needsStamps() || itsStamps.mayHaveLateRecord() ? itsStamps : Stamps.NONE;
    batch = next;
    if (!stamps.isEmpty()) {
      long watermark = next.watermark();
      limit = watermark == Long.MAX_VALUE ? watermark : EndOfInput.last(watermark);
      rows.load(next.records());
      task.prefetch(rows);
      Bytes records = Rows.canonical(next.records());
      batch = new LogEntry.Input(next.channel(), next.channelWatermark(), watermark, records);
    }
    from = batch.records().from();
    firstRow = 0;
  }

  /** Whether some of the batch has yet to be given out. */
  public boolean hasMore() {
    return batch != null;
  }

  /** How many of the batch's records have been given out, while it {@link #hasMore has more}. */
  public int given() {
    return firstRow;
  }

  /** Says that the visit which it last gave out stopped short, so that it gives another. */
  public void visitAgain() {
    visited = false;
  }

  /**
   * Whether the next piece must wait if timers are due.
   *
   * @param hurried whether a barrier is held up behind it. The piece then follows only its own
   *     keys' timers, unless a result could show that it overtook the others
   */
  public boolean followsTimers(boolean hurried) {
    if (batch == null || from == batch.records().to()) {
      return false;
    }
    return !hurried || (!stamps.isEmpty() && rewind(batch) && (use.chained() || isLate()));
  }

  /**
   * The next cause, or null if the whole batch has been given out.
   *
   * @param overtaking whether it goes ahead of timers that are due
   */
  public LogEntry.@Nullable Cause next(KeyedTask task, boolean overtaking) {
    LogEntry.Input whole = batch;
    if (whole == null) {
      return null;
    }
    Bytes records = whole.records();
    boolean more =
        !stamps.isEmpty() && rewind(whole) && (stamp() > task.watermark() || passPiece(task));
    var piece = new Bytes(records.array(), from, more ? cursor.start() : records.to());
    boolean visits =
        overtaking && use.hasTimers() && !visited && !task.tables().isFedBy(whole.channel());
    LogEntry.DueKeys overdue = visits ? overdue(task, piece) : null;
    visited = overdue != null;
    if (visited) {
      return overdue;
    }
    from = piece.to();
    firstRow = row;
    if (!more) {
      batch = null;
      return new LogEntry.Input(
          whole.channel(), whole.channelWatermark(), whole.watermark(), piece, whole.earlier());
    }
    long watermark = Math.max(task.watermark(), stamp());
    long said = Math.min(whole.channelWatermark(), watermark);
    return new LogEntry.Input(whole.channel(), said, watermark, piece);
  }

  /** Fires the due timers of a piece's keys ahead of the others. Null if they have none. */
  private LogEntry.@Nullable DueKeys overdue(KeyedTask task, Bytes piece) {
    rows.load(piece);
    task.prefetch(rows);
    return task.overdue(Rows.canonical(piece));
  }

  /** Moves to the first record that has not been given out, and says whether there is one. */
  private boolean rewind(LogEntry.Input whole) {
    row = firstRow;
    return cursor.reset(whole.records().array(), from, whole.records().to()).next();
  }

  private boolean advance() {
    row++;
    return cursor.next();
  }

  private long stamp() {
    return Math.min(stamps.of(row, cursor.time()), limit);
  }

  private boolean isLate() {
    return cursor.time() <= stamp();
  }

  /**
   * Moves to the first record that must wait for the watermark or for timers, and says whether
   * there is one. A record may set a timer that is due at once. So with timers no key comes twice
   * in a piece, and a record goes alone if another operator sees the order of all keys' results.
   */
  private boolean passPiece(KeyedTask task) {
    if (isLate() || (use.hasTimers() && use.chained())) {
      return advance();
    }
    long earliest = cursor.time();
    if (use.hasTimers()) {
      Arrays.fill(keysInPiece, 0);
    }
    do {
      if (isLate()
          || (use.hasTimers() && mayHaveCome(cursor.keyHash()))
          || (stamp() > task.watermark() && needsItsStamp(task, earliest))) {
        return true;
      }
      earliest = Math.min(earliest, cursor.time());
    } while (advance());
    return false;
  }

  private boolean mayHaveCome(long hash) {
    int word = (int) (hash >>> 6) & (keysInPiece.length - 1);
    long before = keysInPiece[word];
    keysInPiece[word] |= 1L << hash;
    return before == keysInPiece[word];
  }

  /**
   * Whether the record could tell its stamp from the piece's watermark. What the piece itself
   * writes expires no sooner than a lifetime after its {@code earliest} time.
   */
  private boolean needsItsStamp(KeyedTask task, long earliest) {
    long lifetime = use.lifetimeMillis();
    return use.readsWatermark()
        || use.chained()
        || (lifetime > 0 && stamp() >= earliest + lifetime)
        || (use.needsStamps()
            && task.wakeOf(cursor) <= stamp() + FieldsLogic.sweepMillis(lifetime));
  }
}
