package dev.reprise.cli;

import dev.reprise.cli.terminal.Units;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that bound what a node uses. */
final class NodeLimits {
  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "A node's memory for state and logs, outside the Java heap, such as 8G.")
  Units.@Nullable Size memory;

  @Option(
      names = "--disk",
      paramLabel = "SIZE",
      description = "A node's disk space for cached state, such as 100G.")
  Units.@Nullable Size disk;

  @Option(
      names = "--log-disk",
      paramLabel = "SIZE",
      description = "A node's disk space for logs that wait for the store, such as 50G.")
  Units.@Nullable Size logDisk;

  /** Or 0 for the default. */
  long logDiskBytes() {
    return logDisk == null ? 0 : logDisk.bytes();
  }

  /** Or 0 for the default. */
  long memoryBytes() {
    return memory == null ? 0 : memory.bytes();
  }

  /** Or 0 for the default. */
  long diskBytes() {
    return disk == null ? 0 : disk.bytes();
  }
}
