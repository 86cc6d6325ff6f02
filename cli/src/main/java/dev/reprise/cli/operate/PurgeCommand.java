package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.PipelineCommand;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.cli.terminal.TimeRange;
import dev.reprise.client.ClusterClient;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "purge",
    description = {
      "Delete the captures of a time range now.",
      "Published output and live state stay."
    },
    footer = {
      "",
      "Examples:",
      "  reprise purge eta --from '2h ago' --to '1h ago'",
      "  reprise cancel eta && reprise purge eta --all"
    })
public final class PurgeCommand extends PipelineCommand {
  static final class Scope {
    @ArgGroup(exclusive = false)
    @Nullable TimeRange range;

    @Option(
        names = "--all",
        required = true,
        description =
            "Delete all of a pipeline that has ended, with its last state and its code, and free"
                + " its name.")
    boolean all;
  }

  @ArgGroup(multiplicity = "1")
  Scope scope;

  @Option(
      names = "--leave-versions",
      description =
          "Go ahead in a bucket with versioning, whose old versions you must then delete.")
  boolean leaveVersions;

  @Mixin FormatOption format;

  @Override
  protected int run(Store store) throws IOException {
    try (var client = ClusterClient.connect(store)) {
      if (scope.range != null) {
        Terminal.print(format.of(purge(client, scope.range.from, scope.range.to)));
        Terminal.note(leavings(store, true));
        return Exit.OK;
      }
      PipelineStatus.State state = client.status(name).state();
      if (state != PipelineStatus.State.CANCELLED && state != PipelineStatus.State.FINISHED) {
        throw new IllegalArgumentException(
            name + " has not ended; cancel it first, or give a range");
      }
      client.checkMayForget(name);
      purge(client, Instant.EPOCH, Instant.ofEpochMilli(Long.MAX_VALUE));
      client.releaseInputs(name).forEach(Terminal::note);
      String leavings = leavings(store, false);
      client.forget(name);
      Terminal.note(name + " has been deleted, and its name is free. " + leavings);
      return Exit.OK;
    }
  }

  private String leavings(Store store, boolean keepsState) throws IOException {
    return PurgeLeavings.of(
        new Manifest(store, name).read().versions().stream().map(Version::submission).toList(),
        keepsState);
  }

  private PipelineStatus purge(ClusterClient client, Instant from, Instant to) throws IOException {
    return leaveVersions
        ? client.purgeLeavingVersions(name, from, to)
        : client.purge(name, from, to);
  }
}
