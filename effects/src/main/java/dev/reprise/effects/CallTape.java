package dev.reprise.effects;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one call of a pipeline's code has read of the clock, random values and lookups. If the call
 * starts again it gets the same readings, and the log has each of them once.
 */
public final class CallTape {
  private record Reading(Object question, Object answer) {}

  private final List<Reading> readings = new ArrayList<>();
  private final List<RecordSeed> seeds = new ArrayList<>();
  private int nextSeed;
  private boolean running;
  private int position;
  private @Nullable Error refusal;

  /** The tape of the task that this thread is running, or else one that nothing reads from. */
  public static CallTape current() {
    Outside outside = Outside.current();
    return outside == null ? new CallTape() : outside.tape;
  }

  public void start() {
    running = true;
  }

  public void stop() {
    running = false;
    refusal = null;
    readings.clear();
    seeds.clear();
    rewind();
  }

  public void rewind() {
    position = 0;
    nextSeed = 0;
  }

  public int position() {
    return position;
  }

  public void seek(int to) {
    position = to;
  }

  public void seekEnd() {
    position = readings.size();
  }

  /** Has an error thrown in place of any reading that is not on the tape. Null allows them. */
  public void refuseNewReadings(@Nullable Error error) {
    refusal = error;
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

  boolean isRunning() {
    return running;
  }

  /**
   * Gives the next answer to a question, from the tape if it has one. Other readings are passed
   * over, since a cache that the first run filled may spare the second some.
   */
  @SuppressWarnings("unchecked") // Equal questions have answers of one type.
  <T> T read(Object question, Supplier<T> source) {
    if (!running) {
      return source.get();
    }
    for (int at = position; at < readings.size(); at++) {
      if (readings.get(at).question.equals(question)) {
        position = at + 1;
        return (T) readings.get(at).answer;
      }
    }
    if (refusal != null) {
      throw refusal;
    }
    T answer = source.get();
    readings.add(new Reading(question, answer));
    seekEnd();
    return answer;
  }
}
