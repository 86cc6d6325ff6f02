package dev.reprise.cluster.leader;

import dev.reprise.cluster.leader.Workload.Rate;
import dev.reprise.protocol.ControlMessage.Usage;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Seating;
import dev.reprise.runtime.TaskWork;
import dev.reprise.store.manifest.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns the totals that an attempt's nodes report into its {@link Workload}. A task that moves is
 * taken to cost what was predicted for its new node, until measurements there replace that.
 */
final class WorkMeter {
  /** Rates are averages in which a reading of this age has a weight of 1/e. */
  private static final double AVERAGE_MILLIS = 1_500;

  private static final class Metered {
    Rate rate = Rate.NONE;
    long measuredMillis;

    /** Its present owner's last report, and when that was made, by that node's clock. */
    @Nullable TaskWork last;

    long lastMillis;

    /** Each owner counts from zero. */
    long earlierOwnersEvents;

    void add(TaskWork work, long atMillis) {
      long millis = atMillis - lastMillis;
      if (last != null && millis > 0 && work.nanos() >= last.nanos()) {
        measuredMillis += millis;
        double cores = (work.nanos() - last.nanos()) / 1e6 / millis;
        double busy = (work.busyNanos() - last.busyNanos()) / 1e6 / millis;
        rate =
            rate.towards(
                new Rate(
                    (work.events() - last.events()) * 1e3 / millis,
                    cores,
                    Math.clamp(busy - cores, 0, 1)),
                Math.expm1(-millis / AVERAGE_MILLIS)
                    / Math.expm1(-measuredMillis / AVERAGE_MILLIS));
      }
      last = work;
      lastMillis = atMillis;
    }
  }

  private final Plan plan;
  private final List<Metered> tasks;
  private final Map<Member, String> processors = new HashMap<>();
  private Seating seating;

  WorkMeter(Plan plan, Seating seating) {
    this.plan = plan;
    this.seating = seating;
    tasks = seating.places().stream().map(_ -> new Metered()).toList();
  }

  void add(Member node, Usage usage) {
    processors.put(node, usage.processors());
    for (TaskWork work : usage.tasks()) {
      if (seating.nodes().get(seating.places().get(work.task())).equals(node)) {
        tasks.get(work.task()).add(work, usage.atMillis());
      }
    }
  }

  /** Tasks have moved. */
  void reseat(Seating next) {
    var speeds = new Speeds(latest(), 0);
    List<Member> before = seating.nodeOfTask();
    List<Member> after = next.nodeOfTask();
    for (int id = 0; id < tasks.size(); id++) {
      Metered task = tasks.get(id);
      if (!before.get(id).equals(after.get(id))) {
        Member to = after.get(id);
        task.rate = new Rate(task.rate.events(), speeds.coresOn(to, id), speeds.waits(to));
        task.earlierOwnersEvents += task.last == null ? 0 : task.last.events();
        task.last = null;
      }
    }
    seating = next;
    processors.keySet().retainAll(next.nodes());
  }

  /** Null until every task has been measured for long enough. */
  @Nullable Workload workload() {
    return tasks.stream().allMatch(task -> task.measuredMillis >= AVERAGE_MILLIS) ? latest() : null;
  }

  private Workload latest() {
    return new Workload(
        plan,
        seating,
        processors.values().stream().distinct().count() <= 1,
        tasks.stream().map(task -> task.rate).toList());
  }

  /** The last that each source task reported, or nothing while one has yet to. */
  List<TaskWork> sources() {
    List<Metered> sources =
        plan.tasks().stream()
            .filter(task -> task.operator().kind() == Plan.Kind.SOURCE)
            .map(task -> tasks.get(task.id()))
            .toList();
    return sources.stream().anyMatch(task -> task.last == null)
        ? List.of()
        : sources.stream().map(WorkMeter::inAttempt).toList();
  }

  private static TaskWork inAttempt(Metered task) {
    TaskWork last = Objects.requireNonNull(task.last);
    return new TaskWork(
        last.task(),
        task.earlierOwnersEvents + last.events(),
        last.nanos(),
        last.backlog(),
        last.busyNanos());
  }
}
