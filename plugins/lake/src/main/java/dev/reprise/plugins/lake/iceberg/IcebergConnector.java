package dev.reprise.plugins.lake.iceberg;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.InputRules;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.Source;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
  public void checkNoneLost(
      Address input, List<Source.Partition> planned, Map<String, Source.Cursor> cursors)
      throws IOException {
    var unread =
        planned.stream()
            .filter(it -> !SnapshotSource.hasEnded(it, cursors.getOrDefault(it.name(), it.start())))
            .findAny();
    if (unread.isPresent()) {
      try (Source source = source(input)) {
        var _ = source.open(unread.get(), unread.get().start()); // That lists the whole snapshot.
      }
    }
  }

  /** Cursors count the rows of one snapshot. */
  @Override
  public InputRules inputRules() {
    return new InputRules() {
      // A recording that names no columns has them all.
      @Override
      public boolean changesRecords(
          String option, @Nullable String recorded, @Nullable String value) {
        return !option.equals("columns")
            || (recorded != null
                && (value == null
                    || !List.of(recorded.split(",", -1))
                        .containsAll(List.of(value.split(",", -1)))));
      }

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
