package dev.reprise.engine.task;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.graph.Joined;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.graph.Sessions;
import dev.reprise.engine.operator.FieldsLogic;
import dev.reprise.store.manifest.Plan;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a process operator one ordered input as if each record had been read on its own, so that
 * its timers, its expiry and its watermark don't depend on the speed of reading.
 *
 * <p>A batch has one watermark, which holds after its records. If they are in order of time and the
 * watermark has kept up with them, the batch is cut before each record whose key has a timer or
 * state that falls due. Before each piece the watermark rises to what the piece's time implies, and
 * the timers that are then due fire. The pieces are recorded as causes like any other, so a replay
 * knows nothing of this.
 *
 * <p>Windows, sessions and joins need none of it for themselves: on ordered input no record is
 * late, and that is all that their results take from the watermark. But a join gives results
 * between its timers, so it is paced where the next operator would see the difference.
 */
public final class InputPacer {
  private static final long NEVER = 0;

  /** The delay of records whose times imply nothing. Each comes at the watermark told before it. */
  private static final long TOLD = Long.MAX_VALUE;

  /** How far the watermark of an ordered input is behind its records. */
  private final long delay;

  private final boolean hasTimers;
  private final long lifetime;
  private final long[] keysInPiece = new long[32];
  private final @Nullable String source;
  private final Rows rows = new Rows();
  private final Records cursor = new Records();
  private LogEntry.@Nullable Input batch;

  /** The last real watermark that the batch may be given. */
  private long limit;

  /** Whether the batch is cut at each new time, since more than the key's state could show it. */
  private final boolean everyTime;

  /** Whether its results are the ordered input of another operator, which sees all keys' order. */
  private final boolean keepsOrder;

  /** Whether it has one task, and the next operator can tell when it gave each result. */
  private final boolean chained;

  /** Whether a record can wait in its key's state for that key's timers, unseen by any process. */
  private final boolean storesRecords;

  /** Whether the next operator is paced, and can't tell a result's watermark from its time. */
  private final boolean mixesTimes;

  /** Whether the last batch that was not a table's was cut. */
  private boolean ordered = true;

  private boolean cutting;
  private boolean visited;
  private int from;

  public InputPacer(Dataflow dataflow, Plan plan, Plan.Operator operator) {
    Plan.Operator feeder = onlyFeeder(plan, operator);
    var process =
        dataflow.stage(operator.name()).logic() instanceof Logic.Processed<?, ?, ?, ?> it
            ? it
            : null;
    this.hasTimers = process != null && process.hasTimerFunction();
    this.lifetime = process == null ? 0 : process.lifetimeMillis();
    this.chained = isChained(dataflow, plan, operator);
    long implied = process != null || chained ? delayOfInput(dataflow, plan, operator) : NEVER;
    this.keepsOrder = chained && partitions(plan, operator) <= 1;
    this.storesRecords = process == null || (process.outOfOrder() != null && !chained);
    this.everyTime = implied != NEVER && (chained || WatermarkUse.possibleIn(dataflow.definedBy()));
    this.delay = everyTime || hasTimers || lifetime > 0 ? implied : NEVER;
    this.mixesTimes =
        feedsAPacedOne(dataflow, plan, operator) && timesAreMixed(dataflow, plan, operator);
    this.source =
        delay != NEVER && feeder != null && feeder.kind() == Plan.Kind.SOURCE
            ? feeder.name()
            : null;
  }

  private static Plan.@Nullable Operator onlyFeeder(Plan plan, Plan.Operator operator) {
    List<Plan.Operator> feeders =
        plan.feeding(operator.name()).stream()
            .filter(it -> it.kind() != Plan.Kind.BROADCAST)
            .toList();
    return feeders.size() == 1 ? feeders.getFirst() : null;
  }

  /** How many the inputs that reach an operator had at submission, leaving out its tables. */
  private static int partitions(Plan plan, Plan.Operator operator) {
    return operator.partitions().size()
        + plan.feeding(operator.name()).stream()
            .filter(it -> it.kind() != Plan.Kind.BROADCAST)
            .mapToInt(it -> partitions(plan, it))
            .sum();
  }

  /** Even a window sees whether a timer's result came before a record's, as it merges in order. */
  private static boolean isChained(Dataflow dataflow, Plan plan, Plan.Operator operator) {
    return operator.parallelism() == 1
        && (operator.kind() == Plan.Kind.PROCESS || operator.kind() == Plan.Kind.JOIN)
        && (feedsAPacedOne(dataflow, plan, operator)
            || (emitsBetweenRecords(dataflow.stage(operator.name()).logic())
                && !operator.ports().stream().allMatch(Plan.Port::sink)));
  }

  private static boolean feedsAPacedOne(Dataflow dataflow, Plan plan, Plan.Operator operator) {
    return operator.ports().stream()
        .filter(it -> !it.sink())
        .map(it -> plan.operator(it.target()))
        .anyMatch(it -> it.kind() == Plan.Kind.PROCESS || isChained(dataflow, plan, it));
  }

  /** Whether some results come of records as they arrive, and others of timers. */
  private static boolean emitsBetweenRecords(Logic logic) {
    return logic instanceof Logic.Processed<?, ?, ?, ?> it
        ? it.hasTimerFunction() && it.outOfOrder() == null
        : logic instanceof Joined<?, ?, ?, ?> join && join.outer();
  }

  /**
   * A record's results are the input's lag ahead of the watermark, and a timer's are not. Nor are
   * the pairs of a window join, which have their window's last instant.
   */
  private static boolean timesAreMixed(Dataflow dataflow, Plan plan, Plan.Operator operator) {
    Plan.Operator feeder = onlyFeeder(plan, operator);
    long delay = delayOf(dataflow, plan, operator);
    return delay == TOLD
        || (delay > 1
            && (emitsBetweenRecords(dataflow.stage(operator.name()).logic())
                || (feeder != null && timesAreMixed(dataflow, plan, feeder))));
  }

  /** Results of timers come just as the watermark reaches them. */
  private static long delayOf(Dataflow dataflow, Plan plan, Plan.Operator producer) {
    return switch (dataflow.stage(producer.name()).logic()) {
      case Logic.Source<?> source ->
          source.eventTime() == null ? NEVER : source.eventTime().watermarkDelay();
      case Logic.Processed<?, ?, ?, ?> process when process.outOfOrder() == null ->
          delayOfInput(dataflow, plan, producer);
      case Logic.Processed<?, ?, ?, ?> _, Logic.Windowed<?, ?, ?> _, Sessions<?, ?, ?> _ -> 1;
      case Joined<?, ?, ?, ?> join when producer.parallelism() == 1 -> {
        long delay = delayOfInput(dataflow, plan, producer);
        yield delay != NEVER && join.reach() instanceof Joined.InWindows ? TOLD : delay;
      }
      default -> NEVER;
    };
  }

  private static long delayOfInput(Dataflow dataflow, Plan plan, Plan.Operator operator) {
    Plan.Operator feeder = onlyFeeder(plan, operator);
    return feeder == null ? NEVER : delayOf(dataflow, plan, feeder);
  }

  /**
   * The source whose records are paced, if any. While it may have a single partition, they must
   * wait until its other tasks are known to have none, since those hold the watermark until then.
   */
  public @Nullable String source() {
    return source;
  }

  /** Whether it cuts any batch. */
  public boolean cuts() {
    return delay != NEVER;
  }

  /** Whether the pieces that another gave out could be too long for this one's operator. */
  public boolean cutsFinerThan(InputPacer other) {
    return cuts()
        && (delay != other.delay
            || lifetime != other.lifetime
            || (hasTimers && !other.hasTimers)
            || (everyTime && !other.everyTime)
            || (keepsOrder && !other.keepsOrder)
            || (!storesRecords && other.storesRecords));
  }

  /**
   * Takes the next batch, once the last has been given out.
   *
   * @param alone whether no other channel holds the watermark back
   */
  public void take(LogEntry.Input next, KeyedTask task, BooleanSupplier alone) {
    limit = next.watermark() == Long.MAX_VALUE ? Long.MAX_VALUE : EndOfInput.last(next.watermark());
    cutting =
        delay != NEVER
            && !task.tables().isFedBy(next.channel())
            && alone.getAsBoolean()
            && isOrdered(next, task.watermark());
    ordered = task.tables().isFedBy(next.channel()) ? ordered : cutting;
    if (cutting) {
      task.prefetch(rows);
    }
    Bytes records = cutting ? Rows.canonical(next.records()) : next.records();
    batch = new LogEntry.Input(next.channel(), next.channelWatermark(), next.watermark(), records);
    from = records.from();
  }

  /**
   * An operator's last timers come after its last watermark, and key by key. One that tells each
   * watermark has done so before its results.
   */
  private boolean isOrdered(LogEntry.Input input, long reached) {
    rows.load(input.records());
    long last = Long.MIN_VALUE;
    for (int row = 0; row < rows.count(); row++) {
      rows.moveTo(row);
      long time = rows.time();
      long implied = source == null ? Math.max(implied(time), reached) : implied(time);
      if (time < -Logic.MAX_TIME || implied < last || (source != null && time - delay > limit)) {
        return false;
      }
      last = implied;
    }
    return true;
  }

  private long implied(long time) {
    return delay == TOLD ? Long.MIN_VALUE : Math.min(time - delay, limit);
  }

  /**
   * Whether the next process can be paced only if it is told each watermark. Timers must then fire
   * one to a cause, and the task's output must go as soon as a cause has raised its watermark.
   */
  public boolean tellsEachWatermark() {
    return chained && mixesTimes && ordered;
  }

  /** Whether some of the batch has yet to be given out. */
  public boolean hasMore() {
    return batch != null;
  }

  /**
   * The next cause, or null if there is none until the task has fired timers or taken a batch.
   *
   * @param hurried whether timers have held the input up for too long. Only those of a piece's own
   *     keys then fire before it, so that a barrier can pass among the rest. That is not done if
   *     another operator would see the difference
   */
  public LogEntry.@Nullable Cause next(KeyedTask task, boolean hurried) {
    LogEntry.Input whole = batch;
    if (whole == null) {
      return null;
    }
    if (!cutting) {
      batch = null;
      return whole;
    }
    Bytes records = whole.records();
    // Even a sweep holds back the watermark that the next process goes by.
    boolean waits = (hasTimers || chained) && task.timersDue();
    if (waits && (!hurried || keepsOrder) && from < records.to()) {
      return null;
    }
    cursor.reset(records.array(), from, records.to());
    boolean more = cursor.next();
    if (more && implied(cursor.time()) <= task.watermark()) {
      more = passPiece(task);
    }
    var piece = new Bytes(records.array(), from, more ? cursor.start() : records.to());
    LogEntry.DueKeys overdue = waits && !visited && !storesRecords ? task.overdue(piece) : null;
    visited = overdue != null;
    if (visited) {
      return overdue;
    }
    from = piece.to();
    long watermark = more ? Math.max(task.watermark(), implied(cursor.time())) : whole.watermark();
    batch = more ? whole : null;
    // An empty batch may say that its channel is idle, which a trial needs to know.
    long said =
        records.length() == 0
            ? whole.channelWatermark()
            : Math.min(whole.channelWatermark(), EndOfInput.plain(watermark));
    return new LogEntry.Input(whole.channel(), said, watermark, piece);
  }

  /**
   * Moves to the first record that must wait for the watermark or for timers, and says whether
   * there is one. A record may set a timer for any time, so with timers no key comes twice in a
   * piece.
   */
  private boolean passPiece(KeyedTask task) {
    long first = cursor.time();
    if (hasTimers) {
      Arrays.fill(keysInPiece, 0);
    }
    do {
      if ((hasTimers && mayHaveCome(cursor.keyHash()))
          || (implied(cursor.time()) != implied(first) && needsItsTime(task, first))) {
        return true;
      }
    } while (cursor.next());
    return false;
  }

  private boolean mayHaveCome(long hash) {
    int word = (int) (hash >>> 6) & (keysInPiece.length - 1);
    long before = keysInPiece[word];
    keysInPiece[word] |= 1L << hash;
    return before == keysInPiece[word];
  }

  /**
   * Whether the record could tell its own watermark from that of the piece's {@code first} time.
   */
  private boolean needsItsTime(KeyedTask task, long first) {
    long watermark = implied(cursor.time());
    return everyTime
        || (lifetime > 0 && watermark >= first + lifetime)
        || task.wakeOf(cursor) <= watermark + FieldsLogic.sweepMillis(lifetime);
  }
}
