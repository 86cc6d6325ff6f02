package dev.reprise.protocol;

import java.util.List;
import java.util.Map;

/**
 * The nodes that are in an attempt now.
 *
 * @param version rises with each change
 * @param nodes by seat. A seat stands for one node's stay in the attempt, and is never used again
 * @param guests the seats of those that wait for their first task, whose loss costs nothing
 */
public record Roll(long version, Map<Integer, Member> nodes, List<Integer> guests) {
  /** The roll with which an attempt starts. */
  public static Roll first(Seating seating) {
    return new Roll(0, seating.bySeat(), List.of());
  }

  /** The node's seat, or -1 if it has none. */
  public int seatOf(Member node) {
    return nodes.entrySet().stream()
        .filter(seat -> seat.getValue().equals(node))
        .mapToInt(Map.Entry::getKey)
        .findFirst()
        .orElse(-1);
  }
}
