package dev.reprise.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.Plan;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/**
 * Moves the producers and consumers of two shuffles among simulated nodes, at every barrier. A seed
 * decides the order of all steps. A task sleeps until it is woken, so lost credit shows as a
 * deadlock.
 */
class MovingShuffleTest {
  private static final int NODES = 3;
  private static final int EPOCHS = 8;

  @Test
  void allArrivesInOrderInItsEpochAndAheadOfItsWatermark() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 200); seed++) {
      try {
        new Cluster(new Random(seed)).run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  @Test
  void aProducerGoesOnForSecondsWhileItsConsumerIsAwayButNotForEver() {
    long[] nanos = {0};
    Plan plan = plan(1);
    var node =
        new NodeShuffles(
            plan, _ -> true, null, 7, Caution.NONE, () -> nanos[0] / 1_000_000, (_, _) -> {});
    Inbox inbox = node.inbox(plan.tasks().getLast(), 0, 0, () -> {});
    Outlet outlet = node.outlets(plan.tasks().getFirst(), 0, () -> {}).getFirst();
    for (int millis = 0; millis < 2_000; millis++) {
      nanos[0] += 1_000_000;
      outlet.send(0, new Batch(new byte[1_000], 1, null));
      while (inbox.poll() != null) {}
    }
    var _ = node.place(1, task -> task < 2, _ -> Peer.NOWHERE);
    Barrier barrier = new Barrier(0, Set.of()).moving(List.of(0, 0, 1));
    outlet.say(1, 1, Idleness.AWAKE, barrier);
    node.outlets(plan.tasks().get(1), 0, () -> {}).getFirst().say(1, 1, Idleness.AWAKE, barrier);

    int millis = 0;
    for (; !outlet.isBlocked() && millis < 60_000; millis++) {
      nanos[0] += 1_000_000;
      outlet.send(0, new Batch(new byte[1_000], 1, null));
    }
    assertThat(millis).isBetween(2_000, 4_000);
  }

  @Test
  void soDoesOneThatMovesWithItToANodeThatHadNone() {
    long[] nanos = {0};
    DriverClock clock = () -> nanos[0] / 1_000_000;
    Plan plan = plan(1);
    var old = new NodeShuffles(plan, _ -> true, null, 8, Caution.NONE, clock, (_, _) -> {});
    Inbox inbox = old.inbox(plan.tasks().getLast(), 0, 0, () -> {});
    Outlet leaving = old.outlets(plan.tasks().getFirst(), 0, () -> {}).getFirst();
    for (int millis = 0; millis < 2_000; millis++) {
      nanos[0] += 1_000_000;
      leaving.send(0, new Batch(new byte[1_000], 1, null));
      while (inbox.poll() != null) {}
    }
    var guest =
        new NodeShuffles(plan, _ -> false, _ -> Peer.NOWHERE, 8, Caution.NONE, clock, (_, _) -> {});
    var _ = old.place(1, task -> task == 1, _ -> Peer.NOWHERE);
    var _ = guest.place(1, task -> task == 0, _ -> Peer.NOWHERE);
    leaving.say(1, 1, Idleness.AWAKE, new Barrier(0, Set.of()).moving(List.of(1, 0, 2)));
    Outlet outlet = guest.outlets(plan.tasks().getFirst(), 1, () -> {}).getFirst();
    outlet.takeOver(leaving.leave());

    int millis = 0;
    for (; !outlet.isBlocked() && millis < 60_000; millis++) {
      nanos[0] += 1_000_000;
      outlet.send(0, new Batch(new byte[1_000], 1, null));
    }
    assertThat(millis).isBetween(2_000, 4_000);
  }

  @Test
  void aPauseThatANodeMissedTheEndOfLastsOnlyUntilTheNextBarrier() {
    Plan plan = plan(1);
    var node = new NodeShuffles(plan, _ -> true, null, 7, Caution.NONE, () -> 0, (_, _) -> {});
    Inbox inbox = node.inbox(plan.tasks().getLast(), 0, 0, () -> {});
    Outlet outlet = node.outlets(plan.tasks().getFirst(), 0, () -> {}).getFirst();
    var _ = node.place(1, _ -> true, null);
    node.grant(0, 0, 0, Peer.PAUSE);
    assertThat(outlet.paused()).isTrue();

    inbox.beginEpoch();
    assertThat(outlet.paused()).isFalse();
  }

  /** Its next records go to the new node, but must not be made late on the old one meanwhile. */
  @Test
  void aProducerThatWakesBehindItsBarrierHoldsTheWatermarkOfAConsumerThatIsLeaving() {
    Plan plan = plan(1);
    var nodes = new NodeShuffles[2];
    nodes[1] =
        new NodeShuffles(
            plan, it -> it == 2, _ -> Peer.NOWHERE, 7, Caution.NONE, () -> 0, (_, _) -> {});
    nodes[0] =
        new NodeShuffles(plan, it -> it < 2, _ -> nodes[1], 7, Caution.NONE, () -> 0, (_, _) -> {});
    Inbox leaving = nodes[1].inbox(plan.tasks().getLast(), 0, 0, () -> {});
    Outlet quiet = nodes[0].outlets(plan.tasks().get(0), 0, () -> {}).getFirst();
    Outlet busy = nodes[0].outlets(plan.tasks().get(1), 0, () -> {}).getFirst();
    busy.say(5, 5, Idleness.AWAKE, null);
    quiet.say(5, 5, Idleness.AWAKE, null);
    var _ = nodes[0].place(1, it -> it < 2, _ -> Peer.NOWHERE);
    var _ = nodes[1].place(1, _ -> false, _ -> Peer.NOWHERE);
    Barrier barrier = new Barrier(0, Set.of()).moving(List.of(0, 0, 2));

    quiet.say(5, 5, Batch.IDLE, barrier);
    quiet.sayAwake();
    busy.say(100, 100, Idleness.AWAKE, barrier);
    while (leaving.poll() != null) {}

    assertThat(leaving.allAligned()).isTrue();
    assertThat(leaving.watermark()).isEqualTo(5);
  }

  private static Plan plan(int width) {
    var ports = List.of(new Plan.Port(false, "join"));
    return new Plan(
        1024,
        List.of(
            new Plan.Operator("a", Plan.Kind.SOURCE, width, "", null, null, ports, List.of()),
            new Plan.Operator("b", Plan.Kind.SOURCE, width, "", null, null, ports, List.of()),
            new Plan.Operator(
                "join", Plan.Kind.JOIN, width, "", null, null, List.of(), List.of())));
  }

  private static final class Cluster {
    final Random random;
    final Plan plan;
    final List<BooleanSupplier> actors = new ArrayList<>();
    final List<Producer> producers = new ArrayList<>();
    final List<Reader> readers = new ArrayList<>();
    final Queue<Runnable> timers = new ArrayDeque<>();
    final Node[] nodes = new Node[NODES];

    /** By epoch, the node of each task. */
    final List<List<Integer>> places = new ArrayList<>();

    /** The first epoch that has not committed, whose barrier has been sent. */
    int ending;

    Cluster(Random random) {
      this.random = random;
      plan = plan(1 + random.nextInt(3));
      places.add(plan.tasks().stream().map(_ -> random.nextInt(NODES)).toList());
      while (places.size() <= EPOCHS) {
        int odds = 1 + random.nextInt(4);
        places.add(
            places.getLast().stream()
                .map(it -> random.nextInt(odds) == 0 ? random.nextInt(NODES) : it)
                .toList());
      }
      Arrays.setAll(nodes, Node::new);
      for (Plan.Task task : plan.tasks()) {
        if (task.operator().kind() == Plan.Kind.SOURCE) {
          producers.add(new Producer(task));
        } else {
          readers.add(new Reader(task));
        }
      }
      actors.add(() -> !timers.isEmpty() && run(timers.remove()));
      actors.add(this::commit);
    }

    static boolean run(Runnable action) {
      action.run();
      return true;
    }

    Node nodeOf(Plan.Task task, int epoch) {
      return nodes[places.get(epoch).get(task.id())];
    }

    void run() {
      int[] slowness = new int[actors.size()];
      Arrays.setAll(slowness, _ -> random.nextInt(4) == 0 ? 50 : 1);
      do {
        for (int i = 0; i < 20 * actors.size(); i++) {
          int actor = random.nextInt(actors.size());
          var _ = random.nextInt(slowness[actor]) == 0 && actors.get(actor).getAsBoolean();
        }
      } while (actors.stream().anyMatch(BooleanSupplier::getAsBoolean));

      assertThat(ending).as("epochs committed").isEqualTo(EPOCHS);
      readers.forEach(it -> assertThat(it.taken).isEqualTo(it.sent));
    }

    boolean commit() {
      if (ending == EPOCHS
          || producers.stream().anyMatch(it -> it.epoch == ending)
          || readers.stream().anyMatch(it -> it.epoch == ending)) {
        return false;
      }
      for (Node node : nodes) {
        if (node.hasTasksIn(ending + 1) && !node.learn(ending).isDone()) {
          return false;
        }
      }
      ending++;
      for (Node from : nodes) {
        for (int to = 0; to < NODES; to++) {
          if (!from.hasTasksIn(ending) || !nodes[to].hasTasksIn(ending)) {
            from.wires[to].queue.clear(); // That connection is given up.
          }
        }
      }
      return true;
    }

    final class Node {
      final int seat;
      final Wire[] wires = new Wire[NODES];
      final NodeShuffles shuffles;
      int learnt = -1;
      CompletableFuture<Void> aligned;

      Node(int seat) {
        this.seat = seat;
        Arrays.setAll(wires, Wire::new);
        List<Integer> first = places.getFirst();
        shuffles =
            new NodeShuffles(
                plan,
                task -> first.get(task) == seat,
                task -> wires[first.get(task)],
                Gate.MOVES.level(),
                Caution.NONE,
                () -> 0,
                (_, action) -> timers.add(action));
      }

      boolean hasTasksIn(int epoch) {
        return places.get(epoch).contains(seat);
      }

      CompletableFuture<Void> learn(int epoch) {
        if (epoch > learnt) {
          learnt = epoch;
          List<Integer> next = places.get(epoch + 1);
          aligned =
              shuffles.place(epoch + 1, task -> next.get(task) == seat, it -> wires[next.get(it)]);
          for (Reader reader : readers) {
            if (equals(nodeOf(reader.task, epoch + 1)) && !equals(nodeOf(reader.task, epoch))) {
              reader.nextInboxes.add(shuffles.inbox(reader.task, epoch + 1, 0, reader::wake));
            }
          }
        }
        return aligned;
      }
    }

    final class Wire implements Peer {
      final Queue<Runnable> queue = new ArrayDeque<>();
      final int to;

      Wire(int to) {
        this.to = to;
        actors.add(() -> !queue.isEmpty() && run(queue.remove()));
      }

      @Override
      public void deliver(int task, int channel, Batch batch) {
        queue.add(() -> nodes[to].shuffles.deliver(task, channel, batch));
      }

      @Override
      public void announce(int shuffle, int producer, long watermark, Barrier barrier) {
        queue.add(() -> {
          var _ = barrier == null ? null : nodes[to].learn((int) barrier.epoch());
          nodes[to].shuffles.announce(shuffle, producer, watermark, barrier);
        });
      }

      @Override
      public void grant(int shuffle, int consumer, int bytes, long watermark) {
        queue.add(() -> nodes[to].shuffles.grant(shuffle, consumer, bytes, watermark));
      }
    }

    final class Producer {
      final Plan.Task task;
      Outlet outlet;
      Outlet.Said handover;
      long watermark = 1;
      int epoch;
      int turns;
      boolean woken = true;

      Producer(Plan.Task task) {
        this.task = task;
        open();
        actors.add(this::step);
      }

      void open() {
        outlet = nodeOf(task, epoch).shuffles.outlets(task, epoch, () -> woken = true).getFirst();
      }

      boolean step() {
        if (!woken || epoch == EPOCHS || (epoch > ending && (handover != null || turns == 20))) {
          return false;
        } else if (handover != null) {
          open();
          outlet.takeOver(handover);
          handover = null;
        } else if (outlet.isBlocked()) {
          woken = false;
        } else {
          send();
        }
        return true;
      }

      void send() {
        // An idle producer that still owes results may send them at any time.
        long idleness = random.nextBoolean() ? Idleness.upTo(watermark) : Idleness.AWAKE;
        if (turns++ == 20) {
          var _ = nodeOf(task, epoch).learn(epoch);
          Barrier barrier = new Barrier(epoch, Set.of()).moving(places.get(epoch + 1));
          outlet.say(watermark, watermark, idleness, barrier);
          turns = 0;
          handover = nodeOf(task, epoch).equals(nodeOf(task, ++epoch)) ? null : outlet.leave();
        } else if (random.nextBoolean()) {
          int reader = random.nextInt(readers.size());
          var records = ByteBuffer.allocate(random.nextInt(3) == 0 ? 128 << 10 : 16);
          records
              .putInt(epoch)
              .putInt(readers.get(reader).sent[task.id()]++)
              .putLong(watermark + 1);
          outlet.send(reader, new Batch(records.array(), watermark, null));
        } else {
          watermark += idleness == Idleness.AWAKE ? random.nextInt(10) : 0;
          outlet.say(watermark, watermark, idleness, null);
        }
      }
    }

    final class Reader {
      final Plan.Task task;
      final int[] sent = new int[producers.size()];
      final int[] taken = new int[producers.size()];
      final Queue<Inbox> nextInboxes = new ArrayDeque<>();
      Inbox inbox;
      Inbox.Heard handover;
      int epoch;
      boolean woken;

      Reader(Plan.Task task) {
        this.task = task;
        inbox = nodeOf(task, 0).shuffles.inbox(task, 0, 0, this::wake);
        actors.add(this::step);
      }

      void wake() {
        woken = true;
      }

      boolean step() {
        if (!woken || (handover != null && epoch > ending)) {
          return false;
        }
        long before = inbox.watermark();
        if (handover != null) {
          inbox = nextInboxes.remove();
          inbox.takeOver(handover, epoch - 1);
          inbox.beginEpoch();
          handover = null;
          assertThat(inbox.watermark()).isEqualTo(before);
          return true;
        }
        Inbox.Arrival next = inbox.poll();
        woken = next != null;
        if (next != null && next.batch().length() > 0) {
          var records = ByteBuffer.wrap(next.batch().array());
          assertThat(records.getInt()).as("epoch").isEqualTo(epoch);
          assertThat(records.getInt()).as("order").isEqualTo(taken[next.channel()]++);
          assertThat(records.getLong()).as("time").isGreaterThan(before);
        }
        if (next != null && next.batch().barrier() != null && inbox.allAligned()) {
          assertThat(next.batch().barrier().epoch()).isEqualTo(epoch);
          if (nodeOf(task, epoch).equals(nodeOf(task, ++epoch))) {
            inbox.beginEpoch();
          } else {
            handover = inbox.leave();
          }
        }
        return true;
      }
    }
  }
}
