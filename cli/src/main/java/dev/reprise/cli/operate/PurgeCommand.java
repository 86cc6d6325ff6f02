package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.TimeRange;
import dev.reprise.client.ClusterClient;
import dev.reprise.protocol.PipelineStatus;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "purge",
    description = {
      "Delete the captures of a time range now.",
      "Published output and live state stay."
    },
    footer = {"", "Example:", "  reprise purge eta --from '2h ago' --to '1h ago'"})
public final class PurgeCommand extends ControlCommand {
  @Mixin TimeRange range;

  @Option(
      names = "--leave-versions",
      description =
          "Go ahead in a bucket with versioning, whose old versions you must then delete.")
  boolean leaveVersions;

  @Override
  PipelineStatus ask(ClusterClient client) throws IOException {
    return leaveVersions
        ? client.purgeLeavingVersions(name, range.from, range.to)
        : client.purge(name, range.from, range.to);
  }
}
