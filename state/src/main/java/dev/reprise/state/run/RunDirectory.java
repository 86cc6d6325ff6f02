package dev.reprise.state.run;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Malformed;
import java.io.IOException;
import java.util.Arrays;

/** Where a run's partitions and timer blocks are. See {@link RunFormat}. */
final class RunDirectory {
  private record Trailer(
      long start, int partitions, int timerBlocks, int bytes, boolean summary, boolean copies) {}

  private final int partitions;
  private final long[] firstHashes;

  /** The partitions' starts, then the timer blocks', then the end of those. */
  private final long[] starts;

  private final long[] indexStarts;
  private final long[] lastTimes;
  private final long[] lastHashes;
  private final float partitionsAHash;
  private final long indexBytes;
  private final int summaryBytes;
  final boolean hasCopies;

  /** Takes one read, unless the directory is unusually long for its run. */
  static RunDirectory read(RunSource source, long runBytes, int keyGroups) throws IOException {
    int guess = Math.clamp(runBytes / 768 + 256, 0, Math.clamp(runBytes, 0, 1 << 20));
    Object found =
        source.read(
            runBytes - guess,
            guess,
            tail -> {
              Trailer trailer = trailer(tail, runBytes, keyGroups);
              return trailer.start < runBytes - guess
                  ? trailer
                  : new RunDirectory(tail, (int) (trailer.start - (runBytes - guess)), trailer);
            });
    return found instanceof Trailer trailer
        ? source.read(trailer.start, trailer.bytes, bytes -> new RunDirectory(bytes, 0, trailer))
        : (RunDirectory) found;
  }

  private static Trailer trailer(byte[] tail, long runBytes, int keyGroups) {
    int from = tail.length - RunFormat.TRAILER_BYTES;
    RunFormat.verify(tail, from, RunFormat.TRAILER_BYTES, runBytes - RunFormat.TRAILER_BYTES);
    var in = new ByteReader().reset(tail, from, tail.length);
    long start = in.readFixedLong();
    int partitions = in.readFixedInt();
    int timerBlocks = in.readFixedInt();
    int writtenGroups = in.readFixedInt();
    int version = in.readFixedInt();
    if (in.readFixedInt() != RunFormat.MAGIC) {
      throw new Malformed("it is not a run");
    }
    int extras = version - RunFormat.PLAIN_VERSION;
    boolean summary = (extras & RunFormat.WITH_SUMMARY) != 0;
    if ((extras & ~(RunFormat.WITH_SUMMARY | RunFormat.WITH_COPIES)) != 0) {
      throw new Malformed("it has format " + version + ", which needs a newer Reprise");
    }
    if (writtenGroups != keyGroups) {
      throw new Malformed("it has " + writtenGroups + " key groups, not " + keyGroups);
    }
    long bytes =
        ((long) partitions + timerBlocks) * RunFormat.DIRECTORY_ROW_BYTES
            + (summary ? Long.BYTES : 0)
            + RunFormat.CHECK_BYTES;
    if ((start | partitions | timerBlocks) < 0
        || bytes > RunFormat.MAX_READ_BYTES
        || start + bytes != runBytes - RunFormat.TRAILER_BYTES) {
      throw new Malformed("its directory does not fit it");
    }
    return new Trailer(
        start,
        partitions,
        timerBlocks,
        (int) bytes,
        summary,
        (extras & RunFormat.WITH_COPIES) != 0);
  }

  private RunDirectory(byte[] bytes, int from, Trailer trailer) {
    RunFormat.verify(bytes, from, trailer.bytes, trailer.start);
    var in = new ByteReader().reset(bytes, from, from + trailer.bytes);
    partitions = trailer.partitions;
    hasCopies = trailer.copies;
    firstHashes = new long[partitions];
    indexStarts = new long[partitions];
    lastTimes = new long[trailer.timerBlocks];
    lastHashes = new long[trailer.timerBlocks];
    starts = new long[partitions + trailer.timerBlocks + 1];
    for (int i = 0; i < partitions; i++) {
      firstHashes[i] = in.readFixedLong();
      starts[i] = in.readFixedLong();
      indexStarts[i] = in.readFixedLong();
    }
    partitionsAHash = HashRange.density(firstHashes);
    for (int i = 0; i < trailer.timerBlocks; i++) {
      lastTimes[i] = in.readFixedLong();
      lastHashes[i] = in.readFixedLong();
      starts[partitions + i] = in.readFixedLong();
    }
    starts[starts.length - 1] = trailer.summary ? in.readFixedLong() : trailer.start;
    long allIndexes = 0;
    for (int i = 0; i < starts.length - 1; i++) {
      long middle = i < partitions ? indexStarts[i] : starts[i];
      if (starts[i] < 0
          || middle < starts[i]
          || starts[i + 1] <= middle
          || starts[i + 1] - starts[i] > RunFormat.MAX_READ_BYTES) {
        throw new Malformed("its directory is out of order");
      }
      allIndexes += i < partitions ? starts[i + 1] - middle : 0;
    }
    indexBytes = allIndexes;
    long summary = trailer.summary ? allIndexes : 0;
    if (summary != trailer.start - summaryStart() || summary > RunFormat.MAX_READ_BYTES) {
      throw new Malformed("its summary does not fit it");
    }
    summaryBytes = (int) summary;
  }

  long indexBytes() {
    return indexBytes;
  }

  long summaryStart() {
    return starts[starts.length - 1];
  }

  /** 0 if the run has no summary. */
  int summaryBytes() {
    return summaryBytes;
  }

  int partitions() {
    return partitions;
  }

  /** The last partition that starts at or before the hash, or -1. */
  int partitionOf(long hash) {
    return HashRange.floorOfEven(firstHashes, hash, partitionsAHash);
  }

  /** How far through its partition's hashes one is, from 0 to 1. In the last, it is a guess. */
  float fraction(int partition, long hash) {
    long first = firstHashes[partition];
    long span =
        partition + 1 < partitions
            ? firstHashes[partition + 1] - first
            : first - firstHashes[Math.max(0, partition - 1)];
    return (float) ((hash - first) >>> 1) / ((span >>> 1) + 1f);
  }

  /** A checked copy of a partition's index, from a read that began at {@code readStart}. */
  byte[] indexIn(byte[] read, long readStart, int partition) {
    long start = indexStarts[partition];
    byte[] index =
        Arrays.copyOfRange(read, (int) (start - readStart), (int) (end(partition) - readStart));
    return PartitionIndex.verify(index, start, cellBytes(partition));
  }

  long firstHash(int partition) {
    return firstHashes[partition];
  }

  int cellBytes(int partition) {
    return (int) (indexStarts[partition] - starts[partition]);
  }

  long start(int partition) {
    return starts[partition];
  }

  long indexStart(int partition) {
    return indexStarts[partition];
  }

  long end(int partition) {
    return starts[partition + 1];
  }

  int timerBlocks() {
    return lastTimes.length;
  }

  /** Where a timer block starts, and the one before it ends. */
  long timerStart(int block) {
    return starts[partitions + block];
  }

  /** The first timer block that may hold a timer at or after {@code from}. */
  int timerBlockOf(Timer from) {
    int block = 0;
    while (block < lastTimes.length
        && (lastTimes[block] < from.time()
            || (lastTimes[block] == from.time()
                && Long.compareUnsigned(lastHashes[block], from.hash()) < 0))) {
      block++;
    }
    return block;
  }
}
