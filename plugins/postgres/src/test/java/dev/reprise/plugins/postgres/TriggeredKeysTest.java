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
}
