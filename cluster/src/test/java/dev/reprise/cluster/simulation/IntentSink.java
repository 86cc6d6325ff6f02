package dev.reprise.cluster.simulation;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.reprise.api.connect.ParallelSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The Kafka sink's protocol, with a part for each transaction. Its topic knows nothing of epochs.
 * It only fences producers and shows their commits, so all else must come from the store's intents.
 */
final class IntentSink implements ParallelSink {
  private record Incumbent(long producer, long finished) {}

  private final RemoteStore topic;
  private final Map<Integer, Incumbent> incumbents = new HashMap<>();

  IntentSink(Host host, String url) {
    topic = new RemoteStore(host, host.world.place(url));
  }

  @Override
  public void publishShares(Output shares) throws IOException {
    var lanes = shares.parts().stream().collect(groupingBy(Part::share, TreeMap::new, toList()));
    for (var lane : lanes.entrySet()) {
      publish(lane.getKey(), shares.epoch(), lane.getValue());
    }
  }

  private void publish(int share, long epoch, List<Part> parts) throws IOException {
    String lane = ".sink/lanes/" + share;
    List<byte[]> values = new ArrayList<>();
    for (Part part : parts) {
      part.readInto((_, message) -> values.add(message.value()));
    }
    Incumbent known = incumbents.remove(share);
    boolean takesOver = known == null || epoch <= known.finished;
    long producer = takesOver ? fence(lane) : known.producer;
    String last = takesOver ? parts.getFirst().lastIntent(lane) : null;
    int number = 0;
    int held = 0;
    if (last != null) {
      String[] words = last.split("-", -1);
      number = Integer.parseInt(words[0]);
      held = Integer.parseInt(words[1]) + (topic.has(lane + "-commits/" + last) ? 1 : 0);
    }
    for (int next = held; next < parts.size(); next++) {
      String intent = ++number + "-" + next + "-" + producer + "-" + epoch;
      parts.getFirst().recordIntent(lane, number, intent);
      commit(lane, producer, intent, parts.get(next).name(), values.get(next));
    }
    if (held < parts.size()) {
      incumbents.put(share, new Incumbent(producer, epoch));
    }
  }

  private long fence(String lane) throws IOException {
    topic.host.world.aboutToFence.accept(topic.host);
    return topic.call(
        lane,
        () -> {
          topic.bucket.put(lane, ByteBuffer.allocate(8).putLong(newest(lane) + 1).array());
          return newest(lane);
        });
  }

  private void commit(String lane, long producer, String intent, String part, byte[] value)
      throws IOException {
    topic.call(
        part,
        () -> {
          if (producer != newest(lane)) {
            throw new IOException("the producer is fenced");
          }
          topic.bucket.put(lane + "-commits/" + intent, new byte[0]);
          topic.bucket.put(part, value);
          return true;
        });
  }

  private long newest(String lane) {
    return topic.bucket.has(lane) ? ByteBuffer.wrap(topic.bucket.get(lane)).getLong() : 0;
  }
}
