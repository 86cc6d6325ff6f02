package dev.reprise.cli;

import dev.reprise.cluster.client.ClusterClient;
import dev.reprise.cluster.control.PipelineStatus;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "upgrade",
    description = {
      "Run new code or settings on a pipeline's state.",
      "The old code commits nothing more. A change that the state would not survive is refused,"
          + " and the pipeline carries on."
    },
    sortOptions = false,
    footer = {
      "",
      "Examples:",
      "  reprise upgrade eta fixed.jar",
      "  reprise upgrade eta fixed.jar --from-epoch 41 --republish"
    })
final class UpgradeCommand extends ControlCommand {
  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "JAR",
      description = "The new code. Default: the same.")
  @Nullable Path jar;

  @Mixin UpgradeOptions options;

  @Override
  PipelineStatus ask(ClusterClient client) throws IOException {
    return options.send(jar, change -> client.upgrade(name, change));
  }
}
