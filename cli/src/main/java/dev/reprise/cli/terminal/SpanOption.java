package dev.reprise.cli.terminal;

import dev.reprise.replay.Span;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that narrow a search to about one time. */
public final class SpanOption {
  @Option(
      names = "--at",
      paramLabel = "TIME",
      description =
          "Roughly when the pipeline handled it: 03:00, '3am Europe/London', 'yesterday 23:40',"
              + " '20m ago' or 2027-01-04T03:00:00Z. Default: any time.")
  public @Nullable Instant at;

  @Option(
      names = "--within",
      paramLabel = "DURATION",
      description = "How rough --at is. Default: 5m.")
  Duration within = Span.AROUND;

  public Span span() {
    return Span.around(at, within);
  }
}
