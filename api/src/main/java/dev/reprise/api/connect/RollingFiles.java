package dev.reprise.api.connect;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * For a sink that writes files: keeps one open for each partition, within a bound on memory, and
 * ends each at a size. One thread owns each instance.
 *
 * @param <P> a partition, which must not change
 */
public final class RollingFiles<P, F extends RollingFiles.OpenFile> implements Closeable {
  private static final long MOST_BUFFERED_BYTES = 64 << 20;

  /** Each pass reads all the records, so a larger heap is used to make fewer. */
  private static final long MOST_OVERHEAD_BYTES = Runtime.getRuntime().maxMemory() / 32;

  private static final int MOST_OPEN = 1_000;
  private static final int FINISHED_AT_ONCE = 16;
  private static final int RECORDS_BETWEEN_CHECKS = 256;
  private static final long RECORDS_A_THREAD = 1_000_000;

  /**
   * A file that is being written. Closing it frees what it holds, and gives it up if unfinished.
   */
  public interface OpenFile extends Closeable {
    long writtenBytes() throws IOException;

    long bufferedBytes();

    /** As {@link FileFormat.Writer#overheadBytes}. */
    default long overheadBytes() {
      return 0;
    }

    /** Makes it whole and durable. Other threads may be finishing other files. */
    void finish() throws IOException;
  }

  @FunctionalInterface
  public interface Maker<T, R> {
    R make(T from) throws IOException;
  }

  private final Maker<P, F> opener;
  private final long fileBytes;
  private final Map<P, F> open = new LinkedHashMap<>();
  private final Set<P> inPass = new HashSet<>();
  private final Set<P> done = new HashSet<>();
  private long overheadBytes;
  private boolean passedOver;
  private int untilCheck;

  public RollingFiles(long fileBytes, Maker<P, F> opener) {
    this.fileBytes = fileBytes;
    this.opener = opener;
  }

  /** Goes through all the records, and writes each that {@link #next} has a file for. */
  @FunctionalInterface
  public interface Pass {
    void run() throws IOException;
  }

  /**
   * Writes and finishes all the files. Each pass takes as many partitions as can be open at once.
   */
  public void write(Pass pass) throws IOException {
    do {
      passedOver = false;
      pass.run();
      finish(List.copyOf(open.keySet()));
      done.addAll(inPass);
      inPass.clear();
      overheadBytes = 0;
    } while (passedOver);
  }

  /** The file for a partition's next record, or null if another pass writes that partition. */
  public @Nullable F next(P partition) throws IOException {
    if (--untilCheck <= 0) {
      untilCheck = RECORDS_BETWEEN_CHECKS + open.size();
      finishLargest();
    }
    F file = open.get(partition);
    if (file != null || done.contains(partition)) {
      return file;
    }
    if ((inPass.size() == MOST_OPEN || overheadBytes > MOST_OVERHEAD_BYTES)
        && !inPass.contains(partition)) {
      passedOver = true;
      return null;
    }
    file = opener.make(partition);
    if (inPass.add(partition)) {
      overheadBytes += file.overheadBytes();
    }
    open.put(partition, file);
    return file;
  }

  private void finishLargest() throws IOException {
    for (var each : List.copyOf(open.entrySet())) {
      if (each.getValue().writtenBytes() + each.getValue().bufferedBytes() >= fileBytes) {
        finish(List.of(each.getKey()));
      }
    }
    while (open.values().stream().mapToLong(OpenFile::bufferedBytes).sum() > MOST_BUFFERED_BYTES) {
      finish(
          List.of(
              Collections.max(open.entrySet(), comparingLong(it -> it.getValue().bufferedBytes()))
                  .getKey()));
    }
  }

  /** Each file waits for a disk or a server, so several are finished at once. */
  private void finish(List<P> partitions) throws IOException {
    List<Callable<F>> endings = new ArrayList<>();
    for (P partition : partitions) {
      F file = requireNonNull(open.remove(partition));
      endings.add(() -> {
        try (file) {
          file.finish();
          return file;
        }
      });
    }
    var _ = inParallel(FINISHED_AT_ONCE, endings);
  }

  @Override
  public void close() throws IOException {
    for (F file : open.values()) {
      file.close();
    }
  }

  /**
   * Cuts these parts into runs, and writes each on a thread of its own. Each run makes its own
   * files, so there are several only if they have a million records each.
   */
  public static <R> List<R> writeInRuns(
      List<Sink.Part> parts, Maker<List<Sink.Part>, List<R>> writer) throws IOException {
    long records = parts.stream().mapToLong(Sink.Part::records).sum();
    int threads =
        Math.clamp(
            records / RECORDS_A_THREAD,
            1,
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2));
    if (threads == 1) {
      return writer.make(parts);
    }
    List<Callable<List<R>>> runs = new ArrayList<>();
    long taken = 0;
    for (int from = 0, to = 1; to <= parts.size(); to++) {
      taken += parts.get(to - 1).records();
      if (to == parts.size() || taken * threads >= records * (runs.size() + 1)) {
        List<Sink.Part> run = parts.subList(from, to);
        runs.add(() -> writer.make(run));
        from = to;
      }
    }
    return inParallel(threads, runs).stream().flatMap(List::stream).toList();
  }

  private static <R> List<R> inParallel(int threads, List<Callable<R>> calls) throws IOException {
    try (var pool =
        Executors.newFixedThreadPool(
            threads, Thread.ofPlatform().daemon().name("files").factory())) {
      List<R> all = new ArrayList<>();
      for (Future<R> each : pool.invokeAll(calls)) {
        all.add(each.get());
      }
      return all;
    } catch (ExecutionException e) {
      throw new IOException("a file was not written", e.getCause());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
