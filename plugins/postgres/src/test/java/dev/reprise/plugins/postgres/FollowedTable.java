package dev.reprise.plugins.postgres;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.api.Message;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.fixtures.PostgresServer;
import dev.reprise.store.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;

/** Gives each test a table of its own, and reads its changes as a task would. */
abstract class FollowedTable {
  static PostgresServer server;
  private static int tables;

  final String table = "t" + ++tables;
  final List<JsonNode> changes = new ArrayList<>();
  final Map<String, String> options = new HashMap<>(Map.of("user", "postgres"));
  List<String> expected = List.of();
  boolean carriesOn;
  int port = server.port();
  Source source;
  Source.Reader reader;

  @BeforeAll
  static void start() throws IOException {
    server = PostgresServer.start();
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @AfterEach
  void dropSlot() throws IOException {
    close();
    sql(
        """
        DO $$ BEGIN
          PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE NOT active;
        EXCEPTION WHEN object_in_use OR undefined_object THEN
          -- A closed reader's last statement has got to it first. The next test drops it.
        END $$\
        """);
  }

  void close() throws IOException {
    if (source != null) {
      source.close();
    }
  }

  List<String> sql(String statements) throws IOException {
    return server.sql(statements.replace("#", table));
  }

  static Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + server.port() + "/postgres?user=postgres");
  }

  Address address() {
    return new Address("127.0.0.1:" + port + "/postgres/" + table, Map.copyOf(options), "p", table);
  }

  Source newSource() {
    return new PostgresCdcConnector().source(address());
  }

  void open(Cursor from) throws IOException {
    close();
    source = newSource();
    source.expect(expected);
    if (carriesOn) {
      source.carryOn();
    }
    reader = source.open(partition(ChangePosition.of(from).copying() ? "rows" : "changes"), from);
  }

  static Source.Partition partition(String name) {
    return new Source.Partition(name, Cursor.START, 0);
  }

  Source.Status read(int limit) throws Exception {
    Source.Status status =
        reader.read(
            limit,
            new Source.Receiver() {
              @Override
              public void lines(byte[] array, int from, int to) {
                try {
                  changes.addAll(
                      Json.MAPPER
                          .readerFor(JsonNode.class)
                          .<JsonNode>readValues(array, from, to - from)
                          .readAll());
                } catch (IOException e) {
                  throw new UncheckedIOException(e);
                }
              }

              @Override
              public void message(long offset, Message message) {
                throw new AssertionError();
              }

              @Override
              public void context(byte[] context) {}

              @Override
              public long recordsBefore() {
                return changes.size();
              }
            });
    if (status == Source.Status.ENDED) {
      reader = source.open(partition("changes"), reader.cursor());
    } else if (status != Source.Status.MORE) {
      Thread.sleep(5);
    }
    return status;
  }

  void readUpTo(int count) throws Exception {
    while (changes.size() < count) {
      read(count - changes.size());
    }
  }

  void followOneRow() throws Exception {
    sql(
        "CREATE TABLE # (id int PRIMARY KEY, v int); ALTER TABLE # REPLICA IDENTITY FULL; INSERT"
            + " INTO # VALUES (1, 1)");
    open(Cursor.START);
    while (read(10) != Source.Status.CAUGHT_UP) {}
  }

  /** Reads all that has been committed. */
  void catchUp() throws Exception {
    long end;
    try (Connection connection = connect()) {
      end = Landmark.write(connection).lsn();
    }
    while (read(1000) != Source.Status.CAUGHT_UP || reader.cursor().offset() <= end) {}
  }
}
