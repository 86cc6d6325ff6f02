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
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Says which of production's events a replayed one stands for, and so which readings and random
 * values are its own. Changed code may fire other timers than production did, so a key's timers in
 * a step stand for that key's in production, in order. Any other gets a negative number.
 */
final class EventNumbers implements LongSupplier {
  private final Step recorded;
  private final Task task;
  private final long before;
  private @Nullable Map<Bytes, Queue<Long>> unclaimed;
  private int firedBytes;
  private long timer;

  EventNumbers(Step recorded, Task task) {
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
        Queue<Long> numbers = unclaimed.get(Event.key(all));
        timer =
            numbers == null || numbers.isEmpty()
                ? (all.keyHash() + all.time()) | Long.MIN_VALUE
                : numbers.remove();
      }
      firedBytes = fired.length();
    }
    return timer;
  }

  private Map<Bytes, Queue<Long>> productions() {
    Map<Bytes, Queue<Long>> numbers = new HashMap<>();
    Bytes fired = recorded.inputs();
    int index = 0;
    for (var all = new Records().reset(fired.array(), fired.from(), fired.to()); all.next(); ) {
      numbers
          .computeIfAbsent(Event.key(all), _ -> new ArrayDeque<>())
          .add(recorded.number(index++));
    }
    return numbers;
  }
}
