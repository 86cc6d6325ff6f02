package dev.reprise.kafka;

import java.io.IOException;
import java.time.Instant;
import java.util.Locale;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Says of one partition that a lane is about to write an epoch, and so has finished all earlier
 * ones. It is kept as an offset of the lane's consumer group, with the other fields, in this order,
 * as the offset's metadata.
 *
 * @param offset whatever the producer then writes is at or after this
 * @param partitions how many the epoch is spread over, whatever the topic has by now
 * @param sequence the number that the producer's next record in the partition has
 * @param held how many of the epoch's records earlier producers got into the partition
 * @param millis when it was written
 * @param committed when the epoch committed; null if release 0.2.0 wrote the marker
 */
record EpochMarker(
    long offset,
    long epoch,
    int partitions,
    long producerId,
    short producerEpoch,
    int sequence,
    long held,
    long millis,
    @Nullable Instant committed) {
  static EpochMarker of(OffsetAndMetadata stored, String group) throws IOException {
    String[] words = stored.metadata().split(" ", -1);
    try {
      return new EpochMarker(
          stored.offset(),
          Long.parseLong(words[0]),
          Integer.parseInt(words[1]),
          Long.parseLong(words[2]),
          Short.parseShort(words[3]),
          Integer.parseInt(words[4]),
          Long.parseLong(words[5]),
          Long.parseLong(words[6]),
          words.length > 7 ? Instant.ofEpochMilli(Long.parseLong(words[7])) : null);
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      throw new IOException("group " + group + " has offsets that Reprise did not write", e);
    }
  }

  OffsetAndMetadata stored() {
    return new OffsetAndMetadata(
        offset,
        String.format(
                Locale.ROOT,
                "%d %d %d %d %d %d %d",
                epoch,
                partitions,
                producerId,
                producerEpoch,
                sequence,
                held,
                millis)
            + (committed == null ? "" : " " + committed.toEpochMilli()));
  }
}
