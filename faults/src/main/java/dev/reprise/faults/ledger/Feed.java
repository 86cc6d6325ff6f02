package dev.reprise.faults.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Appends traffic to a folder at a steady rate, whatever happens to its reader. */
public final class Feed implements AutoCloseable {
  private static final long TICK_NANOS = 10_000_000;

  /** Keeps the partitions closer in event time than the watermark's lag, so no move is late. */
  private static final long MOST_A_TICK = Ledger.LAG_MILLIS / 4;

  private final Traffic traffic;
  private final int perSecond;
  private final List<OutputStream> partitions = new ArrayList<>();
  private final Thread writer = Thread.ofPlatform().daemon().name("feed").unstarted(this::run);
  private volatile long startMillis;
  private volatile long fed;
  private volatile boolean ending;

  /** Creates the empty partitions. */
  public Feed(Traffic traffic, Path folder, int perSecond) throws IOException {
    this.traffic = traffic;
    this.perSecond = perSecond;
    Files.createDirectories(folder);
    for (int partition = 0; partition < Traffic.PARTITIONS; partition++) {
      partitions.add(Files.newOutputStream(folder.resolve(Traffic.file(partition))));
    }
  }

  public void start() {
    startMillis = System.currentTimeMillis();
    writer.start();
  }

  /** The moves that have been written, or are being written. */
  public long fed() {
    return fed;
  }

  /** The moves that were due by a time. */
  public long dueAt(long millis) {
    return (millis - startMillis) * perSecond / 1000;
  }

  /** Stops, and ends each partition with its last line. */
  public void finish() throws IOException, InterruptedException {
    ending = true;
    writer.join();
    for (OutputStream partition : partitions) {
      partition.write(Traffic.lastLine().getBytes(UTF_8));
    }
  }

  private void run() {
    try {
      while (!ending) {
        long from = fed;
        long due = dueAt(System.currentTimeMillis());
        long to = Math.clamp(due, from, from + MOST_A_TICK);
        fed = to;
        for (int partition = 0; partition < Traffic.PARTITIONS; partition++) {
          partitions.get(partition).write(traffic.lines(partition, from, to).getBytes(UTF_8));
        }
        if (to >= due) {
          LockSupport.parkNanos(TICK_NANOS);
        }
      }
    } catch (IOException e) {
      if (!ending) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public void close() throws IOException {
    ending = true;
    for (OutputStream partition : partitions) {
      partition.close();
    }
  }
}
