package dev.reprise.cli.operate;

import dev.reprise.client.ClusterClient;
import dev.reprise.protocol.PipelineStatus;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "stop",
    description = {
      "Stop a pipeline, and keep its state until it is resumed.",
      "It commits and publishes a last epoch first, if it can."
    })
public final class StopCommand extends ControlCommand {
  @Override
  PipelineStatus ask(ClusterClient client) throws IOException {
    return client.stop(name);
  }
}
