package dev.reprise.cli;

import dev.reprise.cluster.client.ClusterClient;
import dev.reprise.cluster.control.PipelineStatus;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "cancel",
    description = {
      "Stop a pipeline for good.",
      "Its committed output is published, and its captures stay until they expire."
    })
final class CancelCommand extends ControlCommand {
  @Override
  PipelineStatus ask(ClusterClient client) throws IOException {
    return client.cancel(name);
  }
}
