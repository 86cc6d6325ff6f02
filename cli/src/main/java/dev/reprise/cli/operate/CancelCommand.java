package dev.reprise.cli.operate;

import dev.reprise.cluster.client.ClusterClient;
import dev.reprise.cluster.protocol.PipelineStatus;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "cancel",
    description = {
      "Stop a pipeline for good.",
      "Its committed output is published, and its captures stay until they expire."
    })
public final class CancelCommand extends ControlCommand {
  @Override
  PipelineStatus ask(ClusterClient client) throws IOException {
    return client.cancel(name);
  }
}
