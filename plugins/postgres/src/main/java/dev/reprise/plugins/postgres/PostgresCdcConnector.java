package dev.reprise.plugins.postgres;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Source;

/** Opens {@code postgres-cdc://HOST:PORT/DATABASE/TABLE}: a table's rows, and then its changes. */
public final class PostgresCdcConnector implements Connector {
  @Override
  public String scheme() {
    return "postgres-cdc";
  }

  @Override
  public Source source(Address address) {
    return new ChangeSource(address);
  }
}
