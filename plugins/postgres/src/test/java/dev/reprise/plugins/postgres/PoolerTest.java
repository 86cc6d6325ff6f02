package dev.reprise.plugins.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.RowFinder;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.TypeName;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.fixtures.PostgresServer;
import dev.reprise.fixtures.Programs;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** All clients share one session of the server, which PgBouncer lends for each transaction. */
@EnabledIf("installed")
@Tag("slow")
class PoolerTest {
  private static final RowSchema.Field KEY =
      new RowSchema.Field("k", RowSchema.Type.of(TypeName.STRING), false);

  private static PostgresServer server;
  private static int port;

  static boolean installed() {
    return PostgresServer.installed() && Programs.find("pgbouncer").isPresent();
  }

  @BeforeAll
  static void start() throws Exception {
    server = PostgresServer.start();
    port = server.startPooler();
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @BeforeEach
  void empty() throws Exception {
    server.sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    neighbour("SELECT set_config('extra_float_digits', '1', false)");
  }

  private static Address address() {
    return new Address("127.0.0.1:" + port + "/postgres/t", Map.of("user", "postgres"), "p", "t");
  }

  private static List<String> neighbour(String statements) throws SQLException {
    try (Connection other =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=postgres&prepareThreshold=0")) {
      return Sql.texts(other, statements);
    }
  }

  @Test
  void anOutputLeavesNothingInItsSessionAndNeedsNothingThere() throws Exception {
    server.sql("CREATE TABLE t (k char(2) PRIMARY KEY)");
    var schema = new RowSchema(List.of(KEY), List.of("k"));
    String leftovers =
        """
        SELECT name FROM pg_prepared_statements UNION ALL SELECT relname FROM pg_class WHERE relpersistence = 't'
        UNION ALL SELECT name FROM pg_settings WHERE source = 'session' AND name NOT IN
          ('application_name', 'client_encoding', 'DateStyle', 'TimeZone', 'extra_float_digits', 'transaction_isolation')\
        """;
    try (Sink sink = new PostgresConnector().sink(address())) {
      for (int epoch = 1; epoch <= 8; epoch++) {
        var row = new TableRow(TableRow.Change.UPSERT, "", "" + epoch, List.of(epoch + " "));
        var part = new RandomSpellingsTest.Rows(schema, List.of(row));
        sink.publish(new Sink.Output("p-1", epoch, Instant.EPOCH, List.of(part)));
        assertThat(neighbour(leftovers)).isEmpty();
      }
    }
    assertThat(server.sql("TABLE t")).hasSize(8);
  }

  @Test
  void aLookupNeitherTakesNorChangesAnotherClientsSettings() throws Exception {
    server.sql("CREATE TABLE t AS SELECT 'a' AS k, 0.1::float8 + 0.2::float8 AS v");
    var value = new RowSchema.Field("v", RowSchema.Type.of(TypeName.DOUBLE), false);
    try (RowFinder finder =
        new PostgresConnector()
            .finder(
                address(),
                new RowSchema(List.of(KEY), List.of()),
                new RowSchema(List.of(value), List.of()))) {
      neighbour("SELECT set_config('extra_float_digits', '0', false)");
      assertThat(finder.find(List.of("a"))).containsExactly("{\"v\":0.30000000000000004}");
      assertThat(neighbour("SHOW extra_float_digits")).containsExactly("0");
    }
  }

  /** Only later releases of PgBouncer pass on the connection that streams the log. */
  @Test
  void changeCaptureTakesAPoolerInSessionMode() throws SQLException {
    var address =
        new Address("127.0.0.1:" + port + "/sessions/t", Map.of("user", "postgres"), "p", "t");
    try (Connection own = ChangeSource.connect(new TableUrl(address), Map.of())) {
      assertThat(Sql.texts(own, "SHOW intervalstyle")).containsExactly("iso_8601");
    }
  }

  /** Other clients hold sessions for moments, so two connections may each seem to keep one. */
  @Test
  void aBusyPoolerIsRefusedEachTime() throws Exception {
    var address =
        new Address("127.0.0.1:" + port + "/crowded/t", Map.of("user", "postgres"), "p", "t");
    var over = new AtomicBoolean();
    Callable<Boolean> neighbour =
        () -> {
          String url = "jdbc:postgresql://127.0.0.1:" + port + "/crowded";
          try (var other = DriverManager.getConnection(url + "?user=postgres&prepareThreshold=0")) {
            while (!over.get()) {
              Sql.run(other, "SELECT pg_sleep(random() / 1000)");
            }
          }
          return true;
        };
    int passed = 0;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var neighbours = List.of(threads.submit(neighbour), threads.submit(neighbour));
      try {
        for (int tries = 0; tries < 200; tries++) {
          try (Connection _ = ChangeSource.connect(new TableUrl(address), Map.of())) {
            passed++;
          } catch (IllegalArgumentException refusal) {
            assertThat(refusal).hasMessageContaining("is a pooler");
          }
        }
      } finally {
        over.set(true);
      }
      for (var each : neighbours) {
        each.get();
      }
    }
    assertThat(passed).isZero();
  }

  @Test
  void changesAreRefusedBeforeAnySettingIsChanged() throws IOException, SQLException {
    server.sql("CREATE TABLE t (k int PRIMARY KEY); ALTER TABLE t REPLICA IDENTITY FULL");
    assertThatIllegalArgumentException()
        .isThrownBy(new PostgresCdcConnector().source(address())::plan)
        .withMessageContaining("is a pooler");
    assertThat(neighbour("SHOW synchronous_commit")).containsExactly("on");
  }
}
