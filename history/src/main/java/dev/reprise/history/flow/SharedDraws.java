package dev.reprise.history.flow;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds where a dropped record would shift the random values of others. Up to release 0.4.0, all
 * the waiting records of one key and time drew from their timer, and no log says how many values
 * each took.
 */
final class SharedDraws {
  private record Timer(long keyHash, long time) {}

  /** The timers that would have released a record which the code no longer sends. */
  private final Set<Timer> bereft = new HashSet<>();

  /** The events that have drawn a value since timers were last looked at. */
  private final Set<Long> drawers = new HashSet<>();

  void noteDraw(long event) {
    drawers.add(event);
  }

  /** Notes which of production's records, numbered from {@code first}, the feed lacks. */
  void noteInput(Bytes records, long first, Feed feed) {
    Set<Long> kept = new HashSet<>(feed.numbers(0));
    long number = first;
    for (var all = new Records().reset(records.array(), records.from(), records.to());
        all.next(); ) {
      if (!kept.contains(number++)) {
        bereft.add(new Timer(all.keyHash(), all.time()));
      }
    }
  }

  /**
   * Whether one of production's timers, which have just been played, drew without all its records.
   */
  boolean areShifted(Bytes timers, long first) {
    boolean shifted = false;
    long number = first;
    for (var all = new Records().reset(timers.array(), timers.from(), timers.to());
        all.next();
        number++) {
      shifted |= bereft.remove(new Timer(all.keyHash(), all.time())) && drawers.contains(number);
    }
    drawers.clear();
    return shifted;
  }
}
