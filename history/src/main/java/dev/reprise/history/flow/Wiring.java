package dev.reprise.history.flow;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How the tasks and routes of the code that is tried stand to those that production ran. Operators
 * are matched by name.
 */
final class Wiring {
  static final int NONE = -1;

  /** A route, whatever its number. {@code nth} tells ports apart that lead to the same place. */
  private record Way(String target, int consumer, int nth) {}

  final Plan was;
  final Plan is;

  /** The operators that can't be run, since their order or their input was not recorded. */
  private final Set<String> unrecorded = new HashSet<>();

  /** The operators that only an input which production lacked can reach. */
  private final Set<String> unfed = new HashSet<>();

  /** {@code dataflow} is null for production's own code, which has the very plan that it ran by. */
  Wiring(Version production, @Nullable Dataflow dataflow, List<String> captured) {
    this.was = production.plan();
    Map<String, List<Plan.Partition>> partitions = new HashMap<>();
    was.operators().forEach(it -> partitions.put(it.name(), it.partitions()));
    this.is =
        dataflow == null ? was : dataflow.plan(production.width(), partitions).withKeyGroupsOf(was);
    for (Plan.Operator operator : is.operators()) {
      Plan.Operator before = recorded(operator);
      List<String> feeders = is.feeding(operator.name()).stream().map(Plan.Operator::name).toList();
      boolean takesOldRecords =
          before != null && before.inputSchema().equals(operator.inputSchema());
      if ((before != null && !captured.contains(before.name()))
          || (!takesOldRecords && feeders.stream().anyMatch(unrecorded::contains))) {
        unrecorded.add(operator.name());
      } else if (before == null && unfed.containsAll(feeders)) {
        unfed.add(operator.name());
      }
    }
  }

  /** Production's operator of that name, or null if this one is new. */
  Plan.@Nullable Operator recorded(Plan.Operator operator) {
    return twin(operator, was);
  }

  Plan.@Nullable Task recorded(Plan.Task task) {
    return recorded(task.operator()) == null
        ? null
        : was.tasks(task.operator().name()).get(task.index());
  }

  private static Plan.@Nullable Operator twin(Plan.Operator operator, Plan in) {
    return in.operators().stream()
        .filter(it -> it.name().equals(operator.name()))
        .filter(it -> (it.kind() == Plan.Kind.SOURCE) == (operator.kind() == Plan.Kind.SOURCE))
        .findAny()
        .orElse(null);
  }

  boolean isUnrecorded(Plan.Operator operator) {
    return unrecorded.contains(operator.name());
  }

  boolean isUnfed(Plan.Operator operator) {
    return unfed.contains(operator.name());
  }

  boolean runs(Plan.Operator operator) {
    return !isUnrecorded(operator) && !isUnfed(operator);
  }

  /** Production's tasks that the code no longer has. */
  List<Plan.Task> removed() {
    return was.tasks().stream().filter(it -> twin(it.operator(), is) == null).toList();
  }

  /** For each of a task's routes, production's number for it, or {@link #NONE}. */
  int[] recordedRoutes(Plan.Task task) {
    Plan.Task before = recorded(task);
    List<Way> old = before == null ? List.of() : ways(was.routes(before));
    List<Plan.Route> routes = is.routes(task);
    List<Way> ways = ways(routes);
    int[] numbers = new int[ways.size()];
    for (int route = 0; route < numbers.length; route++) {
      Plan.Task consumer = routes.get(route).consumer();
      numbers[route] =
          consumer != null && recorded(consumer) == null ? NONE : old.indexOf(ways.get(route));
    }
    return numbers;
  }

  /** Production's number for a channel, or {@link #NONE}. */
  int recordedChannel(Plan.Channel channel) {
    Plan.Task producer = recorded(channel.producer());
    int route = recordedRoutes(channel.producer())[channel.route()];
    return producer == null || route == NONE ? NONE : was.routes(producer).get(route).channel();
  }

  private static List<Way> ways(List<Plan.Route> routes) {
    Map<Way, Integer> seen = new HashMap<>();
    List<Way> ways = new ArrayList<>();
    for (Plan.Route route : routes) {
      int consumer = route.consumer() == null ? NONE : route.consumer().index();
      int nth = seen.merge(new Way(route.target(), consumer, 0), 1, Integer::sum);
      ways.add(new Way(route.target(), consumer, nth));
    }
    return ways;
  }
}
