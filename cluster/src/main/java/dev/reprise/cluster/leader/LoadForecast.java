package dev.reprise.cluster.leader;

import dev.reprise.protocol.Member;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The share of each node's cores that a pipeline would take, as its tasks are moved on paper. */
final class LoadForecast {
  /**
   * A lighter pipeline is made up to this load by equal weights on its tasks. So it spreads by
   * their number, ready for more input, and ignores differences that do it no harm.
   */
  private static final double LEAST_LOAD = 0.5;

  /**
   * Near saturation, the share of their time that tasks wait rises about so many times as fast as
   * load.
   */
  private static final double RISE_OF_WAITS = 2;

  /** In the pace, a load counts to this power. */
  private static final int SHARPNESS = 8;

  private final double weightOfWaiting;
  private final Speeds speeds;
  private final boolean measured;
  private final double padding;
  private final double meanCores;
  private final List<Member> owners;
  private final Map<Member, Double> loads = new HashMap<>();
  private final Map<Member, Integer> counts = new HashMap<>();
  private final Map<String, Map<Member, Double>> loadsByOperator = new HashMap<>();
  private final Map<String, Double> shareOfOperator = new HashMap<>();

  LoadForecast(Workload work, List<Member> team, double weightOfWaiting) {
    this.weightOfWaiting = weightOfWaiting;
    speeds = new Speeds(work, weightOfWaiting);
    // Nodes that take turns on the same cores would only hand each other their waits.
    measured = !work.sharedCores();
    owners = new ArrayList<>(work.seating().nodeOfTask());
    double taken = measured ? work.cores() : 0;
    double cores = Math.max(taken, LEAST_LOAD * team.stream().mapToInt(Member::cores).sum());
    padding = (cores - taken) / owners.size();
    meanCores = cores / owners.size();
    for (Plan.Task task : work.plan().tasks()) {
      count(task, 1);
      shareOfOperator.merge(task.operator().name(), cores(task, owner(task)) / cores, Double::sum);
    }
  }

  Member owner(Plan.Task task) {
    return owners.get(task.id());
  }

  int tasksOn(Member node) {
    return counts.getOrDefault(node, 0);
  }

  double load(Member node) {
    return loads.getOrDefault(node, 0.0);
  }

  /**
   * The load that sets the pace. That is mostly the highest, but speeds change and readings are
   * noisy, so one that is nearly as high counts for a little too.
   */
  double pace() {
    double sum = loads.values().stream().mapToDouble(load -> Math.pow(load, SHARPNESS)).sum();
    return Math.pow(sum, 1.0 / SHARPNESS);
  }

  /** What a task adds to a node's load. */
  double load(Plan.Task task, Member node) {
    return cores(task, node) / node.cores();
  }

  /**
   * A node's load with one task more. Its other tasks then wait longer too, but at worst as long as
   * those of the node that gave it.
   */
  double loadWith(Plan.Task task, Member node) {
    double added = load(task, node);
    double asCrowded = Math.max(1, speeds.crowding(owner(task)) / speeds.crowding(node));
    return Math.min(
        (load(node) + added) * asCrowded,
        load(node) + added * (1 + RISE_OF_WAITS * weightOfWaiting));
  }

  /** The load that a node would have if it had as much of every operator as of this one. */
  double loadLike(Plan.Operator operator, Member node) {
    return loadsByOperator.getOrDefault(operator.name(), Map.of()).getOrDefault(node, 0.0)
        / shareOfOperator.getOrDefault(operator.name(), 1.0);
  }

  /** A task's cost, as a multiple of the mean. */
  double size(Plan.Task task) {
    return cores(task, owner(task)) / meanCores;
  }

  void move(Plan.Task task, Member to) {
    count(task, -1);
    owners.set(task.id(), to);
    count(task, 1);
  }

  private double cores(Plan.Task task, Member node) {
    return padding + (measured ? speeds.coresOn(node, task.id()) : 0);
  }

  private void count(Plan.Task task, int times) {
    Member owner = owner(task);
    double load = times * load(task, owner);
    counts.merge(owner, times, Integer::sum);
    loads.merge(owner, load, Double::sum);
    loadsByOperator
        .computeIfAbsent(task.operator().name(), _ -> new HashMap<>())
        .merge(owner, load, Double::sum);
  }
}
