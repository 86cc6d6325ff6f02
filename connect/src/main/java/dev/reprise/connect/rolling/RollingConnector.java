package dev.reprise.connect.rolling;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Sink;
import java.io.IOException;

/** Opens rolling folders, whose URLs {@link RollingOptions#withScheme} makes. */
public record RollingConnector(String scheme, FileFormats formats) implements Connector {
  @Override
  public Sink sink(Address address) throws IOException {
    var options = RollingOptions.of(scheme, address);
    String format = options.format();
    return new RollingSink(
        address.pipeline(), address.name(), options, format == null ? null : formats.named(format));
  }
}
