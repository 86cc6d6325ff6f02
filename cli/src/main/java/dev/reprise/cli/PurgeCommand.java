package dev.reprise.cli;

import dev.reprise.cluster.client.ClusterClient;
import dev.reprise.cluster.control.PipelineStatus;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "purge",
    description = {
      "Delete the captures of a time range now.",
      "Published output and live state stay."
    },
    footer = {"", "Example:", "  reprise purge eta --from '2h ago' --to '1h ago'"})
final class PurgeCommand extends ControlCommand {
  @Mixin TimeRange range;

  @Override
  PipelineStatus ask(ClusterClient client) throws IOException {
    return client.purge(name, range.from, range.to);
  }
}
