package dev.reprise.runtime.exchange;

import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one node's producers of a shuffle share: their credit, and their news of its consumers. */
final class SendingEnd {
  private static final int MOST_EARNED_BYTES = 8 << 20;

  /**
   * Where the consumers are.
   *
   * @param nodes those that have any
   * @param producers how many this node has
   */
  private record Destinations(List<Peer> ofConsumer, List<Peer> nodes, int producers) {}

  final Shuffle shuffle;

  /** Whether every node knows of {@link Peer#hurry}. */
  final boolean hurries;

  final long horizonNanos;

  /** By consumer. */
  final List<CreditAccount> accounts = new ArrayList<>();

  /** By consumer that moved at the last move, what one producer here may leave waiting for it. */
  volatile Map<Integer, Long> roomOfOne = Map.of();

  private final Peer here;
  private final ByEpoch<Destinations> destinations;

  /** How many producers have ended each epoch that some have yet to end. */
  private final Map<Long, Integer> ended = new ConcurrentHashMap<>();

  private List<SendingEnd> lastEnds = List.of();
  private final List<Outlet> outlets = new CopyOnWriteArrayList<>();
  private final AtomicLong consumersWatermark = new AtomicLong(Long.MIN_VALUE);
  private final Set<Integer> pausing = ConcurrentHashMap.newKeySet();

  SendingEnd(
      Shuffle shuffle,
      Peer here,
      IntFunction<Peer> nodeOf,
      Predicate<Peer> paced,
      boolean hurries,
      int queuesInARow,
      Caution caution,
      DriverClock clock) {
    this.shuffle = shuffle;
    this.hurries = hurries;
    this.here = here;
    this.destinations = new ByEpoch<>(destinations(nodeOf));
    this.horizonNanos =
        QueueLimit.horizonNanos(shuffle.channels(), destinations.newest().nodes.size());
    var spare = new SpareCredit(shuffle.consumers().size());
    for (Plan.Task consumer : shuffle.consumers()) {
      var limit =
          new QueueLimit(
              shuffle.channels(),
              horizonNanos,
              queuesInARow,
              this::takenAtTheEnd,
              caution,
              clock::nanos);
      boolean isPaced = paced.test(nodeOf.apply(consumer.id())) && !shuffle.carriesATable();
      accounts.add(new CreditAccount(consumer, limit, spare, isPaced));
    }
    setTerms(destinations.newest());
  }

  /** Takes this node's ends of the last shuffles that its records can reach. */
  void endsIn(List<SendingEnd> ends) {
    lastEnds = ends;
  }

  private long takenAtTheEnd() {
    return lastEnds.stream()
        .mapToLong(end -> end.accounts.stream().mapToLong(CreditAccount::justTaken).max().orElse(0))
        .min()
        .orElse(0);
  }

  private Destinations destinations(IntFunction<Peer> nodeOf) {
    List<Peer> nodes = shuffle.consumers().stream().map(it -> nodeOf.apply(it.id())).toList();
    long producers =
        shuffle.producers().stream().filter(it -> nodeOf.apply(it.id()).equals(here)).count();
    return new Destinations(nodes, nodes.stream().distinct().toList(), (int) producers);
  }

  private void setTerms(Destinations to) {
    int window =
        Credit.windows(shuffle.producers().size(), to.producers)
            * Credit.window(to.producers, shuffle.channels());
    for (int consumer = 0; consumer < accounts.size(); consumer++) {
      long most = to.producers * (to.ofConsumer.get(consumer).equals(here) ? 128L << 10 : 1L << 20);
      accounts.get(consumer).terms(to.producers, window, (int) Math.min(most, MOST_EARNED_BYTES));
    }
  }

  /**
   * Says where tasks are from an epoch on, before any producer here has sent the barrier before it.
   *
   * @param roomOn by node, how many bytes may wait for each task that moves there
   */
  void place(long epoch, IntFunction<Peer> nodeOf, ToLongFunction<Peer> roomOn) {
    Destinations before = destinations.newest();
    Destinations after = destinations(nodeOf);
    Map<Integer, Long> rooms = new HashMap<>();
    for (int consumer = 0; consumer < accounts.size(); consumer++) {
      Peer node = after.ofConsumer.get(consumer);
      if (before.producers == 0) {
        accounts.get(consumer).reopen(epoch);
      } else if (!node.equals(before.ofConsumer.get(consumer))) {
        long share = roomOn.applyAsLong(node) * after.producers / shuffle.channels();
        accounts.get(consumer).consumerMoves(epoch, share);
        long earned = accounts.get(consumer).roomOfOne(before.producers);
        rooms.put(consumer, Math.min(earned, roomOn.applyAsLong(node) / shuffle.channels()));
      }
    }
    roomOfOne = rooms;
    if (after.producers > 0) {
      setTerms(after);
    }
    destinations.change(epoch, after);
  }

  Peer nodeOf(int consumer, long epoch) {
    return destinations.at(epoch).ofConsumer.get(consumer);
  }

  int batchBytes(int consumer, long epoch) {
    return accounts.get(consumer).batchBytes(destinations.at(epoch).producers);
  }

  Outlet open(int producer, long epoch, Runnable wake) {
    var outlet = new Outlet(this, producer, epoch, wake);
    outlets.add(outlet);
    return outlet;
  }

  void close(Outlet outlet) {
    outlets.remove(outlet);
  }

  /** A node that has consumers only after a barrier hears each producer first with that barrier. */
  void announce(int producer, long epoch, long watermark, @Nullable Barrier barrier) {
    List<Peer> nodes = destinations.at(epoch).nodes;
    if (barrier != null && barrier.moves()) {
      List<Peer> next = destinations.at(epoch + 1).nodes;
      nodes = Stream.concat(nodes.stream(), next.stream()).distinct().toList();
    }
    for (Peer node : nodes) {
      node.announce(shuffle.number(), producer, watermark, barrier);
    }
  }

  /**
   * Tells the nodes whose consumers all leave before an epoch that a producer has woken in it. They
   * may still be in the epoch before, and must not take their watermarks past its records.
   */
  void announceWakingBehindMove(int producer, long epoch, long watermark) {
    for (Peer node : destinations.at(epoch - 1).nodes) {
      if (!destinations.at(epoch).nodes.contains(node)) {
        node.announce(shuffle.number(), producer, watermark, null);
      }
    }
  }

  /** Must come after a producer's last batch of an epoch, and before its barrier. */
  void endEpoch(long epoch) {
    if (ended.merge(epoch, 1, Integer::sum) == destinations.at(epoch).producers) {
      ended.remove(epoch);
      accounts.forEach(CreditAccount::endEpoch);
    }
  }

  void grant(int consumer, int bytes, long watermark) {
    if (watermark == Peer.PAUSE || watermark == Peer.RESUME) {
      pause(consumer, watermark == Peer.PAUSE);
      return;
    } else if (watermark == Peer.OVERLAP) {
      accounts.get(consumer).overlap(bytes * 1_000_000L);
      return;
    } else if (watermark == Peer.OWN_SHARE) {
      accounts.get(consumer).ownPercent = bytes;
      return;
    }
    boolean rose = raiseConsumersWatermark(watermark);
    accounts.get(consumer).grant(bytes);
    for (Outlet outlet : outlets) {
      outlet.granted(rose);
    }
  }

  private void pause(int consumer, boolean pause) {
    var _ = pause ? pausing.add(consumer) : pausing.remove(consumer);
    outlets.forEach(Outlet::wake);
  }

  /** Returns whether that is news. */
  boolean raiseConsumersWatermark(long watermark) {
    return consumersWatermark.getAndAccumulate(watermark, Math::max) < watermark;
  }

  long consumersWatermark() {
    return consumersWatermark.get();
  }

  boolean paused() {
    return !pausing.isEmpty();
  }
}
