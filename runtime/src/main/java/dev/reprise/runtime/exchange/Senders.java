package dev.reprise.runtime.exchange;

import java.util.List;
import java.util.function.Predicate;

/** What one consumer tells the nodes that send to it: its credit, its watermark, and to pause. */
final class Senders {
  /** A wait that has changed by less than this, or by less than a quarter, is no news. */
  private static final int NOTABLE_MILLIS = 20;

  private final int consumer;
  private final List<ReceivingEnd> ends;
  private final Predicate<Peer> paced;
  private int toldWaitMillis;

  /** How many barriers the consumer has passed in this attempt. */
  private long epoch;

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
    if (ends.stream().anyMatch(it -> it.origins.hasChanged())) {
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
