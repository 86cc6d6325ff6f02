package dev.reprise.bench.stores;

import dev.reprise.bench.referee.Folders;
import dev.reprise.bench.referee.Options;
import dev.reprise.data.bytes.LittleEndian;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * A steady stream of parcels, each scanned about eight times and removed by a timer 30 minutes
 * after its last scan. Both stores must print the same {@code fired}.
 */
public final class Traffic {
  static final int BATCH = 256;
  static final int KEY_BYTES = 15;
  static final int VALUE_BYTES = 30;
  static final long TIMEOUT_MILLIS = 1_800_000;

  private static final int SCANS_A_PARCEL = 8;
  private static final long JOURNEY_MILLIS = 1_300_000;
  private static final String USAGE =
      """
      usage: bench/stores/run reprise|rocksdb [--scans 40000000] [--scans-per-event-second 10000]
                 [--epoch-scans 2000000] [--memory-mib 2048] [--disk-mib 16384] [--universal] [--work DIR]
      """;

  private interface Opener {
    Backend open(Path dir, long memoryBytes) throws Exception;
  }

  private Traffic() {}

  public static void main(String[] args) {
    Options.dispatch(
        args,
        USAGE,
        Map.of(
            "reprise",
            options -> {
              long disk = options.get("disk-mib", 16_384L, Long::parseLong) << 20;
              return run(options, (dir, memory) -> new RepriseBackend(dir, memory, disk));
            },
            "rocksdb",
            options -> {
              boolean universal = options.flag("universal");
              return run(options, (dir, memory) -> new RocksBackend(dir, memory, universal));
            }));
  }

  /** Keys look random, as parcels' labels do. */
  static void key(long parcel, byte[] into, int offset) {
    LittleEndian.putLong(into, offset + 7, parcel);
    LittleEndian.putLong(into, offset, parcel * 0x9E3779B97F4A7C15L);
  }

  /** A value starts with its count of scans and its wake time. */
  static void update(byte[] value, boolean isNew, long time) {
    LittleEndian.putLong(value, 0, isNew ? 1 : LittleEndian.getLong(value, 0) + 1);
    LittleEndian.putLong(value, 8, time + TIMEOUT_MILLIS);
  }

  private static boolean run(Options options, Opener opener) throws Exception {
    long scans = options.get("scans", 40_000_000L, Long::parseLong);
    long rate = options.get("scans-per-event-second", 10_000L, Long::parseLong);
    long epochScans = options.get("epoch-scans", 2_000_000L, Long::parseLong);
    long memory = options.get("memory-mib", 2048L, Long::parseLong) << 20;
    Path parent = options.get("work", Path.of(System.getProperty("java.io.tmpdir")), Path::of);
    options.done();
    Path dir = Files.createTempDirectory(parent, "reprise-stores-");
    try {
      time(opener.open(dir, memory), scans, rate, epochScans);
    } finally {
      Folders.delete(dir);
    }
    return true;
  }

  private static void time(Backend backend, long scans, long rate, long epochScans)
      throws Exception {
    var random = new SplittableRandom(1);
    long underWay = rate * JOURNEY_MILLIS / 1000 / SCANS_A_PARCEL;
    long[] parcels = new long[BATCH];
    var pauses = LongStream.builder();
    long fired = 0;
    long epoch = 0;
    long start = System.nanoTime();
    Duration cpu = cpu();
    for (long done = 0; done < scans; ) {
      for (int i = 0; i < BATCH; i++) {
        parcels[i] = done++ / SCANS_A_PARCEL + random.nextLong(underWay);
      }
      long time = 1_800_000_000_000L + done * 1000 / rate;
      backend.scans(parcels, time);
      fired += backend.fire(time - 30_000);
      if (done / epochScans > epoch) {
        long barrier = System.nanoTime();
        backend.snapshot(++epoch);
        pauses.add((System.nanoTime() - barrier) / 1000);
      }
    }
    List<Map<String, Long>> snapshots = backend.finish();
    long[] micros = pauses.build().sorted().toArray();
    System.out.printf(
        Locale.ROOT,
        "fired=%d wall_ns_per_scan=%d cpu_ns_per_scan=%d pause_us_p50=%d pause_us_max=%d"
            + " peak_rss_mib=%d%n",
        fired,
        (System.nanoTime() - start) / scans,
        cpu().minus(cpu).toNanos() / scans,
        micros[micros.length / 2],
        micros[micros.length - 1],
        peakRssMib());
    printStorage(snapshots.subList(snapshots.size() / 2, snapshots.size()));
  }

  /** What keeping every snapshot costs, once state has stopped growing. */
  private static void printStorage(List<Map<String, Long>> snapshots) {
    var all = new HashMap<String, Long>();
    snapshots.forEach(all::putAll);
    System.out.printf(
        Locale.ROOT,
        "snapshot_mib_mean=%.0f snapshot_mib_max=%.0f retained_mib_per_epoch=%.0f%n",
        snapshots.stream().mapToDouble(Traffic::mib).average().orElseThrow(),
        snapshots.stream().mapToDouble(Traffic::mib).max().orElseThrow(),
        (mib(all) - mib(snapshots.getFirst())) / (snapshots.size() - 1));
  }

  private static double mib(Map<String, Long> files) {
    return files.values().stream().mapToLong(Long::longValue).sum() / 1048576.0;
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private static long peakRssMib() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("VmHWM"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) >> 10)
        .sum();
  }
}
