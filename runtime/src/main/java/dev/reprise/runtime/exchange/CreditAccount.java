package dev.reprise.runtime.exchange;

import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The credit that one node's producers have with one consumer. Batches that find none wait here,
 * and go in the order that they came. Any thread may call.
 *
 * <p>A consumer holds back what follows a barrier until every producer has sent that barrier. So a
 * batch counts only what is in flight of its own epoch and earlier ones. Producers that are ahead
 * can then never take the credit that the last one needs to reach its barrier.
 *
 * <p>A consumer that moves takes nothing until the epoch that it left in has committed. Meanwhile
 * more may wait for it on its new node, so that its producers go on feeding the other consumers.
 */
final class CreditAccount {
  /** How many of its usual queues may wait for a consumer that moves: a few seconds of work. */
  private static final int QUEUES_WHILE_AWAY = 12;

  /**
   * That room shrinks by this part of what the consumer takes, so its producers get the rest while
   * it catches up.
   */
  private static final int PART_TAKEN_BACK = 4;

  private record Unsent(Outlet from, Batch batch, int cost) {}

  private static final class EpochSpending {
    final long epoch;
    final Queue<Unsent> waiting = new ArrayDeque<>(1);
    long inFlight;

    EpochSpending(long epoch) {
      this.epoch = epoch;
    }
  }

  private final Plan.Task consumer;
  private final QueueLimit limit;
  private final SpareCredit.Part spare;

  /** False for a table's rows, or if the consumer's node may be below {@link Gate#PACED_CREDIT}. */
  private final boolean paced;

  private final PollingLock lock = new PollingLock();

  /** The first is the slowest producer's, and counts all earlier ones too. */
  private final List<EpochSpending> epochs = new ArrayList<>(2);

  /** The consumer's first epoch on its present node, and the further room from that epoch on. */
  private long movedIn;

  private long roomToMove;

  /** The consumer's last word of its {@link Peer#OWN_SHARE}. */
  volatile int ownPercent = 100;

  /** It must be given its {@link #terms} before any batch. */
  CreditAccount(Plan.Task consumer, QueueLimit limit, SpareCredit spare, boolean paced) {
    this.spare = spare.new Part();
    this.limit = limit;
    this.consumer = consumer;
    this.paced = paced;
    epochs.add(new EpochSpending(0));
  }

  /** Sets what depends on where tasks are. */
  void terms(int producers, int window, int mostInFlight) {
    try (var _ = lock.hold()) {
      limit.terms(producers, window, mostInFlight);
    }
  }

  /** Says that the consumer is on another node from this epoch on. */
  void consumerMoves(long epoch, long mostBytes) {
    try (var _ = lock.hold()) {
      movedIn = epoch;
      roomToMove = Math.min(mostBytes, QUEUES_WHILE_AWAY * queueBytes());
    }
  }

  /** The part of that room which one of so many producers has earned. */
  long roomOfOne(int producers) {
    try (var _ = lock.hold()) {
      return QUEUES_WHILE_AWAY * queueBytes() / producers;
    }
  }

  /** Adds the room that a producer which moves here had earned, for a consumer that moves too. */
  void addRoom(long epoch, long bytes) {
    try (var _ = lock.hold()) {
      roomToMove = bytes + (movedIn == epoch ? roomToMove : 0);
      movedIn = epoch;
    }
  }

  /** Says that this node, which had no producers, has some from this epoch on. */
  void reopen(long epoch) {
    try (var _ = lock.hold()) {
      epochs.clear();
      epochs.add(new EpochSpending(epoch));
    }
  }

  /**
   * Sends a batch as soon as there is any credit, and then tells its outlet. Returns whether it has
   * to wait though the consumer's queue is short.
   */
  boolean send(Outlet from, Batch batch) {
    var unsent = new Unsent(from, batch, Credit.cost(batch));
    Unsent first;
    boolean starved;
    try (var _ = lock.hold()) {
      spendingOf(from.epoch()).waiting.add(unsent);
      first = admit();
      starved = first == null && limit.isPrompt();
    }
    sendWaiting(first);
    return starved;
  }

  void sendAtOnce(Outlet from, Batch batch) {
    try (var _ = lock.hold()) {
      spendingOf(from.epoch()).inFlight += Credit.cost(batch);
    }
    deliver(from, batch);
  }

  private void deliver(Outlet from, Batch batch) {
    from.nodeOf(consumer.index()).deliver(consumer.id(), from.channel(), batch);
  }

  private EpochSpending spendingOf(long epoch) {
    while (epochs.getLast().epoch < epoch) {
      epochs.add(new EpochSpending(epochs.getLast().epoch + 1));
    }
    return epochs.get((int) (epoch - epochs.getFirst().epoch));
  }

  /** Takes the first batch that has credit, and spends that. */
  private @Nullable Unsent admit() {
    long earned = earnedBytes();
    long left = Math.min(limit.room(earned), paced ? earned : Long.MAX_VALUE);
    spare.update(left, inFlightUpTo(Long.MAX_VALUE));
    if (spare.loan() > 0 && limit.mayBorrow(epochs.getFirst().epoch)) {
      left += spare.loan();
    }
    for (EpochSpending epoch : epochs) {
      if (epoch.inFlight < left + (epoch.epoch < movedIn ? 0 : roomToMove)
          && !epoch.waiting.isEmpty()) {
        epoch.inFlight += epoch.waiting.element().cost;
        limit.sent(epoch.inFlight);
        return epoch.waiting.remove();
      }
      left -= epoch.inFlight;
    }
    return null;
  }

  private long queueBytes() {
    return paced ? earnedBytes() : Integer.MAX_VALUE;
  }

  private long earnedBytes() {
    return limit.bytes(epochs.getFirst().epoch);
  }

  /** As {@link QueueLimit#justTaken}. */
  long justTaken() {
    return limit.justTaken();
  }

  /**
   * How large a batch each of so many producers may gather. A barrier sends all those on, and rows
   * may take twice this, so together they come to half of the queue.
   */
  int batchBytes(int producers) {
    try (var _ = lock.hold()) {
      return (int) (Math.max(queueBytes(), roomToMove / QUEUES_WHILE_AWAY) / 4 / producers);
    }
  }

  void overlap(long waitNanos) {
    try (var _ = lock.hold()) {
      limit.overlap(waitNanos);
    }
  }

  private void sendWaiting(@Nullable Unsent first) {
    for (Unsent next = first; next != null; ) {
      deliver(next.from, next.batch);
      next.from.sent();
      try (var _ = lock.hold()) {
        next = admit();
      }
    }
  }

  /** The consumer can have taken nothing of a later epoch than the slowest producer's. */
  void grant(int bytes) {
    Unsent first;
    try (var _ = lock.hold()) {
      if (bytes > 0) {
        limit.taken(bytes);
      }
      EpochSpending slowest = epochs.getFirst();
      slowest.inFlight = Math.max(0, slowest.inFlight - bytes);
      if (slowest.epoch >= movedIn) {
        roomToMove = Math.max(0, roomToMove - Math.ceilDiv(bytes, PART_TAKEN_BACK));
      }
      first = admit();
    }
    sendWaiting(first);
  }

  /** What is in flight beyond the credit, as a producer in this epoch counts it. */
  long overdraft(long epoch) {
    try (var _ = lock.hold()) {
      return Math.max(0, inFlightUpTo(epoch) - limit.room(earnedBytes()) - roomToMove);
    }
  }

  private long inFlightUpTo(long epoch) {
    long inFlight = 0;
    for (EpochSpending each : epochs) {
      inFlight += each.epoch <= epoch ? each.inFlight : 0;
    }
    return inFlight;
  }

  /**
   * Says that the slowest producer is about to send its barrier. What a consumer's old node owes is
   * written off, since that node may leave before its last grants have gone.
   */
  void endEpoch() {
    Unsent first = null;
    try (var _ = lock.hold()) {
      EpochSpending next = spendingOf(epochs.getFirst().epoch + 1);
      long owed = epochs.removeFirst().inFlight;
      if (next.epoch == movedIn) {
        first = admit();
      } else {
        next.inFlight += owed;
      }
    }
    sendWaiting(first);
  }
}
