package dev.reprise.engine.values;

import dev.reprise.effects.CallTape;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task's calls, and starts one again from its bytes if a step may have changed a record that
 * is still needed. Only the code that made a record knows which of its parts are its own, so
 * running that code again is the only exact copy.
 *
 * <p>A run that starts again skips the deliveries that have finished, and gets the same readings
 * from the {@link CallTape}. So outputs, state and logs do not depend on how many runs there were.
 *
 * <p>One more run for each of a call's many results would take quadratic time. So an extra run
 * collects the next results at that place as spares, and delivers none. The steps then get a spare,
 * and the run that counts keeps its own. Each collection is twice as large as the last.
 */
@SuppressWarnings("ReferenceEquality")
public final class Remaking {
  /** What {@link #begin} returns if the steps are not to be called. */
  public static final Object SKIP = new Object();

  /**
   * How many references a witness may follow. It only chooses between proving a record unchanged
   * and making it again. Each earlier delivery adds one, since a new run has to pass them all.
   */
  private static final int WITNESS_BUDGET = 1000;

  /** Unwinds a run. If the pipeline's code catches it, the run still counts for nothing. */
  private static final class Abandoned extends Error {
    private static final long serialVersionUID = 1;

    Abandoned() {
      super("this call will start again, as a step may change its record", null, false, false);
    }
  }

  /** A record that was made again, and differs from its first making. */
  private record Mismatch(Witness first, @Nullable Object second) {
    /**
     * Asked once the second run has unwound. A first making that had no complete witness may only
     * have been changed by a {@code finally} block, which by now has done the same to the second.
     */
    boolean isReal() {
      return first.isComplete() || first.contradicts(second);
    }

    String describe() {
      return second == null ? "gave null" : "gave a different " + second.getClass().getName();
    }
  }

  private final Abandoned unwinding = new Abandoned();
  private final HandedRecords deliveries = new HandedRecords();
  private final Runnable onRemake;
  private Guard[] guards = {};
  private CallTape tape = new CallTape();

  /** The number of this run's next delivery. */
  private int next;

  private boolean abandoned;
  private @Nullable String difference;
  private @Nullable Mismatch mismatch;

  /** The place that this run collects spares for, or null if it delivers. */
  private @Nullable Guard collecting;

  private @Nullable Guard collectNext;

  /** The last record that this run has made again. It needs no more comparing. */
  private @Nullable Object repeated;

  public Remaking(Runnable onRemake) {
    this.onRemake = onRemake;
  }

  /** Adds a place, which lies among the steps behind {@code above}. */
  public Guard guard(Guard.Check check, @Nullable Guard above) {
    var guard = new Guard(guards.length, check, above);
    guards = Arrays.copyOf(guards, guards.length + 1);
    guards[guard.id] = guard;
    return guard;
  }

  /** Runs a call as often as it takes. {@code rewind} undoes all of a run but its deliveries. */
  public void run(Runnable call, Runnable rewind) {
    tape = CallTape.current();
    tape.start();
    try {
      while (!runOnce(call)) {
        onRemake.run();
        collecting = collectNext;
        collectNext = null;
        tape.rewind();
        // The steps that are left out would have read first, so a spare can't have new readings.
        tape.refuseNewReadings(collecting == null ? null : unwinding);
        rewind.run();
      }
    } finally {
      tape.stop();
      deliveries.clear();
      collecting = collectNext = null;
      difference = null;
      mismatch = null;
      repeated = null;
      for (Guard guard : guards) {
        guard.reset();
      }
    }
  }

  /** Returns whether the call is done. */
  private boolean runOnce(Runnable call) {
    next = 0;
    abandoned = false;
    Throwable failure = null;
    try {
      call.run();
    } catch (Throwable e) {
      if (counts() && (next == deliveries.count() || e instanceof Error)) {
        throw e;
      }
      failure = counts() ? e : null;
    }
    if (counts() && next < deliveries.count()) {
      difference = "gave fewer records";
    } else if (mismatch != null && mismatch.isReal()) {
      difference = mismatch.describe();
    }
    mismatch = null;
    if (difference != null) {
      throw new NotRepeatable(difference, failure);
    }
    return counts();
  }

  private boolean counts() {
    return !abandoned && collecting == null;
  }

  /** Begins a delivery. Returns {@link #SKIP}, or what to give the steps before {@link #end}. */
  public @Nullable Object begin(Guard guard, @Nullable Object record) {
    if (abandoned) {
      throw unwinding;
    }
    int delivery = next++;
    boolean isNew = delivery >= deliveries.count();
    if (!isNew && passOver(guard, delivery, record)) {
      return SKIP;
    }
    if (collecting != null) {
      return collect(collecting, guard, record);
    }
    if (isNew) {
      deliveries.begin(guard);
      tape.seekEnd();
    }
    guard.delivery = delivery;
    return guard.check == Guard.Check.NONE ? record : witnessed(guard, record, isNew);
  }

  /** Checks a delivery that an earlier run began, and returns whether that run finished it. */
  private boolean passOver(Guard guard, int delivery, @Nullable Object record) {
    if (!deliveries.wasAt(delivery, guard)) {
      difference = "sent a record to other steps";
      throw abandon();
    }
    if (guard.delivery == delivery && guard.expected != null) {
      Witness expected = guard.expected;
      guard.expected = null;
      if (expected.contradicts(record)) {
        mismatch = new Mismatch(expected, record);
        throw abandon();
      }
    }
    repeated = record;
    if (!deliveries.isFinished(delivery)) {
      return false;
    }
    next = deliveries.following(delivery);
    tape.seek(deliveries.tapePositionAfter(delivery));
    deliveries.repeatFailure(delivery);
    return true;
  }

  private @Nullable Object witnessed(Guard guard, @Nullable Object record, boolean isNew) {
    Witness witness = witness(record);
    Witness spare = isNew ? guard.spares.poll() : null;
    guard.watching = guard.check == Guard.Check.UNCHANGED ? witness : null;
    guard.expected = witness;
    if (!witness.isComplete()) {
      // Once a step has had the record, nothing would show how it was. So it is made twice first.
      if (guard.watching != null && record != repeated) {
        throw abandon();
      }
      guard.expected = null;
    }
    return spare != null && spare.provesUnchanged() && !spare.contradicts(record)
        ? spare.value()
        : record;
  }

  private @Nullable Object collect(Guard wanted, Guard guard, @Nullable Object record) {
    if (wanted.isBelow(guard)) {
      guard.watching = guard.check == Guard.Check.UNCHANGED ? witness(record) : null;
      return record;
    }
    if (guard == wanted) {
      guard.spares.add(witness(record));
      if (guard.spares.size() >= guard.finished) {
        throw abandon();
      }
    }
    return SKIP;
  }

  private Witness witness(@Nullable Object record) {
    return Witness.of(record, (long) WITNESS_BUDGET + next);
  }

  /** Ends a delivery, whose steps threw {@code failure} unless that is null. */
  public void end(Guard guard, @Nullable Throwable failure) {
    if (abandoned) {
      throw unwinding;
    }
    if (collecting == null) {
      finish(guard, failure);
    }
    if (guard.watching == null || guard.watching.provesUnchanged()) {
      return;
    }
    if (collecting == null && guard.finished >= guard.collectAt && guard.spares.isEmpty()) {
      collectNext = guard;
      guard.collectAt = 2 * guard.finished;
    }
    throw abandon();
  }

  private void finish(Guard guard, @Nullable Throwable failure) {
    deliveries.finish(guard.delivery, tape.position());
    guard.finished++;
    if (failure != null) {
      deliveries.noteFailure(guard.delivery, failure);
      for (Guard each : guards) {
        each.spares.clear(); // The runs that made them saw no such failure.
      }
    }
  }

  private Abandoned abandon() {
    abandoned = true;
    tape.refuseNewReadings(unwinding);
    return unwinding;
  }
}
