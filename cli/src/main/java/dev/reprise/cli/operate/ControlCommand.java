package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.PipelineCommand;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.ClusterClient;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.Store;
import java.io.IOException;
import picocli.CommandLine.Mixin;

/** A command that asks a running cluster to act on one pipeline, and prints its status. */
abstract class ControlCommand extends PipelineCommand {
  @Mixin FormatOption format;

  abstract PipelineStatus ask(ClusterClient client) throws IOException;

  int exitCode(PipelineStatus status) {
    return Exit.OK;
  }

  boolean changesCode() {
    return false;
  }

  @Override
  protected final int run(Store store) throws IOException {
    try (var client = ClusterClient.connect(store)) {
      PipelineStatus status = ask(client);
      Terminal.print(format.of(status));
      if (changesCode()) {
        format.adviseOnJar(store, status);
      }
      return exitCode(status);
    }
  }
}
