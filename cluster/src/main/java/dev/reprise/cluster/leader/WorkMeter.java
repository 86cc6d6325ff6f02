package dev.reprise.cluster.leader;

import dev.reprise.protocol.ControlMessage.Usage;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Seating;
import dev.reprise.runtime.TaskWork;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns the totals that an attempt's nodes report into its {@link Workload}. */
final class WorkMeter {
  private static final long WINDOW_MILLIS = 4_000;

  private final Plan plan;
  private Seating seating;
  private final Map<Member, List<Usage>> recent = new HashMap<>();

  /** What each task had done when it was last reported, and the events of its earlier owners. */
  private final Map<Integer, TaskWork> latest = new HashMap<>();

  private final Map<Integer, Long> earlierEvents = new HashMap<>();

  WorkMeter(Plan plan, Seating seating) {
    this.plan = plan;
    this.seating = seating;
  }

  /** Starts afresh, as tasks have moved. */
  void reseat(Seating next) {
    List<Member> before = seating.nodeOfTask();
    List<Member> after = next.nodeOfTask();
    for (TaskWork work : List.copyOf(latest.values())) {
      if (!before.get(work.task()).equals(after.get(work.task()))) {
        earlierEvents.merge(work.task(), work.events(), Long::sum);
        latest.remove(work.task());
      }
    }
    seating = next;
    recent.clear();
  }

  /** It ignores what a node says while its tasks are changing. */
  void add(Member node, Usage usage) {
    Set<Integer> tasks = seating.tasksOf(node);
    if (!tasks.equals(usage.tasks().stream().map(TaskWork::task).collect(Collectors.toSet()))) {
      return;
    }
    usage.tasks().forEach(work -> latest.put(work.task(), work));
    List<Usage> known = recent.computeIfAbsent(node, _ -> new ArrayList<>());
    known.add(usage);
    while (known.size() > 2 && usage.atMillis() - known.get(1).atMillis() >= WINDOW_MILLIS) {
      known.removeFirst();
    }
  }

  /** Null until every node has been measured for long enough. */
  @Nullable Workload workload() {
    var rates = new ArrayList<>(Collections.nCopies(seating.places().size(), Workload.Rate.NONE));
    List<String> processors = new ArrayList<>();
    for (Member node : seating.nodes()) {
      List<Usage> known = recent.get(node);
      if (known == null) {
        return null;
      }
      Usage first = known.getFirst();
      Usage last = known.getLast();
      long millis = last.atMillis() - first.atMillis();
      if (millis < WINDOW_MILLIS) {
        return null;
      }
      processors.add(last.processors());
      for (int i = 0; i < last.tasks().size(); i++) {
        TaskWork was = first.tasks().get(i);
        TaskWork is = last.tasks().get(i);
        rates.set(
            is.task(),
            new Workload.Rate(
                (is.events() - was.events()) * 1e3 / millis,
                (is.nanos() - was.nanos()) / 1e6 / millis));
      }
    }
    return new Workload(plan, seating, processors, rates);
  }

  /** The last that each source task reported, or nothing until every node has. */
  List<TaskWork> sources() {
    List<Plan.Task> tasks = plan.tasks();
    return recent.size() < seating.nodes().size()
        ? List.of()
        : recent.values().stream()
            .flatMap(known -> known.getLast().tasks().stream())
            .filter(work -> tasks.get(work.task()).operator().kind() == Plan.Kind.SOURCE)
            .map(work ->
                new TaskWork(
                    work.task(),
                    work.events() + earlierEvents.getOrDefault(work.task(), 0L),
                    work.nanos(),
                    work.backlog()))
            .toList();
  }
}
