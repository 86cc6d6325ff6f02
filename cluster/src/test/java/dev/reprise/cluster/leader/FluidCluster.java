package dev.reprise.cluster.leader;

import dev.reprise.protocol.Ban;
import dev.reprise.protocol.ControlMessage.Usage;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Seating;
import dev.reprise.runtime.TaskWork;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Seats;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * A pipeline as a fluid that flows at the pace of its busiest node, under the real meter, steps and
 * heirs. Its noise and its tasks' costs are those that bench/weather.py showed on real nodes.
 */
final class FluidCluster implements SmallSteps.Homes {
  private static final int TICK_MILLIS = 100;
  private static final double[] SHARE_OF_OPERATOR = {0.48, 0.39, 0.13};

  /** Tasks spend this share of a node's spare time on smaller batches. */
  private static final double SLACK_SPENT = 0.3;

  /** A move takes a barrier and a commit. Once the queues have run dry or full, nothing flows. */
  private static final int QUEUES_MILLIS = 800;

  /** A source need not wait for the commit. */
  private static final int SHORT_STALL_MILLIS = 200;

  /** A keyed task costs half as much again while its memory fills. */
  private static final int COLD_MILLIS = 2_000;

  private static final int FETCH_MILLIS = 3_000;

  final Plan plan;
  final List<Member> team;

  /** By task id, the core-seconds for a unit of input, and the events in it. */
  final double[] costs;

  final double[] events;

  /** The units of input that arrive in a second. All the first nodes' cores can handle one. */
  double arriving;

  int commitMillis = 1_000;
  boolean balances = true;
  Seating seating;
  Seats seats;
  int moves;
  int keyedMoves;
  int movedTasks;
  double handled;

  /** For each tick, the seconds of input that wait. */
  final List<Double> backlogs = new ArrayList<>();

  private final Random random;
  private final SmallSteps steps = new SmallSteps();
  private final Map<Member, Machine> machines = new HashMap<>();

  /** The nodes that were left out, by when they may be tried again. */
  private final Map<Long, Member> returns = new HashMap<>();

  private final double[] doneEvents;
  private final double[] doneSeconds;
  private final double[] busySeconds;
  private final long[] movedAt;
  private final long[] warmAt;
  private WorkMeter meter;
  private List<double[]> weather = List.of();
  private long weatherSince;
  private long now;
  private double backlog;
  private @Nullable Seating moving;
  private int stallMillis;
  private long moveAt = -1;

  private final class Machine {
    final int column = machines.size();
    final int reportsAt = TICK_MILLIS * random.nextInt(1_000 / TICK_MILLIS);
    double wander;
    double jitter;
    double stolen;
    double health = 1;

    void nextSecond() {
      wander = 0.95 * wander + 0.012 * random.nextGaussian();
      jitter = 0.06 * random.nextGaussian();
    }

    double speed() {
      return health * (1 - stolen) * (1 + wander);
    }
  }

  FluidCluster(long seed, List<Member> nodes, int parallelism) {
    random = new Random(seed);
    team = new ArrayList<>(nodes);
    team.forEach(node -> machines.put(node, new Machine()));
    plan = Teams.plan(parallelism);
    seating = Teams.even(plan, nodes);
    seats = Teams.seats(plan, seating, team, Seats.NONE, Seats.NONE);
    meter = new WorkMeter(plan, seating);
    int count = plan.tasks().size();
    double cores = nodes.stream().mapToInt(Member::cores).sum();
    costs = new double[count];
    events = new double[count];
    Arrays.setAll(costs, id -> cores * SHARE_OF_OPERATOR[id / parallelism] / parallelism);
    Arrays.fill(events, 1e5);
    doneEvents = new double[count];
    doneSeconds = new double[count];
    busySeconds = new double[count];
    movedAt = new long[count];
    Arrays.fill(movedAt, -COLD_MILLIS);
    warmAt = new long[count];
  }

  /** Starts a record of bench/lab/weather, and returns the mean share of time that it leaves. */
  double weather(String record, int fromSecond, int seconds) {
    try {
      weather =
          Files.readAllLines(Path.of("../bench/lab/weather", record + ".csv"))
              .subList(fromSecond / 2, (fromSecond + seconds) / 2)
              .stream()
              .map(line ->
                  Arrays.stream(line.split(","))
                      .mapToDouble(it -> Integer.parseInt(it) / 100.0)
                      .toArray())
              .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    weatherSince = now;
    return 1
        - weather.stream()
            .flatMapToDouble(row -> Arrays.stream(row).limit(team.size()))
            .average()
            .orElseThrow();
  }

  void slow(Member node, double speed) {
    machines.get(node).health = speed;
  }

  void join(Member node) {
    team.add(node);
    machines.put(node, new Machine());
    nameHeirs();
  }

  /** The node's tasks start on their heirs, and so many seconds of input wait. */
  void lose(Member node, double seconds) {
    team.remove(node);
    seating = new Dealing(plan, team, seats).inherited();
    meter = new WorkMeter(plan, seating);
    moving = null;
    backlog += arriving * seconds;
    nameHeirs();
  }

  private void nameHeirs() {
    Seats before = seats;
    seats = Teams.seats(plan, seating, team, before, Seats.NONE);
    for (Plan.Task task : plan.tasks()) {
      String heir = seats.heir(task);
      if (!Objects.equals(heir, before.heir(task)) && !Objects.equals(heir, before.owner(task))) {
        warmAt[task.id()] = Long.MAX_VALUE;
      }
    }
  }

  void run(int seconds) {
    for (long end = now + 1_000L * seconds; now < end; now += TICK_MILLIS) {
      flow();
      if (moving != null && now >= moveAt) {
        finishMove(moving);
      }
      if (now % 1_000 == 0) {
        if (returns.containsKey(now)) {
          team.add(returns.remove(now));
          nameHeirs();
        }
        team.forEach(node -> machines.get(node).nextSecond());
        Workload work = meter.workload();
        if (balances && moving == null && work != null) {
          var remedy =
              steps.next(work, team, this, backlog > 0.1 * arriving, commitMillis / 1e3, 1);
          moving = remedy instanceof SmallSteps.Move move ? move.seating() : null;
          if (remedy instanceof SmallSteps.Leave leave) {
            returns.put(now + Math.max(30_000, Ban.untilTrialMillis(team.size())), leave.slow());
            team.remove(leave.slow());
            moving = steps.evenedOut(seating, new Dealing(plan, team, seats).inherited(), this);
          }
          if (moving != null) {
            moveAt = now + commitMillis;
            boolean keyed = !(remedy instanceof SmallSteps.Move move) || move.keyed();
            keyedMoves += keyed ? 1 : 0;
            stallMillis = keyed ? commitMillis - QUEUES_MILLIS : SHORT_STALL_MILLIS;
          }
        }
      }
    }
  }

  private void finishMove(Seating next) {
    List<Member> before = seating.nodeOfTask();
    List<Member> after = next.nodeOfTask();
    for (int id = 0; id < costs.length; id++) {
      if (!before.get(id).equals(after.get(id))) {
        movedAt[id] = now;
        doneEvents[id] = doneSeconds[id] = busySeconds[id] = 0;
        movedTasks++;
      }
    }
    moves++;
    moving = null;
    seating = next;
    meter.reseat(next);
    nameHeirs();
  }

  private void flow() {
    int row = (int) (now - weatherSince) / 2_000;
    List<Member> nodes = seating.nodes();
    double[] needs = new double[nodes.size()];
    double[] ofTask = new double[costs.length];
    for (Machine machine : machines.values()) {
      // Each further eight machines meet the same record at another time.
      int own = row + 37 * (machine.column / 8);
      machine.stolen =
          row < weather.size() ? weather.get(own % weather.size())[machine.column % 8] : 0;
    }
    for (int id = 0; id < costs.length; id++) {
      int place = seating.places().get(id);
      boolean cold = now - movedAt[id] < COLD_MILLIS && id >= costs.length / 3;
      ofTask[id] = costs[id] * (cold ? 1.5 : 1) / machines.get(nodes.get(place)).speed();
      needs[place] += ofTask[id] / nodes.get(place).cores();
    }
    double seconds = TICK_MILLIS / 1e3;
    double slowest =
        Math.max(Arrays.stream(needs).max().orElse(0), Arrays.stream(ofTask).max().orElse(0));
    boolean stalled = now >= moveAt - stallMillis && now < moveAt;
    backlog += arriving * seconds;
    double done = stalled ? 0 : Math.min(backlog, seconds / slowest);
    backlog -= done;
    handled += done;
    backlogs.add(arriving == 0 ? 0 : backlog / arriving);
    for (int place = 0; place < needs.length; place++) {
      Machine machine = machines.get(nodes.get(place));
      double load = needs[place] * done / seconds;
      double shown =
          (load + SLACK_SPENT * Math.min(1, 5 * load) * (1 - load)) * (1 + machine.jitter);
      double waiting = Math.min(0.7, 0.6 * Math.pow(load * (1 + machine.jitter), 4));
      meter(place, machine, ofTask, done, load == 0 ? 0 : Math.min(1, shown) / load, waiting);
    }
  }

  private void meter(
      int place, Machine machine, double[] ofTask, double done, double inflation, double waiting) {
    List<TaskWork> work = new ArrayList<>();
    for (int id = 0; id < costs.length; id++) {
      if (seating.places().get(id) == place) {
        // A host's turn falls on whichever task has the core.
        double luck = (0.2 + machine.stolen) * random.nextGaussian();
        doneEvents[id] += events[id] * done;
        double seconds = ofTask[id] * done * inflation * (1 + luck);
        doneSeconds[id] += seconds;
        busySeconds[id] += seconds + waiting * TICK_MILLIS / 1e3;
        work.add(
            new TaskWork(
                id,
                (long) doneEvents[id],
                (long) (1e9 * doneSeconds[id]),
                null,
                (long) (1e9 * busySeconds[id])));
      }
    }
    if (now % 1_000 == machine.reportsAt) {
      Member node = seating.nodes().get(place);
      meter.add(node, new Usage(now, node.host(), work));
    }
  }

  /** Forgets the figures so far. */
  void startCounting() {
    moves = movedTasks = 0;
    handled = 0;
    backlogs.clear();
  }

  double backlogAtP99() {
    return backlogs.stream().sorted().toList().get(backlogs.size() * 99 / 100);
  }

  long tasksOf(String operator, Member node) {
    return plan.tasks(operator).stream()
        .filter(task -> seating.nodeOfTask().get(task.id()).equals(node))
        .count();
  }

  @Override
  public @Nullable Member heir(Plan.Task task) {
    return team.stream().filter(it -> it.address().equals(seats.heir(task))).findAny().orElse(null);
  }

  @Override
  public boolean isWarm(Plan.Task task) {
    return now >= warmAt[task.id()];
  }

  @Override
  public void want(Plan.Task task) {
    warmAt[task.id()] = Math.min(warmAt[task.id()], now + FETCH_MILLIS);
  }
}
