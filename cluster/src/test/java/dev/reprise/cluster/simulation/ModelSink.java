package dev.reprise.cluster.simulation;

import dev.reprise.api.connect.ParallelSink;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * A parallel sink that, like Kafka's, keeps only a count for each share and epoch, and skips so
 * many of the parts that it is given. So it is exactly once only if a share is the same each time.
 */
final class ModelSink implements ParallelSink {
  private final RemoteStore topic;
  private final String notes;

  ModelSink(Host host, String pipeline) {
    topic = new RemoteStore(host, host.world.output);
    notes = ".sink/" + pipeline + "/";
  }

  @Override
  public boolean has(Output output) throws IOException {
    return topic.has(notes + output.epoch());
  }

  @Override
  public void publishShares(Output shares) throws IOException {
    Map<Integer, Integer> counts = new HashMap<>();
    for (Part part : shares.parts()) {
      String note =
          notes
              + shares.epoch()
              + "/"
              + part.share()
              + "/"
              + counts.merge(part.share(), 1, Integer::sum);
      part.readInto((_, message) ->
          topic.call(
              part.name(),
              () -> {
                if (!topic.bucket.has(note)) {
                  topic.bucket.put(note, new byte[0]);
                  topic.bucket.put(part.name(), message.value());
                }
                return true;
              }));
    }
  }

  @Override
  public void published(Output output) throws IOException {
    topic.put(notes + output.epoch());
  }
}
