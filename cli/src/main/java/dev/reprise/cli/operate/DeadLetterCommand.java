package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.Pairs;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.ClusterClient;
import dev.reprise.protocol.PipelineStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "dead-letter",
    description = {
      "Set aside the record of input that a pipeline is stuck at.",
      "That one record goes to the dead-letter output, and the pipeline carries on."
    },
    footer = {"", "Example:", "  reprise dead-letter eta --out dead-letters=out/dead"})
public final class DeadLetterCommand extends ControlCommand {
  @Option(
      names = "--out",
      paramLabel = "dead-letters=URL",
      description = "Where it goes, if its input has no dead-letter output yet.")
  List<String> outputs = new ArrayList<>();

  @Override
  PipelineStatus ask(ClusterClient client) throws IOException {
    return client.setAside(
        name,
        Pairs.of("--out", outputs),
        crash -> Terminal.note("Set aside from " + crash.operator() + ": " + crash.event()));
  }
}
