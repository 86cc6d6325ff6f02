package dev.reprise.runtime.exchange;

import dev.reprise.capture.log.ChannelWatermarks;
import dev.reprise.runtime.exchange.Inbox.Arrival;
import dev.reprise.runtime.exchange.Inbox.Carriage;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 * Whatever follows a producer's barrier is marked with the next epoch, for which inboxes hold it.
 */
final class ReceivingEnd {
  private static final long PERIOD_NANOS_A_PRODUCER = 500_000;
  private static final long LONGEST_PERIOD_NANOS = 250_000_000;

  private static final class LocalConsumer {
    final Inbox inbox;
    final Runnable wake;

    /** The floor that it has yet to take. It gets no other meanwhile, so that none pile up. */
    @Nullable Arrival floor;

    LocalConsumer(Inbox inbox, Runnable wake) {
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

  final Shuffle shuffle;

  /** The nodes that have producers, and the place among them of each producer's. */
  final List<Peer> nodes;

  final int[] placeOfProducer;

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

  ReceivingEnd(
      Shuffle shuffle, IntFunction<Peer> nodeOf, DriverClock clock, NodeShuffles.Delays delays) {
    int producers = shuffle.producers().size();
    this.shuffle = shuffle;
    this.clock = clock;
    this.delays = delays;
    this.periodNanos = Math.min(PERIOD_NANOS_A_PRODUCER * (producers - 1), LONGEST_PERIOD_NANOS);
    this.byIndex = new LocalConsumer[shuffle.consumers().size()];
    this.epochOf = new long[producers];
    this.placeOfProducer = new int[producers];
    this.nextFloorAt = clock.nanos();
    open.add(new OpenEpoch(producers));

    Map<Peer, Integer> places = new LinkedHashMap<>();
    for (Plan.Task producer : shuffle.producers()) {
      placeOfProducer[producer.index()] =
          places.computeIfAbsent(nodeOf.apply(producer.id()), _ -> places.size());
    }
    this.nodes = List.copyOf(places.keySet());
  }

  void add(int index, Inbox inbox, Runnable wake) {
    var consumer = new LocalConsumer(inbox, wake);
    byIndex[index] = consumer;
    consumers.add(consumer);
  }

  private LocalConsumer consumer(int index) {
    return Objects.requireNonNull(byIndex[index]);
  }

  void deliver(int consumer, int channel, Batch batch) {
    long itsEpoch = epochOf[channel - shuffle.firstChannel()];
    consumer(consumer).add(new Arrival(channel, batch, clock.nanos(), itsEpoch, Carriage.DIRECT));
  }

  void announce(int producer, long said, @Nullable Barrier barrier) {
    long wait;
    try (var _ = lock.hold()) {
      if (!hear(producer, said, barrier) || floorIsDue) {
        return;
      }
      wait = nextFloorAt - clock.nanos();
      if (wait <= 0) {
        raiseFloor();
        return;
      }
      floorIsDue = true;
    }
    delays.after(wait, this::raiseDueFloor);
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
    consumers.forEach(it -> it.add(news));
  }

  private void align(Barrier barrier) {
    long[] said = open.removeFirst().said;
    var all = new ChannelWatermarks.Writer();
    for (int producer = 0; producer < said.length; producer++) {
      all.add(shuffle.firstChannel() + producer, said[producer]);
    }
    Arrival arrival = summary(all, barrier);
    consumers.forEach(it -> it.add(arrival));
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
      if (consumer.floor == null) {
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
