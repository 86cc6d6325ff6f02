package dev.reprise.cli.operate;

import dev.reprise.client.ClusterClient;
import dev.reprise.protocol.PipelineStatus;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "rescale",
    description = "Change a running pipeline's parallelism.",
    footer = {"", "Example:", "  reprise rescale eta --parallelism 16"})
public final class RescaleCommand extends ControlCommand {
  @Option(
      names = "--parallelism",
      required = true,
      paramLabel = "N",
      description = "Tasks for each operator.")
  int parallelism;

  @Override
  PipelineStatus ask(ClusterClient client) throws IOException {
    return client.rescale(name, parallelism);
  }
}
