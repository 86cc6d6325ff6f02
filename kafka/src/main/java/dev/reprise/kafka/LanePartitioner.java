package dev.reprise.kafka;

import dev.reprise.api.connect.Sink;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.jspecify.annotations.Nullable;

/**
 * Gives each of a lane's records in an epoch its partition. It must give the same on any node and
 * in any later version, because a count then says which records a partition holds.
 */
final class LanePartitioner {
  /** Records with no key go to one partition after another, about this much to each. */
  private static final int RUN_BYTES = 64 << 10;

  private static final int RECORD_OVERHEAD = 64;

  private final int partitions;
  private long keylessBytes;

  LanePartitioner(String lane, long epoch, int partitions) {
    this.partitions = partitions;
    keylessBytes = (long) Math.floorMod(lane.hashCode() + epoch, partitions) * RUN_BYTES;
  }

  /** How many of a lane's records in an epoch go to each partition. */
  static long[] count(String lane, Sink.Output output, int partitions) throws IOException {
    long[] counts = new long[partitions];
    var partitioner = new LanePartitioner(lane, output.epoch(), partitions);
    Sink.BufferReceiver counter = (_, _, key, _, value) -> counts[partitioner.next(key, value)]++;
    for (Sink.Part part : output.parts()) {
      part.readInto(counter);
    }
    return counts;
  }

  int next(@Nullable ByteBuffer key, @Nullable ByteBuffer value) {
    if (key != null) {
      var bytes = new byte[key.remaining()];
      key.get(key.position(), bytes);
      return BuiltInPartitioner.partitionForKey(bytes, partitions);
    }
    int partition = (int) (keylessBytes / RUN_BYTES % partitions);
    keylessBytes += RECORD_OVERHEAD + (value == null ? 0 : value.remaining());
    return partition;
  }
}
