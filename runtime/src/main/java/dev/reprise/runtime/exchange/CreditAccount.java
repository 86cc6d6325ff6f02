package dev.reprise.runtime.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * The credit that one node's producers have with one consumer. Batches that find none wait here,
 * and go in the order that they came. Any thread may call.
 *
 * <p>A consumer holds back what follows a barrier until every producer has sent that barrier. So a
 * batch counts only what is in flight of its own epoch and earlier ones. Producers that are ahead
 * can then never take the credit that the last one needs to reach its barrier.
 */
final class CreditAccount {
  private record Unsent(Outlet from, Batch batch, int cost) {}

  private static final class EpochSpending {
    final long epoch;
    final Queue<Unsent> waiting = new ArrayDeque<>(1);
    long inFlight;

    EpochSpending(long epoch) {
      this.epoch = epoch;
    }
  }

  private final Peer node;
  private final int consumer;
  private final int window;
  private final EarnedCredit earned;

  /** The first is the slowest producer's, and counts all earlier ones too. */
  private final List<EpochSpending> epochs = new ArrayList<>(2);

  private long granted;

  CreditAccount(Peer node, int consumer, int window, EarnedCredit earned) {
    this.node = node;
    this.consumer = consumer;
    this.window = window;
    this.earned = earned;
    epochs.add(new EpochSpending(0));
  }

  /** Sends a batch as soon as there is any credit, and then tells its outlet. */
  synchronized void send(Outlet from, Batch batch) {
    spendingOf(from.epoch()).waiting.add(new Unsent(from, batch, Credit.cost(batch)));
    sendWaiting();
    if (from.isWaiting()) {
      earned.review(granted, window);
      sendWaiting();
    }
  }

  synchronized void sendAtOnce(Outlet from, Batch batch) {
    spendingOf(from.epoch()).inFlight += Credit.cost(batch);
    node.deliver(consumer, from.channel(), batch);
  }

  private EpochSpending spendingOf(long epoch) {
    while (epochs.getLast().epoch < epoch) {
      epochs.add(new EpochSpending(epochs.getLast().epoch + 1));
    }
    return epochs.get((int) (epoch - epochs.getFirst().epoch));
  }

  private void sendWaiting() {
    long left = window + (long) earned.bytes();
    for (EpochSpending epoch : epochs) {
      while (epoch.inFlight < left && !epoch.waiting.isEmpty()) {
        Unsent next = epoch.waiting.remove();
        epoch.inFlight += next.cost;
        node.deliver(consumer, next.from.channel(), next.batch);
        next.from.sent();
      }
      left -= epoch.inFlight;
    }
  }

  /** The consumer can have taken nothing of a later epoch than the slowest producer's. */
  synchronized void grant(int bytes) {
    granted += bytes;
    epochs.getFirst().inFlight -= bytes;
    sendWaiting();
  }

  /** What is in flight beyond the credit, as a producer in this epoch counts it. */
  synchronized long overdraft(long epoch) {
    long inFlight = 0;
    for (EpochSpending each : epochs) {
      inFlight += each.epoch <= epoch ? each.inFlight : 0;
    }
    return Math.max(0, inFlight - window - earned.bytes());
  }

  /** Says that the slowest producer is about to send its barrier. */
  synchronized void endEpoch() {
    spendingOf(epochs.getFirst().epoch + 1).inFlight += epochs.getFirst().inFlight;
    epochs.removeFirst();
  }
}
