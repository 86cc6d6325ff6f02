package dev.reprise.cli.incident;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.PipelineCommand;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.replay.Captures;
import dev.reprise.store.Store;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "captures",
    description = {
      "List a pipeline's epochs, and which of them can be replayed.",
      "Each is listed, a gap (with its reason), pending or expired. The cluster may be down."
    },
    footer = {"", "Example:", "  reprise captures eta --json | grep gap"})
public final class CapturesCommand extends PipelineCommand {
  @Mixin FormatOption format;

  @Override
  protected int run(Store store) throws Exception {
    var rows = Captures.list(store, name);
    rows.forEach(row -> Terminal.print(format.of(row)));
    if (rows.isEmpty()) {
      Terminal.note(name + " has not committed an epoch yet, or all have expired.");
    }
    return Exit.OK;
  }
}
