package dev.reprise.junit;

import dev.reprise.engine.bytes.ByteWriter;
import dev.reprise.engine.code.Reloaded;
import dev.reprise.engine.json.JsonLines;
import dev.reprise.engine.log.LogEntry;
import dev.reprise.engine.record.Bytes;
import dev.reprise.store.manifest.Position;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/** What a test has sent to one input, and its source has yet to read. */
final class TestInput {
  private final String name;
  private final Class<?> type;
  private final List<Queue<byte[]>> partitions;
  private long watermark = Long.MIN_VALUE;
  private boolean ended;

  TestInput(String name, Class<?> type, int partitions) {
    this.name = name;
    this.type = type;
    this.partitions = Stream.<Queue<byte[]>>generate(ArrayDeque::new).limit(partitions).toList();
  }

  byte[] encode(Object record) {
    Class<?> own = Reloaded.asSeenBy(record.getClass(), type);
    if (!own.isInstance(record)) {
      throw new IllegalArgumentException(
          "%s reads %s, but was sent %s".formatted(name, type.getSimpleName(), record));
    }
    return encode(own, record);
  }

  private static <T> byte[] encode(Class<T> type, Object record) {
    var out = new ByteWriter();
    JsonLines.writer(type).write(type.cast(record), out);
    out.size(out.size() - 1);
    return out.toArray();
  }

  void add(int partition, byte[] record) {
    if (ended) {
      throw new IllegalStateException(name + " has ended");
    }
    if (partition < 0 || partition >= partitions.size()) {
      throw new IllegalArgumentException(
          "%s has no partition %d: call partitions(\"%s\", N) first"
              .formatted(name, partition, name));
    }
    partitions.get(partition).add(record);
  }

  void raiseWatermark(long time) {
    watermark = Math.max(watermark, time);
  }

  /** The least that the test has asked its watermark to be. */
  long watermark() {
    return watermark;
  }

  void end() {
    ended = true;
  }

  int partitions() {
    return partitions.size();
  }

  /** Whether a partition that has not ended has records, or its end, to be read. */
  boolean hasMore(int partition) {
    return ended || !partitions.get(partition).isEmpty();
  }

  LogEntry.Cause read(Position from, int maxRecords) {
    Queue<byte[]> queue = partitions.get(from.partition());
    var lines = new ByteWriter();
    for (int i = 0; i < maxRecords && !queue.isEmpty(); i++) {
      lines.write(queue.remove());
      lines.writeByte('\n');
    }
    return new LogEntry.Lines(
        from.partition(),
        from.offset(),
        from.lines() + 1,
        ended && queue.isEmpty(),
        Bytes.of(lines));
  }
}
