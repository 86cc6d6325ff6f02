package dev.reprise.runtime.exchange;

import java.util.List;

/** What one consumer tells the nodes that send to it: its credit, its watermark, and to pause. */
final class Senders {
  private record Way(ReceivingEnd end, Grants grants) {}

  private final int consumer;
  private final List<Way> ways;

  Senders(int consumer, List<ReceivingEnd> ends) {
    this.consumer = consumer;
    this.ways = ends.stream().map(it -> new Way(it, new Grants(it.windows))).toList();
  }

  int shuffles() {
    return ways.size();
  }

  private Way wayOf(int channel) {
    for (Way way : ways) {
      if (way.end.shuffle.hasChannel(channel)) {
        return way;
      }
    }
    throw new IllegalArgumentException("there is no channel " + channel);
  }

  /** A batch with no records is answered at once, since it may be asking for the watermark. */
  void took(int channel, Batch batch, long arrivedAt, DriverClock clock, long watermark) {
    Way way = wayOf(channel);
    int node = way.end.placeOfProducer[channel - way.end.shuffle.firstChannel()];
    if (way.grants.taken(node, Credit.cost(batch)) || batch.length() == 0) {
      int bytes = way.grants.settle(node, clock.nanos() - arrivedAt);
      way.end.nodes.get(node).grant(way.end.shuffle.number(), consumer, bytes, watermark);
    }
  }

  void tookFloorOf(int channel) {
    wayOf(channel).end.tookFloor(consumer);
  }

  /** Tells every node a watermark, {@link Peer#PAUSE} or {@link Peer#RESUME}. */
  void tell(long watermark) {
    for (Way way : ways) {
      way.end.nodes.forEach(it -> it.grant(way.end.shuffle.number(), consumer, 0, watermark));
    }
  }
}
