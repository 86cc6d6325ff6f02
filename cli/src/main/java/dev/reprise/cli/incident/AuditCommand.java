package dev.reprise.cli.incident;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.IoOption;
import dev.reprise.cli.terminal.PipelineCommand;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.incident.audit.Auditor;
import dev.reprise.incident.audit.SideEffects;
import dev.reprise.store.Store;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "audit",
    description = {
      "Replay every task of every listed capture.",
      "Prints each verdict other than identical (with --json, all of them), and exits as replay"
          + " does. The cluster may be down."
    },
    footer = {"", "Example:", "  reprise audit eta"})
public final class AuditCommand extends PipelineCommand {
  @Option(
      names = "--epochs",
      paramLabel = "N",
      description = "Go back only over the last N listed epochs with events.")
  int epochs = Integer.MAX_VALUE;

  @Mixin FormatOption format;
  @Mixin IoOption io;

  @Override
  protected int run(Store store) throws Exception {
    if (epochs < 1) {
      throw new IllegalArgumentException("--epochs must be 1 or more");
    }
    io.confine(name, verdict -> Terminal.print(format.of(verdict)), SideEffects::note);
    var summary =
        Auditor.audit(
            store,
            name,
            epochs,
            verdict -> {
              if (format.json || verdict.exitCode() != Exit.OK) {
                Terminal.print(format.of(verdict));
              }
            });
    if (format.json) {
      Terminal.note(summary);
    } else {
      Terminal.print(summary);
    }
    return summary.exitCode();
  }
}
