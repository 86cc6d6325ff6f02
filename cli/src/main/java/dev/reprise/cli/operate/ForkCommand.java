package dev.reprise.cli.operate;

import dev.reprise.cli.sql.PipelineFile;
import dev.reprise.client.ClusterClient;
import dev.reprise.protocol.PipelineStatus;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "fork",
    description = {
      "Start a new pipeline from another's state.",
      "It starts from the last committed epoch, or any listed one. The other is left as it is."
    },
    sortOptions = false,
    footer = {
      "",
      "Example:",
      "  reprise fork eta backfill fixed.jar --from-epoch 41 --out estimates=redo/estimates"
    })
public final class ForkCommand extends ControlCommand {
  @Parameters(index = "1", paramLabel = "NEW", description = "What to call the new pipeline.")
  String fork;

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "JAR",
      description = "Its code, or a script. Default: the same.")
  @Nullable Path jar;

  @Mixin UpgradeOptions options;
  @Mixin RewindOptions tables;

  @Option(
      names = "--inputs-whole",
      description =
          "Vouch that followed folders hold every file that came since the store's backup, or that"
              + " a deleted fork has read.")
  boolean inputsWhole;

  @Override
  PipelineStatus ask(ClusterClient client) throws IOException {
    PipelineFile code = jar == null ? null : options.code(jar, client.running(name), true);
    return options.send(
        code, change -> client.fork(name, fork, change, inputsWhole, tables.choice()));
  }
}
