package dev.reprise.plugins.postgres;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.RowFinder;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Sink;
import java.io.IOException;

/** Opens {@code postgres://HOST:PORT/DATABASE/TABLE}, as an output or for a lookup. */
public final class PostgresConnector implements Connector {
  @Override
  public String scheme() {
    return "postgres";
  }

  @Override
  public Sink sink(Address address) {
    return new PostgresSink(address);
  }

  @Override
  public RowFinder finder(Address address, RowSchema question, RowSchema answer)
      throws IOException {
    return new PostgresFinder(address, question, answer);
  }
}
