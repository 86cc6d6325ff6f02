package dev.reprise.plugins.lake.iceberg;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.InputRules;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.Source;
import java.util.stream.Stream;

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

  /** Cursors count the rows of one snapshot. */
  @Override
  public InputRules inputRules() {
    return new InputRules() {
      @Override
      public String identity(String url) {
        return InputRules.super.identity(url)
            + Stream.of(url.split("[?&]")).filter(it -> it.startsWith("snapshot=")).toList();
      }
    };
  }

  @Override
  public Sink sink(Address address) {
    return new IcebergSink(
        new CatalogTable(address, IcebergSink.OPTIONS), address.pipeline(), address.name());
  }
}
