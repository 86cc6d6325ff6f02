package dev.reprise.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.capture.log.ChannelWatermarks;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.output.ReadingPositions;
import dev.reprise.engine.output.Stamps;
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
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/**
 * Runs the real ends of two shuffles on simulated nodes. A seed decides every order in which
 * producers, links, timers and consumers take their steps. A task sleeps until it is woken, so a
 * lost wake-up shows as a deadlock.
 */
class ShuffleSimulationTest {
  private static final int EPOCHS = 4;
  private static final int LARGE_BYTES = 128 << 10;

  @Test
  void allArrivesInOrderInItsEpochAndAheadOfItsWatermark() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 150); seed++) {
      var random = new Random(seed);
      try {
        new Cluster(random, 1 + random.nextInt(3), 1 + random.nextInt(6), true).run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  @Test
  void theMessagesAndStepsOfEachTaskDoNotGrowWithTheParallelism() {
    Cluster narrow = new Cluster(new Random(1), 4, 16, false).run();
    Cluster wide = new Cluster(new Random(1), 4, 128, false).run();

    assertThat(wide.messages / 128).isLessThan(narrow.messages / 16 * 3 / 2);
    assertThat(wide.steps / 128).isLessThan(narrow.steps / 16 * 3 / 2);
  }

  private static final class Cluster {
    final Random random;
    final boolean rough;
    final List<BooleanSupplier> actors = new ArrayList<>();
    final List<Producer> producers = new ArrayList<>();
    final List<Reader> readers = new ArrayList<>();
    final Queue<Runnable> timers = new ArrayDeque<>();
    long messages;

    /** Those of consumers, after the first epoch. */
    long steps;

    /** A {@code rough} one has large batches, idleness and very uneven speeds. */
    Cluster(Random random, int nodeCount, int width, boolean rough) {
      this.random = random;
      this.rough = rough;
      var ports = List.of(new Plan.Port(false, "join"));
      var plan =
          new Plan(
              1024,
              List.of(
                  operator("a", Plan.Kind.SOURCE, width, ports),
                  operator("b", Plan.Kind.SOURCE, width, ports),
                  operator("join", Plan.Kind.JOIN, width, List.of())));
      int[] place = new int[3 * width];
      Arrays.setAll(place, task -> rough ? random.nextInt(nodeCount) : task % nodeCount);
      var nodes = new NodeShuffles[nodeCount];
      for (int i = 0; i < nodeCount; i++) {
        int node = i;
        var wires = new Wire[nodeCount];
        Arrays.setAll(wires, to -> new Wire(nodes, to));
        nodes[node] =
            new NodeShuffles(
                plan,
                task -> place[task] == node,
                task -> wires[place[task]],
                Gate.PACED_CREDIT.level(),
                Caution.NONE,
                () -> 0,
                (_, action) -> timers.add(action));
      }
      actors.add(() -> runNext(timers));
      for (Plan.Task task : plan.tasks()) {
        if (task.operator().kind() == Plan.Kind.SOURCE) {
          producers.add(new Producer(nodes[place[task.id()]], task));
        } else {
          readers.add(new Reader(nodes[place[task.id()]], task));
        }
      }
    }

    static Plan.Operator operator(String name, Plan.Kind kind, int width, List<Plan.Port> ports) {
      return new Plan.Operator(name, kind, width, "", null, null, ports, List.of());
    }

    static boolean runNext(Queue<Runnable> queue) {
      Runnable next = queue.poll();
      if (next != null) {
        next.run();
      }
      return next != null;
    }

    Cluster run() {
      int[] slowness = new int[actors.size()];
      Arrays.setAll(slowness, _ -> rough && random.nextInt(4) == 0 ? 50 : 1);
      do {
        for (int i = 0; i < 20 * actors.size(); i++) {
          int actor = random.nextInt(actors.size());
          var _ = random.nextInt(slowness[actor]) == 0 && actors.get(actor).getAsBoolean();
        }
      } while (actors.stream().anyMatch(BooleanSupplier::getAsBoolean) || goOn());

      long highest = producers.stream().mapToLong(it -> it.watermark).max().orElseThrow();
      for (Reader reader : readers) {
        assertThat(reader.epoch).as("epochs aligned").isEqualTo(EPOCHS);
        assertThat(reader.inbox.watermark()).isEqualTo(EndOfInput.after(highest));
        assertThat(reader.taken).isEqualTo(reader.sent);
      }
      return this;
    }

    /** When all is still before the last barrier, every watermark must have come without it. */
    boolean goOn() {
      if (!producers.stream().allMatch(it -> it.resting)) {
        return false;
      }
      long lowest = producers.stream().mapToLong(it -> it.watermark).min().orElseThrow();
      readers.forEach(it -> assertThat(it.inbox.watermark()).isEqualTo(lowest));
      producers.forEach(Producer::end);
      return true;
    }

    final class Wire implements Peer {
      final Queue<Runnable> queue = new ArrayDeque<>();
      final NodeShuffles[] nodes;
      final int to;

      Wire(NodeShuffles[] nodes, int to) {
        this.nodes = nodes;
        this.to = to;
        actors.add(this::carry);
      }

      boolean carry() {
        int count = Math.min(queue.size(), rough ? 1 + random.nextInt(8) : Integer.MAX_VALUE);
        for (int i = 0; i < count; i++) {
          queue.remove().run();
        }
        messages += count;
        return count > 0;
      }

      @Override
      public void deliver(int task, int channel, Batch batch) {
        queue.add(() -> nodes[to].deliver(task, channel, batch));
      }

      @Override
      public void announce(int shuffle, int producer, long watermark, Barrier barrier) {
        queue.add(() -> nodes[to].announce(shuffle, producer, watermark, barrier));
      }

      @Override
      public void grant(int shuffle, int consumer, int bytes, long watermark) {
        queue.add(() -> nodes[to].grant(shuffle, consumer, bytes, watermark));
      }
    }

    /** It ends its epochs when it likes, so it may be several ahead of another. */
    final class Producer {
      final Outlet outlet;
      final int channel;
      long watermark = 1;
      int epoch;
      int turns;
      boolean woken = true;
      boolean sentLarge;
      boolean resting;

      Producer(NodeShuffles node, Plan.Task task) {
        outlet = node.outlets(task, 0, () -> woken = true).getFirst();
        channel = task.id();
        actors.add(this::step);
      }

      boolean step() {
        if (!woken || resting || epoch == EPOCHS) {
          return false;
        } else if (outlet.isBlocked() || (sentLarge && outlet.isOverdrawn())) {
          woken = false;
          return true;
        }
        sentLarge = false;
        // An idle producer that still owes results may send them at any time.
        long idleness = rough && random.nextBoolean() ? Idleness.upTo(watermark) : Idleness.AWAKE;
        if (++turns == 30 * EPOCHS) {
          outlet.say(watermark, watermark, Idleness.AWAKE, null);
          resting = true;
        } else if (turns % 30 == 0) {
          int reader = random.nextInt(readers.size());
          outlet.sendAtOnce(reader, batchFor(reader));
          outlet.say(watermark, watermark, idleness, new Barrier(epoch++, Set.of()));
        } else if (random.nextBoolean()) {
          int reader = rough && random.nextBoolean() ? 0 : random.nextInt(readers.size());
          sentLarge = rough && random.nextInt(3) == 0;
          outlet.send(reader, batchFor(reader));
        } else {
          watermark += idleness == Idleness.AWAKE ? random.nextInt(10) : 0;
          outlet.say(watermark, watermark, idleness, null);
        }
        return true;
      }

      Batch batchFor(int reader) {
        var records = ByteBuffer.allocate(sentLarge ? LARGE_BYTES : 16);
        records.putInt(epoch).putInt(readers.get(reader).sent[channel]++).putLong(watermark + 1);
        readers.get(reader).inFlight += records.capacity();
        var positions = new ReadingPositions.Writer();
        positions.add(records.getLong(0));
        return Batch.copyOf(Bytes.of(records.array()), Stamps.NONE, positions.take(), watermark);
      }

      void end() {
        resting = false;
        outlet.say(Long.MAX_VALUE, watermark, Idleness.AWAKE, new Barrier(epoch++, Set.of()));
      }
    }

    final class Reader {
      final Inbox inbox;
      final int[] sent = new int[producers.size()];
      final int[] taken = new int[producers.size()];

      /** The highest that the log would have of each channel. */
      final long[] logged = new long[producers.size()];

      long inFlight;
      int epoch;
      boolean woken;

      Reader(NodeShuffles node, Plan.Task task) {
        inbox = node.inbox(task, 0, 0, () -> woken = true);
        actors.add(this::step);
      }

      boolean step() {
        // Two windows, and for each producer a batch that overdrew them and one that waits.
        assertThat(inFlight).isLessThan((3 << 20) + 2L * producers.size() * LARGE_BYTES);
        if (!woken) {
          return false;
        }
        woken = false;
        long before = inbox.watermark();
        Inbox.Arrival next = inbox.poll();
        if (next == null) {
          return true;
        }
        woken = true;
        steps += epoch > 0 ? 1 : 0;
        if (next.batch().length() > 0) {
          var records = ByteBuffer.wrap(next.batch().array());
          assertThat(records.getInt()).as("epoch").isEqualTo(epoch);
          assertThat(records.getInt()).as("order").isEqualTo(taken[next.channel()]++);
          assertThat(records.getLong()).as("time").isGreaterThan(before);
          assertThat(next.batch().positions().toArray()).containsExactly(records.getLong(0));
          inFlight -= next.batch().length();
        }
        for (var all = new ChannelWatermarks(next.earlier(), logged.length); all.next(); ) {
          log(all.channel(), all.watermark());
        }
        log(next.channel(), next.batch().watermark());
        assertThat(Arrays.stream(logged).min()).hasValue(EndOfInput.plain(inbox.watermark()));
        if (next.batch().barrier() != null && inbox.allAligned()) {
          assertThat(next.batch().barrier().epoch()).isEqualTo(epoch++);
          inbox.beginEpoch();
        }
        return true;
      }

      void log(int channel, long said) {
        logged[channel] = Idleness.is(said) ? logged[channel] : Math.max(logged[channel], said);
      }
    }
  }
}
