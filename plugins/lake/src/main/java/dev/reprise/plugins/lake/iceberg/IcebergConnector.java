package dev.reprise.plugins.lake.iceberg;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.Source;

/** Opens {@code iceberg://NAMESPACE.TABLE?uri=CATALOG}. */
public final class IcebergConnector implements Connector {
  @Override
  public String scheme() {
    return "iceberg";
  }

  @Override
  public Source source(Address address) {
    return new SnapshotSource(new CatalogTable(address, SnapshotSource.OPTIONS));
  }

  @Override
  public Sink sink(Address address) {
    return new IcebergSink(new CatalogTable(address, IcebergSink.OPTIONS), address.name());
  }
}
