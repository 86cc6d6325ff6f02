package dev.reprise.kafka;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Says how much of an epoch a lane has committed, and which transaction it is about to begin or to
 * commit. It is kept in Reprise's store. The lane's consumer group has a copy, for a store that is
 * restored from a backup.
 *
 * @param committed when the epoch committed; null in a marker of release 0.2.0
 * @param number counts the lane's intents in the epoch from 1. A marker that release 0.4.0 or an
 *     earlier one left in the group is read as number 0
 * @param markerLost whether such a marker is missing, and may have been for a later epoch
 * @param partitions those that the epoch is spread over, whatever the topic has by now
 */
record Intent(
    long epoch,
    @Nullable Instant committed,
    long number,
    long producerId,
    short producerEpoch,
    boolean markerLost,
    List<Progress> partitions) {
  private static final String KIND = "intent";
  private static final String NONE = "-";

  /**
   * How one partition stands.
   *
   * @param held how many of the epoch's records are known to be committed
   * @param open how many more the transaction has, or {@link #UNCOUNTED}
   * @param offset where the rest of the evidence starts, which is just after the open records if
   *     they are counted
   * @param sequence the number of the producer's next record, if they are uncounted
   */
  record Progress(long held, long open, long offset, int sequence) {
    /** The records were yet to be sent, so only the log can count them. */
    static final long UNCOUNTED = -1;

    /** Stands for an offset that was deleted from the group. No log reaches that far. */
    static final Progress UNKNOWN = new Progress(0, UNCOUNTED, Long.MAX_VALUE, 0);

    /** Each transaction has a producer epoch of its own, which numbers its records from 0. */
    static Progress beginning(long held, long offset) {
      return new Progress(held, UNCOUNTED, offset, 0);
    }

    static Progress settled(long held) {
      return new Progress(held, 0, 0, 0);
    }
  }

  /** Whether it leaves nothing to be found out from Kafka. */
  boolean isSettled() {
    return partitions.stream().allMatch(it -> it.open == 0);
  }

  /** Its form in a group: an offset for each partition, with all else as the offset's metadata. */
  Map<Integer, OffsetAndMetadata> toOffsets() {
    Map<Integer, OffsetAndMetadata> offsets = new TreeMap<>();
    for (Progress each : partitions) {
      String metadata =
          Stream.of(
                  KIND,
                  epoch,
                  partitions.size(),
                  producerId,
                  producerEpoch,
                  each.held,
                  each.open,
                  committed == null ? NONE : committed.toEpochMilli(),
                  number,
                  markerLost,
                  each.sequence)
              .map(String::valueOf)
              .collect(joining(" "));
      offsets.put(offsets.size(), new OffsetAndMetadata(each.offset, metadata));
    }
    return offsets;
  }

  /** Its form in the store: a line for each of {@link #toOffsets}. */
  String toText() {
    return toOffsets().values().stream()
        .map(it -> it.offset() + " " + it.metadata())
        .collect(joining("\n"));
  }

  static @Nullable Intent fromText(@Nullable String text, String lane) throws IOException {
    Map<Integer, OffsetAndMetadata> offsets = new HashMap<>();
    for (String line : text == null ? List.<String>of() : text.lines().toList()) {
      String[] halves = line.split(" ", 2);
      offsets.put(offsets.size(), new OffsetAndMetadata(Long.parseLong(halves[0]), halves[1]));
    }
    return fromOffsets(offsets, lane);
  }

  /** Returns null if the offsets have expired, or were deleted or reset. */
  static @Nullable Intent fromOffsets(Map<Integer, OffsetAndMetadata> offsets, String lane)
      throws IOException {
    OffsetAndMetadata any =
        new TreeMap<>(offsets).values().stream().filter(Intent::hasFields).findFirst().orElse(null);
    if (any == null) {
      return null;
    }
    try {
      String[] words = any.metadata().split(" ", -1);
      boolean marker = !words[0].equals(KIND);
      int first = marker ? 0 : 1;
      List<Progress> partitions = new ArrayList<>();
      for (int count = Integer.parseInt(words[first + 1]); partitions.size() < count; ) {
        partitions.add(progress(offsets.get(partitions.size())));
      }
      boolean timed = words.length > 7 && !words[7].equals(NONE);
      return new Intent(
          Long.parseLong(words[first]),
          timed ? Instant.ofEpochMilli(Long.parseLong(words[7])) : null,
          marker ? 0 : Long.parseLong(words[8]),
          Long.parseLong(words[first + 2]),
          Short.parseShort(words[first + 3]),
          !marker && Boolean.parseBoolean(words[9]),
          partitions);
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      throw new IOException("group " + lane + " has offsets that Reprise did not write", e);
    }
  }

  private static Progress progress(@Nullable OffsetAndMetadata stored) {
    if (stored == null || !hasFields(stored)) {
      return Progress.UNKNOWN;
    }
    String[] words = stored.metadata().split(" ", -1);
    boolean marker = !words[0].equals(KIND);
    return new Progress(
        Long.parseLong(words[5]),
        marker ? Progress.UNCOUNTED : Long.parseLong(words[6]),
        stored.offset(),
        Integer.parseInt(words[marker ? 4 : 10]));
  }

  /** Tells a lane's offset from that of any other group. */
  static boolean isIn(OffsetAndMetadata stored) {
    return stored.metadata().startsWith(KIND + " ");
  }

  private static boolean hasFields(OffsetAndMetadata stored) {
    return stored.metadata().contains(" ");
  }
}
