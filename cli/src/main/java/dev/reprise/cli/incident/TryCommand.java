package dev.reprise.cli.incident;

import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.IoOption;
import dev.reprise.cli.terminal.PipelineCommand;
import dev.reprise.cli.terminal.ProgressNotes;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.ClusterClient;
import dev.reprise.history.EpochRange;
import dev.reprise.history.Trial;
import dev.reprise.history.TrialOrder;
import dev.reprise.history.remote.Remote;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.stored.Archive;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "try",
    description = {
      "Run other code or parameters over a pipeline's recorded history, and sum up how its"
          + " published output would differ.",
      "It only reads the store. Exits with 0 if nothing changes, 1 if something does, and 3 if it"
          + " cannot verify."
    },
    sortOptions = false,
    footer = {
      "",
      "Examples:",
      "  reprise try eta --code target/eta.jar",
      "  reprise try eta --set threshold=5 --from 03:00 --to 04:00 --corrections changes.jsonl"
    })
public final class TryCommand extends PipelineCommand {
  @Mixin SubjectOptions options;

  @Option(
      names = "--epochs",
      paramLabel = "N",
      description =
          "The same, for the last N epochs with events. With no start: up to 120 of them, within"
              + " 100 million events.")
  @Nullable Integer epochs;

  @Option(
      names = "--to",
      paramLabel = "TIME",
      description = "End with the epoch of this time. Default: the newest.")
  @Nullable Instant to;

  @Option(names = "--to-epoch", paramLabel = "N", description = "The same, by its number.")
  @Nullable Long toEpoch;

  @Option(
      names = "--corrections",
      paramLabel = "FILE",
      description = "Write every line to withdraw or to add to a new file.")
  @Nullable Path corrections;

  // It spares the logs' way to this machine, a gain that was not measured. It is off because it
  // takes
  // a node's cores. Use it when the store is far from here. See journal/history.md.
  @Option(
      names = "--on-node",
      description = "Run on the spare cores of one of the cluster's nodes, and not here.")
  boolean onNode;

  @Mixin FormatOption format;
  @Mixin IoOption io;

  @Override
  protected int run(Store store) throws CannotVerify, IOException {
    io.confine(name, verdict -> Terminal.print(format.of(verdict)));
    var range = new EpochRange(options.from, to, options.fromEpoch, toEpoch, epochs);
    History history = Archive.open(store, name).history();
    Trial.checkNew(corrections);
    String misreading = options.misreading(store, history, range.in(history));
    if (misreading != null && corrections != null) {
      throw new CannotVerify(misreading);
    }
    Trial trial =
        onNode
            ? onNode(store, history, range)
            : Trial.run(
                store, name, options.subject(history), range, corrections, new ProgressNotes());
    trial = misreading == null ? trial : trial.inDoubt(misreading);
    Terminal.print(format.of(trial));
    return trial.verdict().exitCode();
  }

  private Trial onNode(Store store, History history, EpochRange range)
      throws CannotVerify, IOException {
    var order =
        new TrialOrder(
            name,
            options.jar(history) == null ? null : Files.readAllBytes(options.jar(history)),
            options.answers.file == null ? null : Files.readString(options.answers.file),
            options.answers.read().parameters(),
            range.in(history),
            corrections != null,
            options.urls(history),
            io.allowed);
    try (var client = ClusterClient.connect(store)) {
      return new Remote(store, name, client::query).trial(order, corrections, new ProgressNotes());
    }
  }
}
