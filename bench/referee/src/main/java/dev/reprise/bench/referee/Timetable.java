package dev.reprise.bench.referee;

import static dev.reprise.bench.referee.Folders.PARTITIONS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Writes a cut of a steady stream: its subjects are already under way when it starts, and still
 * under way when it ends. One thread books events by the second in which they are uploaded, and the
 * others turn each second into text and write it. The bytes do not depend on the number of threads.
 */
final class Timetable {
  static final long START_MS = 1_798_761_600_000L;

  /** Longer than any subject lasts. */
  static final int SECONDS = 6_000;

  private static final int SECONDS_IN_FLIGHT = 64;

  /** What happens, and how it is written. */
  interface Script {
    /** Books all the events of the subjects that start in this second. It has one caller. */
    void start(long second, Timetable timetable);

    /** Appends the line of the event numbered {@code id} to one of the partitions. */
    void print(long id, long subject, int step, long uploadMs, StringBuilder[] partitions);

    /** Its own options, as members of a JSON object. */
    String describe();
  }

  record Written(long seconds, long bytes) {}

  private final Script script;
  private final LongStream.Builder[] bookings = new LongStream.Builder[SECONDS];

  Timetable(Script script) {
    this.script = script;
    Arrays.setAll(bookings, _ -> LongStream.builder());
  }

  /** A booking holds the millisecond (so that bookings sort by time), the subject and the step. */
  void book(long subject, int step, long uploadMs) {
    if (uploadMs >= 0) {
      bookings[(int) (uploadMs / 1000 % SECONDS)].add(uploadMs % 1000 << 52 | subject << 4 | step);
    }
  }

  Written write(Path out, long events) throws IOException {
    var files = new ArrayList<FileChannel>();
    try {
      for (Path partition : Folders.partitions(out)) {
        files.add(FileChannel.open(partition, CREATE_NEW, WRITE));
      }
      return write(files, events);
    } finally {
      for (FileChannel file : files) {
        file.close();
      }
    }
  }

  private Written write(List<FileChannel> files, long events) {
    for (long second = -SECONDS; second < 0; second++) {
      script.start(second, this);
    }
    var pending = new ArrayDeque<CompletableFuture<?>>();
    var ends = CompletableFuture.completedFuture(new long[PARTITIONS]);
    long seconds = 0;
    for (long written = 0; written < events; seconds++) {
      script.start(seconds, this);
      long[] due = bookings[(int) (seconds % SECONDS)].build().toArray();
      bookings[(int) (seconds % SECONDS)] = LongStream.builder();
      long second = seconds;
      long firstId = written;
      int count = (int) Math.min(due.length, events - written);
      var texts = CompletableFuture.supplyAsync(() -> print(second, due, count, firstId));
      pending.add(texts.thenAcceptBothAsync(ends, (text, at) -> append(files, text, at, second)));
      ends = texts.thenCombine(ends, Timetable::after);
      written += count;
      while (pending.size() > (written < events ? SECONDS_IN_FLIGHT : 0)) {
        pending.remove().join();
      }
    }
    return new Written(seconds, LongStream.of(ends.join()).sum());
  }

  private List<byte[]> print(long second, long[] due, int count, long firstId) {
    Arrays.sort(due);
    var texts = new StringBuilder[PARTITIONS];
    Arrays.setAll(texts, _ -> new StringBuilder(count * 4));
    for (int i = 0; i < count; i++) {
      long uploadMs = START_MS + second * 1000 + (due[i] >>> 52);
      script.print(firstId + i, due[i] << 12 >>> 16, (int) due[i] & 15, uploadMs, texts);
    }
    return Arrays.stream(texts).map(text -> text.toString().getBytes(UTF_8)).toList();
  }

  private static long[] after(List<byte[]> texts, long[] starts) {
    long[] ends = new long[PARTITIONS];
    Arrays.setAll(ends, p -> starts[p] + texts.get(p).length);
    return ends;
  }

  private static void append(
      List<FileChannel> files, List<byte[]> texts, long[] starts, long second) {
    try {
      for (int i = 0; i < PARTITIONS; i++) {
        int p =
            (int) ((i + second * 7) % PARTITIONS); // Threads that keep apart wait less for locks.
        for (var text = ByteBuffer.wrap(texts.get(p)); text.hasRemaining(); ) {
          files.get(p).write(text, starts[p] + text.position());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
