package dev.reprise.connect.sink;

import dev.reprise.api.connect.ParallelSink;
import dev.reprise.api.connect.PreparingSink;
import dev.reprise.api.connect.Sink;
import dev.reprise.host.Thrown;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sinks through which a node sends its shares, kept from one epoch to the next. */
final class OpenSinks {
  private static final Logger LOG = LoggerFactory.getLogger(OpenSinks.class);
  private static final long IDLE_MILLIS = 120_000;

  private record Key(Destination to, StoredObject code, String publisher) {}

  private record Idle(LoadedSink sink, long sinceMillis) {}

  private final NodeOutputs node;
  private final LongSupplier millis;

  /** One that is in use is not here, so each takes one call at a time. */
  private final Map<Key, Idle> idle = new ConcurrentHashMap<>();

  OpenSinks(NodeOutputs node, LongSupplier millis) {
    this.node = node;
    this.millis = millis;
  }

  private interface Call<R> {
    R on(Sink sink) throws IOException;
  }

  void send(
      PublishingErrand.Send errand, LoadedSink.Opener opener, Executor threads, Runnable progress)
      throws IOException {
    var receipt = new Receipt(node.store, errand.shares());
    try (FetchedParts bytes = node.fetch(errand.shares(), threads, progress)) {
      Sink.Output output = errand.shares().forSink(bytes, receipt, progress);
      call(
          errand.submission(),
          errand.shares(),
          opener,
          sink -> {
            ((ParallelSink) sink).publishShares(output);
            return true;
          });
    }
    receipt.judge();
  }

  byte[] prepare(PublishingErrand.Prepare errand, LoadedSink.Opener opener, Runnable progress)
      throws IOException {
    List<Sink.Output> outputs = node.forBatch(errand.epochs(), progress);
    return call(
        errand.submission(),
        errand.epochs().getFirst(),
        opener,
        sink -> ((PreparingSink) sink).prepare(outputs));
  }

  private <R> R call(
      Submission submission, CommittedParts parts, LoadedSink.Opener opener, Call<R> call)
      throws IOException {
    Destination to = parts.to();
    var key = new Key(to, submission.code(), parts.publisher());
    Idle kept = idle.remove(key);
    if (kept != null) {
      try {
        return call(key, kept.sink, call);
      } catch (IOException e) {
        // Another node may have had these shares since, and fenced it.
        LOG.debug("Opening the output '{}' again: {}", to.output(), e.toString());
      }
    }
    return call(key, opener.open(submission, to.output(), to.url()), call);
  }

  private <R> R call(Key key, LoadedSink loaded, Call<R> call) throws IOException {
    R result;
    try {
      result = call.on(loaded.sink());
    } catch (IOException | RuntimeException e) {
      try (loaded) {
        throw e;
      }
    }
    Idle other = idle.put(key, new Idle(loaded, millis.getAsLong()));
    if (other != null) {
      close(other.sink);
    }
    return result;
  }

  /** Forgets the sinks that have long been idle, or all, and returns them to be closed. */
  List<LoadedSink> takeIdle(boolean all) {
    List<LoadedSink> taken = new ArrayList<>();
    idle.forEach((key, each) -> {
      if ((all || millis.getAsLong() - each.sinceMillis > IDLE_MILLIS) && idle.remove(key, each)) {
        taken.add(each.sink);
      }
    });
    return taken;
  }

  static void close(LoadedSink sink) {
    try {
      sink.close();
    } catch (IOException | RuntimeException e) {
      LOG.warn("A sink did not close", Thrown.withoutRecords(e));
    }
  }
}
