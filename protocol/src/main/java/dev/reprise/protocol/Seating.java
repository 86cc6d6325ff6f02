package dev.reprise.protocol;

import java.util.List;

/**
 * Which node runs each task of an attempt.
 *
 * @param nodes each has a task
 * @param places each task's place among them, by its id
 */
public record Seating(List<Member> nodes, List<Integer> places) {
  /** The node of each task, by id. */
  public List<Member> nodeOfTask() {
    return places.stream().map(nodes::get).toList();
  }
}
