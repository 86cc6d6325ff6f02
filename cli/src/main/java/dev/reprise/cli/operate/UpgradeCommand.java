package dev.reprise.cli.operate;

import dev.reprise.cli.sql.PipelineFile;
import dev.reprise.cli.terminal.KeysOption;
import dev.reprise.cli.terminal.Pairs;
import dev.reprise.cli.terminal.RepairNotes;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.AppliedRepair;
import dev.reprise.client.ClusterClient;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "upgrade",
    description = {
      "Run new code or settings on a pipeline's state.",
      "The old code has 5 s to commit a last epoch. A change that the state would not survive is"
          + " refused, and the pipeline carries on."
    },
    sortOptions = false,
    footer = {
      "",
      "Examples:",
      "  reprise upgrade eta fixed.jar",
      "  reprise upgrade eta fixed.jar --from-epoch 41 --republish",
      "  reprise upgrade eta --repair mended",
      "  reprise upgrade eta --out estimates=rescued --redirect estimates"
    })
public final class UpgradeCommand extends ControlCommand {
  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "JAR",
      description = "The new code, or a script. Default: the same.")
  @Nullable Path jar;

  @Mixin UpgradeOptions options;
  @Mixin RewindOptions tables;

  @Option(
      names = "--inputs-whole",
      description = "Vouch that followed folders hold every file that a deleted fork has read.")
  boolean inputsWhole;

  @Option(
      names = "--redirect",
      paramLabel = "OUTPUT",
      description =
          "Give up on where this output was going: what is committed and not yet published goes"
              + " where the new version publishes.")
  List<String> redirected = new ArrayList<>();

  @Option(
      names = "--repair",
      paramLabel = "DIR",
      description = "Carry on with the code and the corrected state that `reprise repair` wrote.")
  @Nullable Path repair;

  @Option(
      names = "--apply",
      description =
          "With --repair, also write each key's right value to the outputs that have keys.")
  boolean apply;

  @Mixin KeysOption keys;

  private @Nullable AppliedRepair applied;
  private boolean leftKeys;

  /** An earlier --out may have overruled the script, or the script may have been edited. */
  static void refuseUnaskedMoves(
      ClusterClient client, String name, PipelineFile script, Set<String> asked, String howToAsk)
      throws IOException {
    Map<String, String> unasked = new TreeMap<>(script.outputs());
    unasked.keySet().removeAll(asked);
    client
        .outputsMovedBy(name, unasked)
        .forEach((output, url) -> {
          throw new IllegalArgumentException(
              "%s is written to %s, but the script says %s. Choose with %s"
                  .formatted(output, url, unasked.get(output), howToAsk.replace("%s", output)));
        });
  }

  @Override
  PipelineStatus ask(ClusterClient client) throws IOException {
    if (apply && repair == null) {
      throw new IllegalArgumentException("--apply goes with --repair DIR");
    }
    var meanings = keys.meanings(apply);
    PipelineFile code = jar == null ? null : options.code(jar, client.running(name), false);
    if (code != null && !code.outputs().isEmpty()) {
      refuseUnaskedMoves(
          client, name, code, Pairs.of("--out", options.outputs).keySet(), "--out %s=URL");
    }
    Submission earlier = client.running(name);
    PipelineStatus status =
        options.send(
            code,
            change ->
                repair == null
                    ? client.upgrade(
                        name, change.redirecting(redirected), inputsWhole, tables.choice())
                    : noting(
                        client.upgradeRepaired(
                            name, repair, change.redirecting(redirected), meanings)));
    client.leftBehindSince(earlier).forEach(Terminal::note);
    if (applied != null && repair != null) {
      leftKeys = !RepairNotes.print(applied, repair);
    }
    return status;
  }

  @Override
  boolean changesCode() {
    return true;
  }

  @Override
  int exitCode(PipelineStatus status) {
    return leftKeys ? Verdict.Outcome.CANNOT_VERIFY.exitCode() : super.exitCode(status);
  }

  private PipelineStatus noting(ClusterClient.Repaired outcome) {
    applied = outcome.applied();
    return outcome.status();
  }
}
