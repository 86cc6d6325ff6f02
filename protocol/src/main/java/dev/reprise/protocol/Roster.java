package dev.reprise.protocol;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The live nodes, oldest first.
 *
 * @param version no other roster of any term has it
 * @param draining the ids of those that are giving up their work
 * @param sick why each of those that are unfit for work is, by id
 */
public record Roster(
    long term,
    long version,
    List<Member> members,
    List<String> draining,
    Map<String, Sickness> sick) {
  public static final Roster NONE = new Roster(0, 0, List.of(), List.of(), Map.of());

  /**
   * Why a node is unfit for work.
   *
   * @param disables whether it can do no work at all, rather than only too little
   * @param speed the share of its processors' time that it gets, or 0 if they are not the trouble
   */
  public record Sickness(String why, boolean disables, double speed) {}

  /** What makes one roster of another. In a large cluster, whole rosters would be a storm. */
  public record Change(
      long base,
      long term,
      long version,
      List<Member> joined,
      List<String> left,
      List<String> draining,
      Map<String, Sickness> sick) {

    public Roster applyTo(Roster before) {
      Set<String> gone = new HashSet<>(left);
      Stream<Member> kept = before.members.stream().filter(member -> !gone.contains(member.id()));
      return new Roster(
          term, version, Stream.concat(kept, joined.stream()).toList(), draining, sick);
    }
  }

  public Change since(Roster base) {
    // A node that is out of order leaves and joins again.
    int kept = 0;
    var left = Stream.<String>builder();
    for (Member member : base.members) {
      if (kept < members.size() && members.get(kept).equals(member)) {
        kept++;
      } else {
        left.add(member.id());
      }
    }
    List<Member> joined = List.copyOf(members.subList(kept, members.size()));
    return new Change(base.version, term, version, joined, left.build().toList(), draining, sick);
  }

  /** Whether the node should have no work. It keeps what has nowhere else to go. */
  public boolean drains(Member member) {
    return draining.contains(member.id()) && canDoWithout(member);
  }

  boolean canDoWithout(Member member) {
    return members.stream()
        .anyMatch(it -> !it.equals(member) && !draining.contains(it.id()) && !isDisabled(it));
  }

  private boolean isDisabled(Member member) {
    Sickness why = sick.get(member.id());
    return why != null && why.disables();
  }

  /** Why the node is unfit for work, or null. It is fit enough if no other could take that. */
  public @Nullable Sickness sickness(Member member) {
    Sickness why = sick.get(member.id());
    return why != null && members.stream().anyMatch(it -> !sick.containsKey(it.id()) && !drains(it))
        ? why
        : null;
  }

  public boolean takesWork(Member member) {
    return !drains(member) && sickness(member) == null;
  }
}
