package dev.reprise.plugins.postgres;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.BatchSink;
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

/** A deletion under a trigger removes the row that its key wrote, or is refused. */
@EnabledIf(PostgresServer.INSTALLED)
@Tag("slow")
class TriggeredKeysTest {
  private static final RowSchema SCHEMA =
      new RowSchema(
          List.of(field("k", TypeName.STRING), field("d", TypeName.INT), field("v", TypeName.INT)),
          List.of("k", "d"));

  private static PostgresServer server;
  private long epoch;
  private String user = "postgres";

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
        CREATE FUNCTION tidy(r t) RETURNS t LANGUAGE plpgsql
          AS $$BEGIN r.k = 'x' || r.k; RETURN r; END$$;
        CREATE PROCEDURE note(k text) LANGUAGE plpgsql AS $$BEGIN END$$;
        CREATE PROCEDURE prefix(INOUT k text) LANGUAGE plpgsql AS $$BEGIN k = 'x' || k; END$$;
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

  private Sink sink() {
    return new PostgresConnector()
        .sink(
            new Address(
                "127.0.0.1:" + server.port() + "/postgres/t",
                Map.of("user", "postgres", "options", "-c role=" + user),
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

  private void assertRefused(TableRow deletion) throws IOException {
    List<String> before = server.sql("TABLE t ORDER BY k, d");
    assertThatIOException()
        .isThrownBy(() -> publish(deletion))
        .withMessageContainingAll("the trigger f", "nothing shows which row");
    assertThat(server.sql("TABLE t ORDER BY k, d")).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          u | NEW.k = lower(NEW.k)
          t | IF TG_TABLE_SCHEMA = 'public' THEN NEW.k = lower(NEW.k); END IF
          t | SELECT lower(NEW.k) INTO NEW.k FROM pg_am LIMIT 1
          t | NEW.k = lower(NEW.k); NEW.d = NEW.v / 100
          """)
  void aKeyDeletesTheRowThatItWroteWhateverMadeThat(String on, String trigger) throws IOException {
    create(on, trigger);
    publish(row("Ann", 0, 1), row("Bob", 0, null), row("Bob", 0, 2), row("Cy", 0, 3));
    assertThat(publish(row("Ann", 0, null), row("Ann", 0, null), row("bob", 0, null)))
        .containsExactly("cy|0|3");
    assertRefused(row("CY", 0, null));
    try (Sink sink = sink()) {
      var held = new TableRow(TableRow.Change.INSERT, "", "cy0", List.of("cy", 0, 3));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> sink.storedKeys(SCHEMA, List.of(held)))
          .withMessageContaining("nothing shows which keys");
    }
    assertThat(publish(row("Di", 0, 4), row("Cy", 0, 5))).containsExactly("cy|0|5", "di|0|4");
  }

  @Test
  void aKeyThatDiffersAtEachLoadIsWrittenButNeverMissed() throws IOException {
    create("t", "NEW.k = lower(NEW.k); NEW.d = nextval('numbers')");
    assertThat(publish(row("Ann", 0, 1), row("Bob", 0, null), row("Bob", 0, 2))).hasSize(2);
    assertRefused(row("Ann", 0, null));
    assertThat(publish(row("Cy", 0, 3))).hasSize(3);
  }

  @Test
  void aDeletionOfARowThatNoNoteExplainsIsRefused() throws IOException {
    create("t", "NEW.d = coalesce(NEW.v / 100, 0)");
    server.sql("INSERT INTO t VALUES ('a', 0, 100)");
    publish(row("b", 0, 200));
    assertRefused(row("a", 0, null));
  }

  @Test
  void aDeletionThatATriggerWouldHaveTidiedIsRefusedBeforeAnyKeyHasChanged() throws IOException {
    create("t", "NEW.k = lower(btrim(NEW.k))");
    server.sql("INSERT INTO t VALUES ('Ann', 0, 1), ('Bob', 0, 2)");
    assertThat(publish(row("bob", 0, null), row("cy", 0, null))).containsExactly("ann|0|1");
    assertRefused(row(" Ann", 0, null));
    server.sql("DELETE FROM t");
    assertThat(publish(row(" Ann", 0, null))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NEW.k = 'x' || NEW.k",
        "-- Keeps digits apart.\n new.\"k\" := replace(new.k, '-', '')",
        "IF NEW.v > 0 THEN NEW.k := md5(lower(NEW.k)); END IF",
        "SELECT reverse(NEW.k) INTO NEW.k",
        "SELECT NEW.v, reverse(NEW.k) INTO STRICT NEW.v, NEW.k",
        "NEW.k = coalesce(NEW.k, '') || '@shop'",
        "NEW.k = coalesce(NEW.k, '') || lower('@Shop')",
        "NEW = tidy(NEW)",
        "SELECT * INTO NEW FROM tidy(NEW)",
        "RETURN tidy(NEW)",
        "RETURN CASE WHEN NEW.v > 0 THEN tidy(NEW) END",
        "CALL prefix(NEW.k)",
        "NEW.k = (tidy(NEW)).k",
        "DECLARE r t = NEW; BEGIN r.k = 'x' || r.k; RETURN r; END",
        "DECLARE r ALIAS FOR NEW; BEGIN r.k = 'x' || r.k; END",
        "FOR NEW IN SELECT * FROM tidy(NEW) LOOP END LOOP",
        "DECLARE old_k text = NEW.k; BEGIN NEW.k = 'x' || old_k; END",
        "NEW = jsonb_populate_record(NEW, jsonb_build_object('k', 'x' || NEW.k))"
      })
  void aDeletionThatATriggerMayHaveRenamedIsRefusedBeforeAnyKeyHasChanged(String trigger)
      throws IOException {
    create("t", trigger);
    assertThat(publish(row("a-b", 0, null))).isEmpty();
    server.sql("INSERT INTO t VALUES ('a-b', 0, 1)");
    assertRefused(row("a-b", 0, null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NEW.k := coalesce(NEW.k, 'none')",
        "NEW.k := coalesce(NEW.k, 'none')::text",
        "NEW.k := coalesce(NEW.k, lower('No)ne'))",
        "IF NEW.k = '' THEN RAISE 'empty'; END IF; IF false THEN INSERT INTO audit SELECT NEW.k;"
            + " END IF",
        "SELECT NEW.v INTO NEW.v FROM pg_am WHERE NEW.k = NEW.k LIMIT 1",
        "IF NEW.k IS NULL THEN NEW.k = 'none'; END IF",
        "CALL note(NEW.k)",
        "RETURN CASE WHEN NEW.v > 0 THEN NEW END",
        "NEW.v = length(to_jsonb(NEW)::text) * 0 + NEW.v; RETURN coalesce(NEW, OLD)",
        "RETURN CASE WHEN TG_OP = 'DELETE' THEN OLD ELSE NEW END",
        "IF NEW.k = 'none' THEN RAISE 'bad key %', NEW.k; END IF",
        "NEW.v = length(NEW.k) / length(NEW.k) /* NEW.k = 'x' || NEW.k; */"
      })
  void aTriggerThatOnlyReadsOrFillsAKeyLetsADeletionFindNoRow(String trigger) throws IOException {
    create("t", trigger);
    server.sql("INSERT INTO t VALUES ('a', 0, 1)");
    assertThat(publish(row("b", 0, null))).containsExactly("a|0|1");
  }

  @Test
  void soDoesOneThatIndexesTheKeyForTextSearch() throws IOException {
    create("t", "NULL");
    server.sql(
        """
        ALTER TABLE t ADD words tsvector; INSERT INTO t VALUES ('a', 0, 1);
        CREATE TRIGGER search BEFORE INSERT ON t FOR EACH ROW
          EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.english', k)
        """);
    assertThat(publish(row("b", 0, null))).hasSize(1);
  }

  /** Each change is an epoch, which writes a key or with a minus deletes it. */
  private List<String> publishKeysAlone(String changes) throws IOException {
    var schema = new RowSchema(SCHEMA.columns().subList(0, 2), SCHEMA.key());
    for (String change : changes.split(" ", -1)) {
      String k = change.replace("-", "");
      var kind = k.equals(change) ? TableRow.Change.UPSERT : TableRow.Change.DELETE;
      var part =
          new RandomSpellingsTest.Rows(
              schema, List.of(new TableRow(kind, change, k, List.of(k, 0))));
      try (Sink sink = sink()) {
        sink.publish(new Sink.Output("p-1", ++epoch, Instant.EPOCH, List.of(part)));
      }
    }
    return server.sql("SELECT k FROM t");
  }

  @ParameterizedTest
  @CsvSource({"Ann, ANN", "ann, Ann", "Ann, ann"})
  void aRowOfKeysAloneBelongsToItsLastSpelling(String first, String second) throws IOException {
    create("t", "NEW.k = lower(NEW.k)");
    assertThat(publishKeysAlone(first + " " + second + " -" + first)).containsExactly("ann");
    assertThat(publishKeysAlone("-" + second)).isEmpty();
  }

  @Test
  void aSecondSpellingOfARowOfKeysAloneWaitsForTheRightToUpdate() throws IOException {
    create("t", "NEW.k = lower(NEW.k)");
    user = "adder";
    server.sql(
        "CREATE USER adder; GRANT ALL ON SCHEMA public TO adder;"
            + " GRANT SELECT, INSERT, DELETE ON t TO adder");
    assertThat(publishKeysAlone("Ann Ann")).containsExactly("ann");
    assertThatIOException()
        .isThrownBy(() -> publishKeysAlone("ANN"))
        .withMessageContainingAll("the trigger f", "Grant UPDATE");
    server.sql("GRANT UPDATE ON t TO adder");
    assertThat(publishKeysAlone("ANN -Ann")).containsExactly("ann");
  }

  @Test
  void aTriggerThatLeavesKeysAloneRunsOnceForEachRowAndOnlyOnTheTable() throws IOException {
    create("t", "PERFORM nextval('numbers')");
    try (Sink sink = sink()) {
      var _ = sink.storedKeys(SCHEMA, List.of(row("a", 0, 1), row("A", 0, 2)));
    }
    publish(row("a", 0, 1), row("b", 0, 2));
    assertThat(publish(row("A", 0, null), row("b", 0, null))).containsExactly("a|0|1");
    assertThat(server.sql("SELECT last_value FROM numbers")).containsExactly("2");
  }

  @Test
  void epochsAreOrderedAgainIfOnlyTheirLoadShowsThatKeysShareARow() throws IOException {
    create("t", "NEW.k = lower(NEW.k)");
    List<TableRow> rows = List.of(row("Ann", 0, 1), row("ANN", 0, 2), row("Bob", 0, 3));
    var output =
        new Sink.Output(
            "p-1", 1, Instant.EPOCH, List.of(new RandomSpellingsTest.Rows(SCHEMA, rows)));
    try (Sink sink = sink()) {
      assertThat(sink.storedKeys(SCHEMA, rows)).isNull();
      assertThatThrownBy(() -> sink.publish(output)).isInstanceOf(BatchSink.KeysMerged.class);
      assertThat(server.sql("TABLE t")).isEmpty();
      var names = requireNonNull(sink.storedKeys(SCHEMA, rows));
      assertThat(names.get(0)).isEqualTo(names.get(1)).isNotEqualTo(names.get(2));
      sink.publish(output);
    }
    assertThat(server.sql("TABLE t ORDER BY k")).containsExactly("ann|0|2", "bob|0|3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NEW.d = coalesce(NEW.v / 100, 0)",
        "NEW.d = coalesce((to_jsonb(NEW) ->> 'v')::int / 100, 0)",
        "NEW.v = coalesce(NEW.v, 0); NEW.d = NEW.v / 100",
        "IF NEW.v >= 100 THEN RETURN NEW; END IF; NEW.d = 0"
      })
  void aKeyThatWroteNoRowTakesNoOtherKeysRow(String trigger) throws IOException {
    create("t", trigger);
    publish(row("a", 0, 1), row("b", 0, 2));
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
  void aDeletionWhoseKeyWroteTwoRowsIsRefused() throws IOException {
    create("t", "NEW.d = coalesce(NEW.v / 100, 0)");
    publish(row("a", 0, 100), row("b", 0, 100), row("b", 5, 1));
    publish(row("a", 0, 200));
    assertRefused(row("a", 0, null));
    assertThat(publish(row("b", 0, null))).containsExactly("a|1|100", "a|2|200", "b|0|1");
  }

  @Test
  void aKeyThatIsLookedUpDoesNotDeleteTheRowThatItWouldNameNow() throws IOException {
    create("t", "NEW.d = (SELECT d FROM today)");
    server.sql("CREATE TABLE today AS SELECT 1 AS d");
    publish(row("a", 0, 1));
    server.sql("UPDATE today SET d = 2; INSERT INTO t VALUES ('a', 2, 2)");
    assertThat(publish(row("a", 0, null))).containsExactly("a|2|2");
  }
}
