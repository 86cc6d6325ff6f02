package dev.reprise.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One node has two of 128 keyed tasks, which have a backlog and no credit yet. They feed 128
 * consumers on 64 other nodes, over links that tick as they do among so many.
 */
class WideStartTest {
  private static final int LEVEL = Gate.HURRIED_LINKS.level();
  private static final int NODES = 64;
  private static final int WIDTH = 128;
  private static final int PRODUCERS = 2;
  private static final int RECORD_BYTES = 40;
  private static final int RECORDS_A_MILLISECOND = 100;
  private static final int TICK_MILLIS = 128;
  private static final int FLUSH_MILLIS = 200;
  private static final int HURRY_MILLIS = 64;

  /** How long a hurried packet takes, on machines that are busy. */
  private static final int PACKET_MILLIS = 8;

  /** A task's input comes in batches, and the busy key of one is not that of the next. */
  private static final int RECORDS_A_HOT_KEY = 400;

  private final List<Wire> wires = new ArrayList<>();
  private final List<Producer> producers = new ArrayList<>();
  private final List<Inbox> inboxes = new ArrayList<>();
  private final Random random = new Random(1);
  private final int[] queued = new int[WIDTH];
  private NodeShuffles sender;
  private double hotShare;
  private long millis;
  private long done;
  private long hurries;

  /** Gathers records by their route, as a task's outbox does. */
  private final class Producer {
    final Outlet outlet;
    final int[] gathered = new int[WIDTH];
    int flushed = WIDTH;
    long flushedAt;
    long records;
    int hot;

    Producer(Outlet outlet) {
      this.outlet = outlet;
    }

    void run() {
      if (flushed == WIDTH && millis - flushedAt >= FLUSH_MILLIS) {
        flushed = 0;
      }
      while (flushed < WIDTH && !outlet.isBlocked()) {
        send(flushed++);
        flushedAt = millis;
      }
      for (int i = 0; i < RECORDS_A_MILLISECOND && !outlet.isBlocked(); i++) {
        hot = records++ % RECORDS_A_HOT_KEY == 0 ? random.nextInt(WIDTH) : hot;
        int consumer = random.nextDouble() < hotShare ? hot : random.nextInt(WIDTH);
        queued[consumer]++;
        if (++gathered[consumer] * RECORD_BYTES > outlet.batchBytes(consumer)) {
          send(consumer);
        }
      }
    }

    private void send(int consumer) {
      if (gathered[consumer] > 0) {
        outlet.send(consumer, new Batch(new byte[gathered[consumer] * RECORD_BYTES], 0, null));
        gathered[consumer] = 0;
      }
    }
  }

  /** One way of a link. */
  private final class Wire implements Peer {
    final Queue<Runnable> calls = new ArrayDeque<>();
    final int phase = random.nextInt(TICK_MILLIS);
    NodeShuffles to;
    Wire back;
    long hurriedUntil;

    Wire() {
      wires.add(this);
    }

    void carry() {
      if (millis < hurriedUntil ? millis % PACKET_MILLIS == 0 : millis % TICK_MILLIS == phase) {
        for (int left = calls.size(); left > 0; left--) {
          calls.remove().run();
        }
      }
    }

    @Override
    public void deliver(int task, int channel, Batch batch) {
      calls.add(() -> to.deliver(task, channel, batch));
    }

    @Override
    public void announce(int shuffle, int producer, long watermark, @Nullable Barrier barrier) {}

    @Override
    public void grant(int shuffle, int consumer, int bytes, long watermark) {
      calls.add(() -> to.grant(shuffle, consumer, bytes, watermark));
    }

    @Override
    public void hurry() {
      hurries++;
      hurriedUntil = millis + HURRY_MILLIS;
      calls.add(() -> back.hurriedUntil = millis + HURRY_MILLIS);
    }
  }

  private void connect(int level, Caution caution) {
    var plan =
        new Plan(
            1024,
            List.of(
                operator("in", Plan.Kind.SOURCE, new Plan.Port(false, "first")),
                operator("first", Plan.Kind.PROCESS, new Plan.Port(false, "last")),
                operator("last", Plan.Kind.PROCESS)));
    IntPredicate produces = task -> task >= WIDTH && task < WIDTH + PRODUCERS;
    List<Wire> out = IntStream.range(0, NODES).mapToObj(_ -> new Wire()).toList();
    sender =
        new NodeShuffles(
            plan, produces, it -> out.get(it % NODES), level, caution, () -> millis, (_, _) -> {});
    for (Wire wire : out) {
      wire.back = new Wire();
      wire.back.to = sender;
      IntPredicate here = task -> !produces.test(task) && out.get(task % NODES).equals(wire);
      wire.to =
          new NodeShuffles(plan, here, _ -> wire.back, level, caution, () -> millis, (_, _) -> {});
    }
    for (Plan.Task task : plan.tasks("first").subList(0, PRODUCERS)) {
      producers.add(new Producer(sender.outlets(task, 0, () -> {}).getFirst()));
    }
    for (Plan.Task task : plan.tasks("last")) {
      inboxes.add(out.get(task.id() % NODES).to.inbox(task, 0, 0, () -> {}));
    }
  }

  private static Plan.Operator operator(String name, Plan.Kind kind, Plan.Port... ports) {
    return new Plan.Operator(name, kind, WIDTH, "", null, null, List.of(ports), List.of());
  }

  /** Returns how many records the working consumers took. */
  private long run(long forMillis, IntPredicate works) {
    long before = done;
    for (long end = millis + forMillis; millis < end; millis++) {
      producers.forEach(Producer::run);
      wires.forEach(Wire::carry);
      IntStream.range(0, WIDTH).filter(works).forEach(it -> take(it, Integer.MAX_VALUE));
    }
    return done - before;
  }

  private void take(int consumer, int batches) {
    Inbox.Arrival next;
    for (int i = 0; i < batches && (next = inboxes.get(consumer).poll()) != null; i++) {
      int records = next.batch().length() / RECORD_BYTES;
      queued[consumer] -= records;
      done += records;
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.15, 0.3})
  void theyReachTheirSpeedWithinThreeSecondsAndThenHurryNoMore(double share) {
    hotShare = share;
    connect(LEVEL, Caution.NONE);
    run(3_000, _ -> true);
    assertThat(run(1_000, _ -> true)).isGreaterThan(900L * PRODUCERS * RECORDS_A_MILLISECOND);

    hurries = 0;
    run(2_000, _ -> true);
    assertThat(hurries).isLessThan(10);
    assertThat(sender.patienceNanos()).isGreaterThanOrEqualTo(TICK_MILLIS * 1_000_000L);
  }

  @Test
  void aConsumerThatPausesForASecondStopsNobody() {
    connect(LEVEL, Caution.NONE);
    run(12_000, _ -> true);

    assertThat(run(1_200, it -> it != 0)).isGreaterThan(1_100L * PRODUCERS * RECORDS_A_MILLISECOND);
  }

  @Test
  void amongNodesOfAnEarlierReleaseNoLinkIsHurriedAndTicksStayShort() {
    connect(LEVEL - 1, Caution.NONE);
    run(1_000, _ -> true);

    assertThat(hurries).isZero();
    assertThat(sender.patienceNanos()).isLessThan(64_000_000L);
  }

  @Test
  void consumersThatAreAllSlowHaveOneRecordEachOnAverage() {
    connect(LEVEL, Caution.NONE);
    run(5_000, _ -> false);

    assertThat(IntStream.of(queued).sum()).isBetween(WIDTH, WIDTH + 2 * PRODUCERS);
  }

  @Test
  void aConsumerThatHasProvedSlowIsLentNothing() {
    connect(LEVEL, Caution.NONE);
    for (int round = 0; round < 12; round++) {
      run(3_000, it -> it != 0);
      take(0, 1);
    }
    run(3_000, it -> it != 0);

    assertThat(queued[0]).isLessThanOrEqualTo(1 + PRODUCERS);
  }

  @Test
  void aConsumerWithALongQueueIsNotHurried() {
    connect(LEVEL, Caution.NONE);
    run(4_000, _ -> true);
    for (int round = 0; round < 60; round++) {
      run(200, it -> it != 0);
      take(0, 1);
    }

    assertThat(wires.getFirst().hurriedUntil).isLessThan(millis - 6_000);
  }

  @Test
  void afterSwampingNothingIsLent() {
    connect(LEVEL, Caution.AFTER_SWAMPING);
    run(10_000, it -> it != 0);

    assertThat(queued[0]).isEqualTo(1 + PRODUCERS);
  }
}
