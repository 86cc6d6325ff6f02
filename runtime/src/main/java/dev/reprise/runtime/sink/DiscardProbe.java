package dev.reprise.runtime.sink;

import dev.reprise.api.connect.ParallelSink;
import dev.reprise.api.connect.Sink;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/**
 * Tells a sink that throws everything away from one that skips what it has. It is offered an epoch
 * that no history can have given it, with one part that refuses to be read, so it can take nothing.
 */
final class DiscardProbe implements Sink.Part {
  private static final String NAME = "reprise-probe";

  private volatile boolean wanted;

  private DiscardProbe() {}

  static boolean discards(Sink sink) {
    var part = new DiscardProbe();
    var output =
        new Sink.Output(
            NAME,
            Integer.MAX_VALUE,
            Instant.now(),
            List.of(part),
            (_, _) -> {
              throw part.refuse();
            });
    try {
      if (!(sink instanceof ParallelSink parallel)) {
        sink.publish(output);
      } else if (!parallel.has(output)) {
        parallel.publishShares(output);
      }
      return !part.wanted;
    } catch (IOException | RuntimeException _) {
      return false;
    }
  }

  private IllegalStateException refuse() {
    wanted = true;
    return new IllegalStateException("this is no epoch, and only asks whether the sink reads any");
  }

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public int task() {
    return 0;
  }

  @Override
  public long records() {
    throw refuse();
  }

  @Override
  public void readInto(Sink.Receiver receiver) {
    throw refuse();
  }
}
