package dev.reprise.cli.terminal;

import java.time.Instant;
import picocli.CommandLine.Option;

/** The options that choose epochs by when they ran. */
public final class TimeRange {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "TIME",
      description = "The start: 03:00, '20m ago' or 2027-01-04T03:00:00Z.")
  public Instant from;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "TIME",
      description = "The end. An epoch that overlaps the range counts.")
  public Instant to;
}
