package dev.reprise.bench;

import dev.reprise.cli.LocalNode;
import java.io.IOException;
import java.time.Duration;

/** What one node has used, from this object's creation to the last measurement. */
final class Usage {
  private final LocalNode node;
  private final Duration cpuAtStart;
  private Duration cpu = Duration.ZERO;
  private long peakRssMib;
  private boolean killed;

  Usage(LocalNode node) throws IOException {
    this.node = node;
    measure();
    cpuAtStart = cpu;
  }

  LocalNode node() {
    return node;
  }

  double cpuSeconds() {
    return cpu.minus(cpuAtStart).toMillis() / 1e3;
  }

  long peakRssMib() {
    return peakRssMib;
  }

  /** Throws if the node has died, unless by {@link #kill}. */
  void measure() throws IOException {
    if (!killed) {
      ProcessHandle process = process();
      cpu = process.info().totalCpuDuration().orElseThrow();
      peakRssMib = Long.parseLong(Programs.status(process.pid(), "VmHWM").replace(" kB", "")) >> 10;
    }
  }

  void kill() throws IOException {
    measure();
    process().destroyForcibly();
    killed = true;
  }

  private ProcessHandle process() throws IOException {
    var process = node.process();
    if (process.isEmpty()) {
      throw new IOException("a node died. Its log ends:\n" + node.endOfLog());
    }
    return process.get();
  }
}
