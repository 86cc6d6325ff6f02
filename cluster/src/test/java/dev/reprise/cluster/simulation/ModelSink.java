package dev.reprise.cluster.simulation;

import dev.reprise.api.connect.ParallelSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;

/**
 * A parallel sink that, like Kafka's, keeps only a count for each share and epoch, and skips so
 * many of the parts that it is given. So it is exactly once only if a share is the same each time.
 */
final class ModelSink implements ParallelSink {
  private final RemoteStore topic;
  private final String notes;

  ModelSink(Host host, String pipeline, String url) {
    topic =
        new RemoteStore(host, host.world.place(url)) {
          @Override
          <T> T call(String name, Effect<T> effect) throws IOException {
            while (host.world.sinkHangs() && bucket.equals(host.world.output)) {
              Fiber.suspend(resume -> host.after(500, resume));
            }
            return super.call(name, effect);
          }
        };
    notes = ".sink/" + pipeline + "/";
  }

  /** Checks the newest epoch that was begun, and notes this one if it {@code begins} it. */
  private void check(Output output, boolean begins) throws IOException {
    if (!topic.host.world.sinksCheck) {
      return;
    }
    String name = notes + "begun";
    topic.call(
        name,
        () -> {
          long newest = 0;
          if (topic.bucket.has(name)) {
            var note = ByteBuffer.wrap(topic.bucket.get(name));
            newest = note.getLong();
            output.commits().check(newest, Instant.ofEpochMilli(note.getLong()));
          }
          if (begins && newest < output.epoch()) {
            var note = ByteBuffer.allocate(16).putLong(output.epoch());
            topic.bucket.put(name, note.putLong(output.committed().toEpochMilli()).array());
          }
          return true;
        });
  }

  @Override
  public boolean has(Output output) throws IOException {
    check(output, false);
    return topic.has(notes + output.epoch());
  }

  @Override
  public void publishShares(Output shares) throws IOException {
    check(shares, true);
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
