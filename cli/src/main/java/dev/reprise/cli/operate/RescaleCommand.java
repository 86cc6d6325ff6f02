package dev.reprise.cli.operate;

import dev.reprise.client.ClusterClient;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.manifest.Scaling;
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
      converter = Parallelism.Converter.class,
      description = "Tasks for each operator." + Parallelism.AUTO)
  Parallelism parallelism = Parallelism.DEFAULT;

  @Override
  PipelineStatus ask(ClusterClient client) throws IOException {
    Scaling bounds = parallelism.scaling();
    return bounds == null
        ? client.rescale(name, parallelism.tasks())
        : client.autoScale(name, bounds);
  }
}
