package dev.reprise.connect.rewind;

import dev.reprise.api.connect.BatchSink;
import dev.reprise.api.connect.ParallelSink;
import dev.reprise.api.connect.Sink;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * Release 0.6.0's note of a change that puts a place back. That release wrote such a change under a
 * publisher of its own, so a node of it that has stalled may yet commit it there.
 */
public record OldRewind(String publisher, String output, String url) {
  /** Gives the place an empty epoch of the same publisher, after which that node can't. */
  public void shutOut(Sink sink) throws IOException {
    Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    if (sink instanceof BatchSink batches) {
      BatchSink.PublishedEpoch last = batches.lastPublished(publisher);
      long epoch = last == null ? 1 : last.epoch() + 1;
      batches.publishAll(last, List.of(new Sink.Output(publisher, epoch, now, List.of())));
      return;
    }
    var nothing = new NoChanges("rewind-" + now.toEpochMilli(), 0, 0);
    var empty = new Sink.Output(publisher, now.toEpochMilli(), now, List.of(nothing));
    if (sink instanceof ParallelSink shares) {
      shares.publishShares(empty); // Whatever epoch a node with a faster clock has noted.
    } else {
      sink.publish(empty);
    }
  }

  private record NoChanges(String name, int task, long records) implements Sink.Part {
    @Override
    public void readInto(Sink.Receiver receiver) {}
  }
}
