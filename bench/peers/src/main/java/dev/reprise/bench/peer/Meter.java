package dev.reprise.bench.peer;

import dev.reprise.bench.referee.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Pattern;

/** Measures this process from the meter's creation to {@link #stop}. Linux only. */
public final class Meter {
  private final long scans;
  private final long startNanos;
  private final long startCpuNanos;

  public Meter(Path input) throws IOException {
    scans = number(Folders.meta(input), "\"scans\":");
    startCpuNanos = cpuNanos();
    startNanos = System.nanoTime();
  }

  public String stop() throws IOException {
    double wall = (System.nanoTime() - startNanos) / 1e9;
    double cpu = (cpuNanos() - startCpuNanos) / 1e9;
    return String.format(
        Locale.ROOT,
        "scans=%d wall_s=%.2f cpu_s=%.2f scans_per_s=%.0f scans_per_cpu_s=%.0f peak_rss_mib=%d",
        scans,
        wall,
        cpu,
        scans / wall,
        scans / cpu,
        number(Path.of("/proc/self/status"), "VmHWM:") / 1024);
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long number(Path file, String label) throws IOException {
    var matches = Pattern.compile(label + "\\s*(\\d+)").matcher(Files.readString(file)).results();
    return Long.parseLong(matches.findFirst().orElseThrow().group(1));
  }
}
