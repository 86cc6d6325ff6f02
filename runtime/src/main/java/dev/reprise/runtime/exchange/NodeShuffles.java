package dev.reprise.runtime.exchange;

import dev.reprise.host.Threads;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One node's ends of all the shuffles of an attempt. Records keep to the channel between two tasks,
 * but watermarks, barriers and credit go between a task and a node.
 */
public final class NodeShuffles implements Peer {
  /** Runs an action, which never blocks, after some nanoseconds. */
  interface Delays {
    void after(long nanos, Runnable action);
  }

  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(Threads.shared("reprise-watermarks"));

  private final Plan plan;
  private final DriverClock clock;
  private final Predicate<Peer> paced;
  private final List<SendingEnd> sending = new ArrayList<>();
  private final List<ReceivingEnd> receiving = new ArrayList<>();
  private final Map<String, List<Plan.Channel>> channels = new HashMap<>();

  /** By task id, the ends that feed it. */
  private final ReceivingEnd[] @Nullable [] feeding;

  /**
   * {@code remote} is asked only about the tasks that are not {@code here}.
   *
   * @param level the attempt's feature level
   */
  public NodeShuffles(
      Plan plan,
      IntPredicate here,
      IntFunction<Peer> remote,
      int level,
      Caution caution,
      DriverClock clock) {
    this(plan, here, remote, level, caution, clock, NodeShuffles::schedule);
  }

  NodeShuffles(
      Plan plan,
      IntPredicate here,
      IntFunction<Peer> remote,
      int level,
      Caution caution,
      DriverClock clock,
      Delays delays) {
    this.paced = node -> level >= Credit.PACED_LEVEL || node.equals(this);
    this.plan = plan;
    this.clock = clock;
    this.feeding = new ReceivingEnd[plan.tasks().size()][];
    IntFunction<Peer> nodeOf = task -> here.test(task) ? this : remote.apply(task);
    int queues = Shuffle.mostInARow(plan);
    for (Shuffle shuffle : Shuffle.of(plan)) {
      sending.add(new SendingEnd(shuffle, this, nodeOf, paced, queues, caution, clock));
      receiving.add(new ReceivingEnd(shuffle, nodeOf, clock, delays));
    }
  }

  private static void schedule(long nanos, Runnable action) {
    var _ = TIMER.schedule(action, nanos, TimeUnit.NANOSECONDS);
  }

  /**
   * Makes the inbox of a keyed task here. All must be made before any task starts.
   *
   * @param wake is called, on any thread, when something has arrived
   */
  public Inbox inbox(Plan.Task task, long watermark, Runnable wake) {
    String operator = task.operator().name();
    List<ReceivingEnd> ends =
        receiving.stream().filter(it -> it.shuffle.target().equals(operator)).toList();
    var inbox =
        new Inbox(
            channels.computeIfAbsent(operator, _ -> plan.channels(task)),
            new Senders(task.index(), ends, paced),
            watermark,
            clock);
    ends.forEach(it -> it.add(task.index(), inbox, wake));
    feeding[task.id()] = ends.toArray(ReceivingEnd[]::new);
    return inbox;
  }

  /**
   * Makes a task's outlets, in the order of its routes.
   *
   * @param wake is called, on any thread, when what it may be waiting for has come
   */
  public List<Outlet> outlets(Plan.Task task, Runnable wake) {
    return sending.stream()
        .filter(it -> it.shuffle.producers().getFirst().id() == task.id() - task.index())
        .map(it -> it.open(task.index(), wake))
        .toList();
  }

  @Override
  public void deliver(int task, int channel, Batch batch) {
    for (ReceivingEnd end :
        Objects.requireNonNull(feeding[task], "that task is not on this node")) {
      if (end.shuffle.hasChannel(channel)) {
        end.deliver(task - end.shuffle.consumers().getFirst().id(), channel, batch);
        return;
      }
    }
    throw new IllegalArgumentException("task " + task + " has no channel " + channel);
  }

  @Override
  public void announce(int shuffle, int producer, long watermark, @Nullable Barrier barrier) {
    receiving.get(shuffle).announce(producer, watermark, barrier);
  }

  @Override
  public void grant(int shuffle, int consumer, int bytes, long consumerWatermark) {
    sending.get(shuffle).grant(consumer, bytes, consumerWatermark);
  }
}
