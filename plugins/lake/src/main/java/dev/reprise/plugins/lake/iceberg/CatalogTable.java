package dev.reprise.plugins.lake.iceberg;

import dev.reprise.api.connect.Address;
import java.io.Closeable;
import java.io.IOException;
import java.sql.Driver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.Set;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;

/** The table that a URL names, and its catalog, which is reached only once it is needed. */
final class CatalogTable implements Closeable {
  private static final String NEW_TABLE = "table.";

  /** Any option that has a dot in its name is the catalog's too. */
  private static final Set<String> CATALOG_OPTIONS =
      Set.of(
          "uri",
          "warehouse",
          "catalog",
          "io-impl",
          "prefix",
          "token",
          "credential",
          "scope",
          "audience",
          "resource",
          "oauth2-server-uri",
          "token-refresh-enabled",
          "token-exchange-enabled",
          "clients");

  final TableIdentifier name;

  private final Map<String, String> options;
  private final Map<String, String> properties = new HashMap<>();
  private @Nullable Catalog catalog;

  /** {@code own} names the options that the caller reads. */
  CatalogTable(Address address, List<String> own) {
    options = address.options();
    if (!address.place().matches("[^./]+(\\.[^./]+)+")
        || !option("uri", "").matches("(https?|jdbc):.+")) {
      throw new IllegalArgumentException(
          "write iceberg://NAMESPACE.TABLE?uri=URL, where the URL is a REST catalog's, or starts"
              + " with jdbc:");
    }
    name = TableIdentifier.parse(address.place());
    properties.put(CatalogProperties.FILE_IO_IMPL, WarehouseIO.class.getName());
    properties.put(
        CatalogProperties.METRICS_REPORTER_IMPL,
        "org.apache.iceberg.metrics.InMemoryMetricsReporter");
    properties.put("rest-metrics-reporting-enabled", "false");
    // A connection that has gone silent must not hold the output for ever.
    properties.put("rest.client.connection-timeout-ms", "20000");
    properties.put("rest.client.socket-timeout-ms", "30000");
    if (option("uri", "").startsWith("jdbc:postgresql:")) {
      properties.put("jdbc.socketTimeout", "30");
    }
    properties.put("http-client.type", "urlconnection");
    options.forEach((option, value) -> {
      if (CATALOG_OPTIONS.contains(option) || option.contains(".")) {
        properties.put(option, value);
      } else if (!own.contains(option)) {
        throw new IllegalArgumentException(
            "%s is not an option here; give %s, or one of the catalog's"
                .formatted(option, String.join(", ", own)));
      }
    });
  }

  String option(String option, String otherwise) {
    return options.getOrDefault(option, otherwise);
  }

  /** The properties that the table gets if it is created. */
  Map<String, String> newProperties() {
    return PropertyUtil.propertiesWithPrefix(options, NEW_TABLE);
  }

  Catalog catalog() {
    if (catalog == null) {
      Catalog made = option("uri", "").startsWith("jdbc:") ? jdbc() : new RESTCatalog();
      made.initialize(option("catalog", "default"), properties);
      catalog = made;
    }
    return catalog;
  }

  /** The JDK looks for drivers only once, and perhaps not in this plug-in. */
  private static Catalog jdbc() {
    ServiceLoader.load(Driver.class, CatalogTable.class.getClassLoader()).forEach(_ -> {});
    return new JdbcCatalog();
  }

  /** The table as it is now. */
  BaseTable load() {
    return (BaseTable) catalog().loadTable(name);
  }

  @Override
  public void close() throws IOException {
    if (catalog instanceof Closeable open) {
      open.close();
    }
  }
}
