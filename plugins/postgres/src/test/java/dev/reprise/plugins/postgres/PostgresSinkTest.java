package dev.reprise.plugins.postgres;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.api.Format;
import dev.reprise.api.JsonName;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.BatchSink;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.record.MessageLines;
import dev.reprise.fixtures.PostgresServer;
import dev.reprise.formats.Formats;
import dev.reprise.formats.table.LimitCheck;
import dev.reprise.formats.table.StagedRows;
import dev.reprise.junit.connectors.SinkKit;
import dev.reprise.store.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIf(PostgresServer.INSTALLED)
@Tag("slow")
class PostgresSinkTest {
  record Person(long id, @Nullable String name) {}

  private static PostgresServer server;
  private long epoch;
  private String publisher = "p-1";

  @BeforeAll
  static void start() throws IOException {
    server = PostgresServer.start();
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @BeforeEach
  void empty() throws IOException {
    server.sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
  }

  private static Sink sink(String table, String... options) {
    return sinkAt(server.port() + "/postgres/" + table, options);
  }

  private static Sink sinkAt(String portAndPath, String... options) {
    Map<String, String> all = new HashMap<>(Map.of("user", "postgres"));
    for (int i = 0; i < options.length; i += 2) {
      all.put(options[i], options[i + 1]);
    }
    return new PostgresConnector().sink(new Address("127.0.0.1:" + portAndPath, all, "p", "out"));
  }

  private static List<SinkKit.Item> items() throws IOException {
    return server.sql("SELECT item, amount FROM t").stream()
        .map(it -> it.split("\\|", -1))
        .map(it -> new SinkKit.Item(Long.parseLong(it[0]), Long.parseLong(it[1])))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE UNLOGGED TABLE t (id int8, name text)",
        "CREATE TABLE t (id int8, name text) PARTITION BY LIST (id); CREATE UNLOGGED TABLE u"
            + " PARTITION OF t DEFAULT"
      })
  void aTableThatACrashWouldEmptyIsRefused(String table) throws IOException {
    server.sql(table);
    assertThatThrownBy(
            () -> publish(sink("t"), Format.json(), Person.class, List.of(new Person(1, "a"))))
        .hasMessageContaining("SET LOGGED");
  }

  @Test
  void anEpochCountsOnlyOnceASynchronousStandbyHasIt() throws Exception {
    server.sql("CREATE TABLE t (id int8, name text)");
    publish(sink("t"), Format.json(), Person.class, List.of(new Person(1, "a")));
    try (var sink = (BatchSink) sink("t")) {
      var asked = new FutureTask<>(() -> sink.lastPublished("p-1"));
      awaitStandbys("absent");
      try {
        Thread.ofPlatform().start(asked);
        while (server
            .sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
            .isEmpty()) {
          assertThat((Future<?>) asked).isNotDone();
        }
      } finally {
        awaitStandbys("");
      }
    }
  }

  @Test
  void aCommitWhoseWaitForTheStandbyIsCancelledDoesNotCount() throws Exception {
    server.sql("CREATE TABLE t (id int8, name text)");
    publish(sink("t"), Format.json(), Person.class, List.of(new Person(1, "a")));
    try (var sink = (BatchSink) sink("t")) {
      var asked = new FutureTask<>(() -> sink.lastPublished("p-1"));
      awaitStandbys("absent");
      try {
        Thread.ofPlatform().start(asked);
        while (!asked.isDone()) {
          server.sql(
              "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
        }
        assertThatThrownBy(asked::get).hasMessageContaining("standby may lack");
      } finally {
        awaitStandbys("");
      }
    }
  }

  /** A reload would take effect only some time later. */
  private static void awaitStandbys(String names) throws IOException {
    server.sql("ALTER SYSTEM SET synchronous_standby_names = '" + names + "'");
    server.crash();
  }

  /** Publishes one epoch by way of the lines that a task would stage, and closes the sink. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "ALTER TABLE t ALTER id TYPE numeric; false",
        "INSERT INTO t VALUES (4, 'theirs'); true",
        "UPDATE t SET name = 'theirs' WHERE id = 1; true"
      })
  void anotherWriterIsNoticedThoughItsRowIsReplaced(String change, boolean noticed)
      throws IOException {
    server.sql("CREATE TABLE t (id int8 PRIMARY KEY, name text UNIQUE CHECK (name <> 'bad'))");
    var format = Format.<Person>rows().key("id").deletedIf(it -> it.name() == null);

    publish(
        sink("t", "refused", "set-aside"),
        format,
        Person.class,
        List.of(new Person(1, "a"), new Person(2, "b")));
    server.sql(change);
    publish(
        sink("t", "refused", "set-aside"),
        format,
        Person.class,
        List.of(new Person(1, "b"), new Person(2, null), new Person(3, "bad"), new Person(4, "d")));
    assertThat(server.sql("TABLE t ORDER BY 1")).containsExactly("1|b", "4|d");
    try (Sink sink = sink("t")) {
      assertThat(
              sink.hasOtherWriters(server.sql("SELECT publisher FROM reprise_epochs").getFirst()))
          .isEqualTo(noticed);
    }
  }

  @Test
  void anotherPublisherIsNoticedThoughItChangedNothing() throws IOException {
    server.sql("CREATE TABLE t (id int8 PRIMARY KEY, name text)");
    for (String next : List.of("p-1", "p-1.rewind", "q-1")) {
      publisher = next;
      publish(
          sink("t"), Format.<Person>rows().key("id"), Person.class, List.of(new Person(1, "a")));
      try (Sink sink = sink("t")) {
        assertThat(sink.hasOtherWriters("p-1")).as(next).isEqualTo(next.equals("q-1"));
      }
    }
  }

  @Test
  void anEarlierPublisherCountsOnlyOnceItWritesAgain() throws IOException {
    server.sql("CREATE TABLE t (id int8 PRIMARY KEY, name text)");
    List<Boolean> answers = new ArrayList<>();
    for (String next : List.of("q-1", "p-1", "p-1", "q-1", "p-1")) {
      publisher = next;
      publish(
          sink("t"), Format.<Person>rows().key("id"), Person.class, List.of(new Person(1, "a")));
      try (Sink sink = sink("t")) {
        answers.add(sink.hasOtherWriters("p-1"));
      }
      if (answers.size() == 1) {
        server.sql("TRUNCATE t");
      }
      server.sql("VACUUM (FULL, FREEZE) reprise_marks");
    }
    assertThat(answers).containsExactly(true, false, false, true, true);
  }

  private <T> void publish(Sink sink, Format<? super T> format, Class<T> type, List<T> records)
      throws IOException {
    var staged = new StagedRows(Formats.rows(format, type));
    var writer = Formats.writer(format, type);
    var part =
        new Sink.Part() {
          @Override
          public String name() {
            return "part";
          }

          @Override
          public int task() {
            return 0;
          }

          @Override
          public long records() {
            return records.size();
          }

          @Override
          public RowSchema schema() {
            return staged.schema();
          }

          @Override
          public void readInto(Sink.Receiver receiver) throws IOException {
            for (int i = 0; i < records.size(); i++) {
              var line = new ByteWriter();
              writer.write(records.get(i), line);
              receiver.accept(
                  "e" + epoch + "." + i,
                  new MessageLines.Reader().read(new ByteReader(line.toArray())).message());
            }
          }

          @Override
          public void readRows(TableRow.Receiver receiver) throws IOException {
            readInto((id, message) -> receiver.accept(staged.read(id, message)));
          }
        };
    try (sink) {
      sink.check(staged.schema());
      sink.publish(new Sink.Output(publisher, ++epoch, Instant.EPOCH, List.of(part)));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void appendsOnceThroughFaults(long seed) throws Exception {
    server.sql("CREATE TABLE t (item bigint, amount bigint)");
    SinkKit.assertAppendsOnce(() -> sink("t"), PostgresSinkTest::items, seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void keepsEachKeysLastRowThroughFaults(long seed) throws Exception {
    server.sql("CREATE TABLE t (item bigint PRIMARY KEY, amount bigint NOT NULL)");
    SinkKit.assertKeepsLastRows(() -> sink("t"), PostgresSinkTest::items, seed);
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Everything(
      @JsonName("a \"?%s") String text,
      boolean flag,
      double real,
      BigDecimal price,
      byte[] bytes,
      UUID uuid,
      LocalDate day,
      LocalTime time,
      LocalDateTime local,
      Instant instant,
      List<@Nullable String> tags,
      Map<Integer, Person> people) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyTypeAndAnyTextArrivesAsItWas(boolean keyed) throws IOException {
    server.sql(
        """
        CREATE TABLE "T; --" ("a ""?%s" text PRIMARY KEY, flag bool, real float8, price numeric, bytes bytea,
          uuid uuid, day date, time time, local timestamp, instant timestamptz, tags text[], people jsonb,
          reprise_id text)\
        """);
    var noon = LocalDateTime.of(2027, 1, 31, 12, 0);
    var all =
        new Everything(
            "\\.\t'é😀?\\N",
            true,
            Double.NEGATIVE_INFINITY,
            new BigDecimal("1E+3"),
            new byte[] {0, -1},
            new UUID(0, 1),
            noon.toLocalDate(),
            noon.toLocalTime(),
            noon,
            Instant.ofEpochSecond(1, 2000),
            Arrays.asList("NULL", null, "\"\\,"),
            Map.of(1, new Person(2, "\"\n")));
    var rows = Format.<Everything>rows();
    publish(sink("\"T; --\""), keyed ? rows.key("a \"?%s") : rows, Everything.class, List.of(all));
    assertThat(server.sql("TABLE \"T; --\"").getFirst().split("\\|", -1))
        .containsExactly(
            all.text,
            "t",
            "-Infinity",
            "1000",
            "\\x00ff",
            all.uuid.toString(),
            "2027-01-31",
            "12:00:00",
            "2027-01-31 12:00:00",
            "1970-01-01 00:00:01.000002+00",
            "{\"NULL\",NULL,\"\\\"\\\\,\"}",
            "{\"1\": {\"id\": 2, \"name\": \"\\\"\\n\"}}",
            "e1.0");
  }

  @Test
  void aRefusedRowIsNamedAndCanBeSetAside() throws IOException {
    server.sql("CREATE TABLE t (id int, name varchar(4) NOT NULL)");
    List<Person> people =
        List.of(
            new Person(-10, "Ann"),
            new Person(2, "a\0"),
            new Person(3, null),
            new Person(4, "Bob"),
            new Person(1L << 40, "Cy"),
            new Person(6, "\ud800"),
            new Person(7, "Dorothy"));
    assertThatIOException()
        .isThrownBy(() -> publish(sink("t"), Format.json(), Person.class, people))
        .withMessageContainingAll("refuses the row e1.1", "0x00", "refused=set-aside");
    assertThat(server.sql("TABLE t; TABLE reprise_epochs")).isEmpty();

    publish(sink("t", "refused", "set-aside"), Format.json(), Person.class, people);
    assertThat(server.sql("TABLE t")).containsExactly("-10|Ann", "4|Bob");
    assertThat(server.sql("SELECT id, record FROM reprise_refused ORDER BY id"))
        .hasSize(5)
        .contains("e2.2|{\"id\":3,\"name\":null}");
  }

  record Cell(
      @Nullable Long whole,
      @Nullable BigDecimal exact,
      @Nullable Double real,
      @Nullable String text,
      @Nullable Instant instant,
      @Nullable LocalDate day,
      @Nullable List<String> texts) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          whole   | smallint NOT NULL | 32767; 32768; -32768; -32769; null
          exact   | numeric(4,2)      | 99.994; 99.995; -99.995; 1E+2; 1E-9; null
          real    | numeric(4,2)      | 99.99; 100.0; 1e300; "NaN"; "Infinity"
          real    | real              | 1.5; 0.0; -0.0; 1e-60; -1e60; 7.1e-46; 7e-46; 3.4028235e38; 3.4028236e38; "NaN"; "-Infinity"; null
          exact   | real              | 0; 1.5; 1E-60; 1E+38; "999999999999999999999999999999999999999"
          exact   | double precision  | 0; 1E+60; "1E+309"; "1E-330"
          text    | varchar(2)        | "é😀"; "abc"; "ab  "; "\\u0000"; "\\ud800"; "\\u0001"
          instant | timestamptz       | "0001-01-01T00:00:00Z"; "0000-12-31T23:59:59Z"; "+294276-12-31T23:59:59Z"; "+294277-01-01T00:00:00Z"
          day     | date              | "0001-01-01"; "0000-12-31"; "9999-12-31"; "+10000-01-01"
          texts   | varchar(2)[]      | []; ["ab"]; ["ab", "abc"]
          texts   | jsonb             | ["abc"]; ["\\u0000"]
          """)
  void theLimitsRefuseJustWhatTheServerWould(String column, String type, String values)
      throws IOException {
    server.sql(
        """
        CREATE TABLE t (whole text, exact text, real text, text text, instant text, day text, texts text);
        ALTER TABLE t DROP %s, ADD %1$s %s\
        """
            .formatted(column, type));
    var rows = Formats.rows(Format.json(), Cell.class);
    LimitCheck limits;
    try (Sink sink = sink("t");
        Sink lenient = sink("t", "refused", "set-aside")) {
      limits =
          new LimitCheck(
              "out", rows, it -> it, LimitCheck.toStore(sink.limits(StagedRows.schemaOf(rows))));
      assertThat(lenient.limits(StagedRows.schemaOf(rows))).isEmpty();
    }
    Set<Boolean> verdicts = new HashSet<>();
    for (String value : values.split("; ", -1)) {
      Cell cell = cell(column, Json.MAPPER.readTree(value));
      var line = new ByteWriter();
      Formats.writer(Format.json(), Cell.class).write(cell, line);
      Throwable byServer =
          catchThrowable(() -> publish(sink("t"), Format.json(), Cell.class, List.of(cell)));
      if (byServer == null) {
        limits.check(line, 0);
      } else {
        assertThat(byServer).hasMessageContaining("refuses the row");
        assertThatIllegalArgumentException()
            .as(value)
            .isThrownBy(() -> limits.check(line, 0))
            .withMessageContaining("column '" + column);
      }
      verdicts.add(byServer == null);
    }
    assertThat(verdicts).hasSize(2);
  }

  private static Cell cell(String column, JsonNode value) {
    Predicate<String> is = name -> name.equals(column) && !value.isNull();
    return new Cell(
        is.test("whole") ? value.asLong() : null,
        is.test("exact") ? new BigDecimal(value.asText()) : null,
        is.test("real") ? Double.valueOf(value.asText()) : null,
        is.test("text") ? value.asText() : null,
        is.test("instant") ? Instant.parse(value.asText()) : null,
        is.test("day") ? LocalDate.parse(value.asText()) : null,
        is.test("texts") ? List.of(Json.MAPPER.convertValue(value, String[].class)) : null);
  }

  record Price(BigDecimal amount, boolean gone) {}

  @Test
  void keysThatTheDatabaseTakesForEqualKeepTheirOrder() throws IOException {
    server.sql(
        "CREATE DOMAIN truth bool NOT NULL; CREATE TABLE t (amount numeric PRIMARY KEY, gone"
            + " truth)");
    publish(
        sink("t"),
        Format.<Price>rows().key("amount").deletedIf(Price::gone),
        Price.class,
        List.of(
            new Price(new BigDecimal("1.0"), false),
            new Price(new BigDecimal("1.00"), true),
            new Price(new BigDecimal("2.0"), true),
            new Price(new BigDecimal("2.00"), false)));
    assertThat(server.sql("TABLE t")).containsExactly("2.00|f");
  }

  @Test
  void valuesMaySwapByWayOfAThirdThoughTheyAreUnique() throws IOException {
    server.sql(
        "CREATE TABLE t (id int PRIMARY KEY, name text UNIQUE); INSERT INTO t VALUES (1, 'a'), (2,"
            + " 'b')");
    publish(
        sink("t"),
        Format.<Person>rows().key("id"),
        Person.class,
        List.of(new Person(1, "c"), new Person(2, "a"), new Person(1, "b")));
    assertThat(server.sql("TABLE t ORDER BY id")).containsExactly("1|b", "2|a");
  }

  @Test
  void aRewindSwapsUniqueValuesBackInOneStep() throws IOException {
    server.sql("CREATE TABLE t (id int PRIMARY KEY, name text UNIQUE)");
    server.sql("INSERT INTO t VALUES (1, 'b'), (2, 'a')");
    var schema =
        new RowSchema(
            List.of(
                new RowSchema.Field("id", RowSchema.Type.of(RowSchema.TypeName.INT), false),
                new RowSchema.Field("name", RowSchema.Type.of(RowSchema.TypeName.STRING), true)),
            List.of("id"));
    List<TableRow> earlier =
        List.of(
            new TableRow(TableRow.Change.UPSERT, "1", "1", List.of(1, "a")),
            new TableRow(TableRow.Change.UPSERT, "2", "2", List.of(2, "b")));
    var part = new RandomSpellingsTest.Rows(schema, earlier, true);
    try (Sink sink = sink("t")) {
      sink.publish(new Sink.Output("p-1", 1, Instant.EPOCH, List.of(part)));
    }
    assertThat(server.sql("TABLE t ORDER BY id")).containsExactly("1|a", "2|b");
  }

  @Test
  void anEpochOfSeveralBatchesEndsWithEachKeysLastRow() throws IOException {
    server.sql("CREATE TABLE t (id int PRIMARY KEY, name text)");
    publish(
        sink("t"),
        Format.<Person>rows().key("id"),
        Person.class,
        IntStream.range(0, 400).mapToObj(i -> new Person(i % 2, i + " ".repeat(100_000))).toList());
    assertThat(server.sql("SELECT trim(name) FROM t ORDER BY id")).containsExactly("398", "399");
  }

  @Test
  void aTableThatDoesNotFitIsRefusedByTheCheck() throws IOException {
    assertRefused("VIEW t AS SELECT 1 id", "not an ordinary");
    assertRefused("TABLE u ()", "has no table t");
    assertRefused("TABLE t (id int PRIMARY KEY)", "no column 'name'");
    assertRefused("TABLE t (id date PRIMARY KEY, name text)", "can't hold a LONG");
    assertRefused(
        "TABLE t (id int PRIMARY KEY, name text, age int NOT NULL)", "the output lacks it");
    assertRefused("TABLE t (id int, name text, PRIMARY KEY (id, name))", "needs a primary key");
  }

  private void assertRefused(String definition, String words) throws IOException {
    empty();
    server.sql("CREATE " + definition);
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> publish(sink("t"), Format.<Person>rows().key("id"), Person.class, List.of()))
        .withMessageContaining(words);
  }

  @Test
  void aUserNeedsTheRightToInsertAndIsHeldToRowSecurity() throws IOException {
    server.sql(
        """
        CREATE USER ann PASSWORD 'x'; GRANT ALL ON SCHEMA public TO ann;
        CREATE TABLE t (id int, name text)\
        """);
    Supplier<Sink> asAnn = () -> sink("t", "user", "ann", "password", "x");
    assertThatIOException()
        .isThrownBy(() -> publish(asAnn.get(), Format.json(), Person.class, List.of()))
        .withMessageContaining("permission denied");
    assertThat(epoch).as("epochs tried").isZero();
    server.sql(
        "GRANT ALL ON t TO ann; ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON t"
            + " USING (id < 5)");
    publish(asAnn.get(), Format.json(), Person.class, List.of(new Person(1, "a")));
    assertThat(server.sql("TABLE t")).containsExactly("1|a");
  }

  record Node(long id, @Nullable Long link) {
    static Node gone(long id) {
      return new Node(id, Long.MIN_VALUE);
    }
  }

  private void change(Sink sink, Node... nodes) throws IOException {
    var format = Format.<Node>rows().key("id").deletedIf(it -> it.equals(Node.gone(it.id())));
    publish(sink, format, Node.class, List.of(nodes));
  }

  @Test
  void aKeyThatIsDeletedAndWrittenInOneEpochIsUpdatedOrKeepsItsRow() throws IOException {
    server.sql(
        """
        CREATE TABLE t (id int PRIMARY KEY, link int CHECK (link > 0), note text);
        INSERT INTO t VALUES (1, 1, 'a'), (2, 2, 'b'), (3, 3, 'c')\
        """);
    change(
        sink("t", "refused", "set-aside"),
        Node.gone(1),
        Node.gone(2),
        Node.gone(3),
        new Node(1, -1L),
        new Node(2, 7L));
    assertThat(server.sql("TABLE t ORDER BY id")).containsExactly("1|1|a", "2|7|b");
    assertThat(server.sql("SELECT id FROM reprise_refused")).containsExactly("e1.3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeletionDoesNotCascadeToRowsThatTheEpochMovesAway(boolean oneIsRefused) throws IOException {
    server.sql(
        """
        CREATE TABLE t (id int PRIMARY KEY, link int REFERENCES t ON DELETE CASCADE);
        INSERT INTO t VALUES (1, 1), (2, 2), (3, 1), (4, 3), (5, 5), (6, 5), (7, 6)\
        """);
    change(
        sink("t", "refused", "set-aside"),
        new Node(3, 2L),
        Node.gone(1),
        Node.gone(5),
        new Node(2, oneIsRefused ? 99L : 2L),
        new Node(6, 2L));
    assertThat(server.sql("TABLE t ORDER BY id"))
        .containsExactly("2|2", "3|2", "4|3", "6|2", "7|6");
  }

  @Test
  void onlyTheDeletionsThatARowNeedsAreRunBeforeIt() throws IOException {
    server.sql(
        """
        CREATE TABLE t (id int PRIMARY KEY, link int UNIQUE CHECK (link > 0));
        INSERT INTO t VALUES (1, 1), (2, 2), (3, 3), (4, 4), (5, 5)\
        """);
    change(
        sink("t", "refused", "set-aside"),
        Node.gone(1),
        Node.gone(2),
        Node.gone(3),
        Node.gone(4),
        new Node(2, 3L),
        new Node(3, 2L),
        new Node(6, 4L),
        new Node(7, 5L),
        new Node(1, -1L));
    assertThat(server.sql("TABLE t ORDER BY id"))
        .containsExactly("1|1", "2|3", "3|2", "5|5", "6|4");
    assertThat(server.sql("SELECT id FROM reprise_refused ORDER BY id"))
        .containsExactly("e1.7", "e1.8");
  }

  private static final String REFERRED_TO =
      """
      CREATE TABLE t (id int PRIMARY KEY, link int UNIQUE);
      CREATE TABLE notes (id int REFERENCES t ON DELETE CASCADE);
      INSERT INTO t VALUES (1, 1), (2, 2), (3, 3); INSERT INTO notes VALUES (1), (2), (3);
      """;

  @Test
  void aUniqueValueChangesHandsInAnyOrderAndCostsNoRowThatRefersToIt() throws IOException {
    server.sql(REFERRED_TO);
    change(
        sink("t"),
        Node.gone(1),
        Node.gone(2),
        Node.gone(3),
        new Node(1, 2L),
        new Node(2, 3L),
        new Node(3, 4L));
    assertThat(server.sql("TABLE t ORDER BY id")).containsExactly("1|2", "2|3", "3|4");
    assertThat(server.sql("TABLE notes")).hasSize(3);
  }

  @Test
  void noRowGetsInByTheDeletionOfOneThatIsOnlyUpdated() throws IOException {
    server.sql(REFERRED_TO);
    change(sink("t", "refused", "set-aside"), Node.gone(1), new Node(4, 1L), new Node(1, 1L));
    assertThat(server.sql("TABLE t ORDER BY id")).containsExactly("1|1", "2|2", "3|3");
    assertThat(server.sql("TABLE notes")).hasSize(3);
    assertThat(server.sql("SELECT id FROM reprise_refused")).containsExactly("e1.1");
  }

  @Test
  void anUpdateThatATriggerRefusesIsNotMadeByADeletion() throws IOException {
    server.sql(
        REFERRED_TO
            + """
            CREATE FUNCTION no() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''frozen''; END';
            CREATE TRIGGER no BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION no()
            """);
    change(sink("t", "refused", "set-aside"), Node.gone(1), new Node(1, 9L));
    assertThat(server.sql("TABLE t ORDER BY id")).containsExactly("1|1", "2|2", "3|3");
  }

  /** A sequence counts the statements, since no rollback undoes that. */
  @Test
  void rowsThatComeAgainUnderNewKeysTakeOneStatement() throws IOException {
    server.sql(
        REFERRED_TO
            + """
            CREATE SEQUENCE tries;
            CREATE FUNCTION tried() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM nextval(''tries''); RETURN NULL; END';
            CREATE TRIGGER tried BEFORE INSERT ON t EXECUTE FUNCTION tried()
            """);
    change(sink("t"), new Node(4, 1L), Node.gone(1), Node.gone(2), new Node(5, 2L));
    assertThat(server.sql("TABLE t ORDER BY id")).containsExactly("3|3", "4|1", "5|2");
    assertThat(server.sql("SELECT last_value FROM tries")).containsExactly("1");
  }

  @Test
  void aRowThatMovesAwayFromOneDeletedParentMayTakeAValueOfAnother() throws IOException {
    server.sql(
        """
        CREATE TABLE t (id int PRIMARY KEY, link int REFERENCES t ON DELETE CASCADE UNIQUE);
        INSERT INTO t VALUES (1, NULL), (2, 1), (3, 2), (4, NULL), (5, 4), (6, 5)
        """);
    change(sink("t"), Node.gone(4), Node.gone(2), new Node(5, 1L));
    assertThat(server.sql("TABLE t ORDER BY id")).containsExactly("1|", "5|1", "6|5");
  }

  @Test
  void aParentIsNotReplacedAtTheCostOfTheRowsThatMoveToTheNewOne() throws IOException {
    server.sql(
        """
        CREATE TABLE t (id int PRIMARY KEY, link int REFERENCES t ON DELETE CASCADE);
        CREATE UNIQUE INDEX one_root ON t ((true)) WHERE link IS NULL;
        INSERT INTO t VALUES (1, NULL), (2, 1), (3, 2)
        """);
    change(sink("t", "refused", "set-aside"), new Node(9, null), new Node(2, 9L), Node.gone(1));
    assertThat(server.sql("TABLE t ORDER BY id")).containsExactly("1|", "2|1", "3|2");
    assertThat(server.sql("TABLE reprise_refused")).hasSize(3);

    change(sink("t"), new Node(1, 1L), new Node(9, null), new Node(2, 9L), Node.gone(1));
    assertThat(server.sql("TABLE t ORDER BY id")).containsExactly("2|9", "3|2", "9|");
  }

  @Test
  void rowsThatOnlyReferToAnotherTableMaySwapAUniqueValue() throws IOException {
    server.sql(
        """
        CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1), (2);
        CREATE TABLE t (id int PRIMARY KEY, link int UNIQUE REFERENCES seats);
        INSERT INTO t VALUES (1, 1), (2, 2)
        """);
    change(sink("t"), Node.gone(1), Node.gone(2), new Node(1, 2L), new Node(2, 1L));
    assertThat(server.sql("TABLE t ORDER BY id")).containsExactly("1|2", "2|1");
  }

  private void publishNames(Sink sink, String... names) throws IOException {
    publish(
        sink,
        Format.json(),
        Person.class,
        Arrays.stream(names).map(it -> new Person(1, it)).toList());
  }

  @ParameterizedTest
  @CsvSource({
    "ltree, a.b, a..b",
    "hstore, a=>b, a=b",
    "tsquery, a, a b",
    "regclass, pg_class, nope"
  })
  void textThatATypeCannotParseIsSetAside(String type, String good, String bad) throws IOException {
    server.sql(
        "CREATE EXTENSION ltree; CREATE EXTENSION hstore; CREATE TABLE t (id int8, name %s)"
            .formatted(type));
    publishNames(sink("t", "refused", "set-aside"), good, bad);
    assertThat(
            server.sql(
                "SELECT count(*) FROM t; SELECT record::json ->> 'name' FROM reprise_refused"))
        .containsExactly("1", bad);
  }

  @Test
  void aRowThatAPolicyRefusesIsSetAsideButNoneForAMissingRightOrABrokenTrigger()
      throws IOException {
    server.sql(
        """
        CREATE USER policed PASSWORD 'p'; GRANT ALL ON SCHEMA public TO policed;
        CREATE TABLE t (id int8, name text); GRANT ALL ON t TO policed;
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (name = 'a');
        CREATE TABLE u (LIKE t, n serial); GRANT ALL ON u TO policed; CREATE TABLE v (LIKE t);
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM gone; END';
        CREATE TRIGGER f BEFORE INSERT ON v FOR EACH ROW EXECUTE FUNCTION f()\
        """);
    String[] options = {"refused", "set-aside", "user", "policed", "password", "p"};
    publishNames(sink("t", options), "a", "b");
    assertThatIOException().isThrownBy(() -> publishNames(sink("u", options), "c"));
    assertThatIOException().isThrownBy(() -> publishNames(sink("v", "refused", "set-aside"), "d"));
    assertThat(
            server.sql("SELECT name FROM t; SELECT record::json ->> 'name' FROM reprise_refused"))
        .containsExactly("a", "b");
  }

  @Test
  void aCharacterThatTheDatabaseLacksIsSetAside() throws IOException {
    server.sql("CREATE DATABASE latin ENCODING LATIN1 TEMPLATE template0");
    server.sql("\\c latin\nCREATE TABLE t (id int8, name text)");
    publishNames(sinkAt(server.port() + "/latin/t", "refused", "set-aside"), "Oslo", "Gdańsk");
    assertThat(server.sql("\\c latin\nSELECT name FROM t; SELECT record FROM reprise_refused"))
        .containsExactly("Oslo", "{\"id\":1,\"name\":\"Gda\\u0144sk\"}");
  }

  @Test
  void aConnectionThatFallsSilentDuringAWriteFails() throws IOException {
    server.sql("CREATE TABLE t (id int8, name text)");
    List<Person> rows = Collections.nCopies(100, new Person(1, "parcel".repeat(100_000)));
    try (var link = new LosingLink(server.port(), "parcel", true)) {
      assertThatIOException()
          .isThrownBy(() ->
              publish(
                  sinkAt(link.port() + "/postgres/t", "socketTimeout", "2"),
                  Format.json(),
                  Person.class,
                  rows));
    }
    assertThat(server.sql("TABLE t")).isEmpty();
  }

  @Test
  void aTriggerMaySpeakForEachRow() throws IOException {
    server.sql(
        """
        CREATE TABLE t (id int8, name text);
        CREATE USER adder PASSWORD 'p'; GRANT ALL ON SCHEMA public TO adder; GRANT INSERT ON t TO adder;
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE INFO '%', NEW; RETURN NEW; END $$;
        CREATE TRIGGER f BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()\
        """);
    publish(
        sink("t", "user", "adder", "password", "p"),
        Format.json(),
        Person.class,
        Collections.nCopies(3000, new Person(1, "x".repeat(10_000))));
    assertThat(server.sql("SELECT count(*) FROM t")).containsExactly("3000");
  }

  @Test
  void aCallThatTimesOutLeavesNoSessionWaiting() throws Exception {
    server.sql("CREATE TABLE t (id int8, name text)");
    publishNames(sink("t"), "a");
    try (var lock = new HeldLock(server, "reprise_marks");
        Sink sink = sink("t", "socketTimeout", "3")) {
      assertThatIOException().isThrownBy(() -> sink.marks().write("family", "writer", "mark"));
      lock.awaitWaiters(0);
    }
  }

  record Branch(long id, @Nullable Long parent, @Nullable String name) {}

  @Test
  void anEpochThatIsSoundInItsOwnOrderIsLoaded() throws IOException {
    server.sql(
        """
        CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t, name text UNIQUE);
        INSERT INTO t VALUES (1, NULL, 'a'), (2, 1, 'b'), (3, NULL, 'c'), (4, 3, 'd')
        """);
    publish(
        sink("t"),
        Format.<Branch>rows().key("id").deletedIf(it -> it.name() == null),
        Branch.class,
        List.of(
            new Branch(2, null, null),
            new Branch(1, null, null),
            new Branch(2, null, "a"),
            new Branch(3, null, null),
            new Branch(3, null, "e")));
    assertThat(server.sql("TABLE t ORDER BY id")).containsExactly("2||a", "3||e", "4|3|d");
  }

  record Login(String name, int desk, boolean gone) {}

  /** The first row of each key clashes, and could be loaded once its successor has been. */
  @Test
  void aRowThatClashedDoesNotOvertakeAnotherSpellingOfItsKey() throws IOException {
    server.sql(
        """
        CREATE EXTENSION citext; CREATE TABLE t (name citext PRIMARY KEY, desk int UNIQUE CHECK (desk > 0), gone bool);
        INSERT INTO t VALUES ('bob', 1, false)
        """);
    publish(
        sink("t", "refused", "set-aside"),
        Format.<Login>rows().key("name").deletedIf(Login::gone),
        Login.class,
        List.of(
            new Login("ANN", 1, false),
            new Login("no\0name", 9, false),
            new Login("eve", 0, false),
            new Login("ann", 2, false),
            new Login("bob", 3, false)));
    assertThat(server.sql("SELECT desk FROM t ORDER BY name")).containsExactly("2", "3");
    assertThat(server.sql("SELECT count(*) FROM reprise_refused")).containsExactly("2");
  }

  @Test
  void aKeyThatIsRespeltKeepsItsRowWheneverTheOldSpellingIsDeleted() throws IOException {
    server.sql(
        """
        CREATE EXTENSION citext; CREATE TABLE t (name citext PRIMARY KEY, desk int, gone bool);
        INSERT INTO t VALUES ('Ann'), ('Bob'), ('Di')
        """);
    var format = Format.<Login>rows().key("name").deletedIf(Login::gone);
    publish(
        sink("t"),
        format,
        Login.class,
        List.of(
            new Login("ann", 1, false),
            new Login("Bob", 2, true),
            new Login("cy", 3, false),
            new Login("Cy", 3, true),
            new Login("di", 4, false),
            new Login("Ann", 1, true),
            new Login("bob", 2, false)));
    publish(sink("t"), format, Login.class, List.of(new Login("Di", 4, true)));
    assertThat(server.sql("SELECT name, desk FROM t ORDER BY 1"))
        .containsExactly("ann|1", "bob|2", "di|4");
  }

  @Test
  void theFirstKeyThatATriggerChangesMayBeADeletions() throws IOException {
    server.sql(
        """
        CREATE TABLE t (name text PRIMARY KEY, desk int NOT NULL, gone bool); INSERT INTO t VALUES ('ann', 1), ('bob', 2);
        CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.name = lower(NEW.name); RETURN NEW; END';
        CREATE TRIGGER tidy BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION tidy()
        """);
    var format = Format.<Login>rows().key("name").deletedIf(Login::gone);
    publish(
        sink("t"),
        format,
        Login.class,
        List.of(new Login("bob", 2, true), new Login("cy", 3, false), new Login("di", 4, true)));
    assertThatIOException()
        .isThrownBy(
            () -> publish(sink("t"), format, Login.class, List.of(new Login("Ann", 1, true))))
        .withMessageContaining("the trigger tidy");
    assertThat(server.sql("SELECT name FROM t ORDER BY 1")).containsExactly("ann", "cy");
  }

  @Test
  void aDeletionWhoseKeyATriggerMakesOfOtherColumnsTakesNoOtherRow() throws IOException {
    server.sql(
        """
        CREATE TABLE t (name text PRIMARY KEY, desk int, gone bool);
        CREATE FUNCTION made() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.name = NEW.desk; RETURN NEW; END';
        CREATE TRIGGER made BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION made()
        """);
    var format = Format.<Login>rows().key("name").deletedIf(Login::gone);
    publish(
        sink("t"),
        format,
        Login.class,
        List.of(new Login("ann", 1, false), new Login("bob", 2, false)));
    publish(sink("t"), format, Login.class, List.of(new Login("bob", 2, true)));
    assertThat(server.sql("SELECT desk FROM t")).containsExactly("1");
  }

  @Test
  void aKeyIsUpdatedOnlyIfItsOldSpellingIsDeleted() throws IOException {
    server.sql(
        """
        CREATE EXTENSION citext; CREATE TABLE t (name citext PRIMARY KEY, desk int, gone bool); CREATE TABLE doubted (name text);
        CREATE FUNCTION doubt() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO doubted VALUES (NEW.name); RETURN NEW; END';
        CREATE TRIGGER doubt BEFORE UPDATE OF name ON t FOR EACH ROW EXECUTE FUNCTION doubt()
        """);
    var format = Format.<Login>rows().key("name").deletedIf(Login::gone);
    publish(
        sink("t"),
        format,
        Login.class,
        List.of(new Login("Ann", 1, false), new Login("Bob", 2, false), new Login("Cy", 3, false)));
    publish(
        sink("t"),
        format,
        Login.class,
        List.of(
            new Login("Ann", 1, true),
            new Login("Ann", 4, false),
            new Login("bob", 5, false),
            new Login("Cy", 3, true),
            new Login("cy", 6, false)));
    assertThat(server.sql("SELECT name, desk FROM t ORDER BY 1"))
        .containsExactly("Ann|4", "Bob|5", "cy|6");
    assertThat(server.sql("TABLE doubted")).containsExactly("cy");
    try (Sink sink = sink("t")) {
      assertThat(sink.hasOtherWriters(publisher)).isFalse();
    }
  }

  @Test
  void aKeyThatIsRespeltKeepsItsRowThoughAnotherIsRefused() throws IOException {
    server.sql(
        """
        CREATE EXTENSION citext; CREATE TABLE t (name citext PRIMARY KEY, desk int CHECK (desk > 0), gone bool);
        INSERT INTO t VALUES ('Ann'), ('Bob'), ('Cy')
        """);
    publish(
        sink("t", "refused", "set-aside"),
        Format.<Login>rows().key("name").deletedIf(Login::gone),
        Login.class,
        List.of(
            new Login("bad", 0, false),
            new Login("Bob", 2, true),
            new Login("cy", 3, false),
            new Login("cy", 3, true),
            new Login("Cy", 3, true),
            new Login("Ann", 9, false),
            new Login("ann", 1, false),
            new Login("Ann", 9, true),
            new Login("bob", 2, false)));
    assertThat(server.sql("SELECT name, desk FROM t ORDER BY 1")).containsExactly("ann|1", "bob|2");
    assertThat(server.sql("SELECT count(*) FROM reprise_refused")).containsExactly("1");
  }

  @Test
  void jsonKeysHashAlikeOnlyIfTheyAreOneRow() throws IOException {
    server.sql("CREATE TABLE t (k jsonb PRIMARY KEY)");
    var schema =
        new RowSchema(
            List.of(new RowSchema.Field("k", RowSchema.Type.of(RowSchema.TypeName.STRING), false)),
            List.of("k"));
    List<TableRow> keys = new ArrayList<>();
    for (String key : List.of("1.0", "1", "-1", "[1]", "10", "0.1")) {
      keys.add(new TableRow(TableRow.Change.DELETE, "", key, List.of(key)));
    }
    try (Sink sink = sink("t")) {
      var hashes = requireNonNull(sink.storedKeys(schema, keys));
      assertThat(hashes.get(0)).isEqualTo(hashes.get(1));
      assertThat(hashes.subList(1, keys.size())).doesNotHaveDuplicates();
    }
  }

  /** It takes seconds, and a plan that pairs each row with each deletion takes many minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void manyKeysAreRespeltAtOnce() throws IOException {
    server.sql(
        """
        CREATE EXTENSION citext; CREATE TABLE t (name citext PRIMARY KEY, desk int, gone bool);
        INSERT INTO t SELECT 'User' || i, 0 FROM generate_series(1, 40000) i; ANALYZE t
        """);
    List<Login> changes = new ArrayList<>();
    for (int i = 1; i <= 40_000; i++) {
      changes.add(new Login("User" + i, 0, true));
      changes.add(new Login("user" + i, 1, false));
    }
    publish(
        sink("t"), Format.<Login>rows().key("name").deletedIf(Login::gone), Login.class, changes);
    assertThat(server.sql("SELECT sum(desk) FROM t WHERE name::text LIKE 'user%'"))
        .containsExactly("40000");
  }

  record Whole(BigInteger price) {}

  record Offer(BigDecimal price, List<@Nullable String> tags) {}

  @Test
  void aTableThatWouldStopAtItsFirstRowOrFractionIsRefused() throws IOException {
    server.sql(
        "CREATE TABLE t (id int8 PRIMARY KEY DEFERRABLE, name text); CREATE TABLE u (price int,"
            + " tags text[])");
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> publish(sink("t"), Format.<Person>rows().key("id"), Person.class, List.of()))
        .withMessageContaining("DEFERRABLE");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> publish(sink("u"), Format.<Offer>rows(), Offer.class, List.of()))
        .withMessageContaining("fraction");
    publish(sink("u"), Format.<Offer>rows().decimal("price", 9, 0), Offer.class, List.of());
    publish(sink("u"), Format.<Whole>rows(), Whole.class, List.of(new Whole(BigInteger.TEN)));
    assertThat(server.sql("SELECT price FROM u")).containsExactly("10");
  }

  @Test
  void valuesDoNotDependOnHowTheServerReadsMoneyAndArrays() throws IOException {
    server.sql("CREATE TABLE t (price money, tags text[])");
    publish(
        sink("t", "options", "-c array_nulls=off"),
        Format.<Offer>rows(),
        Offer.class,
        List.of(new Offer(new BigDecimal("1.25E+7"), Arrays.asList("a", null))));
    assertThat(server.sql("SELECT price::numeric, tags FROM t"))
        .containsExactly("12500000.00|{a,NULL}");
  }

  @Test
  void aKeyedTableMayHaveHundredsOfColumns() throws IOException {
    List<RowSchema.Field> fields =
        IntStream.range(0, 250)
            .mapToObj(
                i -> new RowSchema.Field("c" + i, RowSchema.Type.of(RowSchema.TypeName.INT), i > 0))
            .toList();
    server.sql("CREATE TABLE t (c0 int PRIMARY KEY)");
    for (int width : List.of(1, 99, 100, 250)) {
      var schema = new RowSchema(fields.subList(0, width), List.of("c0"));
      server.sql(
          String.join(
              ";",
              schema.columns().stream()
                  .map(it -> "ALTER TABLE t ADD IF NOT EXISTS %s int".formatted(it.name()))
                  .toList()));
      var row =
          new TableRow(
              TableRow.Change.UPSERT,
              "r",
              "k",
              Collections.<@Nullable Object>nCopies(width, width));
      try (Sink sink = sink("t", "refused", "set-aside")) {
        sink.check(schema);
        var part = new RandomSpellingsTest.Rows(schema, List.of(row));
        sink.publish(new Sink.Output(publisher, ++epoch, Instant.EPOCH, List.of(part)));
        assertThat(server.sql("SELECT max(c%d) FROM t".formatted(width - 1)))
            .containsExactly("" + width);
        assertThat(sink.hasOtherWriters(publisher)).isFalse();
      }
    }
  }

  @Test
  void noRowIsSetAsideForAnErrorThatNeedsNoRow() throws IOException {
    server.sql(
        """
        CREATE TABLE t (id int PRIMARY KEY, link int);
        CREATE FUNCTION no() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''closed''; END';
        CREATE TRIGGER no BEFORE INSERT ON t EXECUTE FUNCTION no()
        """);
    assertThatIOException()
        .isThrownBy(() -> change(sink("t", "refused", "set-aside"), new Node(1, 1L)))
        .withMessageContaining("closed");
    assertThat(server.sql("TABLE reprise_refused")).isEmpty();
  }

  @Test
  void aDeletionThatAPolicyFiltersIsRefused() throws IOException {
    server.sql(
        """
        CREATE USER keeper PASSWORD 'p'; GRANT ALL ON SCHEMA public TO keeper;
        CREATE TABLE t (id int PRIMARY KEY, link int); GRANT ALL ON t TO keeper;
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY most ON t USING (true);
        CREATE POLICY few ON t AS RESTRICTIVE FOR DELETE USING (id > 1);
        INSERT INTO t VALUES (1), (2), (3)
        """);
    change(sink("t", "user", "keeper", "password", "p"), Node.gone(2), Node.gone(9));
    assertThatIOException()
        .isThrownBy(
            () -> change(sink("t", "user", "keeper", "password", "p"), Node.gone(1), Node.gone(3)))
        .withMessageContaining("policy");
    change(
        sink("t", "user", "keeper", "password", "p", "refused", "set-aside"),
        Node.gone(1),
        Node.gone(3));
    assertThat(server.sql("SELECT id FROM t")).containsExactly("1");
    assertThat(server.sql("SELECT change FROM reprise_refused")).containsExactly("DELETE");
  }

  @Test
  void aKeyedTableIsRefusedOnceAnotherInheritsFromIt() throws IOException {
    server.sql("CREATE TABLE t (id int PRIMARY KEY, link int)");
    change(sink("t"), new Node(1, 1L));
    server.sql("CREATE TABLE u () INHERITS (t); INSERT INTO u VALUES (2, 1)");
    assertThatThrownBy(() -> change(sink("t"), new Node(2, 2L))).hasMessageContaining("inherits");
  }
}
