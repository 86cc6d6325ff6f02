package dev.reprise.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Copies the generator's files into a followed folder on a fixed schedule, whatever becomes of the
 * pipeline. Scan {@code n} is due {@code n / rate} seconds after the start, and is appended at the
 * next whole millisecond.
 */
final class Feeder {
  private static final long TICK_NANOS = 1_000_000;
  private static final int ID_OFFSET = "{\"scan_id\":".length();

  /** {@code ends} has the length that the copy should have at each tick. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Partition(ByteBuffer lines, int[] ends, FileChannel copy) {}

  private final double nanosAScan;
  private final int ticks;
  private final List<Partition> partitions;

  Feeder(Path in, Path followed, long scans, long rate) throws IOException {
    this.nanosAScan = 1e9 / rate;
    this.ticks = tick(scans) + 1;
    Files.createDirectories(followed);
    try (var files = Files.list(in)) {
      this.partitions =
          files.filter(file -> file.toString().endsWith(".jsonl")).toList().parallelStream()
              .map(file -> open(file, followed.resolve(file.getFileName())))
              .toList();
    }
  }

  /** The nanoseconds from the start until the scan is due. */
  long due(long scan) {
    return (long) (scan * nanosAScan);
  }

  private int tick(long scan) {
    return (int) Math.ceilDiv(due(scan), TICK_NANOS);
  }

  private Partition open(Path file, Path copy) {
    try (var source = FileChannel.open(file)) {
      ByteBuffer lines = source.map(FileChannel.MapMode.READ_ONLY, 0, source.size());
      return new Partition(
          lines,
          schedule(lines),
          FileChannel.open(copy, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int[] schedule(ByteBuffer lines) {
    int[] ends = new int[ticks];
    int at = 0;
    for (int tick = 0; tick < ticks; tick++) {
      while (at < lines.limit() && tick(id(lines, at)) <= tick) {
        do {
          at++;
        } while (lines.get(at - 1) != '\n');
      }
      ends[tick] = at;
    }
    return ends;
  }

  private static long id(ByteBuffer lines, int start) {
    long id = 0;
    for (int at = start + ID_OFFSET; lines.get(at) != ','; at++) {
      id = id * 10 + lines.get(at) - '0';
    }
    return id;
  }

  /** Feeds everything, and returns how late each tick's last write ended, in nanoseconds. */
  List<Long> feed(long start) throws IOException {
    List<Long> late = new ArrayList<>();
    while (late.size() < ticks) {
      LockSupport.parkNanos(start + late.size() * TICK_NANOS - System.nanoTime());
      int tick = (int) Math.min(ticks - 1, Math.floorDiv(System.nanoTime() - start, TICK_NANOS));
      if (tick < late.size()) {
        continue;
      }
      for (Partition partition : partitions) {
        partition.lines.limit(partition.ends[tick]);
        while (partition.lines.hasRemaining()) {
          partition.copy.write(partition.lines);
        }
      }
      for (long now = System.nanoTime(); late.size() <= tick; ) {
        late.add(now - start - late.size() * TICK_NANOS);
      }
    }
    for (Partition partition : partitions) {
      partition.copy.close();
    }
    return late;
  }
}
