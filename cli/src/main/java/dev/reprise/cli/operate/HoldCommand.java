package dev.reprise.cli.operate;

import static java.util.stream.Collectors.joining;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.PipelineCommand;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.cli.terminal.TimeRange;
import dev.reprise.client.ClusterClient;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.HeldRange;
import dev.reprise.replay.stored.Archive;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Hold;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "hold",
    description = {
      "Keep the captures of a time range from expiring.",
      "A hold replaces any other on the same range. If some of the range has already expired, it"
          + " holds the rest and exits with 3. A range with nothing to keep is refused."
    },
    footer = {
      "",
      "Example:",
      "  reprise hold eta --from 02:30 --to 03:30 --until 2027-02-01T00:00:00Z"
    })
public final class HoldCommand extends PipelineCommand {
  @Mixin TimeRange range;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      description = "When the hold ends, with its date.")
  @Nullable Instant until;

  @Option(names = "--release", description = "End the hold on this range now.")
  boolean release;

  @Mixin FormatOption format;

  @Override
  protected int run(Store store) throws IOException, CannotVerify {
    if (release == (until != null)) {
      throw new IllegalArgumentException("give either --until TIME or --release");
    }
    if (until != null && until.isBefore(Instant.now())) {
      throw new IllegalArgumentException(
          "--until " + until + " has passed; give a later time, with its date");
    }
    History before = Archive.open(store, name).history();
    if (release) {
      checkReleasable(before);
    } else if (!range.from.isAfter(range.to) && contents(before).isEmpty()) {
      throw new CannotVerify("there is nothing to hold. " + contents(before));
    }
    try (var client = ClusterClient.connect(store)) {
      Terminal.print(
          format.of(
              client.hold(name, range.from, range.to, until == null ? Instant.EPOCH : until)));
    }
    if (release) {
      return Exit.OK;
    }
    // Read again, since an epoch may have expired just before the hold was written.
    HeldRange held = contents(Archive.open(store, name).history());
    Terminal.note(held);
    return held.isWhole() ? Exit.OK : Exit.CANNOT_VERIFY;
  }

  private HeldRange contents(History history) {
    return HeldRange.of(history, range.from.toEpochMilli(), range.to.toEpochMilli());
  }

  /** A range that is nearly a hold's, as "2h ago" soon is, would release nothing. */
  private void checkReleasable(History history) {
    var asked = new Hold(range.from.toEpochMilli(), range.to.toEpochMilli(), 0);
    List<Hold> overlapping =
        history.holds().stream()
            .filter(it -> it.untilMillis() > System.currentTimeMillis())
            .filter(
                it -> it.fromMillis() <= asked.toMillis() && asked.fromMillis() <= it.toMillis())
            .toList();
    if (!overlapping.isEmpty() && overlapping.stream().noneMatch(asked::sameRange)) {
      throw new IllegalArgumentException(
          "no hold has exactly that range. To release one, give "
              + overlapping.stream()
                  .map(it ->
                      "--from %s --to %s"
                          .formatted(
                              Instant.ofEpochMilli(it.fromMillis()),
                              Instant.ofEpochMilli(it.toMillis())))
                  .collect(joining(", or ")));
    }
  }
}
