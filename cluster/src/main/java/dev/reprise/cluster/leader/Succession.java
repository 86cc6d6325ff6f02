package dev.reprise.cluster.leader;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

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
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names an heir for each task of a seating, changing as few as it can.
 *
 * <p>A task's owner and heir are its two homes. Each node of the team is a home to its share of
 * each operator's tasks, and each owner's heirs are spread over the others. So a node that slows
 * down or goes has all the others to take its work. Heirs change only when those shares are uneven,
 * and a swap of a task's homes leaves them as they were, so it never causes a fetch.
 *
 * <p>A spare, which is a node beyond the pipeline's width, inherits an owner's whole share instead.
 * The loss of that owner then costs no capacity.
 */
final class Succession {
  /** Bounds what a spare's disk and link must carry for one pipeline. */
  private static final int SHARES_A_SPARE = 2;

  private final Plan plan;
  private final Seating seating;
  private final List<Member> owners;
  private final Seats before;
  private final Seats former;
  private final Map<String, Member> team = new LinkedHashMap<>();
  private final int teamCores;

  /** By task id. */
  private final @Nullable Member[] heirs;

  /** The tasks whose heirs have nothing of them yet, and so are free to change. */
  private final BitSet fresh = new BitSet();

  /** How many tasks have this owner and this heir. */
  private final Map<List<Member>, Integer> bequests = new HashMap<>();

  /**
   * @param team the nodes that are to share the tasks, whether or not they have any yet
   * @param former an older table, in which a node that has come back finds what its disk holds
   */
  Succession(Plan plan, Seating seating, List<Member> team, Seats before, Seats former) {
    this.plan = plan;
    this.seating = seating;
    this.before = before;
    this.former = former;
    team.forEach(node -> this.team.put(node.address(), node));
    teamCores = team.stream().mapToInt(Member::cores).sum();
    owners = seating.nodeOfTask();
    heirs = new Member[owners.size()];
  }

  /**
   * The table of owners and heirs.
   *
   * @param spares best first
   * @param relief the node, if any, to which an owner's whole share is about to move
   */
  Seats with(List<Member> spares, Function<Member, @Nullable Member> relief) {
    for (Plan.Task task : plan.tasks()) {
      Member owner = owners.get(task.id());
      name(task, team.get(home(task, it -> team.containsKey(it) && !it.equals(owner.address()))));
    }
    leaveWholeShares(spares, relief);
    for (Plan.Operator operator : plan.operators().reversed()) {
      var homes = new Homes(plan.tasks(operator.name()));
      homes.nameTheMissing();
      homes.evenOut();
    }
    SequencedMap<String, Integer> places = new LinkedHashMap<>();
    Stream.concat(seating.nodes().stream(), Arrays.stream(heirs).filter(Objects::nonNull))
        .forEach(node -> places.putIfAbsent(node.address(), places.size()));
    return new Seats(
        List.copyOf(places.keySet()),
        column(seating.places()::get),
        column(id -> {
          Member heir = heirs[id];
          return heir == null ? Seats.NOBODY : places.getOrDefault(heir.address(), Seats.NOBODY);
        }));
  }

  private void leaveWholeShares(List<Member> spares, Function<Member, @Nullable Member> relief) {
    Map<Member, List<Plan.Task>> shares = new LinkedHashMap<>();
    for (Plan.Task task : plan.tasks()) {
      shares.computeIfAbsent(owners.get(task.id()), _ -> new ArrayList<>()).add(task);
    }
    Map<String, Member> byAddress = new HashMap<>();
    Map<Member, Integer> taken = new LinkedHashMap<>();
    for (Member spare : spares) {
      byAddress.put(spare.address(), spare);
      taken.put(spare, 0);
    }
    List<List<Plan.Task>> heirless = new ArrayList<>();
    shares.forEach((owner, share) -> {
      Member ordered = relief.apply(owner);
      Member warm = byAddress.get(home(share.getLast(), byAddress::containsKey));
      if (ordered != null) {
        share.forEach(task -> name(task, ordered));
      } else if (warm != null && taken.merge(warm, 1, Integer::sum) <= SHARES_A_SPARE) {
        share.forEach(task -> name(task, warm));
      } else if (heirs[share.getLast().id()] == null) {
        heirless.add(share);
      }
    });
    for (List<Plan.Task> share : heirless) {
      var spare = taken.entrySet().stream().min(Map.Entry.comparingByValue()).orElse(null);
      if (spare != null && spare.getValue() < SHARES_A_SPARE) {
        spare.setValue(spare.getValue() + 1);
        share.forEach(task -> name(task, spare.getKey()));
      }
    }
  }

  /** The task's last owner or else its last heir, if that is {@code allowed}. */
  private @Nullable String home(Plan.Task task, Predicate<String> allowed) {
    return Stream.of(before.owner(task), before.heir(task))
        .filter(Objects::nonNull)
        .filter(allowed)
        .findFirst()
        .orElse(null);
  }

  private void name(Plan.Task task, @Nullable Member heir) {
    Member owner = owners.get(task.id());
    Member last = heirs[task.id()];
    if (last != null) {
      bequests.merge(List.of(owner, last), -1, Integer::sum);
    }
    if (heir != null) {
      bequests.merge(List.of(owner, heir), 1, Integer::sum);
    }
    heirs[task.id()] = heir;
  }

  /** The homes of one operator's tasks. */
  private final class Homes {
    private final List<Plan.Task> tasks;
    private final Map<Member, Integer> owned = new HashMap<>();
    private final Map<Member, Integer> inherited = new HashMap<>();

    Homes(List<Plan.Task> tasks) {
      this.tasks = tasks;
      for (Plan.Task task : tasks) {
        owned.merge(owners.get(task.id()), 1, Integer::sum);
        Member heir = heirs[task.id()];
        if (heir != null) {
          inherited.merge(heir, 1, Integer::sum);
        }
      }
    }

    void nameTheMissing() {
      for (Plan.Task task : tasks) {
        Member owner = owners.get(task.id());
        if (heirs[task.id()] == null) {
          team.values().stream()
              .filter(node -> !node.equals(owner))
              .min(
                  Comparator.comparingDouble((Member node) -> bond(owner, node))
                      .thenComparingDouble(this::levelWithOneMore))
              .ifPresent(heir -> rename(task, heir));
        }
      }
    }

    /** Makes the nodes that are home to the fewest the heirs of more, while that evens them. */
    void evenOut() {
      boolean changed;
      do {
        double highest = tasks.stream().mapToDouble(this::levelOfHeir).max().orElse(0);
        changed =
            team.values().stream()
                .filter(node -> levelWithOneMore(node) < highest)
                .sorted(Comparator.comparingDouble(this::levelWithOneMore))
                .anyMatch(this::takeOne);
      } while (changed);
    }

    private boolean takeOne(Member taker) {
      Map<Member, Long> promised =
          tasks.stream()
              .filter(task -> taker.equals(heirs[task.id()]))
              .collect(groupingBy(task -> owners.get(task.id()), counting()));
      Optional<Plan.Task> next =
          tasks.stream()
              .filter(task -> !owners.get(task.id()).equals(taker))
              .filter(task -> levelOfHeir(task) > levelWithOneMore(taker))
              .min(
                  Comparator.comparing((Plan.Task task) -> !wasHome(taker, task))
                      .thenComparing(task -> !fresh.get(task.id()))
                      .thenComparing(task -> !hasTooMany(owners.get(task.id()), promised))
                      .thenComparingDouble(task -> -levelOfHeir(task))
                      .thenComparingDouble(task -> bond(owners.get(task.id()), taker)));
      next.ifPresent(task -> rename(task, taker));
      return next.isPresent();
    }

    /** How much the heir would get from the owner, for its size, with one task more. */
    private double bond(Member owner, Member heir) {
      return (bequests.getOrDefault(List.of(owner, heir), 0) + 0.5) / heir.cores();
    }

    /** Whether a node would own over its share even after giving up those that it has promised. */
    private boolean hasTooMany(Member owner, Map<Member, Long> promised) {
      long kept = owned.getOrDefault(owner, 0) - promised.getOrDefault(owner, 0L);
      return (kept - 0.5) * teamCores > tasks.size() * owner.cores();
    }

    private boolean wasHome(Member node, Plan.Task task) {
      return node.address().equals(former.owner(task)) || node.address().equals(former.heir(task));
    }

    private double levelWithOneMore(Member node) {
      return (count(node) + 0.5) / node.cores();
    }

    /** A spare has none, since it keeps whole shares. */
    private double levelOfHeir(Plan.Task task) {
      Member heir = heirs[task.id()];
      return heir != null && team.containsKey(heir.address())
          ? (count(heir) - 0.5) / heir.cores()
          : 0;
    }

    private int count(Member node) {
      return owned.getOrDefault(node, 0) + inherited.getOrDefault(node, 0);
    }

    private void rename(Plan.Task task, Member heir) {
      Member last = heirs[task.id()];
      if (last != null) {
        inherited.merge(last, -1, Integer::sum);
      }
      inherited.merge(heir, 1, Integer::sum);
      fresh.set(task.id());
      name(task, heir);
    }
  }

  private Map<String, List<Integer>> column(IntFunction<Integer> placeOfTask) {
    Map<String, List<Integer>> column = new TreeMap<>();
    for (Plan.Task task : plan.tasks()) {
      column
          .computeIfAbsent(task.operator().name(), _ -> new ArrayList<>())
          .add(placeOfTask.apply(task.id()));
    }
    return column;
  }
}
