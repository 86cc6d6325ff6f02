package dev.reprise.runtime.exchange;

import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one node's producers of a shuffle share: their credit, and their news of its consumers. */
final class SendingEnd {
  private static final int MOST_EARNED_BYTES = 8 << 20;

  final Shuffle shuffle;

  /** By consumer. */
  final List<CreditAccount> accounts = new ArrayList<>();

  private final int producers;

  /** How many of them have ended each epoch that some have yet to end. */
  private final Map<Long, Integer> ended = new ConcurrentHashMap<>();

  private final List<Peer> nodes;
  private final List<Outlet> outlets = new CopyOnWriteArrayList<>();
  private final AtomicLong consumersWatermark = new AtomicLong(Long.MIN_VALUE);
  private final Set<Integer> pausing = ConcurrentHashMap.newKeySet();

  SendingEnd(
      Shuffle shuffle,
      Peer here,
      IntFunction<Peer> nodeOf,
      Predicate<Peer> paced,
      int queuesInARow,
      Caution caution,
      DriverClock clock) {
    this.shuffle = shuffle;
    this.nodes = shuffle.consumers().stream().map(it -> nodeOf.apply(it.id())).distinct().toList();
    this.producers =
        (int) shuffle.producers().stream().filter(it -> nodeOf.apply(it.id()).equals(here)).count();
    int window =
        Credit.room(shuffle.producers().size(), producers)
            * Credit.window(producers, shuffle.channels());
    // Credit comes back late from another node, and from a task that takes turns with hundreds.
    long period = Math.clamp(shuffle.channels() * 3_000_000L, 64_000_000, 200_000_000);
    for (Plan.Task consumer : shuffle.consumers()) {
      Peer node = nodeOf.apply(consumer.id());
      long most = producers * (node.equals(here) ? 128L << 10 : 1L << 20);
      var earned = new EarnedCredit((int) Math.min(most, MOST_EARNED_BYTES), period, clock::nanos);
      QueueLimit limit =
          paced.test(node) && !shuffle.carriesATable()
              ? new QueueLimit(producers, shuffle.channels(), queuesInARow, caution, clock::nanos)
              : null;
      accounts.add(new CreditAccount(node, consumer.id(), window, earned, limit));
    }
  }

  int batchBytes(int consumer) {
    return accounts.get(consumer).batchBytes(producers);
  }

  Outlet open(int producer, Runnable wake) {
    var outlet = new Outlet(this, producer, wake);
    outlets.add(outlet);
    return outlet;
  }

  void announce(int producer, long watermark, @Nullable Barrier barrier) {
    for (Peer node : nodes) {
      node.announce(shuffle.number(), producer, watermark, barrier);
    }
  }

  /** Must come after a producer's last batch of an epoch, and before its barrier. */
  void endEpoch(long epoch) {
    if (ended.merge(epoch, 1, Integer::sum) == producers) {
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
    }
    boolean rose = consumersWatermark.getAndAccumulate(watermark, Math::max) < watermark;
    accounts.get(consumer).grant(bytes);
    for (Outlet outlet : outlets) {
      outlet.granted(rose);
    }
  }

  private void pause(int consumer, boolean pause) {
    var _ = pause ? pausing.add(consumer) : pausing.remove(consumer);
    outlets.forEach(Outlet::wake);
  }

  long consumersWatermark() {
    return consumersWatermark.get();
  }

  boolean paused() {
    return !pausing.isEmpty();
  }
}
