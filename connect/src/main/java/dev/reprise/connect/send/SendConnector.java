package dev.reprise.connect.send;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Sink;
import dev.reprise.engine.graph.Dataflow;
import java.util.function.Supplier;

/**
 * Opens the outputs that a pipeline declared with {@code sendTo}.
 *
 * @param code defines the pipeline anew. It is called only when there are records to send
 */
public record SendConnector(Supplier<Dataflow> code, SentCounts sent) implements Connector {
  public static final String REFUSED_TO = "refused-to";

  private static final String SCHEME = "send";

  /** For a sink that is only checked, and is given no record. */
  public static final SendConnector WITHOUT_CODE =
      new SendConnector(
          () -> {
            throw new IllegalStateException("this sink was opened without its pipeline's code");
          },
          new SentCounts());

  public static boolean handles(String url) {
    return url.startsWith(SCHEME + "://");
  }

  @Override
  public String scheme() {
    return SCHEME;
  }

  @Override
  public Sink sink(Address address) {
    return new SendingSink(address, SendOptions.of(address), code, sent);
  }
}
