package dev.reprise.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.Plan;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * One node has two of 128 keyed tasks, which have a backlog and no credit yet. They send each
 * record to any of 128 consumers, over a link that ticks as it does among 64 nodes.
 */
class WideStartTest {
  private static final int WIDTH = 128;
  private static final int PRODUCERS = 2;
  private static final int RECORD_BYTES = 40;
  private static final int RECORDS_A_MILLISECOND = 100;
  private static final int TICK_MILLIS = 128;
  private static final int FLUSH_MILLIS = 200;

  private final NodeShuffles[] nodes = new NodeShuffles[2];
  private final List<Queue<Callable<?>>> links = List.of(new ArrayDeque<>(), new ArrayDeque<>());
  private final List<Producer> producers = new ArrayList<>();
  private final List<Inbox> inboxes = new ArrayList<>();
  private final Random keys = new Random(1);
  private final int[] queued = new int[WIDTH];
  private long millis;
  private long done;

  /** Gathers records by their route, as a task's outbox does. */
  private final class Producer {
    final Outlet outlet;
    final int[] gathered = new int[WIDTH];
    int flushed = WIDTH;
    long flushedAt;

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
        int consumer = keys.nextInt(WIDTH);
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

  private void connect(Caution caution) {
    var plan =
        new Plan(
            1024,
            List.of(
                operator("in", Plan.Kind.SOURCE, new Plan.Port(false, "first")),
                operator("first", Plan.Kind.PROCESS, new Plan.Port(false, "last")),
                operator("last", Plan.Kind.PROCESS)));
    IntPredicate produces = task -> task >= WIDTH && task < WIDTH + PRODUCERS;
    for (int i = 0; i < 2; i++) {
      Peer other = ticking(1 - i);
      nodes[i] =
          new NodeShuffles(
              plan,
              i == 0 ? produces : produces.negate(),
              _ -> other,
              Gate.PACED_CREDIT.level(),
              caution,
              () -> millis,
              (_, _) -> {});
    }
    for (Plan.Task task : plan.tasks("first").subList(0, PRODUCERS)) {
      producers.add(new Producer(nodes[0].outlets(task, 0, () -> {}).getFirst()));
    }
    plan.tasks("last").forEach(task -> inboxes.add(nodes[1].inbox(task, 0, 0, () -> {})));
  }

  private static Plan.Operator operator(String name, Plan.Kind kind, Plan.Port... ports) {
    return new Plan.Operator(name, kind, WIDTH, "", null, null, List.of(ports), List.of());
  }

  private Peer ticking(int to) {
    return (Peer)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Peer.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "equals" -> arguments[0] instanceof Proxy;
                  case "hashCode" -> 0;
                  default -> {
                    links.get(to).add(() -> method.invoke(nodes[to], arguments));
                    yield null;
                  }
                });
  }

  /** Returns how many records the working consumers took. */
  private long run(long forMillis, IntPredicate works) throws Exception {
    long before = done;
    for (long end = millis + forMillis; millis < end; millis++) {
      producers.forEach(Producer::run);
      if (millis % (TICK_MILLIS / 2) == 0) {
        Queue<Callable<?>> link = links.get((int) (millis / (TICK_MILLIS / 2) % 2));
        while (!link.isEmpty()) {
          link.remove().call();
        }
        IntStream.range(0, WIDTH).filter(works).forEach(this::takeAll);
      }
    }
    return done - before;
  }

  private void takeAll(int consumer) {
    for (Inbox.Arrival next; (next = inboxes.get(consumer).poll()) != null; ) {
      int records = next.batch().length() / RECORD_BYTES;
      queued[consumer] -= records;
      done += records;
    }
  }

  @Test
  void theyReachTheirSpeedWithinThreeSeconds() throws Exception {
    connect(Caution.NONE);
    run(3_000, _ -> true);

    assertThat(run(1_024, _ -> true)).isGreaterThan(900L * PRODUCERS * RECORDS_A_MILLISECOND);
    assertThat(nodes[0].patienceNanos()).isGreaterThanOrEqualTo(TICK_MILLIS * 1_000_000L);
  }

  @Test
  void consumersThatAreAllSlowHaveOneRecordEachOnAverage() throws Exception {
    connect(Caution.NONE);
    run(5_000, _ -> false);

    assertThat(IntStream.of(queued).sum()).isBetween(WIDTH, WIDTH + 2 * PRODUCERS);
  }

  @Test
  void aConsumerThatHasProvedSlowIsLentNothing() throws Exception {
    connect(Caution.NONE);
    for (int round = 0; round < 10; round++) {
      run(3_000, it -> it != 0);
      queued[0] -= inboxes.getFirst().poll().batch().length() / RECORD_BYTES;
    }

    assertThat(queued[0]).isLessThanOrEqualTo(1 + PRODUCERS);
  }

  @Test
  void afterSwampingNothingIsLent() throws Exception {
    connect(Caution.AFTER_SWAMPING);
    run(30_000, it -> it != 0);

    assertThat(queued[0]).isEqualTo(1 + PRODUCERS);
  }
}
