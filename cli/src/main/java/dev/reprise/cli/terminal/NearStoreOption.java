package dev.reprise.cli.terminal;

import dev.reprise.client.ClusterClient;
import dev.reprise.client.ClusterStore;
import dev.reprise.history.remote.Remote;
import dev.reprise.protocol.Term;
import dev.reprise.store.Store;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import picocli.CommandLine.Option;

/** Whether a node does a command's reading. It does if one is up and the store is not a folder. */
public final class NearStoreOption {
  /** The controller shows every second that it lives. */
  private static final long ALIVE_MILLIS = 5000;

  @Option(names = "--here", description = "Read the store from here, even if a node is up.")
  boolean here;

  public Remote remote(Store store, String pipeline) {
    return new Remote(store, pipeline, request -> query(store, request));
  }

  private InputStream query(Store store, byte[] request) throws IOException {
    if (here || !(store.url().startsWith("s3:") || store instanceof ClusterStore)) {
      throw new IOException("the store is read from here");
    }
    long pulse = Term.current(store).map(Term::pulseMillis).orElse(0L);
    if (System.currentTimeMillis() - pulse > ALIVE_MILLIS) {
      throw new IOException("no node is up");
    }
    ClusterClient client = ClusterClient.connect(store);
    try {
      return new FilterInputStream(client.query(request)) {
        @Override
        public void close() throws IOException {
          try (client) {
            super.close();
          }
        }
      };
    } catch (IOException | RuntimeException e) {
      client.close();
      throw e;
    }
  }
}
