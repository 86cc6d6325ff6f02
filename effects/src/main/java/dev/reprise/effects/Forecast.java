package dev.reprise.effects;

import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a run that works ahead of its call what the call will probably read of the clock and of
 * random values. It takes no reading, so the log is the same whether or not anything worked ahead.
 */
final class Forecast {
  /** The forecast clock stands still, so code that waits for it to move must be stopped. */
  private static final int MOST_CLOCK_READS_BETWEEN_DELIVERIES = 32;

  private record Reader(Object question, int site) {}

  private final Supplier<RandomDraws> draws;
  private final Set<Reader> repeating = new HashSet<>();

  @SuppressWarnings("IdentityHashMapUsage")
  private final Map<RandomDraws, RandomDraws> copies = new IdentityHashMap<>();

  private long clock;
  private int clockReads;
  private boolean toldClock;
  private boolean toldRandom;
  private boolean missed;

  Forecast(Supplier<RandomDraws> draws, long clock) {
    this.draws = draws;
    this.clock = clock;
  }

  /** Begins a run, whose random values follow those that the call has drawn by now. */
  void restart() {
    copies.clear();
    clockReads = 0;
  }

  void noteRepeated(Object question, int site) {
    if (question instanceof CallTape.Kind) {
      repeating.add(new Reader(question, site));
    }
  }

  void noteMiss() {
    missed |= toldClock || toldRandom;
  }

  void noteClock(long read) {
    missed |= toldClock && read != clock;
    clock = read;
  }

  /**
   * Returns null if it has no forecast. Only code that has read again in a second run gets one,
   * since any other may be filling a cache, which would keep a value that was never drawn.
   */
  @Nullable Object answer(Object question, int site) {
    if (!repeating.contains(new Reader(question, site))) {
      return null;
    }
    if (question != CallTape.Kind.CLOCK) {
      toldRandom = true;
      return draw(question);
    }
    toldClock = true;
    return ++clockReads > MOST_CLOCK_READS_BETWEEN_DELIVERIES ? null : clock;
  }

  /** Passes over a delivery, whose steps are expected to make these draws. */
  void skip(Iterable<Object> questions) {
    questions.forEach(this::draw);
    clockReads = 0;
  }

  private Object draw(Object question) {
    RandomDraws copy = copies.computeIfAbsent(draws.get(), RandomDraws::copy);
    return question == CallTape.Kind.UUID ? copy.nextUuidOfEvent() : copy.nextLongOfEvent();
  }

  boolean toldClock() {
    return toldClock;
  }

  boolean toldRandom() {
    return toldRandom;
  }

  boolean missed() {
    return missed;
  }

  /** Says that nothing which was made from its answers is left. */
  void withdraw() {
    toldClock = toldRandom = missed = false;
  }
}
