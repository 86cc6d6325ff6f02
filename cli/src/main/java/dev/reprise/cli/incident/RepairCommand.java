package dev.reprise.cli.incident;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.reprise.cli.terminal.EmptyFolder;
import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.IoOption;
import dev.reprise.cli.terminal.KeysOption;
import dev.reprise.cli.terminal.PipelineCommand;
import dev.reprise.cli.terminal.ProgressNotes;
import dev.reprise.cli.terminal.RepairNotes;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.CapturedMeanings;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.ClusterStore;
import dev.reprise.client.KeyMeaning;
import dev.reprise.client.Pause;
import dev.reprise.client.Upgrade;
import dev.reprise.client.Urls;
import dev.reprise.history.EpochRange;
import dev.reprise.history.Repair;
import dev.reprise.history.Trial;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.store.FileTrees;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "repair",
    description = {
      "Run fixed code over a pipeline's history up to its last epoch, and write the corrections to"
          + " its output and the corrected state to a folder.",
      "With --apply, the pipeline carries on from that state, and its tables and topics get each"
          + " key's right value. A gap in the range is refused."
    },
    sortOptions = false,
    footer = {
      "",
      "Examples:",
      "  reprise repair eta --code fixed.jar --from-epoch 41 --apply -o mended",
      "",
      "  reprise repair eta --code fixed.jar --from-epoch 41 --stop -o mended",
      "  reprise upgrade eta --repair mended --apply",
      "  reprise resume eta"
    })
public final class RepairCommand extends PipelineCommand {
  @Mixin SubjectOptions options;

  @Option(
      names = "--stop",
      description = "Stop the pipeline once the repair has caught up with it.")
  boolean stop;

  @Option(
      names = "--apply",
      description =
          "Stop it, upgrade it to the repair, write each key's right value, and resume it.")
  boolean apply;

  @Mixin KeysOption keys;

  private @Nullable Map<String, KeyMeaning> meanings;

  /** When this command stopped the pipeline, if it did. */
  private record Stop(Pause pause, Instant since) {}

  private volatile @Nullable Stop made;

  @Option(names = "-o", required = true, paramLabel = "DIR", description = "A new or empty folder.")
  Path folder;

  @Mixin FormatOption format;
  @Mixin IoOption io;

  @Override
  protected int run(Store store) throws CannotVerify, IOException {
    io.confine(name, verdict -> giveUp(store, verdict));
    if (options.from == null && options.fromEpoch == null) {
      throw new IllegalArgumentException(
          "say where the bug first took effect, or any time before, with --from or --from-epoch");
    }
    meanings = keys.meanings(apply);
    Urls.refuseCredentials(options.answers.read().parameters());
    var range = new EpochRange(options.from, null, options.fromEpoch, null, null);
    History history = Archive.open(store, name).history();
    if (apply && history.ended()) {
      throw new IllegalArgumentException(
          name
              + " has ended, so it publishes nothing more; leave out --apply to get the"
              + " corrections");
    }
    if (apply && store instanceof ClusterStore) {
      // No jar has that name. A token that may not deploy is refused here, before anything stops.
      store.delete(Layout.pipeline(name) + "code/none");
    }
    if (!history.ended()) {
      options.refuseUnaskedMoves(history);
    }
    if (!history.ended() && range.in(history).first() > 1) {
      CapturedMeanings.check(
          store, history, options.jar(history), options.answers.read().parameters(), options.kept);
    }
    String misreading = options.misreading(store, history, range.in(history));
    if (misreading != null) {
      throw new CannotVerify("can't repair: " + misreading);
    }
    try (Closeable _ = () -> resume(store)) {
      return repair(store, options.subjectWithFile(history), range);
    }
  }

  private int repair(Store store, Trial.Subject subject, EpochRange range)
      throws CannotVerify, IOException {
    Repair repair =
        Repair.run(
            store,
            name,
            subject,
            range,
            FileTrees.createPrivate(EmptyFolder.create(folder)),
            stop || apply ? () -> stop(store) : null,
            new ProgressNotes());
    String more = options.kept.stream().map(it -> " --keep-state " + it).collect(joining());
    boolean whole = !repair.lacksLastValues();
    if (apply && repair.folder() != null) {
      whole &= apply(store, repair);
    } else {
      Terminal.print(format.json ? format.of(repair) : repair.text(more));
    }
    if (!whole) {
      return Verdict.Outcome.CANNOT_VERIFY.exitCode();
    }
    return repair.folder() != null ? Exit.OK : repair.trial().verdict().exitCode();
  }

  private void stop(Store store) throws IOException {
    Terminal.note(
        (apply
                ? "stopping %s; if this command is interrupted, run `reprise resume %s`"
                : "stopping %s; it stays stopped until `reprise resume %s`")
            .formatted(name, name));
    try (var client = ClusterClient.connect(store)) {
      made = new Stop(Pause.of(client, name), Instant.now());
      client.stop(name);
    }
  }

  /** Says whether every key that differs gets its right value. */
  private boolean apply(Store store, Repair repair) throws CannotVerify, IOException {
    try (var client = ClusterClient.connect(store)) {
      var change = Upgrade.of(null, Map.of(), Map.of());
      var applied =
          requireNonNull(client.upgradeRepaired(name, folder, change, meanings).applied());
      boolean wasRunning = made != null;
      resume(store);
      // Only now, since a pager may block this, and a closed pipe ends the command.
      Terminal.print(format.json ? format.of(repair) : repair.trial().toString());
      boolean whole = RepairNotes.print(applied, folder);
      if (!wasRunning) {
        Terminal.note("%s was stopped, and stays so until `reprise resume %1$s`".formatted(name));
      }
      return whole;
    }
  }

  private void giveUp(Store store, Verdict verdict) {
    try {
      resume(store);
    } catch (IOException e) {
      Terminal.note("reprise: %s; run `reprise resume %s`".formatted(e.getMessage(), name));
    }
    Terminal.print(format.of(verdict));
  }

  /** If the repair has failed, the pipeline goes on as it was. */
  private void resume(Store store) throws IOException {
    Stop own = made;
    made = null;
    if (apply && own != null) {
      try (var client = ClusterClient.connect(store)) {
        if (!own.pause.end(client)) {
          Terminal.note(name + " is left as it is, since this command's stop is not its latest");
          return;
        }
      }
      double seconds = Duration.between(own.since, Instant.now()).toMillis() / 1e3;
      Terminal.note(String.format(Locale.ROOT, "%s runs again, after %.1f s", name, seconds));
    }
  }
}
