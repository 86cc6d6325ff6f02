package dev.reprise.cli.terminal;

import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that says which store, and so which cluster, a command is about. */
public final class StoreOption {
  @Option(
      names = "--store",
      paramLabel = "URL",
      description = "The cluster's store: a folder or s3://BUCKET/PREFIX. Default: $REPRISE_STORE.")
  @Nullable String url = System.getenv("REPRISE_STORE");

  public boolean isGiven() {
    return url != null;
  }

  public String url() {
    if (url == null) {
      throw new IllegalArgumentException(
          "which cluster? Give --store URL or set REPRISE_STORE."
              + " For a cluster from 'reprise cluster up --dir DIR', that is DIR/store.");
    }
    return url;
  }

  /** What another command needs to mean the same store. */
  public String asTyped() {
    return url().equals(System.getenv("REPRISE_STORE")) ? "" : " --store " + Terminal.quoted(url());
  }

  public Store open() {
    return Stores.open(url());
  }
}
