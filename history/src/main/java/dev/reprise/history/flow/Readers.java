package dev.reprise.history.flow;

import static java.util.Comparator.comparingLong;

import dev.reprise.engine.task.WaitingConsumers;
import dev.reprise.history.flow.Wishes.Wish;
import dev.reprise.store.manifest.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/** The tasks that may move a task on while it is idle, and how far they want it to go by now. */
final class Readers {
  private record Asked(int task, Wish wish) {}

  private final List<Plan.Task> tasks;
  private final boolean goesFirst;
  private final Wishes wishes;
  private final Queue<Asked> coming = new PriorityQueue<>(comparingLong(it -> it.wish.clock()));
  private final Map<Integer, Wish> highest = new HashMap<>();
  private long wanted = Long.MIN_VALUE;

  Readers(List<Plan.Task> tasks, boolean goesFirst, Wishes wishes) {
    this.goesFirst = goesFirst;
    this.tasks = tasks;
    this.wishes = wishes;
  }

  void beginEpoch(long epoch) {
    for (Plan.Task task : tasks) {
      wishes.of(epoch, task).forEach(it -> coming.add(new Asked(task.id(), it)));
    }
  }

  /** When the epoch's next wish is made, or {@link Long#MAX_VALUE}. */
  long nextClock() {
    return coming.isEmpty() ? Long.MAX_VALUE : coming.element().wish.clock();
  }

  void hearNext() {
    Asked next = coming.remove();
    highest.merge(
        next.task,
        next.wish,
        (a, b) ->
            b.watermark() > a.watermark() || (b.watermark() == a.watermark() && b.own()) ? b : a);
    if ((goesFirst || highest.size() == tasks.size())
        && highest.values().stream().anyMatch(Wish::own)) {
      wanted =
          WaitingConsumers.agreed(highest.values().stream().mapToLong(Wish::watermark), goesFirst);
    }
  }

  /** The watermark that they want, unless production's moves will see to it. */
  long wanted() {
    return wanted;
  }
}
