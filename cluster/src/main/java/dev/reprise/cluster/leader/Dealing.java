package dev.reprise.cluster.leader;

import dev.reprise.protocol.Member;
import dev.reprise.protocol.Seating;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Seats;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Deals a plan's tasks to some nodes, so that as little state as possible changes hands.
 *
 * <p>A node's keyed tasks are neighbours where they can be, so that a rescale leaves most keys
 * where they were. A source's tasks go to the nodes in turn, since only its first may have
 * partitions.
 */
final class Dealing {
  private final Plan plan;
  private final List<Member> nodes;
  private final Seats before;
  private final Map<@Nullable String, Integer> byAddress = new HashMap<>();
  private final Shares shares;
  private final int[] places;

  Dealing(Plan plan, List<Member> nodes, Seats before) {
    this.plan = plan;
    this.nodes = nodes;
    this.before = before;
    nodes.forEach(node -> byAddress.put(node.address(), byAddress.size()));
    shares = new Shares(nodes.stream().mapToDouble(Member::cores).toArray());
    places = new int[plan.tasks().size()];
    Arrays.fill(places, Seats.NOBODY);
  }

  /** Each task goes to its owner, or else to its heir, or else where there is most room. */
  Seating inherited() {
    plan.tasks().forEach(this::inherit);
    plan.operators().forEach(this::dealTheRest);
    return seating();
  }

  /**
   * Tasks are inherited, and then move until each node's share of each operator suits its cores.
   */
  Seating even() {
    plan.tasks().stream().filter(task -> !isSource(task.operator())).forEach(this::inherit);
    for (Plan.Operator operator : plan.operators().reversed()) {
      dealTheRest(operator);
      for (int from; (from = shares.overloaded(operator)) != Seats.NOBODY; ) {
        shift(operator, from, shares.lightest(operator));
      }
    }
    return seating();
  }

  private void inherit(Plan.Task task) {
    Integer node = byAddress.getOrDefault(before.owner(task), byAddress.get(before.heir(task)));
    if (node != null) {
      places[task.id()] = node;
      shares.add(task.operator(), node, 1);
    }
  }

  private void dealTheRest(Plan.Operator operator) {
    List<Plan.Task> rest = tasksAt(operator, Seats.NOBODY);
    int[] takers = new int[rest.size()];
    for (int i = 0; i < takers.length; i++) {
      takers[i] = shares.lightest(operator);
      shares.add(operator, takers[i], 1);
    }
    if (!isSource(operator)) {
      Arrays.sort(takers);
    }
    for (int i = 0; i < takers.length; i++) {
      places[rest.get(i).id()] = takers[i];
    }
  }

  private void shift(Plan.Operator operator, int from, int to) {
    String taker = nodes.get(to).address();
    Plan.Task moved =
        Collections.min(
            tasksAt(operator, from),
            Comparator.comparing((Plan.Task task) -> !taker.equals(before.heir(task)))
                .thenComparingInt(task -> neighboursAt(task, from) - neighboursAt(task, to)));
    places[moved.id()] = to;
    shares.add(operator, from, -1);
    shares.add(operator, to, 1);
  }

  private int neighboursAt(Plan.Task task, int node) {
    boolean below = task.index() > 0 && places[task.id() - 1] == node;
    boolean above =
        task.index() < task.operator().parallelism() - 1 && places[task.id() + 1] == node;
    return (below ? 1 : 0) + (above ? 1 : 0);
  }

  private List<Plan.Task> tasksAt(Plan.Operator operator, int node) {
    return plan.tasks(operator.name()).stream().filter(it -> places[it.id()] == node).toList();
  }

  private static boolean isSource(Plan.Operator operator) {
    return operator.kind() == Plan.Kind.SOURCE;
  }

  private Seating seating() {
    int[] used = Arrays.stream(places).distinct().sorted().toArray();
    return new Seating(
        Arrays.stream(used).mapToObj(nodes::get).toList(),
        Arrays.stream(places).mapToObj(node -> Arrays.binarySearch(used, node)).toList());
  }
}
