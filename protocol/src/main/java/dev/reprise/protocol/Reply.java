package dev.reprise.protocol;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link Request}. */
public sealed interface Reply {
  /**
   * The controller's view.
   *
   * @param leaders each name that has a leader, and that node. Asking one for its status may yet
   *     give {@link Unknown}
   * @param loads what each node carries for each of its cores, by id
   * @param draining the ids of the nodes that take no work
   * @param sick why each of the nodes that are unfit for work is, by id
   * @param resting the ended pipelines that need no leader, for which the controller answers
   * @param level the cluster's feature level
   * @param newestLevels the highest that each node supports, by id
   * @param vacant the names in use that wait for a leader; null in 0.7.0 and earlier
   */
  record Cluster(
      Member controller,
      List<Member> nodes,
      Map<String, Member> leaders,
      Map<String, Double> loads,
      List<String> draining,
      Map<String, String> sick,
      List<String> resting,
      int level,
      Map<String, Integer> newestLevels,
      @Nullable List<String> vacant)
      implements Reply {
    /** Each name in use, in order. */
    public List<String> pipelines() {
      var names = new TreeSet<>(leaders.keySet());
      names.addAll(vacant == null ? List.of() : vacant);
      return List.copyOf(names);
    }

    public Cluster withOnly(Predicate<String> pipelines) {
      Map<String, Member> some = new TreeMap<>(leaders);
      some.keySet().removeIf(pipelines.negate());
      return new Cluster(
          controller,
          nodes,
          some,
          loads,
          draining,
          sick,
          resting.stream().filter(pipelines).toList(),
          level,
          newestLevels,
          vacant == null ? null : vacant.stream().filter(pipelines).toList());
    }
  }

  record Done(PipelineStatus status) implements Reply {}

  /**
   * The newest term that the node knows its store to hold.
   *
   * @param fresh whether it wrote that pulse after it was asked
   */
  record Pulsed(Term term, boolean fresh) implements Reply {}

  record Drained() implements Reply {}

  /** What a pipeline's leader has seen of it lately, oldest first. */
  record Trend(List<Point> points) implements Reply {
    /** {@code backlogRecords} is null unless all its sources can count them */
    public record Point(
        long atMillis,
        double inputPerSecond,
        @Nullable Long backlogRecords,
        long outputAgeMillis) {}
  }

  /** Send the same request to this node at once. It may be the same node, for a long wait. */
  record Redirect(Member to) implements Reply {}

  /** Roles are changing hands: pause briefly, look up the controller again, and repeat. */
  record Retry(String why) implements Reply {}

  /** The pipeline has moved on from what the client saw. Nothing was done; prepare it again. */
  record Outdated(String why) implements Reply {}

  /** No pipeline has that name. */
  record Unknown() implements Reply {}

  /** The request can't be met. {@code why} is for the user. */
  record Refused(String why) implements Reply {}
}
