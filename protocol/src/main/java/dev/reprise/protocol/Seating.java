package dev.reprise.protocol;

import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which node runs each task of an attempt.
 *
 * <p>Task {@code i} of each operator belongs to seat {@code i} modulo the number of seats. A lost
 * node's seat stays vacant until another can take it, and only its tasks move: they are dealt out
 * one by one, so that no survivor has twice the work, or loses the state that it has cached.
 *
 * @param nodes in the order of their seats
 * @param vacancies the seats that have no node, in order
 */
public record Seating(List<Member> nodes, List<Integer> vacancies) {
  /** Seats {@code chosen}. Those that had a seat before keep it, if the plan is wide enough. */
  static Seating of(List<Member> chosen, int width, List<String> before, List<Integer> vacant) {
    List<@Nullable String> had = seats(before, vacant);
    int count = had.size() <= width ? Math.max(had.size(), chosen.size()) : chosen.size();
    @Nullable Member[] seats = new Member[count];
    List<Member> standing = new ArrayList<>();
    for (Member member : chosen) {
      int seat = had.indexOf(member.address());
      if (seat >= 0 && seat < count && seats[seat] == null) {
        seats[seat] = member;
      } else {
        standing.add(member);
      }
    }
    for (int seat = 0; !standing.isEmpty(); seat++) {
      if (seats[seat] == null) {
        seats[seat] = standing.removeFirst();
      }
    }
    return new Seating(
        Arrays.stream(seats).filter(Objects::nonNull).toList(),
        IntStream.range(0, count).filter(seat -> seats[seat] == null).boxed().toList());
  }

  private static <T> List<@Nullable T> seats(List<T> nodes, List<Integer> vacancies) {
    List<@Nullable T> seats = new ArrayList<>(nodes);
    vacancies.forEach(seat -> seats.add(seat, null));
    return seats;
  }

  /** The node of each task, by id. */
  public List<Member> nodeOfTask(Plan plan) {
    return placeOfTask(nodes.size(), vacancies, plan).stream().map(nodes::get).toList();
  }

  /** The same, as places in a list of so many nodes. */
  public static List<Integer> placeOfTask(int count, List<Integer> vacancies, Plan plan) {
    List<Integer> nodes = IntStream.range(0, count).boxed().toList();
    List<@Nullable Integer> seats = seats(nodes, vacancies);
    List<Plan.Task> tasks = plan.tasks();
    Integer[] placed = new Integer[tasks.size()];
    Map<Integer, Integer> inAll = new HashMap<>();
    Map<String, Map<Integer, Integer>> byOperator = new HashMap<>();
    var seatedFirst =
        Comparator.comparing((Plan.Task task) -> seats.get(task.index() % seats.size()) == null);
    for (Plan.Task task : tasks.stream().sorted(seatedFirst).toList()) {
      var alike = byOperator.computeIfAbsent(task.operator().name(), _ -> new HashMap<>());
      Integer node = seats.get(task.index() % seats.size());
      if (node == null) {
        node =
            nodes.stream()
                .min(
                    Comparator.comparing((Integer it) -> alike.getOrDefault(it, 0))
                        .thenComparing(it -> inAll.getOrDefault(it, 0)))
                .orElseThrow();
      }
      placed[task.id()] = node;
      alike.merge(node, 1, Integer::sum);
      inAll.merge(node, 1, Integer::sum);
    }
    return List.of(placed);
  }
}
