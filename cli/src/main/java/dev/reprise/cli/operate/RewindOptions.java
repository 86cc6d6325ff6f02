package dev.reprise.cli.operate;

import dev.reprise.client.TableChoice;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * What a command that takes a pipeline back does with the places of its outputs that have a key.
 */
final class RewindOptions {
  @Option(
      names = "--tables",
      paramLabel = "rewind|keep",
      description =
          "For outputs with a key: make every place hold just what the pipeline had written by"
              + " then, or leave them all as they are. Default: put back those that are written"
              + " again, and ask if that could do harm.")
  @Nullable String mode;

  @Option(
      names = "--tables-from",
      paramLabel = "BACKUP",
      description = "A backup that has those outputs' earlier rows.")
  @Nullable String backup;

  TableChoice choice() {
    return new TableChoice(
        switch (mode) {
          case null -> TableChoice.Mode.SAFE;
          case "rewind" -> TableChoice.Mode.REWIND;
          case "keep" -> TableChoice.Mode.KEEP;
          default -> throw new IllegalArgumentException("--tables takes rewind or keep");
        },
        backup);
  }
}
