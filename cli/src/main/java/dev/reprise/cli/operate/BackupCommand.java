package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.StoreOption;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.Backup;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.backup.StoreCopy;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = {
      "Copy the store to an empty place, whether or not the cluster is running.",
      "Each pipeline is copied as of one commit, with its state, its captures and its unpublished"
          + " output. The backup is itself a store, which commands can read with --store. It holds"
          + " the cluster's secret."
    },
    footer = {"", "Example:", "  reprise backup s3://backups/reprise/monday"})
public final class BackupCommand implements Callable<Integer> {
  @Parameters(paramLabel = "URL", description = "An empty folder or s3://BUCKET/PREFIX.")
  String url;

  @Option(names = "--json", description = "Print a line of JSON for each pipeline.")
  boolean json;

  @Mixin StoreOption storeOption;

  @Override
  public Integer call() throws IOException {
    try (Store store = storeOption.open();
        Store target = Stores.open(url)) {
      Backup.take(store, target, it -> Terminal.print(json ? Terminal.json(it) : describe(it)));
      Terminal.note("The backup in " + target.url() + " is complete.");
    }
    return Exit.OK;
  }

  static String describe(StoreCopy.Copied copied) {
    return "%s: up to epoch %d, with %d captures, in %d objects of %s"
        .formatted(
            copied.pipeline(),
            copied.epoch(),
            copied.captures(),
            copied.objects(),
            Plurals.ofBytes(copied.bytes()));
  }
}
