package dev.reprise.cluster.leader;

import dev.reprise.protocol.Member;
import dev.reprise.protocol.Seating;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Seats;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names an heir for each task of a seating.
 *
 * <p>A node with no task can take over a whole share, so the loss of its owner costs no capacity.
 * For lack of such spares, an owner's tasks are spread over the other owners, so that their shares
 * are even once it has gone. A node that has a task's runs already is preferred.
 */
final class Succession {
  /** Bounds what an heir's disk and link must carry for one pipeline. */
  private static final int SHARES_AN_HEIR = 2;

  private final List<Plan.Task> tasks;
  private final Seating seating;
  private final Seats before;
  private final Shares shares;
  private final List<List<Plan.Task>> tasksOfOwner = new ArrayList<>();
  private final SequencedMap<String, Integer> places = new LinkedHashMap<>();
  private final int[] heirs;

  /** How many tasks each owner is the heir of. */
  private final int[] inherited;

  Succession(Plan plan, Seating seating, ToDoubleFunction<Member> capacity, Seats before) {
    this.seating = seating;
    this.before = before;
    tasks = plan.tasks();
    shares = new Shares(seating.nodes().stream().mapToDouble(capacity).toArray());
    for (Member owner : seating.nodes()) {
      places.put(owner.address(), places.size());
      tasksOfOwner.add(new ArrayList<>());
    }
    for (Plan.Task task : tasks) {
      int owner = seating.places().get(task.id());
      shares.add(task.operator(), owner, 1);
      tasksOfOwner.get(owner).add(task);
    }
    inherited = new int[seating.nodes().size()];
    heirs = new int[tasks.size()];
    Arrays.fill(heirs, Seats.NOBODY);
  }

  /**
   * The table of owners and heirs.
   *
   * @param candidates the nodes that may inherit, best first
   * @param relief the node, if any, to which an owner's whole share is about to move
   */
  Seats among(List<Member> candidates, Function<Member, @Nullable Member> relief) {
    var fit = new BitSet();
    Map<String, Integer> spares = new LinkedHashMap<>();
    for (Member node : candidates) {
      Integer place = places.get(node.address());
      if (place == null) {
        spares.put(node.address(), 0);
      } else {
        fit.set(place);
      }
    }
    List<Integer> heirless = new ArrayList<>();
    for (int owner = 0; owner < seating.nodes().size(); owner++) {
      Member ordered = relief.apply(seating.nodes().get(owner));
      String warm = warmest(tasksOfOwner.get(owner).getLast(), spares::containsKey);
      if (ordered != null) {
        leaveAll(owner, ordered.address());
      } else if (warm != null && spares.merge(warm, 1, Integer::sum) <= SHARES_AN_HEIR) {
        leaveAll(owner, warm);
      } else {
        heirless.add(owner);
      }
    }
    for (int owner : heirless) {
      var spare = spares.entrySet().stream().min(Map.Entry.comparingByValue()).orElse(null);
      if (spare != null && spare.getValue() < SHARES_AN_HEIR) {
        spare.setValue(spare.getValue() + 1);
        leaveAll(owner, spare.getKey());
      } else {
        spread(owner, node -> node != owner && fit.get(node));
      }
    }
    return new Seats(
        List.copyOf(places.keySet()), column(seating.places()::get), column(id -> heirs[id]));
  }

  /** The task's last owner or else its last heir, if that is {@code allowed}. */
  private @Nullable String warmest(Plan.Task task, Predicate<String> allowed) {
    return Stream.of(before.owner(task), before.heir(task))
        .filter(Objects::nonNull)
        .filter(allowed)
        .findFirst()
        .orElse(null);
  }

  private void leaveAll(int owner, String address) {
    int place = places.computeIfAbsent(address, _ -> places.size());
    tasksOfOwner.get(owner).forEach(task -> heirs[task.id()] = place);
  }

  private void spread(int owner, IntPredicate allowed) {
    List<Plan.Task> left = new ArrayList<>(tasksOfOwner.get(owner));
    if (shares.lightest(left.getFirst().operator(), allowed, 0) == Seats.NOBODY) {
      return;
    }
    Map<Integer, Integer> warm = new HashMap<>();
    for (Plan.Task task : left) {
      String address = warmest(task, it -> places.containsKey(it) && allowed.test(places.get(it)));
      if (address != null) {
        warm.put(task.id(), Objects.requireNonNull(places.get(address)));
      }
    }
    left.sort(Comparator.comparing(task -> warm.containsKey(task.id())));
    while (!left.isEmpty()) {
      Plan.Task next = left.getFirst();
      int heir = shares.lightest(next.operator(), allowed.and(this::hasRoom), owner);
      heir = heir != Seats.NOBODY ? heir : shares.lightest(next.operator(), allowed, owner);
      for (Plan.Task task : left) {
        Integer has = warm.get(task.id());
        if (has != null
            && task.operator().name().equals(next.operator().name())
            && shares.level(task.operator(), has) <= shares.level(task.operator(), heir)) {
          next = task;
          heir = has;
          break;
        }
      }
      left.remove(next);
      heirs[next.id()] = heir;
      inherited[heir]++;
      shares.add(next.operator(), heir, 1);
    }
    tasksOfOwner.get(owner).forEach(task -> shares.add(task.operator(), heirs[task.id()], -1));
  }

  /** The one owner with a task fewer than the rest must not be the heir of them all. */
  private boolean hasRoom(int node) {
    return inherited[node] < SHARES_AN_HEIR * tasksOfOwner.get(node).size();
  }

  private Map<String, List<Integer>> column(IntFunction<Integer> placeOfTask) {
    Map<String, List<Integer>> column = new TreeMap<>();
    for (Plan.Task task : tasks) {
      column
          .computeIfAbsent(task.operator().name(), _ -> new ArrayList<>())
          .add(placeOfTask.apply(task.id()));
    }
    return column;
  }
}
