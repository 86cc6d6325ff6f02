package dev.reprise.protocol;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Which node runs each task of an attempt.
 *
 * @param nodes each has a task
 * @param places each task's place among them, by its id
 */
public record Seating(List<Member> nodes, List<Integer> places) {
  /** The nodes by their places. */
  public Map<Integer, Member> bySeat() {
    Map<Integer, Member> bySeat = new TreeMap<>();
    nodes.forEach(node -> bySeat.put(bySeat.size(), node));
    return bySeat;
  }

  /** The node of each task, by id. */
  public List<Member> nodeOfTask() {
    return places.stream().map(nodes::get).toList();
  }

  /** The ids of a node's tasks. */
  public Set<Integer> tasksOf(Member node) {
    int place = nodes.indexOf(node);
    return IntStream.range(0, places.size())
        .filter(task -> places.get(task) == place)
        .boxed()
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
