package dev.reprise.plugins.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.TypeName;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.fixtures.PostgresServer;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Triggers that make a key of more than the key that they are given. */
@EnabledIf(PostgresServer.INSTALLED)
@Tag("slow")
class TriggeredKeysTest {
  private static final RowSchema SCHEMA =
      new RowSchema(
          List.of(field("k", TypeName.STRING), field("d", TypeName.INT), field("v", TypeName.INT)),
          List.of("k", "d"));

  private static PostgresServer server;
  private long epoch;

  private static RowSchema.Field field(String name, TypeName type) {
    return new RowSchema.Field(name, RowSchema.Type.of(type), false);
  }

  @BeforeAll
  static void start() throws IOException {
    server = PostgresServer.start();
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  /** The table is {@code t}, and {@code u} is its partition. */
  private static void create(String on, String trigger) throws IOException {
    server.sql(
        """
        DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE SEQUENCE numbers;
        CREATE TABLE t (k text, d int, v int, PRIMARY KEY (k, d)) PARTITION BY LIST (d);
        CREATE TABLE u PARTITION OF t DEFAULT;
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s; RETURN NEW; END$$;
        CREATE TRIGGER f BEFORE INSERT ON %s FOR EACH ROW EXECUTE FUNCTION f()
        """
            .formatted(trigger, on));
  }

  private static TableRow row(String k, int d, @Nullable Integer v) {
    return new TableRow(
        v == null ? TableRow.Change.DELETE : TableRow.Change.UPSERT,
        k + d + v,
        k + d,
        Arrays.<@Nullable Object>asList(k, d, v));
  }

  private static Sink sink() {
    return new PostgresConnector()
        .sink(
            new Address(
                "127.0.0.1:" + server.port() + "/postgres/t",
                Map.of("user", "postgres"),
                "p",
                "out"));
  }

  /** Returns what the table then holds. */
  private List<String> publish(TableRow... rows) throws IOException {
    try (Sink sink = sink()) {
      var part = new RandomSpellingsTest.Rows(SCHEMA, List.of(rows));
      sink.publish(new Sink.Output("p-1", ++epoch, Instant.EPOCH, List.of(part)));
    }
    return server.sql("TABLE t ORDER BY k, d");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NEW.d = NEW.v / 100",
        "NEW.d = coalesce(NEW.v / 100, 0)",
        "IF NEW.v IS NULL THEN RAISE 'no value'; END IF; NEW.d = NEW.v / 100"
      })
  void aTriggerThatWorksOutTheKeyThatItWasGivenChangesNothing(String trigger) throws IOException {
    create("t", trigger);
    var random = new Random(trigger.hashCode());
    Map<String, String> model = new TreeMap<>(Map.of("z0", "z|0|0", "z1", "z|1|100"));
    publish(row("z", 0, 0), row("z", 1, 100));
    while (epoch < 20) {
      List<TableRow> rows = new ArrayList<>();
      for (int left = 1 + random.nextInt(6); left > 0; left--) {
        String k = random.nextBoolean() ? "a" : "b";
        int d = random.nextInt(3);
        Integer v = random.nextBoolean() ? null : 100 * d + random.nextInt(100);
        model.compute(k + d, (_, _) -> v == null ? null : k + "|" + d + "|" + v);
        rows.add(row(k, d, v));
      }
      assertThat(publish(rows.toArray(TableRow[]::new)))
          .as("after %s", rows)
          .containsExactlyElementsOf(model.values());
    }
  }

  @Test
  void aDeletionNamesTheRowThatItsKeyWroteInItsEpoch() throws IOException {
    create("t", "NEW.k = lower(NEW.k); NEW.d = coalesce(NEW.v / 100, 0)");
    assertThat(publish(row("A", 0, 1), row("A", 2, 200), row("A", 2, null)))
        .containsExactly("a|0|1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          u | NEW.k = lower(NEW.k)
          t | IF TG_TABLE_SCHEMA = 'public' THEN NEW.k = lower(NEW.k); END IF
          t | NEW.k = lower(NEW.k); NEW.d = nextval('numbers')
          """)
  void aKeyThatNoTrialForeseesIsWrittenButNeverMissed(String on, String trigger)
      throws IOException {
    create(on, trigger);
    assertThat(publish(row("Ann", 0, 1), row("Bob", 0, null), row("Bob", 0, 2))).hasSize(2);
    assertThatIOException()
        .isThrownBy(() -> publish(row("Ann", 0, null)))
        .withMessageContaining("nothing shows which row");
    try (Sink sink = sink()) {
      var held = new TableRow(TableRow.Change.INSERT, "", "ann0", List.of("ann", 0, 1));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> sink.storedKeys(SCHEMA, List.of(held)))
          .withMessageContaining("nothing shows which keys");
    }
    assertThat(publish(row("Cy", 0, 3))).hasSize(3);
  }

  @Test
  void aDeletionGoesOnOnceAPartitionsTriggerHasMovedToTheTable() throws IOException {
    create("u", "NEW.k = lower(NEW.k)");
    publish(row("Ann", 0, 1), row("bob", 0, 2));
    assertThat(publish(row("bob", 0, null))).containsExactly("ann|0|1");
    server.sql(
        "DROP TRIGGER f ON u; CREATE TRIGGER f BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION"
            + " f()");
    assertThat(publish(row("Ann", 0, null), row("Cy", 0, null))).isEmpty();
  }

  @Test
  void aRespeltDeletionWhoseKeyDependsOnOtherColumnsStopsTheOutput() throws IOException {
    create("t", "NEW.k = lower(NEW.k); NEW.d = NEW.v / 100");
    publish(row("a", 1, 100), row("B", 2, 200));
    assertThatIOException()
        .isThrownBy(() -> publish(row("B", 2, null)))
        .withMessageContaining("nothing shows which row");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NEW.d = coalesce(NEW.v / 100, 0)",
        "NEW.d = coalesce((to_jsonb(NEW) ->> 'v')::int / 100, 0)",
        "NEW.v = coalesce(NEW.v, 0); NEW.d = NEW.v / 100",
        "IF NEW.v >= 100 THEN RETURN NEW; END IF; NEW.d = 0"
      })
  void rowsThatAllAgreeWithNullsDoNotShowWhichRowADeletionNames(String trigger) throws IOException {
    create("t", trigger);
    publish(row("a", 0, 1), row("b", 0, 2));
    assertThatIOException()
        .isThrownBy(() -> publish(row("a", 2, null)))
        .withMessageContaining("nothing shows which row");
    try (Sink sink = sink()) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> sink.storedKeys(SCHEMA, List.of(row("a", 2, null))))
          .withMessageContaining("nothing shows which row");
    }
    assertThat(server.sql("TABLE t ORDER BY k")).containsExactly("a|0|1", "b|0|2");
    server.sql(
        """
        CREATE OR REPLACE FUNCTION f() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN NEW.d = coalesce(NEW.v / 100, NEW.d); RETURN NEW; END'
        """);
    assertThat(publish(row("a", 2, null))).containsExactly("a|0|1", "b|0|2");
  }

  @Test
  void aRowThatDisagreesWithNullsCountsWhereverItLies() throws IOException {
    create("t", "NEW.d = coalesce(NEW.v / 100, 0)");
    server.sql(
        "INSERT INTO t SELECT n, 0, 1 FROM generate_series(1, 12000) n;"
            + " INSERT INTO t VALUES ('z', 1, 100)");
    assertThat(publish(row("7", 2, null))).hasSize(12_001);
  }

  @Test
  void aDeletionWhoseKeyWroteAnotherRowStopsTheOutput() throws IOException {
    create("t", "NEW.d = coalesce(NEW.v / 100, 0)");
    publish(row("a", 0, 100), row("b", 0, 100), row("b", 5, 1));
    for (String k : List.of("a", "b")) {
      assertThatIOException()
          .isThrownBy(() -> publish(row(k, 0, null)))
          .withMessageContaining("nothing shows which row");
    }
    server.sql("DELETE FROM t WHERE k = 'a'");
    assertThat(publish(row("a", 0, null))).containsExactly("b|0|1", "b|1|100");
  }

  @Test
  void aKeyThatIsLookedUpDoesNotDeleteTheRowThatItWouldNameNow() throws IOException {
    create("t", "NEW.d = (SELECT d FROM today)");
    server.sql("CREATE TABLE today AS SELECT 1 AS d");
    publish(row("a", 0, 1));
    server.sql("UPDATE today SET d = 2; INSERT INTO t VALUES ('a', 2, 2)");
    assertThatIOException()
        .isThrownBy(() -> publish(row("a", 0, null)))
        .withMessageContaining("nothing shows which row");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NEW.k := lower(btrim(NEW.k, ' ;')); NEW.updated_at := now()",
        "NEW.v = abs(NEW.v); /* NEW.v */ NEW.\"k\" = lower(trim(BOTH FROM new.k))::text",
        "IF NEW.v IS NULL THEN NEW.v = 0; END IF; IF TG_OP = 'INSERT' THEN NEW.k = lower(NEW.k);"
            + " END IF"
      })
  void anySpellingDeletesARowWhoseKeyIsMadeOfTheKeyAlone(String trigger) throws IOException {
    create("t", trigger);
    server.sql(
        """
        ALTER TABLE t ADD updated_at timestamptz, ADD note text, ADD words tsvector;
        CREATE FUNCTION g() RETURNS trigger LANGUAGE plpgsql
          AS 'DECLARE n int = NEW.v; BEGIN SELECT n + 1 INTO NEW.note; RETURN NEW; END';
        CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION g();
        CREATE TRIGGER h BEFORE INSERT ON t FOR EACH ROW
          EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.simple', k);
        INSERT INTO t VALUES ('ann', 0, 1)
        """);
    assertThat(publish(row("Bob", 0, 2))).hasSize(2);
    assertThat(publish(row("Ann", 0, null), row("BOB", 0, null), row("Cy", 0, null))).isEmpty();
  }

  @Test
  void aKeyDeletesItsOwnRowUnderATriggerWhoseCodeProvesNothing() throws IOException {
    create("t", "SELECT lower(NEW.k) INTO NEW.k FROM pg_am LIMIT 1");
    publish(row("Ann", 0, 1), row("Bob", 0, 2), row("Cy", 0, 3));
    assertThat(
            publish(
                row("Ann", 0, null), row("Ann", 0, null), row("bob", 0, null), row("Di", 0, null)))
        .containsExactly("cy|0|3");
  }
}
