package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.Pairs;
import dev.reprise.cli.terminal.StoreOption;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.Backup;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.ClusterStore;
import dev.reprise.client.RestoreChoice;
import dev.reprise.client.Restorer;
import dev.reprise.protocol.access.AccessToken;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.backup.StoreCopy;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = {
      "Let pipelines go on from a store that is a copy, or that has lost commits.",
      "Such a store runs nothing until then. This checks that the store is whole, and what its"
          + " outputs and inputs have seen since. It names all that you must decide. If no node is"
          + " running, it only makes sure that every pipeline will wait."
    },
    sortOptions = false,
    footer = {
      "",
      "Examples:",
      "  reprise restore --from s3://backups/reprise/monday",
      "  reprise restore",
      "  reprise restore eta --out estimates=again",
      "  reprise restore --republish --inputs-whole"
    })
public final class RestoreCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "NAME",
      arity = "0..*",
      description = "The pipelines. Default: all that wait and have work left.")
  List<String> names = new ArrayList<>();

  @Option(
      names = "--from",
      paramLabel = "BACKUP",
      description = "Copy this backup to the store, which must be empty. Then start the nodes.")
  @Nullable String from;

  @Option(
      names = "--out",
      paramLabel = "NAME=URL",
      description = "Redirect an output. Its new place gets everything from the backup on.")
  List<String> outputs = new ArrayList<>();

  @Option(
      names = "--republish",
      description =
          "Allow what was published since the backup to be written again to the same place.")
  boolean republish;

  @Option(
      names = "--in",
      paramLabel = "NAME=URL",
      description = "An input's new options, such as lost=FILE.")
  List<String> inputs = new ArrayList<>();

  @Option(
      names = "--inputs-whole",
      description = "Vouch that followed folders hold every file that came since the backup.")
  boolean inputsWhole;

  @Option(
      names = "--moved",
      description = "The store has lost nothing: it was copied after its last node had stopped.")
  boolean moved;

  @Mixin RewindOptions tables;
  @Mixin FormatOption format;
  @Mixin StoreOption storeOption;

  @Override
  public Integer call() throws IOException {
    var choice =
        new RestoreChoice(
            Pairs.of("--out", outputs),
            Pairs.of("--in", inputs),
            republish,
            inputsWhole,
            moved,
            tables.choice());
    boolean chooses = !choice.equals(RestoreChoice.NONE) || !names.isEmpty();
    if (names.size() != 1 && !(outputs.isEmpty() && inputs.isEmpty())) {
      throw new IllegalArgumentException("--out and --in need the name of one pipeline");
    }
    if (from != null && chooses) {
      throw new IllegalArgumentException(
          "--from only copies the backup. Give names and choices to a second `reprise restore`,"
              + " once the nodes have started");
    }
    try (Store store = storeOption.open()) {
      if (store instanceof ClusterStore) {
        throw new IllegalArgumentException(
            "no token may restore: give the store itself with --store");
      }
      if (from != null) {
        try (Store backup = Stores.open(from)) {
          Backup.take(backup, store, it -> Terminal.note(BackupCommand.describe(it)));
        }
        return awaitNodes();
      }
      Stores.checkServers(store);
      StoreCopy.checkSealed(store);
      try (var client =
          chooses ? ClusterClient.connect(store) : ClusterClient.connectIfRunning(store)) {
        if (client != null) {
          int exit = restore(client.restorer(), choice);
          noteSuspendedTokens(store);
          return exit;
        }
      }
      if (Manifest.pipelines(store).isEmpty()) {
        throw new IllegalArgumentException(
            store.url() + " has no pipelines; copy a backup there with --from BACKUP");
      }
      StoreCopy.declareRestored(store);
      return awaitNodes();
    }
  }

  private static void noteSuspendedTokens(Store store) throws IOException {
    List<String> suspended =
        TokenCommand.keyringOf(store).suspended().stream().map(AccessToken::name).toList();
    if (!suspended.isEmpty()) {
      Terminal.note(
          "Tokens may have been revoked since the backup, so all are suspended. Name those that"
              + " should be valid: reprise token reinstate "
              + String.join(" ", suspended));
    }
  }

  private int awaitNodes() {
    Terminal.note(
        "No node is running, and every pipeline will wait. Start the nodes, and then run: reprise"
            + " restore"
            + storeOption.asTyped());
    return Exit.OK;
  }

  /** One pipeline that needs a decision does not keep the others waiting. */
  private int restore(Restorer restorer, RestoreChoice choice) throws IOException {
    List<String> pipelines = names.isEmpty() ? restorer.waiting(moved) : names;
    if (pipelines.isEmpty()) {
      Terminal.note("No pipeline waits for a restore.");
    }
    int exit = Exit.OK;
    for (String name : pipelines) {
      try {
        Terminal.print(format.of(restorer.restore(name, choice)));
      } catch (IllegalArgumentException refusal) {
        Terminal.note("reprise: " + refusal.getMessage());
        exit = Exit.USAGE;
      }
    }
    if (names.isEmpty() && !moved) {
      List<String> ended =
          restorer.waiting(true).stream().filter(it -> !pipelines.contains(it)).toList();
      if (!ended.isEmpty()) {
        Terminal.note(
            "These have ended, and nothing of them expires until you restore them by name or purge"
                + " them: "
                + String.join(" ", ended));
      }
    }
    return exit;
  }
}
