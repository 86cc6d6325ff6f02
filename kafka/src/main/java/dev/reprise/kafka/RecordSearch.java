package dev.reprise.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;

import dev.reprise.api.connect.Sink;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Reads a whole topic for a share's records. It serves an epoch of a release that kept no intents,
 * when the lane has no marker: most often because the lane had never written anything.
 */
final class RecordSearch {
  /** For a longer topic, asking the operator is quicker. */
  private static final long MOST_OFFSETS = 50_000_000;

  private final Topics topics;
  private final ReadBack readBack;

  /** The share's ids, less the counts that end them. */
  private final Set<String> stems = new HashSet<>();

  RecordSearch(Topics topics, ReadBack readBack) {
    this.topics = topics;
    this.readBack = readBack;
  }

  /**
   * Whether the topic still has all that it was ever sent, and none of that is from these parts.
   */
  boolean provesAbsent(List<Sink.Part> parts, List<TopicPartition> partitions) throws IOException {
    var starts = topics.offsets(partitions, OffsetSpec.earliest(), READ_UNCOMMITTED);
    var ends = topics.offsets(partitions, OffsetSpec.latest(), READ_UNCOMMITTED);
    if (starts.values().stream().anyMatch(start -> start > 0)
        || ends.values().stream().mapToLong(end -> end).sum() > MOST_OFFSETS) {
      return false;
    }
    for (Sink.Part part : parts) {
      part.readInto((id, _) -> stems.add(stem(id)));
    }
    Map<TopicPartition, Scan> scans = new HashMap<>();
    partitions.forEach(partition -> scans.put(partition, new Scan()));
    readBack.read(scans);
    return scans.values().stream().noneMatch(scan -> scan.mayHaveHeld);
  }

  private static String stem(String id) {
    return id.substring(0, id.lastIndexOf('.') + 1);
  }

  private final class Scan implements ReadBack.Reader {
    private long position;
    private boolean mayHaveHeld;

    @Override
    public long position() {
      return position;
    }

    @Override
    public void take(RecordBatch batch) {
      long missing = batch.nextOffset() - position;
      position = batch.nextOffset();
      for (var record : batch) {
        missing--;
        for (Header header : record.headers()) {
          mayHaveHeld |=
              header.key().equals(KafkaSink.ID_HEADER)
                  && header.value() != null
                  && stems.contains(stem(new String(header.value(), UTF_8)));
        }
      }
      mayHaveHeld |= missing > 0;
    }

    @Override
    public boolean ended() {
      return mayHaveHeld;
    }
  }
}
