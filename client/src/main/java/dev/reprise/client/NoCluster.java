package dev.reprise.client;

import dev.reprise.store.Store;
import java.io.IOException;

/** No node of the store's cluster is running. */
public final class NoCluster extends IOException {
  private static final long serialVersionUID = 1;

  NoCluster(String message) {
    super(message);
  }

  NoCluster(String storeUrl, String evidence) {
    this(
        "no cluster is up on %s (%s); start one with `reprise cluster up` or `reprise node`"
            .formatted(storeUrl, evidence));
  }

  static NoCluster neverStarted(Store store) {
    return new NoCluster(store.url(), "no node has used that store yet");
  }
}
