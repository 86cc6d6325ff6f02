package dev.reprise.plugins.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.Address;
import java.io.IOException;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGConnection;
import org.postgresql.PGProperty;

/** A table, and how to reach its database. */
final class TableUrl {
  /** A busy pooler passed one round in a hundred by chance. */
  private static final int POOLER_ROUNDS = 16;

  /**
   * No statement is kept on the server. Behind a pooler its name may be another client's, and it
   * would keep its parameters' types when a column's changed.
   */
  private static final Map<String, String> USUAL =
      Map.of(
          "prepareThreshold",
          "0",
          "tcpKeepAlive",
          "true",
          "loginTimeout",
          "20",
          "socketTimeout",
          "30",
          "socketFactory",
          TimedSockets.class.getName());

  /** As it would be written in SQL, with or without its schema. */
  final String table;

  private final Address address;
  private final String servers;
  private final String jdbcUrl;
  private final Map<String, String> properties = new HashMap<>();

  /** Any option that is not among the connector's {@code own} must be one of the driver's. */
  TableUrl(Address address, String... own) {
    this.address = address;
    String[] parts = address.place().split("/", 3);
    if (parts.length < 3 || List.of(parts).contains("")) {
      throw new IllegalArgumentException("the URL must go on with HOST:PORT/DATABASE/TABLE");
    }
    servers = parts[0];
    table = parts[2];
    jdbcUrl = "jdbc:postgresql://" + servers + "/" + URLEncoder.encode(parts[1], UTF_8);
    properties.put("ApplicationName", "reprise " + address.pipeline() + " " + address.name());
    address
        .options()
        .forEach((name, value) -> {
          if (PGProperty.forName(name) != null) {
            properties.put(name, value);
          } else if (!List.of(own).contains(name)) {
            throw new IllegalArgumentException(
                "there is no option '%s'; the options are %s, and the JDBC driver's, such as user, password and sslmode"
                    .formatted(name, String.join(", ", own)));
          }
        });
  }

  boolean hasSeveralServers() {
    return servers.contains(",");
  }

  @Nullable String option(String name) {
    return address.options().get(name);
  }

  /** The option's value, which is the first of those allowed unless it is given. */
  String oneOf(String name, String... allowed) {
    String value = address.options().getOrDefault(name, allowed[0]);
    if (!List.of(allowed).contains(value)) {
      throw new IllegalArgumentException(
          "%s=%s is a bad option: it takes %s"
              .formatted(name, value, String.join(" or ", allowed)));
    }
    return value;
  }

  /** Equal for URLs whose connections are alike. It has the password, so it must not be shown. */
  Object connectionKey() {
    return List.of(jdbcUrl, properties);
  }

  /** The URL's own options overrule the {@code defaults}. */
  Connection connect(Map<String, String> defaults) throws SQLException {
    var all = new Properties();
    all.putAll(USUAL);
    all.putAll(defaults);
    all.putAll(properties);
    Connection connection = new Driver().connect(jdbcUrl, all);
    if (connection == null) {
      throw new IllegalArgumentException(servers + " is not a list of HOST:PORT");
    }
    return connection;
  }

  /** The same for a session that must stay the caller's own, and which these statements set up. */
  Connection connect(Map<String, String> defaults, String settings) throws SQLException {
    Connection connection = connect(defaults);
    try {
      if (!defaults.containsKey("replication") && isShared(connection, defaults)) {
        throw new IllegalArgumentException(
            servers
                + " is a pooler that shares sessions. Changes can be read only from the server"
                + " itself, or in session mode");
      }
      Sql.run(connection, settings);
    } catch (SQLException | IllegalArgumentException e) {
      connection.close();
      throw e;
    }
    return connection;
  }

  /**
   * A pooler greets with a process id of its own. If it lends sessions for each transaction, then
   * either another client gets this one, or this client gets another.
   */
  private boolean isShared(Connection connection, Map<String, String> defaults)
      throws SQLException {
    int own = processOf(connection);
    if (own == connection.unwrap(PGConnection.class).getBackendPID()) {
      return false;
    }
    try (Connection other = connect(defaults)) {
      for (int round = 0; round < POOLER_ROUNDS; round++) {
        if (processOf(connection) != own
            || processOf(other) == own
            || processOf(connection) != own) {
          return true;
        }
      }
      return false;
    }
  }

  private static int processOf(Connection connection) throws SQLException {
    return Sql.query(connection, "SELECT pg_backend_pid()", row -> row.getInt(1)).getFirst();
  }

  IOException failure(SQLException cause) {
    return new IOException("%s at %s: %s".formatted(table, servers, Sql.reason(cause)));
  }
}
