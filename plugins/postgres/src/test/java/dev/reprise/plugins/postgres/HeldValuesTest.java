package dev.reprise.plugins.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Format;
import dev.reprise.api.Message;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.ReadableSink;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Sink;
import dev.reprise.data.json.BadLine;
import dev.reprise.fixtures.PostgresServer;
import dev.reprise.formats.Formats;
import dev.reprise.formats.table.StagedRows;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What a backup reads from a column must be that column's value when it is written again. */
@EnabledIf(PostgresServer.INSTALLED)
@Tag("slow")
class HeldValuesTest {
  record Whole(int k, long v) {}

  record Decimal(int k, BigDecimal v) {}

  record Real(int k, double v) {}

  record Moment(int k, Instant v) {}

  record Local(int k, LocalDateTime v) {}

  record Day(int k, LocalDate v) {}

  record Time(int k, LocalTime v) {}

  record Length(int k, Duration v) {}

  record Letter(int k, char v) {}

  record Text(int k, String v) {}

  /** Each value is spelt as an output sends it. */
  record Case(Class<?> type, String column, String value) {}

  private static PostgresServer server;

  @BeforeAll
  static void start() throws IOException {
    server = PostgresServer.start();
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  static Stream<Case> cases() {
    String numbers = "real,float8,numeric,numeric(40),text,char(30)";
    String times = "timestamp,timestamptz,text,char(40)";
    return Stream.of(
            cases(Whole.class, numbers + ",int8", "0", "-1234567", "1234567890123456789"),
            cases(Decimal.class, numbers, "12345.67", "4115.22333333333333", "1.50", "1E-9"),
            cases(Real.class, numbers, "0.30000000000000004", "-0.0", "1.0E10", "NaN"),
            cases(Moment.class, times, "2027-01-01T10:00Z", "2027-01-01T10:00:00.123456789Z"),
            cases(Local.class, times, "2027-01-01T10:00", "2027-01-01T10:00:00.123456789"),
            cases(Day.class, times + ",date", "2027-01-01"),
            cases(Time.class, "time,text,char(30)", "10:00", "10:00:00.123456789"),
            cases(
                Length.class,
                "interval,text",
                "PT0S",
                "PT-0.5S",
                "PT-1H-1M",
                "PT9000000H0.000001S"),
            cases(Text.class, "interval", "1 mon -30 days", "1 day 02:00", "25:00"),
            cases(Letter.class, "char(1),char(3),text", " ", "a"),
            cases(Text.class, numbers + ",jsonb,interval", "12345.67"))
        .flatMap(it -> it);
  }

  private static Stream<Case> cases(Class<?> type, String columns, String... values) {
    return Stream.of(columns.split(","))
        .flatMap(column -> Stream.of(values).map(it -> new Case(type, column, it)))
        .filter(it -> !(it.column.equals("char(3)") && it.value.isBlank()));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void aValueComesBackUnchanged(Case given) throws IOException {
    server.sql(
        "DROP TABLE IF EXISTS t; CREATE TABLE t (k int PRIMARY KEY, v %s); INSERT INTO t VALUES (1, '%s')"
            .formatted(given.column, given.value));
    List<String> before = server.sql("SELECT v FROM t");
    server.sql("UPDATE t SET v = '%s'".formatted(read(given.type)));
    assertThat(server.sql("SELECT v FROM t")).isEqualTo(before);
  }

  @Test
  void aValueThatTheServerRoundsAsItPrintsDoesNotFit() throws IOException {
    server.sql(
        "DROP TABLE IF EXISTS t; CREATE TABLE t (k int PRIMARY KEY, v real); INSERT INTO t VALUES"
            + " (1, 12345.67); ALTER DATABASE postgres SET extra_float_digits = 0");
    try {
      for (Class<?> type : List.of(Decimal.class, Real.class, Text.class)) {
        assertThatThrownBy(() -> read(type)).isInstanceOf(BadLine.class);
      }
    } finally {
      server.sql("ALTER DATABASE postgres RESET extra_float_digits");
    }
  }

  /** The only row's value, as it would be sent again. */
  private static <T> String read(Class<T> type) throws IOException {
    var staged = new StagedRows(Formats.rows(Format.<T>rows().key("k"), type));
    List<String> rows = new ArrayList<>();
    var address =
        new Address(
            "127.0.0.1:" + server.port() + "/postgres/t", Map.of("user", "postgres"), "p", "out");
    try (Sink sink = new PostgresConnector().sink(address)) {
      ((ReadableSink) sink).readAll(staged.schema(), new JsonRows(rows));
    }
    Object value =
        staged.read("", staged.messageOf(rows.getFirst().getBytes(UTF_8))).values().get(1);
    var column = new PostgresTable.Column("v", "text", "text", "S", false, false, false, 0);
    return ValueText.of(value, staged.schema().columns().get(1).type(), column);
  }

  private record JsonRows(List<String> rows) implements ReadableSink.Holdings {
    @Override
    public void json(@Nullable String id, String row) {
      rows.add(row);
    }

    @Override
    public void message(Message message) {
      throw new AssertionError("a table holds no messages");
    }

    @Override
    public void row(
        @Nullable String id, RowSchema schema, List<? extends @Nullable Object> values) {
      throw new AssertionError("rows come as JSON");
    }
  }
}
