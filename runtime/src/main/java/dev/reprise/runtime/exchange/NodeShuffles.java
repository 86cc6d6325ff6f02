package dev.reprise.runtime.exchange;

import dev.reprise.host.Threads;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's ends of all the shuffles of an attempt. Records keep to the channel between two tasks,
 * but watermarks, barriers and credit go between a task and a node.
 *
 * <p>An epoch is known here by how many barriers came before it in the attempt.
 */
public final class NodeShuffles implements Peer {
  /** Runs an action, which never blocks, after some nanoseconds. */
  interface Delays {
    void after(long nanos, Runnable action);
  }

  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(Threads.shared("reprise-watermarks"));

  /** What may wait for a task that is moving, and for all that are moving to one node. */
  private static final long ROOM_OF_A_TASK = 16 << 20;

  private static final long ROOM_OF_A_NODE = 64 << 20;

  /** With fewer, credit would come back too late to grow. */
  private static final int WAITS_A_HORIZON = 7;

  private final Plan plan;
  private final long patienceNanos;
  private final DriverClock clock;
  private final Predicate<Peer> paced;
  private final List<SendingEnd> sending = new ArrayList<>();
  private final List<ReceivingEnd> receiving = new ArrayList<>();
  private final Map<String, List<Plan.Channel>> channels = new HashMap<>();

  /** By task id, the ends that feed it. */
  private final ReceivingEnd[][] feeding;

  private List<Peer> nodeOfTask;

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
    this.paced = node -> Gate.PACED_CREDIT.isOpenAt(level) || node.equals(this);
    this.plan = plan;
    this.clock = clock;
    this.nodeOfTask = nodes(here, remote);
    IntFunction<Peer> nodeOf = nodeOfTask::get;
    boolean hurries = Gate.HURRIED_LINKS.isOpenAt(level);
    int queues = Shuffle.mostInARow(plan);
    for (Shuffle shuffle : Shuffle.of(plan)) {
      sending.add(new SendingEnd(shuffle, this, nodeOf, paced, hurries, queues, caution, clock));
      receiving.add(new ReceivingEnd(shuffle, nodeOf, clock, delays));
    }
    long shortest = sending.stream().mapToLong(it -> it.horizonNanos).min().orElse(0);
    long horizon = Math.max(hurries ? shortest : 0, RecentWork.USUAL_HORIZON_NANOS);
    this.patienceNanos = horizon / WAITS_A_HORIZON;
    Map<String, List<SendingEnd>> lastEndsFrom = new HashMap<>();
    for (SendingEnd end : sending.reversed()) {
      List<SendingEnd> last = lastEndsFrom.getOrDefault(end.shuffle.target(), List.of(end));
      end.endsIn(last);
      lastEndsFrom.merge(
          end.shuffle.producers().getFirst().operator().name(),
          last,
          (some, more) -> Stream.concat(some.stream(), more.stream()).distinct().toList());
    }
    this.feeding =
        plan.tasks().stream()
            .map(task ->
                receiving.stream()
                    .filter(it -> it.shuffle.target().equals(task.operator().name()))
                    .toArray(ReceivingEnd[]::new))
            .toArray(ReceivingEnd[][]::new);
  }

  /** How long its batches and grants may wait on a link without starving a producer of credit. */
  public long patienceNanos() {
    return patienceNanos;
  }

  private List<Peer> nodes(IntPredicate here, IntFunction<Peer> remote) {
    return plan.tasks().stream()
        .map(task -> here.test(task.id()) ? this : remote.apply(task.id()))
        .toList();
  }

  /**
   * Says where tasks are from an epoch on. It must come before this node sends or hears the barrier
   * before that epoch, as must the {@link #inbox} of each task that comes here.
   *
   * @return what completes once that barrier has come from all who feed those tasks
   */
  public CompletableFuture<Void> place(long epoch, IntPredicate here, IntFunction<Peer> remote) {
    List<Peer> before = nodeOfTask;
    nodeOfTask = nodes(here, remote);
    Map<Peer, Integer> gains = new HashMap<>();
    Set<ReceivingEnd> awaited = new HashSet<>();
    for (int task = 0; task < feeding.length; task++) {
      if (feeding[task].length > 0 && !nodeOfTask.get(task).equals(before.get(task))) {
        gains.merge(nodeOfTask.get(task), 1, Integer::sum);
        awaited.addAll(here.test(task) ? List.of(feeding[task]) : List.of());
      }
    }
    ToLongFunction<Peer> room =
        node -> Math.min(ROOM_OF_A_TASK, ROOM_OF_A_NODE / gains.getOrDefault(node, 1));
    sending.forEach(it -> it.place(epoch, nodeOfTask::get, room));
    List<CompletableFuture<Void>> barriers = new ArrayList<>();
    for (ReceivingEnd end : receiving) {
      CompletableFuture<Void> aligned = end.place(epoch, nodeOfTask::get);
      if (awaited.contains(end)) {
        barriers.add(aligned);
      }
    }
    return CompletableFuture.allOf(barriers.toArray(CompletableFuture<?>[]::new));
  }

  private static void schedule(long nanos, Runnable action) {
    var _ = TIMER.schedule(action, nanos, TimeUnit.NANOSECONDS);
  }

  /**
   * Makes the inbox of a keyed task here, whose first epoch on this node is given. Those of the
   * attempt's first must all be made before any task starts.
   *
   * @param wake is called, on any thread, when something has arrived
   */
  public Inbox inbox(Plan.Task task, long epoch, long watermark, Runnable wake) {
    String operator = task.operator().name();
    List<ReceivingEnd> ends = List.of(feeding[task.id()]);
    var inbox =
        new Inbox(
            channels.computeIfAbsent(operator, _ -> plan.channels(task)),
            new Senders(task.index(), ends, paced),
            watermark,
            clock);
    ends.forEach(it -> it.add(task.index(), epoch, inbox, wake));
    return inbox;
  }

  /**
   * Makes a task's outlets, in the order of its routes, for its first epoch on this node.
   *
   * @param wake is called, on any thread, when what it may be waiting for has come
   */
  public List<Outlet> outlets(Plan.Task task, long epoch, Runnable wake) {
    return sending.stream()
        .filter(it -> it.shuffle.producers().getFirst().id() == task.id() - task.index())
        .map(it -> it.open(task.index(), epoch, wake))
        .toList();
  }

  @Override
  public void deliver(int task, int channel, Batch batch) {
    for (ReceivingEnd end : feeding[task]) {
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
