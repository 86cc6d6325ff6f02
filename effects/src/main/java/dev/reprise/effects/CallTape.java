package dev.reprise.effects;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one call of a pipeline's code has read of the clock, random values and lookups. If the call
 * starts again it gets the same readings, and the log has each of them once.
 */
public final class CallTape {
  /** The questions other than a lookup's. */
  enum Kind {
    CLOCK,
    NUMBER,
    UUID
  }

  private record Reading(Object question, int site, Object answer) {}

  /** The site of a reading through an object, such as a Clock or a Random. */
  private static final int UNKNOWN_SITE = 0;

  private final List<Reading> readings = new ArrayList<>();
  private final List<RecordSeed> seeds = new ArrayList<>();

  /** The site of each random value that has been read again in the current stretch. */
  private final List<Integer> drawsRepeated = new ArrayList<>();

  private int nextSeed;
  private boolean running;
  private int position;
  private int start;
  private int limit;
  private boolean repeating;
  private int nextSite;
  private @Nullable Error refusal;
  private boolean worksAhead;
  private @Nullable Forecast forecast;
  private long lastClock;
  private boolean holdClock;

  /** The tape of the task that this thread is running, or else one that nothing reads from. */
  public static CallTape current() {
    Outside outside = Outside.current();
    return outside == null ? new CallTape() : outside.tape;
  }

  public void start() {
    running = true;
    nextSite = UNKNOWN_SITE;
  }

  public void stop() {
    running = false;
    refusal = null;
    forecast = null;
    holdClock = false;
    readings.clear();
    seeds.clear();
    rewind();
  }

  public void rewind() {
    position = limit = 0;
    repeating = false;
    nextSeed = 0;
  }

  public int position() {
    return position;
  }

  /** Repeats the stretch of the tape that an earlier run read between two deliveries. */
  public void seek(int from, int to) {
    start = position = from;
    limit = to;
    repeating = true;
    drawsRepeated.clear();
  }

  /**
   * Whether a place has drawn some of its values of this stretch again, but not all. Nothing shows
   * which it left out, so it may have been given one that a cache already holds.
   */
  public boolean mayHaveMixedUpDraws() {
    if (drawsRepeated.isEmpty() || drawsRepeated.size() == limit - start) {
      return false;
    }
    Set<Integer> sites = Set.copyOf(drawsRepeated);
    return readings.subList(start, limit).stream()
            .filter(it -> isRandom(it.question) && sites.contains(it.site))
            .count()
        > drawsRepeated.size();
  }

  /** From here on, readings are new. */
  public void seekEnd() {
    position = limit = readings.size();
    repeating = false;
  }

  /** Has an error thrown in place of any reading that is not on the tape. Null allows them. */
  public void refuseNewReadings(@Nullable Error error) {
    refusal = error;
    worksAhead = false;
  }

  /** As {@link #refuseNewReadings}, except for those that have a {@link Forecast}. */
  public void workAhead(Error error) {
    refusal = error;
    worksAhead = true;
    forecast().restart();
  }

  /** A waiting record that is handled again keeps its count of draws, so that none is repeated. */
  RecordSeed seedOfNextRecord(byte[] seed) {
    if (!running) {
      return new RecordSeed(seed);
    }
    if (nextSeed == seeds.size()) {
      seeds.add(new RecordSeed(seed));
    }
    return seeds.get(nextSeed++);
  }

  /** Whether the code that is running now has not run before for this call, and will not again. */
  boolean isFirstRun() {
    return !repeating && refusal == null;
  }

  boolean isRunning() {
    return running;
  }

  /** Names the place in the code that the next reading is for. */
  void at(int site) {
    nextSite = site;
  }

  /**
   * Gives the next answer to a question, from the tape if the same place has asked it. Other
   * readings are passed over, since a cache that the first run filled may spare the second some.
   */
  @SuppressWarnings("unchecked") // Equal questions have answers of one type.
  <T> T read(Object question, Supplier<T> source) {
    if (!running) {
      return source.get();
    }
    int site = nextSite;
    nextSite = UNKNOWN_SITE;
    Object known = recorded(question, site);
    if (known == null && refusal != null) {
      known = worksAhead && !repeating ? forecast().answer(question, site) : null;
      if (known == null) {
        throw refusal;
      }
      holdClock |= forecast().toldClock();
    }
    if (known != null) {
      return (T) known;
    }
    T answer = source.get();
    if (question == Kind.CLOCK) {
      noteClock((Long) answer);
    }
    if (!repeating) {
      readings.add(new Reading(question, site, answer));
      seekEnd();
    } else if (question instanceof Kind) {
      forecast().noteMiss(); // No earlier run read this, so no forecast has allowed for it.
    }
    return answer;
  }

  /**
   * A place that reads the clock only in a later run, such as a cache's check of an entry's age,
   * gets the next time on the tape, and leaves that for its own reader.
   */
  private @Nullable Object recorded(Object question, int site) {
    Object nextTime = null;
    for (int at = position; at < limit; at++) {
      Reading reading = readings.get(at);
      if (reading.site == site && reading.question.equals(question)) {
        position = at + 1;
        if (isRandom(question)) {
          drawsRepeated.add(site);
        }
        forecast().noteRepeated(question, site);
        return reading.answer;
      }
      if (nextTime == null && question == Kind.CLOCK && reading.question == Kind.CLOCK) {
        nextTime = reading.answer;
      }
    }
    return nextTime;
  }

  private static boolean isRandom(Object question) {
    return question == Kind.NUMBER || question == Kind.UUID;
  }

  private void noteClock(long read) {
    lastClock = read;
    if (forecast != null) {
      forecast.noteClock(read);
    }
  }

  private Forecast forecast() {
    if (forecast == null) {
      forecast = new Forecast(() -> requireNonNull(Outside.current()).currentDraws(), lastClock);
    }
    return forecast;
  }

  /** The kinds of random value that were drawn between two positions. */
  public List<Object> draws(int from, int to) {
    return from == to
        ? List.of()
        : readings.subList(from, to).stream()
            .map(Reading::question)
            .filter(CallTape::isRandom)
            .toList();
  }

  /** Has a run that works ahead pass over steps that are expected to make these {@link #draws}. */
  public void skip(List<Object> draws) {
    seekEnd();
    forecast().skip(draws);
  }

  public boolean hasForecastRandomValues() {
    return forecast != null && forecast.toldRandom();
  }

  public boolean hasLeftForecast() {
    return forecast != null && forecast.missed();
  }

  public void withdrawForecast() {
    forecast().withdraw();
  }

  /** Whether the clock has been forecast to stand still since this was last asked. */
  boolean takeClockHold() {
    boolean wanted = holdClock;
    holdClock = false;
    return wanted;
  }

  boolean hasForecastClock() {
    return forecast != null && forecast.toldClock();
  }
}
