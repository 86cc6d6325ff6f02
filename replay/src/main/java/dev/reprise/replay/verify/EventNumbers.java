package dev.reprise.replay.verify;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.engine.task.Task;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Step;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Says which of production's events a replayed one stands for, and so which readings and random
 * values are its own. Changed code may fire other timers than production did. A timer stands for
 * production's of the same key and time in that step, or else for an earlier one of the key that
 * did not fire. Any other gets a negative number that no other event has.
 */
final class EventNumbers implements LongSupplier {
  private static final long ODD_STEP = 0x9E3779B97F4A7C15L;

  private record Fired(long time, long number) {}

  private final Step recorded;
  private final Task task;
  private final Map<Long, Long> added;
  private final long before;
  private @Nullable Map<Bytes, Queue<Fired>> unclaimed;
  private int firedBytes;
  private long timer;

  /** {@code added} counts the epoch's events that production lacked, by key and time. */
  EventNumbers(Step recorded, Task task, Map<Long, Long> added) {
    this.added = added;
    this.recorded = recorded;
    this.task = task;
    this.before = task.outbox().events();
  }

  @Override
  public long getAsLong() {
    return recorded.cause() instanceof LogEntry.Timers
        ? ofLast(task.outbox().trace().fired())
        : recorded.number((int) (task.outbox().events() - before));
  }

  private long ofLast(Bytes fired) {
    if (unclaimed == null) {
      unclaimed = productions();
    }
    if (firedBytes < fired.length()) {
      for (var all = new Records().reset(fired.array(), firedBytes, fired.to()); all.next(); ) {
        timer = claim(unclaimed.getOrDefault(Event.key(all), new ArrayDeque<>(0)), all);
      }
      firedBytes = fired.length();
    }
    return timer;
  }

  private long claim(Queue<Fired> candidates, Records timer) {
    long time = timer.time();
    Optional<Fired> same =
        candidates.stream()
            .filter(it -> it.time == time)
            .findFirst()
            .or(() -> candidates.stream().findFirst().filter(it -> it.time < time));
    if (same.isPresent()) {
      candidates.remove(same.get());
      return same.get().number;
    }
    return ofAdded(timer, added);
  }

  /** The number of a timer or record that production lacked. */
  static long ofAdded(Records event, Map<Long, Long> added) {
    long identity = event.keyHash() + event.time();
    long earlier = added.merge(identity, 1L, Long::sum) - 1;
    return (identity + earlier * ODD_STEP) | Long.MIN_VALUE;
  }

  private Map<Bytes, Queue<Fired>> productions() {
    Map<Bytes, Queue<Fired>> numbers = new HashMap<>();
    Bytes fired = recorded.inputs();
    int index = 0;
    for (var all = new Records().reset(fired.array(), fired.from(), fired.to()); all.next(); ) {
      numbers
          .computeIfAbsent(Event.key(all), _ -> new ArrayDeque<>())
          .add(new Fired(all.time(), recorded.number(index++)));
    }
    return numbers;
  }
}
