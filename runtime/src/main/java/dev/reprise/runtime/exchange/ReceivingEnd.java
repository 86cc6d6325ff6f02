package dev.reprise.runtime.exchange;

import dev.reprise.capture.log.ChannelWatermarks;
import dev.reprise.runtime.exchange.Inbox.Arrival;
import dev.reprise.runtime.exchange.Inbox.Carriage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Hears a shuffle's producers once for all of one node's consumers, and tells those only what can
 * matter to them:
 *
 * <ul>
 *   <li>at once, that a producer has started, fallen idle, woken or ended;
 *   <li>the <em>floor</em>, which is the lowest watermark of the producers that are awake, when it
 *       rises, but at most once in a period that grows with their number;
 *   <li>one barrier, when the last producer has sent it, with each producer's own watermark.
 * </ul>
 *
 * Whatever follows a producer's barrier is marked with the next epoch, for which inboxes hold it. A
 * consumer that moves here is told nothing of the epoch in which it does.
 */
final class ReceivingEnd {
  private static final long PERIOD_NANOS_A_PRODUCER = 500_000;
  private static final long LONGEST_PERIOD_NANOS = 250_000_000;

  private static final class LocalConsumer {
    final Inbox inbox;
    final Runnable wake;
    final long firstEpoch;

    /** The floor that it has yet to take. It gets no other meanwhile, so that none pile up. */
    @Nullable Arrival floor;

    LocalConsumer(long firstEpoch, Inbox inbox, Runnable wake) {
      this.firstEpoch = firstEpoch;
      this.inbox = inbox;
      this.wake = wake;
    }

    void add(Arrival arrival) {
      inbox.add(arrival);
      wake.run();
    }
  }

  /** What each producer has last said in one epoch, and how many have ended that. */
  private static final class OpenEpoch {
    final long[] said;
    int barriers;

    OpenEpoch(int producers) {
      said = new long[producers];
      Arrays.fill(said, Long.MIN_VALUE);
    }
  }

  /** The node of each producer, and the nodes that have any. */
  record Origins(List<Peer> ofProducer, List<Peer> nodes) {}

  final Shuffle shuffle;
  final ByEpoch<Origins> origins;

  private final DriverClock clock;
  private final NodeShuffles.Delays delays;
  private final long periodNanos;
  private final @Nullable LocalConsumer[] byIndex;
  private final List<LocalConsumer> consumers = new ArrayList<>();

  /** How many barriers each producer has sent. Its batches follow them, and so need no lock. */
  private final long[] epochOf;

  /** Guards the rest. */
  private final PollingLock lock = new PollingLock();

  private final BitSet heard = new BitSet();
  private final List<OpenEpoch> open = new ArrayList<>();

  /** The number of the first of those, which is the slowest producer's. */
  private long epoch;

  private long floor = Long.MIN_VALUE;
  private @Nullable Arrival lastFloor;
  private long nextFloorAt;
  private boolean floorIsDue;

  /** Completes when the last barrier at which tasks moved has come from every producer. */
  private CompletableFuture<Void> moveAligned = CompletableFuture.completedFuture(null);

  ReceivingEnd(
      Shuffle shuffle, IntFunction<Peer> nodeOf, DriverClock clock, NodeShuffles.Delays delays) {
    int producers = shuffle.producers().size();
    this.shuffle = shuffle;
    this.clock = clock;
    this.delays = delays;
    this.periodNanos = Math.min(PERIOD_NANOS_A_PRODUCER * (producers - 1), LONGEST_PERIOD_NANOS);
    this.byIndex = new LocalConsumer[shuffle.consumers().size()];
    this.epochOf = new long[producers];
    this.origins = new ByEpoch<>(origins(nodeOf));
    this.nextFloorAt = clock.nanos();
    open.add(new OpenEpoch(producers));
  }

  private Origins origins(IntFunction<Peer> nodeOf) {
    List<Peer> nodes = shuffle.producers().stream().map(it -> nodeOf.apply(it.id())).toList();
    return new Origins(nodes, nodes.stream().distinct().toList());
  }

  /**
   * Says where tasks are from an epoch on, before any producer's barrier of the epoch before it is
   * heard.
   *
   * @return what completes once they all have been, if the node has consumers in either epoch
   */
  CompletableFuture<Void> place(long first, IntFunction<Peer> nodeOf) {
    origins.change(first, origins(nodeOf));
    try (var _ = lock.hold()) {
      if (consumers.isEmpty()) { // It has not been told of the last epochs.
        epoch = first - 1;
        Arrays.fill(epochOf, epoch);
        heard.clear();
        open.set(0, new OpenEpoch(epochOf.length));
      }
      moveAligned = new CompletableFuture<>();
      return moveAligned;
    }
  }

  void add(int index, long firstEpoch, Inbox inbox, Runnable wake) {
    var consumer = new LocalConsumer(firstEpoch, inbox, wake);
    try (var _ = lock.hold()) {
      byIndex[index] = consumer;
      consumers.add(consumer);
    }
  }

  void remove(int index) {
    try (var _ = lock.hold()) {
      consumers.remove(consumer(index));
      byIndex[index] = null;
    }
  }

  private LocalConsumer consumer(int index) {
    return Objects.requireNonNull(byIndex[index], "that task is not on this node");
  }

  void deliver(int consumer, int channel, Batch batch) {
    long itsEpoch = epochOf[channel - shuffle.firstChannel()];
    consumer(consumer).add(new Arrival(channel, batch, clock.nanos(), itsEpoch, Carriage.DIRECT));
  }

  void announce(int producer, long said, @Nullable Barrier barrier) {
    long wait = 0;
    CompletableFuture<Void> aligned;
    try (var _ = lock.hold()) {
      long before = epoch;
      if (hear(producer, said, barrier) && !floorIsDue) {
        wait = nextFloorAt - clock.nanos();
        floorIsDue = wait > 0;
        if (!floorIsDue) {
          raiseFloor();
        }
      }
      aligned = epoch > before ? moveAligned : null;
    }
    if (wait > 0) {
      delays.after(wait, this::raiseDueFloor);
    }
    if (aligned != null) {
      aligned.complete(null);
    }
  }

  /** Returns whether the floor may have risen. */
  private boolean hear(int producer, long said, @Nullable Barrier barrier) {
    OpenEpoch its = openEpoch(epochOf[producer]);
    long before = its.said[producer];
    its.said[producer] = said;
    if (!heard.get(producer) || (said != before && !(isAwake(before) && isAwake(said)))) {
      if (isAwake(before) && before != Long.MIN_VALUE) {
        tellAll(producer, before); // Where it stopped counts, and consumers know only the floor.
      }
      heard.set(producer);
      tellAll(producer, said);
      // The floor may now rise from a lower start, or without the producer that held it down.
      floor = Long.MIN_VALUE;
    }
    if (barrier != null) {
      openEpoch(++epochOf[producer]).said[producer] = said;
      if (++its.barriers == epochOf.length) {
        align(barrier);
      }
    }
    return floor == Long.MIN_VALUE || (said > before && before <= floor);
  }

  private OpenEpoch openEpoch(long number) {
    if (number - epoch == open.size()) {
      open.add(new OpenEpoch(epochOf.length));
    }
    return open.get((int) (number - epoch));
  }

  private static boolean isAwake(long said) {
    return said != Long.MAX_VALUE && !Idleness.is(said);
  }

  private void tellAll(int producer, long said) {
    int channel = shuffle.firstChannel() + producer;
    var news =
        new Arrival(channel, Batch.saying(said), clock.nanos(), epochOf[producer], Carriage.NEWS);
    giveAll(news);
  }

  private void giveAll(Arrival arrival) {
    for (LocalConsumer consumer : consumers) {
      if (arrival.epoch() >= consumer.firstEpoch) {
        consumer.add(arrival);
      }
    }
  }

  private void align(Barrier barrier) {
    long[] said = open.removeFirst().said;
    var all = new ChannelWatermarks.Writer();
    for (int producer = 0; producer < said.length; producer++) {
      all.add(shuffle.firstChannel() + producer, said[producer]);
    }
    giveAll(summary(all, barrier));
    epoch++;
    floor = Long.MIN_VALUE;
  }

  private Arrival summary(ChannelWatermarks.Writer watermarks, @Nullable Barrier barrier) {
    var batch = new Batch(new byte[0], Long.MIN_VALUE, barrier);
    return new Arrival(
        shuffle.firstChannel(), batch, clock.nanos(), epoch, Carriage.SUMMARY, watermarks.take());
  }

  private void raiseDueFloor() {
    try (var _ = lock.hold()) {
      floorIsDue = false;
      raiseFloor();
    }
  }

  private void raiseFloor() {
    nextFloorAt = clock.nanos() + periodNanos;
    long[] said = open.getFirst().said;
    long lowest = Long.MAX_VALUE;
    for (long each : said) {
      lowest = isAwake(each) ? Math.min(lowest, each) : lowest;
    }
    if (lowest <= floor || lowest == Long.MAX_VALUE) {
      return;
    }
    floor = lowest;
    var awake = new ChannelWatermarks.Writer();
    for (int producer = 0; producer < said.length; producer++) {
      if (isAwake(said[producer])) {
        awake.add(shuffle.firstChannel() + producer, floor);
      }
    }
    Arrival arrival = summary(awake, null);
    lastFloor = arrival;
    for (LocalConsumer consumer : consumers) {
      if (consumer.floor == null && epoch >= consumer.firstEpoch) {
        consumer.floor = arrival;
        consumer.add(arrival);
      }
    }
  }

  /** Gives a consumer that has taken its floor any that it has missed since. */
  @SuppressWarnings("ReferenceEquality")
  void tookFloor(int index) {
    try (var _ = lock.hold()) {
      LocalConsumer consumer = consumer(index);
      consumer.floor = consumer.floor == lastFloor ? null : lastFloor;
      if (consumer.floor != null) {
        consumer.add(consumer.floor);
      }
    }
  }
}
