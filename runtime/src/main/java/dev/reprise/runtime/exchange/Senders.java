package dev.reprise.runtime.exchange;

import java.util.List;
import java.util.function.Predicate;

/** What one consumer tells the nodes that send to it: its credit, its watermark, and to pause. */
final class Senders {
  /** A wait that has changed by less than this, or by less than a quarter, is no news. */
  private static final int NOTABLE_MILLIS = 20;

  /** A share of time that has changed by less than this, or by less than half, is no news. */
  private static final int NOTABLE_PERCENT = 5;

  private final int consumer;
  private final List<ReceivingEnd> ends;
  private final Predicate<Peer> paced;
  private int toldWaitMillis;

  /** Only the thread that tells it uses these. */
  private int toldPercent = 100;

  private long toldPercentIn;

  /** How many barriers the consumer has passed in this attempt. */
  private volatile long epoch;

  Senders(int consumer, List<ReceivingEnd> ends, Predicate<Peer> paced) {
    this.consumer = consumer;
    this.ends = ends;
    this.paced = paced;
  }

  int shuffles() {
    return ends.size();
  }

  private ReceivingEnd endOf(int channel) {
    for (ReceivingEnd end : ends) {
      if (end.shuffle.hasChannel(channel)) {
        return end;
      }
    }
    throw new IllegalArgumentException("there is no channel " + channel);
  }

  /** Returns a batch's credit at once, since its node may have had room for no other. */
  void took(int channel, Batch batch, long watermark) {
    ReceivingEnd end = endOf(channel);
    Peer node = end.origins.at(epoch).ofProducer().get(channel - end.shuffle.firstChannel());
    node.grant(end.shuffle.number(), consumer, Credit.cost(batch), watermark);
  }

  /** Once tasks have moved, some nodes may have missed what it said, or heard it out of order. */
  void beginEpoch(long number, boolean paused) {
    epoch = number;
    if (haveMoved()) {
      toldWaitMillis = 0;
      tell(paused ? Peer.PAUSE : Peer.RESUME);
    }
  }

  void leave() {
    ends.forEach(it -> it.remove(consumer));
  }

  void tookFloorOf(int channel) {
    endOf(channel).tookFloor(consumer);
  }

  /** Tells every node a watermark, {@link Peer#PAUSE} or {@link Peer#RESUME}. */
  void tell(long watermark) {
    tell(_ -> true, 0, watermark);
  }

  void overlap(long waitNanos) {
    int millis = Math.clamp(waitNanos / 1_000_000, 0, Integer.MAX_VALUE);
    if (Math.abs(millis - toldWaitMillis) > Math.max(NOTABLE_MILLIS, toldWaitMillis / 4)) {
      toldWaitMillis = millis;
      tell(paced, millis, Peer.OVERLAP);
    }
  }

  /** A node that has had a producer only since the last barrier has not heard it yet. */
  void tellOwnShare(double share) {
    int percent = (int) (100 * share);
    if (Math.abs(percent - toldPercent) > Math.max(NOTABLE_PERCENT, toldPercent / 2)
        || (epoch != toldPercentIn && haveMoved())) {
      toldPercent = percent;
      toldPercentIn = epoch;
      tell(_ -> true, percent, Peer.OWN_SHARE);
    }
  }

  private boolean haveMoved() {
    return ends.stream().anyMatch(it -> it.origins.hasChanged());
  }

  private void tell(Predicate<Peer> nodes, int bytes, long watermark) {
    for (ReceivingEnd end : ends) {
      for (Peer node : end.origins.at(epoch).nodes()) {
        if (nodes.test(node)) {
          node.grant(end.shuffle.number(), consumer, bytes, watermark);
        }
      }
    }
  }
}
