package dev.reprise.cluster.leader;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Seating;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares an attempt's tasks by what each costs and by each node's measured speed. A pipeline goes
 * at the pace of its busiest node, so tasks leave a node that has long been saturated while the
 * others were not.
 */
final class SpeedPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(SpeedPolicy.class);

  /** A node with less load than this is not what limits the pipeline. */
  private static final double SATURATED = 0.85;

  /** A saturated node must also be this much slower than its share assumes, or this far ahead. */
  private static final double SLOW = 0.8;

  private static final double LOPSIDED = 1.4;

  /**
   * After a move that did not raise the throughput by this factor, only such a node is relieved.
   */
  private static final double PAID = 1.05;

  private static final double VERY_SLOW = 0.65;

  /** Less load will do if a node that lost tasks has since become so much faster. */
  private static final double STRAINED = 0.7;

  private static final double RECOVERY = 1.3;

  /** The least share of the busiest node's load that a move must take off. */
  private static final double GAIN = 0.1;

  /** Among more nodes, some will stand out for longer by chance, and a move disturbs more. */
  private static final long PERSISTS_MILLIS = 5_000;

  private static final long PERSISTS_MILLIS_A_NODE = 500;

  /** Until its code has been compiled, any node looks slow. */
  private static final long WARM_UP_MILLIS = 20_000;

  private static final long FIRST_REST_MILLIS = 30_000;
  private static final long LONGEST_REST_MILLIS = 600_000;

  /** A better seating, and the node that it relieves. */
  record Shift(Seating seating, Member relieved) {}

  private final Map<Member, Double> speeds = new HashMap<>();

  /** The nodes that stand out now, and since when each has without a break. */
  private final Map<Member, Long> limitingSince = new HashMap<>();

  private long number;
  private long warmAt;
  private long restUntil;
  private int shifts;
  private double eventsAtLastShift;
  private List<Member> nodesAtLastShift = List.of();
  private @Nullable Shift shift;

  /** The cores of average speed that a node is worth, as of the last shift. */
  double capacity(Member node) {
    return node.cores() * speeds.getOrDefault(node, 1.0);
  }

  /** Once there is one, it stands until the attempt ends or tasks move. */
  @Nullable Shift shift() {
    return shift;
  }

  void tasksMoved() {
    number = 0;
    shift = null;
  }

  void observe(long attempt, @Nullable Workload work, long now) {
    if (attempt != number) {
      number = attempt;
      shift = null;
      warmAt = now + WARM_UP_MILLIS;
      limitingSince.clear();
    }
    if (shift != null || work == null || now < warmAt) {
      return;
    }
    if (!work.seating().nodes().equals(nodesAtLastShift)) {
      // A node has come or gone, so earlier moves say nothing of these shares.
      shifts = 0;
      restUntil = now;
      eventsAtLastShift = 0;
    }
    Shift better = hasLongBeenLimited(work, now) && now >= restUntil ? better(work) : null;
    if (better != null) {
      shift = better;
      eventsAtLastShift = work.events();
      nodesAtLastShift = work.seating().nodes();
      shifts = now - restUntil > LONGEST_REST_MILLIS ? 0 : shifts;
      restUntil = now + Context.backOff(FIRST_REST_MILLIS, shifts++, LONGEST_REST_MILLIS);
      double[] measured = work.speeds();
      LOG.info(
          "Tasks will leave {}. The nodes {} have loads {} and speeds {}",
          better.relieved,
          work.seating().nodes(),
          percentages(work.loads()),
          percentages(measured));
      speeds.clear();
      work.seating().nodes().forEach(node -> speeds.put(node, measured[speeds.size()]));
    }
  }

  /** Notes which nodes stand out, and says whether the busiest has done so for long enough. */
  private boolean hasLongBeenLimited(Workload work, long now) {
    List<Member> nodes = work.seating().nodes();
    double[] loads = work.loads();
    double[] measured = work.speeds();
    LOG.atDebug().log(() -> "Loads " + percentages(loads) + ", speeds " + percentages(measured));
    boolean recovered =
        IntStream.range(0, loads.length)
            .filter(node -> RECOVERY * speeds.getOrDefault(nodes.get(node), 1.0) < 1)
            .anyMatch(
                node -> measured[node] > RECOVERY * speeds.getOrDefault(nodes.get(node), 1.0));
    double mean = Arrays.stream(loads).average().orElse(0);
    double least = Math.max(recovered ? STRAINED : SATURATED, mean / (1 - GAIN));
    boolean wasted =
        now - restUntil < LONGEST_REST_MILLIS && work.events() < PAID * eventsAtLastShift;
    for (int node = 0; node < loads.length; node++) {
      double pace = measured[node] / speeds.getOrDefault(nodes.get(node), 1.0);
      boolean explained =
          recovered || (wasted ? pace < VERY_SLOW : pace < SLOW || loads[node] > LOPSIDED * mean);
      if (loads[node] >= least && explained) {
        limitingSince.putIfAbsent(nodes.get(node), now);
      } else {
        limitingSince.remove(nodes.get(node));
      }
    }
    return now - limitingSince.getOrDefault(nodes.get(busiest(loads)), now)
        >= PERSISTS_MILLIS + PERSISTS_MILLIS_A_NODE * nodes.size();
  }

  private static List<String> percentages(double[] shares) {
    return Arrays.stream(shares).mapToObj(it -> Math.round(100 * it) + "%").toList();
  }

  private static @Nullable Shift better(Workload work) {
    double[] loads = work.loads();
    int busiest = busiest(loads);
    double before = loads[busiest];
    var shifting = new Shifting(work, loads);
    int moves = 0;
    while (moves < work.tasks().size() && shifting.relieve(busiest(loads))) {
      moves++;
    }
    // No seating helps a task that needs a whole core, as one with a hot key does.
    double after = Math.max(loads[busiest(loads)], shifting.busiestTask());
    List<Member> nodes = work.seating().nodes();
    return after > (1 - GAIN) * before
        ? null
        : new Shift(new Seating(nodes, List.copyOf(shifting.places)), nodes.get(busiest));
  }

  private static int busiest(double[] loads) {
    return IntStream.range(0, loads.length).reduce(0, (a, b) -> loads[b] > loads[a] ? b : a);
  }

  /** A seating as its tasks are moved one by one, and the loads that it would give. */
  private static final class Shifting {
    /** A move that gains less than this is not worth its download. */
    private static final double LEAST_STEP = 0.005;

    final List<Integer> places;
    private final Workload work;
    private final double[] loads;
    private final double[] speeds;

    Shifting(Workload work, double[] loads) {
      this.work = work;
      this.loads = loads;
      places = new ArrayList<>(work.seating().places());
      speeds = work.speeds();
    }

    /** Moves the task that leaves this node and the idlest most even, if any helps. */
    boolean relieve(int from) {
      int to =
          IntStream.range(0, loads.length)
              .filter(node -> !work.processors().get(node).equals(work.processors().get(from)))
              .reduce(from, (a, b) -> loads[b] < loads[a] ? b : a);
      int[] own = IntStream.range(0, places.size()).filter(it -> places.get(it) == from).toArray();
      int best = -1;
      double least = loads[from] - Math.min(LEAST_STEP, loads[from] / own.length / 2);
      for (int task : own) {
        double after = Math.max(loads[from] - load(task, from), loads[to] + load(task, to));
        if (after < least && own.length > 1) {
          best = task;
          least = after;
        }
      }
      if (best >= 0) {
        places.set(best, to);
        loads[from] -= load(best, from);
        loads[to] += load(best, to);
      }
      return best >= 0;
    }

    double busiestTask() {
      return IntStream.range(0, places.size())
          .mapToDouble(task -> cores(task, places.get(task)))
          .max()
          .orElse(0);
    }

    private double load(int task, int node) {
      return cores(task, node) / work.seating().nodes().get(node).cores();
    }

    private double cores(int task, int node) {
      return work.tasks().get(task).cores()
          * speeds[work.seating().places().get(task)]
          / speeds[node];
    }
  }
}
