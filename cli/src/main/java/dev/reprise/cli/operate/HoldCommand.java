package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.TimeRange;
import dev.reprise.cluster.client.ClusterClient;
import dev.reprise.cluster.protocol.PipelineStatus;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "hold",
    description = {
      "Keep the captures of a time range from expiring.",
      "A hold replaces any other on the same range."
    },
    footer = {
      "",
      "Example:",
      "  reprise hold eta --from 02:30 --to 03:30 --until 2027-02-01T00:00:00Z"
    })
public final class HoldCommand extends ControlCommand {
  @Mixin TimeRange range;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      description = "When the hold ends, with its date.")
  @Nullable Instant until;

  @Option(names = "--release", description = "End the hold on this range now.")
  boolean release;

  @Override
  PipelineStatus ask(ClusterClient client) throws IOException {
    if (release == (until != null)) {
      throw new IllegalArgumentException("give either --until TIME or --release");
    }
    if (until != null && until.isBefore(Instant.now())) {
      throw new IllegalArgumentException(
          "--until " + until + " has passed; give a later time, with its date");
    }
    return client.hold(name, range.from, range.to, until == null ? Instant.EPOCH : until);
  }
}
