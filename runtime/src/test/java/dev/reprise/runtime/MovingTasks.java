package dev.reprise.runtime;

import static java.util.stream.Collectors.toSet;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.host.Thrown;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.Peer;
import dev.reprise.runtime.exchange.SourceNote;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An attempt on a {@link MovingCluster}, which looks like one node's. It does the leader's part of
 * each move on a thread of its own, and takes an epoch for committed once all have reported it.
 */
public final class MovingTasks implements Deployment {
  /** One node's stay in the attempt. */
  private final class Stay implements Neighbours {
    final int seat = stays.size();
    final Worker worker;
    final List<Integer> placesAtFirst = places;
    final Map<Integer, SlowWire> wires = new ConcurrentHashMap<>();
    final RunningTasks tasks;
    boolean drained;

    Stay(Worker worker) {
      this.worker = worker;
      Set<Integer> own = tasksIn(seat, places);
      var share =
          new Assignment(
              whole.submission(),
              whole.plan(),
              whole.attempt(),
              whole.firstEpoch(),
              own.isEmpty() ? List.of() : whole.restore(),
              own,
              whole.capture(),
              whole.restoredPlan(),
              whole.restoredAttempt(),
              whole.carriesOn(),
              whole.pedigree(),
              whole.level(),
              whole.cautious(),
              whole.stoppedMillis());
      tasks =
          (RunningTasks)
              worker.deploy(share.lean(), code.get(), this, it -> lead(() -> hear(this, it)));
      stays.put(seat, this);
    }

    @Override
    public int seat() {
      return seat;
    }

    @Override
    public List<Integer> places() {
      return placesAtFirst;
    }

    @Override
    public Peer in(int other) {
      return wires.computeIfAbsent(
          other,
          _ ->
              new SlowWire(
                  () -> stays.get(other).peer(),
                  random.nextLong(),
                  it -> loses.test(it),
                  MovingTasks.this::fail));
    }

    Peer peer() {
      return tasks.closed() ? Peer.NOWHERE : tasks.peer();
    }

    @Override
    public void keepOnly(Set<Integer> seats) {
      for (int other : Set.copyOf(wires.keySet())) {
        SlowWire unneeded = seats.contains(other) ? null : wires.remove(other);
        if (unneeded != null) {
          unneeded.cut();
        }
      }
    }

    void close() {
      tasks.close();
      keepOnly(Set.of());
    }
  }

  /** What has been reported of an epoch whose barrier has gone. */
  private static final class Ending {
    final List<TaskSnapshot> snapshots = new ArrayList<>();
    final Set<Stay> checkpointed = new HashSet<>();
    final List<Report.Recorded> recorded = new ArrayList<>();
    final Set<Stay> opening = new HashSet<>();
    int nodes;
  }

  /** Gives the next epoch's places from this one's. Each of three seats is there to be named. */
  public volatile UnaryOperator<List<Integer>> choice = this::atRandom;

  /** Runs on the leader's thread once an epoch has committed, before moved tasks are told. */
  public volatile Runnable beforeTakeOver = () -> {};

  /** Says which notes the wires drop. If it throws, that wire is cut, and the attempt fails. */
  volatile Predicate<SourceNote> loses = _ -> false;

  private final Assignment whole;
  private final Supplier<Supplier<PipelineDefinition>> code;
  private final Random random;
  private final Consumer<Report> reports;
  private final Map<Integer, Stay> stays = new ConcurrentHashMap<>();
  private final Map<Long, Ending> endings = new HashMap<>();
  private final ExecutorService leader =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());
  private final Queue<Runnable> undone = new ConcurrentLinkedQueue<>();
  private List<Integer> before;
  private List<Integer> places;
  private boolean saidDrained;
  private boolean ending;

  MovingTasks(
      List<Worker> workers,
      Assignment whole,
      Supplier<Supplier<PipelineDefinition>> code,
      Random random,
      Consumer<Report> reports) {
    this.whole = whole;
    this.code = code;
    this.random = random;
    this.reports = reports;
    before = places = whole.plan().tasks().stream().map(it -> it.id() % 2).toList();
    synchronized (this) {
      workers.forEach(Stay::new);
    }
  }

  private static Set<Integer> tasksIn(int seat, List<Integer> places) {
    return IntStream.range(0, places.size())
        .filter(it -> places.get(it) == seat)
        .boxed()
        .collect(toSet());
  }

  private List<Stay> present() {
    return stays.values().stream().filter(it -> !it.tasks.closed()).toList();
  }

  private void lead(Runnable step) {
    undone.add(step);
    leader.execute(() -> {
      try {
        step.run();
      } catch (RuntimeException | AssertionError e) {
        fail(e);
      }
      undone.remove(step);
    });
  }

  private void fail(Throwable thrown) {
    reports.accept(new Report.Failed(0, "a move", 0, Thrown.explain(thrown), null, null));
  }

  /** Moves a few tasks, or many, or all to one node, or drains one node. */
  private List<Integer> atRandom(List<Integer> now) {
    List<Integer> seats = present().stream().map(it -> it.seat).toList();
    Supplier<Integer> any = () -> seats.get(random.nextInt(seats.size()));
    int one = any.get();
    int kind = random.nextInt(6);
    return now.stream()
        .map(seat ->
            switch (kind) {
              case 0 -> one;
              case 1 -> seat == one ? seats.get((seats.indexOf(one) + 1) % seats.size()) : seat;
              case 2, 3 -> random.nextInt(4) == 0 ? any.get() : seat;
              default -> any.get();
            })
        .toList();
  }

  @Override
  public synchronized void inject(Barrier plain) {
    for (Stay stay : present()) {
      // It comes back at once in another seat. The first barrier finds the seats as they began.
      if (plain.epoch() > whole.firstEpoch()
          && !places.contains(stay.seat)
          && random.nextBoolean()) {
        stay.close();
        new Stay(stay.worker).tasks.start();
      }
    }
    before = places;
    places = choice.apply(places);
    Barrier barrier = places.equals(before) ? plain : plain.moving(places);
    List<Stay> told =
        present().stream()
            .filter(
                it -> before.contains(it.seat) || places.contains(it.seat) || random.nextBoolean())
            .toList();
    endings.computeIfAbsent(plain.epoch(), _ -> new Ending()).nodes = told.size();
    ending = true;
    for (Stay stay : told) {
      if (random.nextBoolean()) {
        stay.tasks.inject(barrier);
      } else { // Other nodes may bring it first.
        int lateMillis = random.nextInt(10);
        lead(() -> {
          LockSupport.parkNanos(lateMillis * 1_000_000L);
          stay.tasks.inject(barrier);
        });
      }
    }
  }

  private synchronized void hear(Stay from, Report report) {
    switch (report) {
      case Report.Checkpointed done -> checkpointed(from, done);
      case Report.Recorded recorded -> recorded(recorded);
      case Report.TookOver(long epoch) -> {
        if (!endings.get(epoch).opening.remove(from)) {
          throw new AssertionError("seat " + from.seat + " had nothing to take over");
        }
        reportIfOpen(epoch);
      }
      case Report.Drained _ -> {
        from.drained = true;
        reportIfDrained();
      }
      default -> reports.accept(report);
    }
  }

  private void checkpointed(Stay from, Report.Checkpointed done) {
    Ending epoch = endings.get(done.epoch());
    if (!epoch.checkpointed.add(from)
        || done.snapshots().size() != tasksIn(from.seat, before).size()) {
      throw new AssertionError("seat " + from.seat + " reported " + done);
    }
    epoch.snapshots.addAll(done.snapshots());
    from.drained &= places.equals(before);
    if (epoch.checkpointed.size() < epoch.nodes) {
      return;
    }
    List<String> order = whole.plan().operators().stream().map(Plan.Operator::name).toList();
    epoch.snapshots.sort(
        Comparator.comparingInt(TaskSnapshot::index)
            .thenComparingInt(it -> order.indexOf(it.operator())));
    beforeTakeOver.run();
    for (Stay stay : present()) {
      Set<Integer> coming = new HashSet<>(tasksIn(stay.seat, places));
      coming.removeAll(tasksIn(stay.seat, before));
      stay.tasks.forgetMovesBefore(done.epoch() + 1);
      if (!coming.isEmpty()) {
        epoch.opening.add(stay);
        stay.tasks.takeOver(
            done.epoch(), NeededSnapshots.of(coming, whole.plan(), epoch.snapshots));
      }
    }
    reportIfOpen(done.epoch());
  }

  private void reportIfOpen(long epoch) {
    if (endings.get(epoch).opening.isEmpty()) {
      ending = false;
      reports.accept(new Report.Checkpointed(epoch, List.copyOf(endings.get(epoch).snapshots)));
      reportIfDrained();
    }
  }

  private void recorded(Report.Recorded part) {
    Ending epoch = endings.get(part.epoch());
    epoch.recorded.add(part);
    if (epoch.recorded.size() == epoch.nodes) {
      Map<String, String> abandoned = new HashMap<>();
      epoch.recorded.forEach(it -> abandoned.putAll(it.abandoned()));
      reports.accept(
          new Report.Recorded(
              part.epoch(),
              epoch.recorded.stream().flatMap(it -> it.logs().stream()).toList(),
              epoch.recorded.stream().flatMap(it -> it.objects().stream()).toList(),
              abandoned));
    }
  }

  private void reportIfDrained() {
    if (!saidDrained && !ending && places.stream().allMatch(it -> stays.get(it).drained)) {
      saidDrained = true;
      reports.accept(new Report.Drained());
    }
  }

  /** The tasks that are at work, on all nodes. */
  Stream<TaskRunner> runners() {
    return present().stream()
        .flatMap(it -> it.tasks.runners().stream())
        .filter(TaskRunner::isPresent);
  }

  SlowWire wire(int from, int to) {
    return (SlowWire) stays.get(from).in(to);
  }

  RunningTasks node(int seat) {
    return stays.get(seat).tasks;
  }

  /** Whether nothing is on its way to any node. */
  boolean isStill() {
    return undone.isEmpty()
        && present().stream().flatMap(it -> it.wires.values().stream()).allMatch(SlowWire::isEmpty);
  }

  @Override
  public void start() {
    present().forEach(it -> it.tasks.start());
  }

  @Override
  public void committedBefore(long epoch) {
    present().forEach(it -> it.tasks.committedBefore(epoch));
  }

  @Override
  public void takeOver(long epoch, List<TaskSnapshot> snapshots) {
    throw new UnsupportedOperationException("it moves its tasks itself");
  }

  @Override
  public AttemptLogs logs() {
    return epochs -> stays.values().forEach(it -> it.tasks.logs().keepOnly(epochs));
  }

  @Override
  public List<OperatorGauge> gauges() {
    List<String> order = whole.plan().operators().stream().map(Plan.Operator::name).toList();
    return OperatorGauge.byOperator(
        present().stream()
            .flatMap(it -> it.tasks.gauges().stream())
            .sorted(Comparator.comparingInt(it -> order.indexOf(it.operator()))));
  }

  @Override
  public List<TaskWork> work() {
    return present().stream().flatMap(it -> it.tasks.work().stream()).toList();
  }

  @Override
  public void close() {
    present().forEach(Stay::close);
  }
}
