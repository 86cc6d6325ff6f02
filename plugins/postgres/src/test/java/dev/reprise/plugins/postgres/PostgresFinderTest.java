package dev.reprise.plugins.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.RowFinder;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.TypeName;
import dev.reprise.fixtures.PostgresServer;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf(PostgresServer.INSTALLED)
@Tag("slow")
class PostgresFinderTest {
  private static PostgresServer server;

  @BeforeAll
  static void start() throws IOException {
    server = PostgresServer.start();
    server.sql("ALTER DATABASE postgres SET extra_float_digits = 0");
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  /** Looks up the only column of a table that has this one value. */
  private static RowFinder finder(String value, TypeName type) throws IOException {
    server.sql("DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT %s AS k".formatted(value));
    var schema =
        new RowSchema(List.of(new RowSchema.Field("k", RowSchema.Type.of(type), true)), List.of());
    return finder(schema, schema);
  }

  private static RowFinder finder(RowSchema question, RowSchema answer) throws IOException {
    var address =
        new Address(
            "127.0.0.1:" + server.port() + "/postgres/t", Map.of("user", "postgres"), "p", "t");
    return new PostgresConnector().finder(address, question, answer);
  }

  @Test
  void aTimeMayBeMatchedToSomeOfItsDigits() throws IOException {
    server.sql(
        "DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT n, '2027-01-01'::timestamp + n * interval"
            + " '1 microsecond' AS \"a,b\", '23:59:59.5'::time AS tm FROM unnest(ARRAY[999, 1000,"
            + " 1999, 2000]) n");
    var question =
        new RowSchema(
            List.of(
                new RowSchema.Field("a,b", RowSchema.Type.of(TypeName.TIMESTAMP), true),
                new RowSchema.Field("tm", RowSchema.Type.of(TypeName.TIME), true)),
            List.of());
    var answer =
        new RowSchema(
            List.of(new RowSchema.Field("n", RowSchema.Type.of(TypeName.INT), true)), List.of());
    var address =
        new Address(
            "127.0.0.1:" + server.port() + "/postgres/t",
            Map.of("user", "postgres", "digits", "a%2Cb:3,tm:0"),
            "p",
            "t");
    try (RowFinder finder = new PostgresConnector().finder(address, question, answer)) {
      assertThat(
              finder.find(
                  List.of(
                      LocalDateTime.parse("2027-01-01T00:00:00.001"), LocalTime.of(23, 59, 59))))
          .containsExactlyInAnyOrder("{\"n\":1000}", "{\"n\":1999}");
    }
  }

  @Test
  void anAddressIsSpeltAsItsTypeSpellsIt() throws IOException {
    try (RowFinder finder = finder("'192.0.2.1'::inet", TypeName.STRING)) {
      assertThat(finder.find(List.of("192.0.2.1"))).containsExactly("{\"k\":\"192.0.2.1\"}");
    }
  }

  @Test
  void ofSeveralServersThePrimaryIsAsked() throws IOException {
    finder("7", TypeName.INT).close();
    var schema =
        new RowSchema(
            List.of(new RowSchema.Field("k", RowSchema.Type.of(TypeName.INT), true)), List.of());
    try (var behind = PostgresServer.start()) {
      behind.sql(
          "CREATE TABLE t (k int); ALTER DATABASE postgres SET default_transaction_read_only = on");
      var address =
          new Address(
              "127.0.0.1:%d,127.0.0.1:%d/postgres/t".formatted(behind.port(), server.port()),
              Map.of("user", "postgres"),
              "p",
              "t");
      try (RowFinder finder = new PostgresConnector().finder(address, schema, schema)) {
        assertThat(finder.find(List.of(7))).hasSize(1);
      }
    }
  }

  @Test
  void aLookupLeavesTheStandbyOnceThereIsAPrimary() throws Exception {
    finder("7", TypeName.INT).close();
    var schema =
        new RowSchema(
            List.of(new RowSchema.Field("k", RowSchema.Type.of(TypeName.INT), true)), List.of());
    String reader =
        "CREATE ROLE asker SUPERUSER LOGIN PASSWORD 'pw'; ALTER ROLE asker SET"
            + " default_transaction_read_only = on";
    server.sql("DROP ROLE IF EXISTS asker; " + reader);
    try (var behind = PostgresServer.start()) {
      behind.sql("CREATE TABLE t (k int); " + reader);
      var address =
          new Address(
              "127.0.0.1:%d,127.0.0.1:%d/postgres/t".formatted(behind.port(), server.port()),
              Map.of("user", "asker", "password", "pw", "hostRecheckSeconds", "0"),
              "p",
              "t");
      long began = System.nanoTime();
      try (RowFinder finder = new PostgresConnector().finder(address, schema, schema)) {
        assertThat(finder.find(List.of(7))).isEmpty();
        Duration connecting = Duration.ofNanos(System.nanoTime() - began);
        server.sql("ALTER ROLE asker RESET ALL");
        Thread.sleep(connecting.multipliedBy(5)); // The longest that its connection is kept.
        assertThat(finder.find(List.of(7))).hasSize(1);
      }
    }
  }

  @Test
  void ofSeveralServersThatRefuseALookupOneSaysWhy() throws IOException {
    var schema =
        new RowSchema(
            List.of(new RowSchema.Field("k", RowSchema.Type.of(TypeName.INT), true)), List.of());
    // The driver remembers a refusal, so it must not be the other tests' server.
    try (var other = PostgresServer.start()) {
      var address =
          new Address(
              "localhost:%d,127.0.0.1:%1$d/misspelt/t".formatted(other.port()),
              Map.of("user", "postgres"),
              "p",
              "t");
      assertThatThrownBy(() -> new PostgresConnector().finder(address, schema, schema))
          .hasMessageContaining("misspelt");
    }
  }

  @Test
  void aDoubleKeepsItsDigits() throws IOException {
    try (RowFinder finder = finder("0.1::float8 + 0.2", TypeName.DOUBLE)) {
      assertThat(finder.find(List.of(0.1 + 0.2))).containsExactly("{\"k\":0.30000000000000004}");
    }
  }

  @Test
  void aWholeNumberIsFoundByADouble() throws IOException {
    try (RowFinder finder = finder("50000000", TypeName.DOUBLE)) {
      assertThat(finder.find(List.of(5e7))).hasSize(1);
      assertThat(finder.find(List.of(5e7 + 0.25))).isEmpty();
      assertThat(finder.find(List.of(Double.NaN))).isEmpty();
    }
  }

  @Test
  void aDateIsInUtcWhateverTheNodesZone() throws IOException {
    TimeZone usual = TimeZone.getDefault();
    TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
    try (RowFinder finder = finder("'2027-01-31'::timestamptz", TypeName.DATE)) {
      assertThat(finder.find(List.of(LocalDate.of(2027, 1, 31)))).hasSize(1);
    } finally {
      TimeZone.setDefault(usual);
    }
  }

  @Test
  void itsSettingsHoldUnderSimpleQueriesAlsoAfterOneHasFailed() throws IOException {
    server.sql("DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT 1 AS k, 0.1::float8 + 0.2 AS v");
    var address =
        new Address(
            "127.0.0.1:" + server.port() + "/postgres/t",
            Map.of("user", "postgres", "preferQueryMode", "simple"),
            "p",
            "t");
    var question =
        new RowSchema(
            List.of(new RowSchema.Field("k", RowSchema.Type.of(TypeName.LONG), true)), List.of());
    var answer =
        new RowSchema(
            List.of(new RowSchema.Field("v", RowSchema.Type.of(TypeName.DOUBLE), true)), List.of());
    try (RowFinder finder = new PostgresConnector().finder(address, question, answer)) {
      assertThat(finder.find(List.of(3_000_000_000L))).isEmpty();
      assertThat(finder.find(List.of(1L)))
          .singleElement()
          .asString()
          .contains("0.30000000000000004");
    }
  }

  @Test
  void aColumnMayBeWidened() throws IOException {
    try (RowFinder finder = finder("1", TypeName.LONG)) {
      for (int i = 0; i < 20; i++) {
        assertThat(finder.find(List.of(1L))).hasSize(1);
        assertThat(finder.find(List.of(3_000_000_000L))).isEmpty();
      }
      server.sql("ALTER TABLE t ALTER k TYPE bigint; INSERT INTO t VALUES (3000000000)");
      assertThat(finder.find(List.of(3_000_000_000L))).hasSize(1);
    }
  }

  @Test
  void aCallThatIsGivenUpLeavesNoSessionWaiting() throws Exception {
    try (RowFinder finder = finder("1", TypeName.LONG);
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try (var lock = new HeldLock(server, "t")) {
        var call = threads.submit(() -> finder.find(List.of(1L)));
        lock.awaitWaiters(1);
        call.cancel(true);
        lock.awaitWaiters(0);
      }
      assertThat(finder.find(List.of(1L))).hasSize(1);
    }
  }

  @Test
  void aPaddedKeyIsSpeltAsItWasAskedFor() throws IOException {
    try (RowFinder finder = finder("'LDS'::char(5)", TypeName.STRING)) {
      for (String key : List.of("LDS", "LDS  ")) {
        assertThat(finder.find(List.of(key))).containsExactly("{\"k\":\"" + key + "\"}");
      }
    }
  }

  @Test
  void moneyIsANumberAndAnArraysElementsAreSpeltAsSingleValuesAre() throws IOException {
    server.sql(
        """
        DROP TABLE IF EXISTS t;
        CREATE TABLE t AS SELECT 1 AS k, 1234.5::money AS m, ARRAY['ab'::bytea, NULL] AS b,
          NULL::bytea[] AS n, ARRAY['2027-01-31 03:00Z'::timestamptz] AS s
        """);
    var key = new RowSchema.Field("k", RowSchema.Type.of(TypeName.INT), true);
    var answer =
        List.of(
            new RowSchema.Field("m", RowSchema.Type.of(TypeName.DOUBLE), true),
            listOf("b", TypeName.BYTES),
            listOf("n", TypeName.BYTES),
            listOf("s", TypeName.TIMESTAMP));
    try (RowFinder finder =
        finder(new RowSchema(List.of(key), List.of()), new RowSchema(answer, List.of()))) {
      assertThat(finder.find(List.of(1)))
          .containsExactly(
              "{\"m\":1234.50,\"b\":[\"YWI=\",null],\"n\":null,\"s\":[\"2027-01-31T03:00:00\"]}");
    }
  }

  private static RowSchema.Field listOf(String name, TypeName element) {
    var part = new RowSchema.Field("element", RowSchema.Type.of(element), true);
    return new RowSchema.Field(name, new RowSchema.Type(TypeName.LIST, 0, 0, List.of(part)), true);
  }
}
