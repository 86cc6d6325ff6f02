package dev.reprise.cli.operate;

import dev.reprise.client.ClusterClient;
import dev.reprise.protocol.PipelineStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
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
      "  reprise upgrade eta fixed.jar --from-epoch 41 --republish",
      "  reprise upgrade eta --repair mended",
      "  reprise upgrade eta --out estimates=rescued --redirect estimates"
    })
public final class UpgradeCommand extends ControlCommand {
  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "JAR",
      description = "The new code, or a script. Default: the same.")
  @Nullable Path jar;

  @Mixin UpgradeOptions options;

  @Option(
      names = "--redirect",
      paramLabel = "OUTPUT",
      description =
          "Give up on where this output was going: what is committed and not yet published goes"
              + " where the new version publishes.")
  List<String> redirected = new ArrayList<>();

  @Option(
      names = "--repair",
      paramLabel = "DIR",
      description = "Carry on with the code and the corrected state that `reprise repair` wrote.")
  @Nullable Path repair;

  @Override
  PipelineStatus ask(ClusterClient client) throws IOException {
    return options.send(
        jar,
        change ->
            repair == null
                ? client.upgrade(name, change.redirecting(redirected))
                : client.upgradeRepaired(name, repair, change.redirecting(redirected)));
  }
}
