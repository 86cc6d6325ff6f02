package dev.reprise.api.connect;

import java.io.IOException;

/**
 * Opens the inputs and outputs whose URLs have one scheme. To add your own, name its class in
 * {@code META-INF/services/dev.reprise.api.connect.Connector} of the pipeline's jar.
 *
 * <p>A connector never runs in a replay, so it is free to use clocks, threads and the network. An
 * {@link IllegalArgumentException} tells the user what is wrong with the URL.
 */
public interface Connector {
  /** What comes before {@code ://}. */
  String scheme();

  default Source source(Address address) throws IOException {
    throw new IllegalArgumentException(scheme() + ":// can't be an input");
  }

  default Sink sink(Address address) throws IOException {
    throw new IllegalArgumentException(scheme() + ":// can't be an output");
  }
}
