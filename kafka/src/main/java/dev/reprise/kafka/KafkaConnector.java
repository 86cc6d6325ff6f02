package dev.reprise.kafka;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.CursorWriter;
import dev.reprise.api.connect.InputRules;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.Source;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;

/** Opens {@code kafka://HOST:PORT/TOPIC}. */
public final class KafkaConnector implements Connector {
  static {
    // The clients log their settings, which may hold secrets. Their failures reach `status`.
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "off");
  }

  @Override
  public String scheme() {
    return "kafka";
  }

  @Override
  public Source source(Address address) throws IOException {
    return new KafkaSource(address);
  }

  @Override
  public InputRules inputRules() {
    return new KafkaInputRules();
  }

  @Override
  public void checkNoneLost(
      Address input, List<Source.Partition> planned, Map<String, Source.Cursor> cursors)
      throws IOException {
    try (var topics = new Topics(new Settings(input, KafkaSource.OPTIONS))) {
      var places = topics.await(topics.partitions());
      var ends =
          topics.offsets(places.keySet(), OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
      topics
          .offsets(places.keySet(), OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED)
          .forEach((partition, first) -> {
            // A partition that was added since is read from its beginning.
            Source.Cursor at = cursors.getOrDefault(partition.toString(), Source.Cursor.START);
            if (!KafkaSource.isOf(CursorNote.of(at).topicId(), places.get(partition))
                || at.offset() > ends.getOrDefault(partition, Long.MAX_VALUE)) {
              throw new IllegalArgumentException(partition + " has been made again, or cut short");
            } else if (at.offset() < first) {
              throw new IllegalArgumentException(
                  "%s has deleted the offsets from %d to %d"
                      .formatted(partition, at.offset(), first - 1));
            }
          });
    }
  }

  @Override
  public CursorWriter cursorWriter(Address address) {
    return new GroupWriter(address);
  }

  @Override
  public Sink sink(Address address) {
    return new KafkaSink(address);
  }
}
