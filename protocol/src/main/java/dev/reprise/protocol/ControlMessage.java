package dev.reprise.protocol;

import dev.reprise.connect.sink.PublishingErrand;
import dev.reprise.runtime.Assignment;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.runtime.ProcessorWatch;
import dev.reprise.runtime.Report;
import dev.reprise.runtime.TaskWork;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.WarmRuns;
import dev.reprise.store.manifest.Warmth;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What nodes and clients say to each other. Any message may be lost, so each one either repeats the
 * sender's whole intent or is counted by one that does.
 */
public sealed interface ControlMessage {
  /**
   * From a client; the {@link Answer} has the same id.
   *
   * @param series the same for all the asks of one operation, or 0
   */
  record Ask(long id, Request request, long series) implements ControlMessage {
    public Ask(long id, Request request) {
      this(id, request, 0);
    }
  }

  record Answer(long id, Reply reply) implements ControlMessage {}

  /**
   * From a node to the controller.
   *
   * @param roster the version of the roster that the node has
   * @param silentMillis how long ago the node last heard the controller
   * @param leading the pipelines that it leads
   * @param deposed those that it has stopped leading
   * @param resting those that it has stopped leading because they need no leader, until the
   *     controller has it drop them
   * @param demands of those that it leads and that have not ended
   * @param recordsWait whether a commit waits there for room in the store
   * @param newestLevel the highest feature level that its release supports
   * @param captureBytes what each of those that it leads could give up; null from release 0.7.0
   * @param leadership null from release 0.7.0
   */
  record Heartbeat(
      long term,
      long roster,
      long silentMillis,
      Map<String, Fence> leading,
      Map<String, Fence> deposed,
      Map<String, Rest> resting,
      Map<String, Demand> demands,
      boolean draining,
      Condition condition,
      boolean storeFull,
      boolean recordsWait,
      long storeSilentMillis,
      int newestLevel,
      @Nullable Map<String, Long> captureBytes,
      @Nullable Leadership leadership)
      implements ControlMessage {}

  /**
   * What a node has to say about leaders that wait for the store.
   *
   * @param arriving the pipelines whose leader there has yet to write to the manifest
   * @param awaited those whose tasks there run on for a next leader
   * @param reportedLosses whether it told the store of lost commits as it started
   */
  record Leadership(List<String> arriving, List<String> awaited, boolean reportedLosses) {}

  /**
   * What a node knows of its health.
   *
   * @param troubled whether its work has lately gone badly, for whatever reason
   * @param checkup the one that it took for {@code round}, once that is over
   * @param processor null if its tasks are idle, and from release 0.7.0
   */
  record Condition(
      boolean troubled,
      long round,
      @Nullable Checkup checkup,
      ProcessorWatch.@Nullable Reading processor) {}

  /**
   * From the controller to a node.
   *
   * @param roster null if the node has the newest
   * @param lead the pipelines to start leading
   * @param drop the pipelines that have a later leader, and its fence; or that rest
   * @param checkup the round for which to take one, or 0
   * @param level the term's feature level
   * @param mostCaptureBytes the most that any pipeline could give up; 0 from release 0.7.0
   * @param leadersComing those that the node awaits a leader for, and that have one on its way
   * @param witnesses with each roster, the ids of the nodes that may have told the store of lost
   *     commits. Release 0.7.0 does not say
   */
  record Orders(
      long term,
      Roster.@Nullable Change roster,
      Map<String, Fence> lead,
      Map<String, Fence> drop,
      Advice advice,
      long checkup,
      boolean storeFull,
      boolean recordsWait,
      int level,
      long mostCaptureBytes,
      @Nullable List<String> leadersComing,
      @Nullable List<String> witnesses)
      implements ControlMessage {}

  /**
   * What a pipeline puts on its nodes.
   *
   * @param loads in cores, by address
   * @param measured whether it has run there long enough for them to be trusted
   * @param successor the address of the node that should lead it next
   * @param moving whether it is warming other nodes, in order to move
   * @param slow the nodes that it has lately left out, if any
   */
  record Demand(
      Map<String, Double> loads,
      boolean measured,
      @Nullable String successor,
      boolean moving,
      @Nullable List<SlowNode> slow) {
    public Demand(Map<String, Double> loads, boolean measured) {
      this(loads, measured, null, false, null);
    }

    /** Whether the node is to have none of its tasks, for being slow. */
    public boolean leavesOut(Member node) {
      return slow != null && slow.stream().anyMatch(it -> it.node.equals(node) && it.ban.holds(0));
    }
  }

  /** As {@link Placement#leaveOut}. The ban's time counts from when this was sent. */
  record SlowNode(Member node, @Nullable Member spare, Ban ban) {}

  /**
   * What the controller knows of load, for a node's leaders to place tasks by.
   *
   * @param crowded whether many pipelines are running
   * @param busy the addresses of nodes to choose last
   * @param moves by pipeline
   * @param roomy for each new pipeline, the addresses of the nodes to choose first
   * @param slow for each pipeline whose leader is new, the nodes that the last had left out
   */
  record Advice(
      boolean crowded,
      List<String> busy,
      Map<String, Move> moves,
      Map<String, List<String>> roomy,
      @Nullable Map<String, List<SlowNode>> slow) {
    static final Advice NONE = new Advice(false, List.of(), Map.of(), Map.of(), null);
  }

  /** A pipeline's share is to leave the node at the address {@code from}. */
  record Move(String from, Member to) {}

  /** Asks whether the receiver has lost the controller of {@code term} too. */
  record Canvass(long term) implements ControlMessage {}

  record Canvassed(long term, boolean lost) implements ControlMessage {}

  /**
   * From a node of a pressed attempt whose leader has stopped steering it. It goes to the
   * controller, or to the electors if that leader is the controller.
   */
  record Missed(Member leader) implements ControlMessage {}

  /** Between the nodes of one attempt, to show that the link works. */
  record Ping() implements ControlMessage {}

  /** From a leader to any node, again and again until an {@link ErrandNews} says it has ended. */
  record DoErrand(long id, PublishingErrand errand) implements ControlMessage {}

  /**
   * How an errand stands.
   *
   * @param steps rises while it gets on
   * @param tickets not null once it is done
   * @param failure not null once it has failed
   */
  record ErrandNews(
      long id, long steps, @Nullable Map<String, String> tickets, @Nullable String failure)
      implements ControlMessage {}

  /** From a leader to a node of its attempt. */
  sealed interface ToWorker extends ControlMessage {
    String pipeline();

    long attempt();
  }

  /** {@code roll} is null unless the node joins an attempt that is running, with no tasks. */
  record Deploy(
      String pipeline, long attempt, Assignment assignment, Seating seating, @Nullable Roll roll)
      implements ToWorker {}

  /**
   * Whether the tasks should be running, the newest barrier, and what has committed. Answered by
   * {@link Progress}.
   *
   * @param pressed whether to report the leader as {@link Missed} after only a short silence
   * @param roll null if the node has the newest
   * @param takeOver null unless tasks have come to the node, and it has yet to open them
   * @param handovers how many leaders the attempt has had before the sender
   * @param handingOver whether the tasks should run on without the sender, for the next leader
   */
  record Steer(
      String pipeline,
      long attempt,
      boolean start,
      @Nullable Barrier barrier,
      WantedLogs wanted,
      boolean pressed,
      @Nullable Roll roll,
      @Nullable TakeOver takeOver,
      int handovers,
      boolean handingOver)
      implements ToWorker {}

  /** The commit from which to open the tasks that moved at an epoch's barrier. */
  record TakeOver(long epoch, List<TaskSnapshot> snapshots) {}

  /** {@code lastCommit} is the last epoch that the attempt committed, or 0. */
  record Stop(String pipeline, long attempt, long lastCommit) implements ToWorker {}

  /**
   * From a leader to any node: the runs and the jar to have at hand, for tasks that may come to it.
   * Answered by {@link Warmed}.
   *
   * @param list numbers the list of runs that results
   * @param base the list that it changes, or 0 if {@code added} is the whole list
   * @param compile what to compile ahead. It comes at most once after each whole list
   */
  record Warm(
      String pipeline,
      long attempt,
      WarmRuns.Purpose purpose,
      long list,
      long base,
      int keyGroups,
      List<Run> added,
      List<StoredObject> dropped,
      StoredObject jar,
      @Nullable Code compile)
      implements ControlMessage {
    /** What the tasks would run. */
    public record Code(Submission submission, Plan plan) {}

    /** How often a list is renewed. A move waits for the answers. */
    public static long renewalMillis(WarmRuns.Purpose purpose) {
      return purpose == WarmRuns.Purpose.MOVE ? 200 : 5_000;
    }
  }

  /** From a node of an attempt to its leader. */
  sealed interface ToLeader extends ControlMessage {
    String pipeline();

    long attempt();
  }

  /**
   * How a node's share is doing.
   *
   * @param ready whether the node can take batches
   * @param reports how many {@link Reported} messages it has sent
   * @param logRoomUsed the fraction of the node's room for logs that waiting ones have taken
   * @param stateDiskUsed as {@link Environment#stateDiskUsed}
   * @param stopping whether its process has been told to end
   * @param usage comes about once a second, while the tasks run
   * @param roll the version of the {@link Roll} that its deployment has
   */
  record Progress(
      String pipeline,
      long attempt,
      boolean ready,
      int reports,
      List<OperatorGauge> gauges,
      double logRoomUsed,
      double stateDiskUsed,
      long storeSilentMillis,
      boolean stopping,
      @Nullable Usage usage,
      long roll)
      implements ToLeader {}

  /**
   * What a node's tasks had done by a time on its monotonic clock.
   *
   * @param processors as {@link Environment#processors}
   */
  record Usage(long atMillis, String processors, List<TaskWork> tasks) {}

  record Reported(String pipeline, long attempt, Report report) implements ToLeader {}

  /** {@code warmth} is null if the node lacks the list that {@code list} changes. */
  record Warmed(
      String pipeline,
      long attempt,
      WarmRuns.Purpose purpose,
      long list,
      @Nullable Warmth warmth,
      boolean compiling)
      implements ToLeader {}

  /** The node can't go on with the attempt, perhaps because it can't reach another. */
  record Abandoned(String pipeline, long attempt, String why, @Nullable Member unreachable)
      implements ToLeader {}

  /**
   * From a node that has logs of an attempt which nobody steers. The controller passes it on, if
   * the node does not know the leader. Answered by {@link LogsWanted}.
   *
   * @param nodes how many the attempt started on, for a leader of release 0.6.0
   * @param nodesOfEpochs for each epoch of which it holds logs or a report, how many nodes had
   *     tasks in it. Release 0.6.0 does not say, and its attempts keep their nodes
   * @param reports of the oldest epochs whose logs have landed, or were lost
   */
  record LogsHeld(
      String pipeline,
      long attempt,
      Member holder,
      int nodes,
      @Nullable Map<Long, Integer> nodesOfEpochs,
      List<Report.Recorded> reports)
      implements ControlMessage {}

  record LogsWanted(String pipeline, WantedLogs wanted) implements ControlMessage {}
}
