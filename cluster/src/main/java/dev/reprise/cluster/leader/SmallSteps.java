package dev.reprise.cluster.leader;

import dev.reprise.protocol.Member;
import dev.reprise.protocol.Seating;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Evens out the loads of an attempt's nodes, a few tasks at a time. One rule serves a machine that
 * slows down or recovers, a node that joins, and the survivors of a loss or a drain.
 *
 * <p>A step gives a keyed task to its heir, or a source's task to any node. Its <i>gap</i> is how
 * far the taker's load would then still be below the giver's load of now. Gaps add up over time to
 * a node's <i>strain</i>, so a wide one is acted on at once, a narrow one if it lasts, and noise
 * never. Then steps are taken while they have a gap, and all is measured again. A node that must
 * give back what it has just taken shows that the noise is greater than was thought.
 *
 * <p>A keyed task that moves waits until its epoch has committed, and soon stops all the others. So
 * where commits are slow, a move also waits until not moving has cost as much as that stall. Until
 * then only sources move, which costs less.
 *
 * <p>journal/balancing-by-small-steps.md and journal/slow-machines.md have the figures behind each
 * constant.
 */
final class SmallSteps {
  private static final Logger LOG = LoggerFactory.getLogger(SmallSteps.class);

  /** A gap this narrow adds no strain. Like machines differ by about as much. */
  private static final double NOISE = 0.08;

  /** The strain at which tasks move: a gap, less the noise, times the seconds that it lasted. */
  private static final double BEARABLE = 0.25;

  /**
   * The most that doubt adds to the noise. Each move from a node that had recently taken tasks
   * raises it a third of the way there.
   */
  private static final double MOST_DOUBT = 0.1;

  /** A move counts as recent for this long, and doubt fades over four times that. */
  private static final double RECENT_SECONDS = 30;

  /**
   * How much dearer tasks count for if they always wait for a core, while input has a backlog.
   * Without one, their waits do no harm.
   */
  private static final double WEIGHT_OF_WAITING = 0.5;

  /** What is queued hides most of a move this short, and the bearable strain pays for the rest. */
  private static final double QUICK_MOVE_SECONDS = 1;

  /** A keyed task that moves must then read its state, which takes longer than writing it did. */
  private static final double KEYED_STALLS = 3;

  /** A task with less than this share of the mean cost is not worth a move. */
  private static final double LEAST_SIZE = 0.1;

  /** So many of the idlest nodes are tried for a source's task. */
  private static final int TAKERS = 4;

  /** Where the keyed tasks can go. */
  interface Homes {
    /** The node to which a task could move, if there is one. */
    @Nullable Member heir(Plan.Task task);

    /** Whether a task could start on its heir with little to fetch. */
    boolean isWarm(Plan.Task task);

    /** Has a task made warm soon. */
    void want(Plan.Task task);
  }

  /** What a step costs, beside one of a source. A keyed task leaves its memory behind. */
  private enum Price {
    SOURCE(1),
    WARM(2),
    COLD(4);

    final int times;

    Price(int times) {
      this.times = times;
    }
  }

  private record Step(Plan.Task task, Member from, Member to, Price price, double gap) {}

  /** What to do about a strained node. */
  sealed interface Remedy {}

  /** A better seating, the node that it relieves most, and whether any keyed task moves. */
  record Move(Seating seating, Member relieved, boolean keyed, String why) implements Remedy {}

  /** A node is to leave all its tasks to their heirs, or to a spare if it has one. */
  record Leave(Member slow, @Nullable Member spare) implements Remedy {}

  private final Laggards laggards = new Laggards();
  private final SpeedOutlook outlook = new SpeedOutlook();
  private final Map<Member, Double> strains = new HashMap<>();

  /** The seconds since each node last took a task. */
  private final Map<Member, Double> sinceTaking = new HashMap<>();

  private @Nullable Seating seating;
  private @Nullable Workload expected;
  private @Nullable Move proposed;
  private double doubt;

  /** The seconds that steps of sources would have saved, since any task last moved. */
  private double lostBySources;

  /** What steps of keyed tasks would have saved beyond that, since one last moved. */
  private double lostByKeyed;

  /** The share of the last second or two for which input has had a backlog. */
  private double backlogged;

  /**
   * What to do now, if any. Call it about once a second.
   *
   * @param team the nodes that are to share the tasks, whether or not they have any yet
   * @param behind whether input has a backlog
   * @param commitSeconds how long an epoch takes from its barrier to its commit
   * @param seconds since the last call
   */
  @Nullable Remedy next(
      Workload work,
      List<Member> team,
      Homes homes,
      boolean behind,
      double commitSeconds,
      double seconds) {
    Workload expected = outlook.expected(work);
    this.expected = expected;
    if (!work.seating().equals(seating)) {
      noteMove(work.seating());
      return null; // The last second's readings are from before the move.
    }
    sinceTaking.replaceAll((_, since) -> since + seconds);
    sinceTaking.values().removeIf(since -> since > RECENT_SECONDS);
    doubt *= Math.exp(-seconds / (4 * RECENT_SECONDS));
    backlogged = (backlogged + (behind ? 1 : 0)) / 2;
    double stall = Math.max(0, commitSeconds - QUICK_MOVE_SECONDS);
    double keyedStall = KEYED_STALLS * stall;
    // The wait for a slow move to pay already shows whether a change lasts.
    Leave leave =
        laggards.next(
            stall > 0 ? work : expected, team, homes, backlogged > 0.5, keyedStall, seconds);
    if (leave != null) {
      return leave;
    }
    var forecast = new LoadForecast(expected, team, WEIGHT_OF_WAITING * backlogged);
    var round = new Round(work.plan(), forecast, team, homes);
    Map<Member, Double> gaps = new HashMap<>();
    round.possible().forEach(step -> gaps.merge(step.from, step.gap, Math::max));
    for (Member node : work.seating().nodes()) {
      double added = (gaps.getOrDefault(node, 0.0) - NOISE - doubt) * seconds;
      strains.put(node, Math.clamp(strains.getOrDefault(node, 0.0) + added, 0, BEARABLE));
    }
    LOG.atDebug().log(() -> round.describe(strains));
    boolean due = strains.containsValue(BEARABLE) && !laggards.suspectsOne();
    double pace = forecast.pace();
    List<Step> steps = due || stall > 0 ? round.takeAll() : List.of();
    boolean newcomer = steps.stream().anyMatch(it -> !work.seating().nodes().contains(it.to));
    if (stall > 0) {
      var lighter = new LoadForecast(expected, team, WEIGHT_OF_WAITING * backlogged);
      List<Step> ofSources = new Round(work.plan(), lighter, team, homes).ofSources().takeAll();
      lostBySources += Math.max(0, 1 - lighter.pace() / pace) * seconds;
      // A stall loses only what the pipeline would have done at its present pace.
      lostByKeyed += Math.max(0, lighter.pace() / forecast.pace() - 1) * seconds;
      if (lostByKeyed < keyedStall && !(newcomer && ofSources.isEmpty())) {
        steps = newcomer || lostBySources >= stall ? ofSources : List.of();
      }
    }
    proposed = due ? move(work.seating(), steps, homes) : null;
    return proposed;
  }

  /**
   * Adds to a move that gives a node's tasks to their heirs. In a backlog, an heir that would then
   * set the pace hands on what it can at the same barrier, which costs no second stall.
   */
  Seating evenedOut(Seating from, Seating inherited, Homes homes) {
    Workload work = expected;
    if (work == null || !work.seating().equals(from) || backlogged <= 0.5) {
      return inherited;
    }
    var forecast = new LoadForecast(work, inherited.nodes(), WEIGHT_OF_WAITING * backlogged);
    List<Member> owners = inherited.nodeOfTask();
    work.plan().tasks().forEach(task -> forecast.move(task, owners.get(task.id())));
    var round = new Round(work.plan(), forecast, inherited.nodes(), homes);
    Move move = move(inherited, round.without(Price.COLD).takeAll(), homes);
    return move == null ? inherited : move.seating;
  }

  private void noteMove(Seating next) {
    if (proposed == null || !proposed.seating.equals(next) || proposed.keyed) {
      lostByKeyed = 0;
    }
    if (seating != null && proposed != null && proposed.seating.equals(next)) {
      doubt += sinceTaking.containsKey(proposed.relieved) ? (MOST_DOUBT - doubt) / 3 : 0;
      for (Member node : next.nodes()) {
        if (!seating.tasksOf(node).containsAll(next.tasksOf(node))) {
          sinceTaking.put(node, 0.0);
        }
      }
    }
    seating = next;
    strains.clear();
    lostBySources = 0;
  }

  /** Takes all of a round's steps, but for those whose heirs must first be warmed. */
  private static @Nullable Move move(Seating from, List<Step> steps, Homes homes) {
    List<Member> owners = new ArrayList<>(from.nodeOfTask());
    Step first = null;
    for (Step step : steps) {
      if (step.price == Price.COLD) {
        homes.want(step.task);
      } else {
        owners.set(step.task.id(), step.to);
        first = first == null ? step : first;
      }
    }
    if (first == null) {
      return null;
    }
    Set<Member> inOrder = new LinkedHashSet<>(from.nodes());
    inOrder.addAll(owners);
    inOrder.retainAll(Set.copyOf(owners));
    List<Member> nodes = List.copyOf(inOrder);
    return new Move(
        new Seating(nodes, owners.stream().map(nodes::indexOf).toList()),
        first.from,
        steps.stream().anyMatch(step -> step.price == Price.WARM),
        from.nodes().contains(first.to)
            ? first.from + " had more than its share"
            : "more nodes became available");
  }

  /** The steps that are taken together, at one barrier. */
  private static final class Round {
    private final LoadForecast forecast;
    private final List<Member> team;
    private final List<Plan.Task> unmoved;
    private final Map<Integer, Member> heirs = new HashMap<>();
    private final Map<Integer, Price> prices = new HashMap<>();
    private final Map<Member, Double> gained = new HashMap<>();
    private final Set<Member> givers = new HashSet<>();

    Round(Plan plan, LoadForecast forecast, List<Member> team, Homes homes) {
      this.team = team;
      this.forecast = forecast;
      unmoved = new ArrayList<>(plan.tasks());
      unmoved.removeIf(task -> forecast.size(task) < LEAST_SIZE);
      Set<Member> members = Set.copyOf(team);
      for (Plan.Task task : unmoved) {
        Member heir = homes.heir(task);
        if (task.operator().kind() == Plan.Kind.SOURCE) {
          prices.put(task.id(), Price.SOURCE);
        } else if (heir != null && members.contains(heir)) {
          heirs.put(task.id(), heir);
          prices.put(task.id(), homes.isWarm(task) ? Price.WARM : Price.COLD);
        }
      }
    }

    String describe(Map<Member, Double> strains) {
      return team.stream()
          .map(node ->
              "%s %d %.2f %.2f"
                  .formatted(
                      node,
                      forecast.tasksOn(node),
                      forecast.load(node),
                      strains.getOrDefault(node, 0.0)))
          .collect(Collectors.joining(", ", "Tasks, load and strain: ", ""));
    }

    /** The steps that have a gap. A node keeps one task, by which it is still measured. */
    List<Step> possible() {
      List<Member> idlest =
          team.stream()
              .filter(this::hasRoom)
              .sorted(Comparator.comparingDouble(forecast::load))
              .limit(TAKERS)
              .toList();
      List<Step> steps = new ArrayList<>();
      for (Plan.Task task : unmoved) {
        Member from = forecast.owner(task);
        Price price = prices.get(task.id());
        if (price != null && forecast.tasksOn(from) > 1) {
          Member heir = heirs.get(task.id());
          for (Member to : heir != null ? List.of(heir) : idlest) {
            double gap = forecast.load(from) - forecast.loadWith(task, to);
            if (gap > NOISE / 2 && hasRoom(to)) {
              steps.add(new Step(task, from, to, price, gap));
            }
          }
        }
      }
      return steps;
    }

    /**
     * A new node may be very slow, so none much more than doubles its load in one round. One that
     * has given a task takes none, as such an exchange is finer than the measurements.
     */
    private boolean hasRoom(Member node) {
      return !givers.contains(node) && 2 * gained.getOrDefault(node, 0.0) <= forecast.load(node);
    }

    /** Leaves the keyed tasks where they are. */
    Round ofSources() {
      return without(Price.WARM).without(Price.COLD);
    }

    Round without(Price dear) {
      prices.values().removeIf(price -> price == dear);
      return this;
    }

    List<Step> takeAll() {
      List<Step> steps = new ArrayList<>();
      for (Step step; (step = take()) != null; ) {
        steps.add(step);
      }
      return steps;
    }

    private @Nullable Step take() {
      Step best = possible().stream().max(Comparator.comparingDouble(this::worth)).orElse(null);
      if (best != null) {
        unmoved.removeIf(task -> task.id() == best.task.id());
        gained.merge(best.to, forecast.load(best.task, best.to), Double::sum);
        givers.add(best.from);
        forecast.move(best.task, best.to);
      }
      return best;
    }

    /**
     * A step is worth more if it also evens out its own operator. Otherwise a new node would get
     * only sources, and relieve nobody's memory or disk.
     */
    private double worth(Step step) {
      Plan.Operator operator = step.task.operator();
      double ownGap = forecast.loadLike(operator, step.from) - forecast.loadLike(operator, step.to);
      return forecast.size(step.task) * (step.gap + ownGap) / step.price.times;
    }
  }
}
