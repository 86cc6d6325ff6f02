package dev.reprise.plugins.lake.iceberg;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.CatalogHandlers;
import org.apache.iceberg.rest.RESTCatalogProperties.SnapshotMode;
import org.apache.iceberg.rest.RESTSerializers;
import org.apache.iceberg.rest.requests.CreateNamespaceRequest;
import org.apache.iceberg.rest.requests.CreateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.ErrorResponse;

/** A catalog in SQLite, which Iceberg's own handlers also serve by REST on a loopback port. */
public final class RestCatalogServer implements AutoCloseable {
  public final JdbcCatalog catalog = new JdbcCatalog();

  private final ObjectMapper json = new ObjectMapper();
  private final HttpServer server;
  private final Map<String, String> properties = new HashMap<>();

  public RestCatalogServer(Path dir, Map<String, String> more) throws IOException {
    properties.put("uri", "jdbc:sqlite:" + dir + "/catalog.db");
    properties.put("jdbc.busy_timeout", "60000");
    properties.put("warehouse", dir + "/warehouse");
    properties.put("io-impl", WarehouseIO.class.getName());
    properties.putAll(more);
    catalog.initialize("default", properties);
    json.setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY);
    json.setPropertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE);
    RESTSerializers.registerAll(json);
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/v1/", this::handle);
    server.start();
  }

  /** The start of the query in a table's URL, for {@code rest} or {@code jdbc}. */
  public String options(String kind) {
    return kind.equals("rest")
        ? "uri=http://127.0.0.1:" + server.getAddress().getPort()
        : "uri=%s&warehouse=%s&jdbc.busy_timeout=60000"
            .formatted(properties.get("uri"), properties.get("warehouse"));
  }

  private void handle(HttpExchange exchange) throws IOException {
    int code = 200;
    Object answer;
    try {
      answer =
          answer(
              exchange.getRequestMethod(),
              exchange.getRequestURI().getPath().split("/", -1),
              exchange.getRequestBody().readAllBytes());
    } catch (RuntimeException e) {
      code =
          switch (e) {
            case NoSuchTableException _, NoSuchNamespaceException _ -> 404;
            case CommitFailedException _, AlreadyExistsException _ -> 409;
            default -> 500;
          };
      answer =
          ErrorResponse.builder()
              .responseCode(code)
              .withType(e.getClass().getSimpleName())
              .withMessage(e.toString())
              .build();
    }
    try (exchange) {
      exchange.sendResponseHeaders(code, 0);
      json.writeValue(exchange.getResponseBody(), answer);
    }
  }

  /**
   * A path is such as {@code /v1/namespaces/NAMESPACE/tables/TABLE/metrics}, or a start of that.
   */
  private Object answer(String method, String[] path, byte[] body) throws IOException {
    return switch (method + " " + path.length) {
      case "GET 3" -> ConfigResponse.builder().build();
      case "POST 3" ->
          CatalogHandlers.createNamespace(
              catalog, json.readValue(body, CreateNamespaceRequest.class));
      case "GET 4" -> CatalogHandlers.loadNamespace(catalog, Namespace.of(path[3]));
      case "POST 5" ->
          CatalogHandlers.createTable(
              catalog, Namespace.of(path[3]), json.readValue(body, CreateTableRequest.class));
      case "GET 6" ->
          CatalogHandlers.loadTable(
              catalog, TableIdentifier.of(path[3], path[5]), SnapshotMode.ALL);
      case "POST 6" ->
          CatalogHandlers.updateTable(
              catalog,
              TableIdentifier.of(path[3], path[5]),
              json.readValue(body, UpdateTableRequest.class));
      default -> Map.of();
    };
  }

  @Override
  public void close() {
    server.stop(0);
    catalog.close();
  }
}
