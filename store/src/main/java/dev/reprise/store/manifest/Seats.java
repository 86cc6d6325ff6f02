package dev.reprise.store.manifest;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The owner and the heir of each task's range of keys. The owner runs the task. The heir keeps a
 * copy of its runs, and takes it over if the owner goes.
 *
 * @param nodes the addresses of the owners, and then of those that are only heirs
 * @param owners for each operator, each task's place in {@code nodes}
 * @param heirs likewise, or {@link #NOBODY}
 */
public record Seats(
    List<String> nodes, Map<String, List<Integer>> owners, Map<String, List<Integer>> heirs) {
  public static final int NOBODY = -1;
  public static final Seats NONE = new Seats(List.of(), Map.of(), Map.of());

  /** Releases up to 0.4.0 stored no table, and dealt each operator's tasks to the nodes in turn. */
  static Seats inTurn(List<String> nodes, Plan plan) {
    Map<String, List<Integer>> owners = new TreeMap<>();
    for (Plan.Operator operator : plan.operators()) {
      owners.put(
          operator.name(),
          IntStream.range(0, operator.parallelism()).mapToObj(it -> it % nodes.size()).toList());
    }
    return new Seats(nodes, owners, Map.of());
  }

  /** Whether the table has a row for each of the plan's tasks, and for no other. */
  public boolean fits(Plan plan) {
    return owners.size() == plan.operators().size()
        && plan.operators().stream()
            .allMatch(it -> owners.getOrDefault(it.name(), List.of()).size() == it.parallelism());
  }

  /** The addresses of the nodes that own a task, by their places. */
  public List<String> owning() {
    int last = owners.values().stream().flatMap(List::stream).reduce(NOBODY, Math::max);
    return nodes.subList(0, last + 1);
  }

  public boolean hasOwnersOf(Seats other) {
    return owners.equals(other.owners) && owning().equals(other.owning());
  }

  /**
   * The table once the plan's tasks have these owners. A task that moves has its last owner for its
   * heir, since that has its runs. No other task's heir changes.
   *
   * @param places each task's place in {@code owning}, by its id
   */
  public Seats moved(Plan plan, List<String> owning, List<Integer> places) {
    List<String> all = new ArrayList<>(owning);
    Map<String, List<Integer>> nextOwners = new TreeMap<>();
    Map<String, List<Integer>> nextHeirs = new TreeMap<>();
    for (Plan.Task task : plan.tasks()) {
      int place = places.get(task.id());
      String heir = owning.get(place).equals(owner(task)) ? heir(task) : owner(task);
      if (heir != null && !all.contains(heir)) {
        all.add(heir);
      }
      String operator = task.operator().name();
      nextOwners.computeIfAbsent(operator, _ -> new ArrayList<>()).add(place);
      nextHeirs.computeIfAbsent(operator, _ -> new ArrayList<>()).add(all.indexOf(heir));
    }
    return new Seats(all, nextOwners, nextHeirs);
  }

  /** The place of the node that owns the middle of a task's range. The task may be of any plan. */
  public int place(Plan.Task task) {
    return place(owners, task);
  }

  public @Nullable String owner(Plan.Task task) {
    return address(place(owners, task));
  }

  public @Nullable String heir(Plan.Task task) {
    return address(place(heirs, task));
  }

  private int place(Map<String, List<Integer>> column, Plan.Task task) {
    List<Integer> places = column.getOrDefault(task.operator().name(), List.of());
    int row =
        (int) ((2L * task.index() + 1) * places.size() / (2L * task.operator().parallelism()));
    int place = places.isEmpty() ? NOBODY : places.get(row);
    return place < 0 || place >= nodes.size() ? NOBODY : place;
  }

  private @Nullable String address(int place) {
    return place == NOBODY ? null : nodes.get(place);
  }
}
