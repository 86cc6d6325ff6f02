package dev.reprise.connect.sink;

import static java.util.stream.Collectors.groupingBy;

import dev.reprise.api.connect.ParallelSink;
import dev.reprise.api.connect.Sink;
import dev.reprise.connect.OutputUrl;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Publishes through a connector: from every node if its sink is parallel, or else from this one.
 */
public final class ConnectorSink implements PartSink {
  private final NodeOutputs here;
  private final LoadedSink.Opener opener;
  private final Submission submission;
  private final Executor threads;
  private final LoadedSink loaded;
  private final boolean atOnce;
  private Sink.@Nullable Writer writer;

  /** {@code submission} has the sink's code. */
  public ConnectorSink(
      NodeOutputs here,
      LoadedSink.Opener opener,
      Submission submission,
      Destination to,
      Executor threads)
      throws IOException {
    this.here = here;
    this.opener = opener;
    this.submission = submission;
    this.threads = threads;
    atOnce = OutputUrl.parse(to.url()).atOnce();
    loaded = opener.open(submission, to.output(), to.url());
  }

  @Override
  public void publish(CommittedParts parts, PublishingNodes publishers, Receipt receipt)
      throws IOException {
    Sink.Output output = unfetched(parts, receipt);
    if (atOnce) {
      write(output);
    } else if (!(loaded.sink() instanceof ParallelSink sink)) {
      try (FetchedParts bytes = here.fetch(parts, threads, () -> {})) {
        loaded.sink().publish(parts.forSink(bytes, receipt, () -> {}));
      }
      receipt.finish(parts);
    } else if (sink.has(output)) {
      receipt.passOver(parts);
    } else {
      receipt.handOut();
      Map<Integer, PublishingErrand> errands = new TreeMap<>();
      Map<Integer, Integer> placeOfShare = new TreeMap<>();
      parts
          .parts()
          .forEach(part -> placeOfShare.putIfAbsent(part.share(), publishers.placeOf(part)));
      parts.parts().stream()
          .collect(groupingBy(part -> placeOfShare.get(part.share())))
          .forEach((place, own) ->
              errands.put(place, new PublishingErrand.Send(submission, parts.only(own))));
      Map<Integer, Map<String, String>> answers = publishers.run(errands);
      errands.keySet().removeAll(answers.keySet());
      answers.values().forEach(receipt::take);
      // Each takes as much memory as a node's whole share.
      for (PublishingErrand left : errands.values()) {
        receipt.takeFromRepeat(here.run(left, opener, threads, () -> {}));
      }
      // A sink that is told of a refused epoch would vouch for it in the next try.
      receipt.judge();
      sink.published(output);
    }
  }

  private Sink.Output unfetched(CommittedParts parts, Receipt receipt) {
    return parts.forSink(new FetchedParts(here.store, here.kept), receipt, () -> {});
  }

  /** An epoch that was committed for another kind of delivery, and has been redirected here. */
  private void write(Sink.Output output) throws IOException {
    writer = writer != null ? writer : loaded.sink().writer();
    for (Sink.Part part : output.parts()) {
      part.readInto(writer);
    }
    writer.flush();
  }

  @Override
  public void handOver(CommittedParts next) throws IOException {
    var receipt = new Receipt(next.epoch());
    try {
      if (!atOnce) {
        loaded.sink().handOver(unfetched(next, receipt));
      }
    } catch (IOException e) {
      // What a connector throws has lost its type.
      throw receipt.refused() ? ForeignEpoch.inherited(next.to(), next.to()) : e;
    }
  }

  @Override
  public void close() throws IOException {
    loaded.close();
  }
}
