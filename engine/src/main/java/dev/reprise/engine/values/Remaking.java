package dev.reprise.engine.values;

import dev.reprise.data.record.Rule;
import dev.reprise.effects.CallTape;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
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
 * and the run that counts keeps its own. Each collection is twice as large as the last. Such a run
 * gets a forecast of the clock and of random values, and the spares are dropped if that proves
 * wrong.
 */
@SuppressWarnings("ReferenceEquality")
public final class Remaking {
  /** What {@link #begin} returns if the steps are not to be called. */
  public static final Object SKIP = new Object();

  /**
   * How many references a witness may follow. It only chooses between proving a record unchanged
   * and making it again.
   */
  private static final int WITNESS_BUDGET = 1000;

  /** What each earlier delivery adds to that, since two new runs would have to make them all. */
  private static final int BUDGET_OF_A_DELIVERY = 16;

  /** Keeps the witnesses of one collection of spares from filling the heap. */
  private static final long MOST_COLLECTED_STEPS = 4 << 20;

  /** Spares at several levels take several runs, which pay only after so many results. */
  private static final int MANY_RESULTS = 4;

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
  private final PartReaders readers;
  private final long budgetOfADelivery;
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

  private long collectedSteps;

  private final Queue<Guard> collectNext = new ArrayDeque<>();

  /** The last record that this run has made again. It needs no more comparing. */
  private @Nullable Object repeated;

  public Remaking(Runnable onRemake, int rules) {
    readers = PartReaders.forRules(rules);
    budgetOfADelivery = Rule.WIDER_WITNESS.isIn(rules) ? BUDGET_OF_A_DELIVERY : 1;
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
        prepareRun();
        rewind.run();
      }
    } finally {
      tape.stop();
      deliveries.clear();
      collecting = null;
      collectNext.clear();
      difference = null;
      mismatch = null;
      repeated = null;
      for (Guard guard : guards) {
        guard.reset();
      }
    }
  }

  private void prepareRun() {
    for (Guard above = collecting == null ? null : collecting.above;
        above != null;
        above = above.above) {
      if (above.lentSpares) {
        above.dropSpares();
      }
    }
    collecting = collectNext.poll();
    tape.rewind();
    if (collecting == null) {
      tape.refuseNewReadings(null);
    } else {
      collecting.dropSpares();
      collectedSteps = 0;
      collecting.collectAt = 2 * collecting.finished;
      // The steps that are left out would have read first, so a spare can't have new readings.
      tape.workAhead(unwinding);
    }
  }

  /** Returns whether the call is done. */
  private boolean runOnce(Runnable call) {
    next = 0;
    readOnFrom(0);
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
      return collect(collecting, guard, record, isNew);
    }
    if (isNew) {
      deliveries.begin(guard, tape.position());
      if (tape.hasLeftForecast()) {
        dropAllSpares();
      }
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
    if (tape.mayHaveMixedUpDraws()) {
      difference = "drew fewer random values";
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
      readOnFrom(deliveries.tapePositionBefore(delivery));
      return false;
    }
    next = deliveries.following(delivery);
    readOnFrom(deliveries.tapePositionAfter(delivery));
    deliveries.repeatFailure(delivery);
    return true;
  }

  /** Offers the code what it read from a position up to the next delivery, if that has begun. */
  private void readOnFrom(int position) {
    if (next < deliveries.count()) {
      tape.seek(position, deliveries.tapePositionBefore(next));
    } else {
      tape.seekEnd();
    }
  }

  private @Nullable Object witnessed(Guard guard, @Nullable Object record, boolean isNew) {
    Witness witness = witness(record);
    Witness spare = isNew ? guard.takeSpareFor(record) : null;
    guard.watching = guard.check == Guard.Check.UNCHANGED ? witness : null;
    guard.expected = witness;
    if (!witness.isComplete()) {
      // Once a step has had the record, nothing would show how it was. So it is made twice first.
      if (guard.watching != null && record != repeated) {
        throw abandon();
      }
      guard.expected = null;
    }
    guard.served += spare == null ? 0 : 1;
    return spare == null ? record : spare.value();
  }

  private @Nullable Object collect(
      Guard wanted, Guard guard, @Nullable Object record, boolean isNew) {
    if (wanted.isBelow(guard)) {
      guard.watching = guard.check == Guard.Check.UNCHANGED ? witness(record) : null;
      guard.lentSpares |= isNew && !guard.spares.isEmpty();
      Witness spare = isNew ? guard.takeSpareFor(record) : null;
      return spare == null ? record : spare.value();
    }
    guard.expectedDraws = tape.draws(guard.readFrom, guard.readTo);
    tape.skip(guard.expectedDraws);
    if (guard == wanted) {
      Witness spare = witness(record);
      guard.spares.add(spare);
      collectedSteps += spare.steps();
      if (guard.spares.size() >= guard.finished || collectedSteps > MOST_COLLECTED_STEPS) {
        throw abandon();
      }
    }
    return SKIP;
  }

  private Witness witness(@Nullable Object record) {
    return Witness.of(readers, record, WITNESS_BUDGET + budgetOfADelivery * next);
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
    guard.doubted = true;
    if (collecting == null && guard.wantsSpares()) {
      // A guard is made after those above it, so the lowest come first.
      for (int id = guards.length - 1; id > guard.id && guard.finished >= MANY_RESULTS; id--) {
        if (guards[id].isBelow(guard)) {
          planCollection(guards[id], guard);
        }
      }
      collectNext.add(guard);
    }
    throw abandon();
  }

  /** Collecting for one place uses up the spares of those that its records pass on their way. */
  private void planCollection(Guard guard, Guard top) {
    if (guard.doubted) {
      for (Guard above = guard.above; above != null && above != top.above; above = above.above) {
        planCollection(above, top);
      }
      collectNext.add(guard);
    }
  }

  private void finish(Guard guard, @Nullable Throwable failure) {
    deliveries.finish(guard.delivery, tape.position());
    guard.finished++;
    guard.readFrom = deliveries.tapePositionBefore(guard.delivery);
    guard.readTo = tape.position();
    if (failure != null) {
      deliveries.noteFailure(guard.delivery, failure);
    }
    if (failure != null || drewOtherThanExpected(guard)) {
      dropAllSpares(); // The runs that made them saw no such thing.
    }
  }

  private boolean drewOtherThanExpected(Guard guard) {
    return guard.expectedDraws != null
        && tape.hasForecastRandomValues()
        && !guard.expectedDraws.equals(tape.draws(guard.readFrom, guard.readTo));
  }

  private void dropAllSpares() {
    for (Guard guard : guards) {
      guard.spares.clear();
    }
    tape.withdrawForecast();
  }

  private Abandoned abandon() {
    abandoned = true;
    tape.refuseNewReadings(unwinding);
    return unwinding;
  }
}
