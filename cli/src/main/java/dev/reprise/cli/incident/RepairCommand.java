package dev.reprise.cli.incident;

import static java.util.stream.Collectors.joining;

import dev.reprise.cli.terminal.EmptyFolder;
import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.PipelineCommand;
import dev.reprise.cli.terminal.ProgressNotes;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.CapturedMeanings;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.Urls;
import dev.reprise.history.EpochRange;
import dev.reprise.history.Repair;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "repair",
    description = {
      "Run fixed code over a pipeline's history up to its last epoch, and write the corrections to"
          + " its output and the corrected state to a folder.",
      "`upgrade --repair` then carries on from that state. A gap in the range is refused."
    },
    sortOptions = false,
    footer = {
      "",
      "Example:",
      "  reprise repair eta --code fixed.jar --from-epoch 41 --stop -o mended",
      "  reprise upgrade eta --repair mended",
      "  reprise resume eta"
    })
public final class RepairCommand extends PipelineCommand {
  @Mixin SubjectOptions options;

  @Option(
      names = "--stop",
      description = "Stop the pipeline once the repair has caught up with it.")
  boolean stop;

  @Option(names = "-o", required = true, paramLabel = "DIR", description = "A new or empty folder.")
  Path folder;

  @Option(
      names = "--keep-state",
      paramLabel = "OP",
      description = "As for `upgrade`, whose checks of the state are made before anything else.")
  List<String> kept = new ArrayList<>();

  @Mixin FormatOption format;

  @Override
  protected int run(Store store) throws CannotVerify, IOException {
    if (options.from == null && options.fromEpoch == null) {
      throw new IllegalArgumentException(
          "say where the bug first took effect, or any time before, with --from or --from-epoch");
    }
    Urls.refuseCredentials(options.answers.read().parameters());
    var range = new EpochRange(options.from, null, options.fromEpoch, null, null);
    History history = Archive.open(store, name).history();
    if (!history.ended() && range.in(history).first() > 1) {
      CapturedMeanings.check(
          store, history, options.jar(), options.answers.read().parameters(), kept);
    }
    Repair repair =
        Repair.run(
            store,
            name,
            options.subject(),
            range,
            EmptyFolder.create(folder),
            stop ? () -> stop(store) : null,
            new ProgressNotes());
    String more = kept.stream().map(it -> " --keep-state " + it).collect(joining());
    Terminal.print(format.json ? format.of(repair) : repair.text(more));
    if (repair.lacksLastValues()) {
      return Verdict.Outcome.CANNOT_VERIFY.exitCode();
    }
    return repair.folder() != null ? Exit.OK : repair.trial().verdict().exitCode();
  }

  private void stop(Store store) throws IOException {
    Terminal.note("stopping %s; it stays stopped until `reprise resume %s`".formatted(name, name));
    try (var client = ClusterClient.connect(store)) {
      client.stop(name);
    }
  }
}
