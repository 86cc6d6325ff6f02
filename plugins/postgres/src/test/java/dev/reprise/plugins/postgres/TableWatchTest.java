package dev.reprise.plugins.postgres;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.fixtures.PostgresServer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIf(PostgresServer.INSTALLED)
@Tag("slow")
class TableWatchTest extends FollowedTable {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE # RENAME TO #_old; CREATE TABLE # (LIKE #_old INCLUDING ALL) | replaced
          ALTER TABLE # ALTER v TYPE int USING v * 100 | rewritten
          ALTER TABLE # ADD w int DEFAULT 7; UPDATE # SET v = 2 | added with a default
          BEGIN; ALTER TABLE # RENAME v TO w; UPDATE # SET w = 5; ALTER TABLE # RENAME w TO v; END | column v
          """)
  void anAlterationThatChangesRowsStopsTheInput(String statements, String words) throws Exception {
    followOneRow();
    sql(statements);
    assertThatIOException().isThrownBy(() -> readUpTo(2)).withMessageContaining(words);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VACUUM FULL #",
        "ALTER TABLE # ADD note text",
        "ALTER TABLE # ADD w int; ALTER TABLE # ALTER w SET DEFAULT 7"
      })
  void oneThatLeavesThemDoesNot(String statement) throws Exception {
    followOneRow();
    sql(statement + "; UPDATE # SET v = 2");
    open(reader.cursor());
    readUpTo(2);
    assertThat(changes.getLast().at("/after/v").asInt()).isEqualTo(2);
  }

  private void followOneRowAfter(String statements) throws Exception {
    sql(
        """
        CREATE TABLE # (id int PRIMARY KEY, v int); ALTER TABLE # REPLICA IDENTITY FULL;
        INSERT INTO # VALUES (1, 1); CREATE TYPE #_e AS ENUM ('a'); CREATE TYPE #_c AS (e #_e[]);
        CREATE DOMAIN #_d AS #_c;
        """
            + statements.replace("@", "reprise_p_#"));
    open(Cursor.START);
    catchUp();
  }

  private void whileStopped(String statements) throws Exception {
    close();
    sql(statements.replace("@", "reprise_p_#") + "; INSERT INTO # (id, v) VALUES (9, 9)");
    open(reader.cursor());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT | ALTER TABLE # DROP v, ADD v int | column was dropped
          SELECT | ALTER TABLE # ADD w int; UPDATE # SET w = 1; ALTER TABLE # DROP w, ADD w int | column was dropped
          SELECT | ALTER TABLE # ADD w text DEFAULT 7; VACUUM FULL # | rewritten
          SELECT | ALTER TABLE # RENAME v TO w; ALTER TABLE # ADD v int | column v
          SELECT | ALTER TABLE # DROP CONSTRAINT #_pkey, ADD PRIMARY KEY (id, v) | primary key
          SELECT | ALTER TABLE # DROP CONSTRAINT #_pkey, ADD PRIMARY KEY (id) DEFERRABLE | DEFERRABLE
          SELECT | CREATE TABLE #_child () INHERITS (#) | inherit
          SELECT | ALTER PUBLICATION @ DROP TABLE #; DELETE FROM #; ALTER PUBLICATION @ ADD TABLE # | out of the publication
          SELECT | ALTER PUBLICATION @ SET (publish = 'insert'); ALTER PUBLICATION @ SET (publish = 'insert,update,delete,truncate') | other options
          ALTER TABLE # ADD g int GENERATED ALWAYS AS (7) STORED | ALTER TABLE # ALTER g DROP EXPRESSION | no longer generated
          ALTER TABLE # ADD e #_e | ALTER TYPE #_e RENAME VALUE 'a' TO 'b' | enum
          ALTER TABLE # ADD d #_d | ALTER TYPE #_e RENAME VALUE 'a' TO 'b'; ALTER TYPE #_e RENAME VALUE 'b' TO 'a' | enum
          ALTER TABLE # ADD c #_c | ALTER TYPE #_c ADD ATTRIBUTE more int | composite
          ALTER TABLE # ADD w int DEFAULT 7 | ALTER TABLE # ALTER w TYPE int USING w * 100 | rewritten
          ALTER TABLE # ADD w text DEFAULT 'a' | ALTER TABLE # ALTER w TYPE text USING upper(w); VACUUM FULL # | rewritten
          CREATE PUBLICATION @ FOR ALL TABLES | ALTER TABLE # SET UNLOGGED | is UNLOGGED
          CREATE PUBLICATION @ FOR ALL TABLES | ALTER TABLE # SET UNLOGGED; UPDATE # SET v = 2; ALTER TABLE # SET LOGGED; VACUUM FULL # | SET UNLOGGED
          """)
  void oneThatNoChangeShowsStopsItToo(String before, String statements, String words)
      throws Exception {
    followOneRowAfter(before);
    whileStopped(statements);
    assertThatIOException().isThrownBy(this::catchUp).withMessageContaining(words);
    assertThat(changes).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ALTER TABLE # ADD w int DEFAULT 7 | VACUUM FULL #
          ALTER TABLE # ADD w text DEFAULT 'a' | UPDATE # SET v = 2; CLUSTER # USING #_pkey
          CREATE PUBLICATION @ FOR ALL TABLES | VACUUM FULL #
          ALTER TABLE # ADD w text; CREATE PUBLICATION @ FOR ALL TABLES | UPDATE # SET v = 2; VACUUM FULL #
          ALTER TABLE # ADD e #_e | ALTER TYPE #_e ADD VALUE 'b' BEFORE 'a'
          ALTER TABLE # ADD g int GENERATED ALWAYS AS (7) STORED | ALTER TABLE # DROP g, ADD g int
          SELECT | ALTER TABLE # ADD d #_d
          SELECT | CREATE TABLE #_other (); ALTER PUBLICATION @ SET TABLE #_other, #
          SELECT | REINDEX TABLE CONCURRENTLY #; ALTER TABLE # ALTER v SET NOT NULL; GRANT SELECT ON # TO PUBLIC
          """)
  void oneThatIsKnownToBeHarmlessDoesNot(String before, String statements) throws Exception {
    followOneRowAfter(before);
    whileStopped(statements);
    catchUp();
    assertThat(changes.getLast().at("/after/v").asInt()).isEqualTo(9);
  }

  @Test
  void aTableThatHasBeenOutOfAPublishedSchemaStopsIt() throws Exception {
    assumeThat(sql("SELECT current_setting('server_version_num')::int >= 150000")).contains("t");
    followOneRowAfter("CREATE SCHEMA #_s; CREATE PUBLICATION @ FOR TABLES IN SCHEMA public");
    whileStopped(
        "ALTER TABLE # SET SCHEMA #_s; DELETE FROM #_s.#; ALTER TABLE #_s.# SET SCHEMA public");
    assertThatIOException()
        .isThrownBy(this::catchUp)
        .withMessageContaining("out of the publication");
  }

  @Test
  void noChangeThatFollowsAnAlterationIsGivenUnlessThatIsIgnored() throws Exception {
    followOneRowAfter("ALTER TABLE # ADD e #_e DEFAULT 'a'");
    sql("ALTER TYPE #_e RENAME VALUE 'a' TO 'b'; DELETE FROM #");
    assertThatIOException().isThrownBy(() -> readUpTo(2)).withMessageContaining("altered=ignore");
    options.put("altered", "ignore");
    open(reader.cursor());
    readUpTo(2);
    assertThat(changes.getLast().at("/before/e").asText()).isEqualTo("b");
  }

  /** The first epoch may commit before the reader has looked at the table. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anExcuseCoversWhatWasAlteredWhenItsVersionBeganAndNoMore(boolean restarts) throws Exception {
    followOneRow();
    close();
    sql(
        "UPDATE # SET v = 2; ALTER TABLE # ALTER v TYPE int8; CREATE TABLE #_child () INHERITS"
            + " (#)");
    options.put("altered", "ignore");
    open(reader.cursor());
    carriesOn = true;
    open(reader.cursor());
    sql("UPDATE ONLY # SET v = 3");
    catchUp();
    assertThat(changes).hasSize(3);

    sql("ALTER TABLE # ALTER v TYPE numeric USING v * 100; UPDATE ONLY # SET v = 4");
    if (restarts) {
      open(reader.cursor());
    }
    assertThatIOException().isThrownBy(this::catchUp).withMessageContaining("another type");
    assertThat(changes).hasSize(3);

    carriesOn = false;
    open(reader.cursor());
    catchUp();
    options.remove("altered");
    open(reader.cursor());
    sql("UPDATE ONLY # SET v = 5");
    catchUp();
    assertThat(changes).hasSize(5);
  }

  /** A dropped column hides the place of the one that has the name now. */
  @ParameterizedTest
  @CsvSource({"true, 5", "true, 6", "false, 5", "false, 6"})
  void theSecondReplacementInABacklogIsComparedToo(boolean firstTookTheName, int value)
      throws Exception {
    followOneRow();
    close();
    sql(
        "ALTER TABLE # ADD w int; UPDATE # SET v = 5, w = 5; ALTER TABLE # DROP "
            + (firstTookTheName ? "v; ALTER TABLE # RENAME w TO v" : "w")
            + "; ALTER TABLE # ADD x int; UPDATE # SET x = %d".formatted(value)
            + "; ALTER TABLE # DROP v; ALTER TABLE # RENAME x TO v");
    options.put("altered", "ignore");
    expected = List.of("id", "v");
    open(reader.cursor());
    if (value == 5) {
      catchUp();
      assertThat(changes.getLast().at("/after/v").asInt()).isEqualTo(5);
    } else {
      assertThatIOException().isThrownBy(this::catchUp).withMessageContaining("'x' took the name");
    }
  }

  @Test
  void noLaterVersionInheritsAnExcuse() {
    var rules = new SlotRules();
    assertThat(rules.inherited("postgres-cdc://h/d/t?altered=ignore", false))
        .isEqualTo("postgres-cdc://h/d/t");
    assertThat(rules.inherited("postgres-cdc://h/d/t?altered=ignore&user=u&altered=ignore", true))
        .isEqualTo("postgres-cdc://h/d/t?user=u");
  }

  @Test
  void aCursorThatHasNoTraitsIsReadOnAndGetsThem() throws Exception {
    followOneRow();
    Cursor now = reader.cursor();
    open(new Cursor(now.offset(), now.note().replaceFirst("~[^/]*", "")));
    sql("UPDATE # SET v = 2");
    readUpTo(2);
    whileStopped("ALTER TABLE # DROP v, ADD v int");
    assertThatIOException().isThrownBy(this::catchUp).withMessageContaining("column was dropped");
  }

  @ParameterizedTest
  @CsvSource({
    "DEFERRABLE, SELECT, DEFERRABLE",
    "'', CREATE TABLE #_child () INHERITS (#), inherit"
  })
  void aTableWhoseRowsMayShareAKeyIsRefused(String key, String more, String words)
      throws Exception {
    sql(
        "CREATE TABLE # (id int PRIMARY KEY %s); ALTER TABLE # REPLICA IDENTITY FULL; %s"
            .formatted(key, more));
    assertThatIllegalArgumentException().isThrownBy(newSource()::plan).withMessageContaining(words);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE # RENAME v TO w | 5
          ALTER TABLE # ADD w int | 0
          ALTER TABLE # DROP v, ADD w int |
          """)
  void aBacklogFromBeforeAColumnHadItsNameGivesItsValuesOrStops(String migration, Integer value)
      throws Exception {
    followOneRow();
    close();
    sql("INSERT INTO # VALUES (2, 5); " + migration);
    options.put("altered", "ignore");
    expected = List.of("id", "w");
    open(reader.cursor());
    if (value == null) {
      assertThatIOException().isThrownBy(() -> readUpTo(2)).withMessageContaining("'w'");
    } else {
      readUpTo(2);
      assertThat(changes.getLast().at("/after/w").asInt()).isEqualTo(value);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          | RENAME a TO c; RENAME b TO a | c a | 20 25
          | RENAME a TO c; RENAME b TO a; ADD d int | a c d |
          | RENAME a TO c; RENAME b TO a; RENAME c TO b | a b | 25 20
          | DROP a; RENAME b TO c | c | 25
          | DROP a; ADD c int | b c |
          | DROP a; RENAME wide TO a | a b | 20 25
          | DROP a; RENAME twin TO a | a b | 20 25
          | RENAME a TO c; RENAME b TO a | a |
          | DROP a; RENAME b TO a | a |
          | DROP a; RENAME b TO a; ADD d int | a |
          | DROP a; RENAME twin TO a; ADD d int | a b | 20 25
          | DROP a; RENAME b TO a; DROP twin | a |
          | DROP a; RENAME other TO a | a |
          | RENAME a TO c; RENAME other TO a | a |
          | DROP a; RENAME exact TO a | a b | 20 25
          | DROP a; RENAME near TO a | a |
          | RENAME a TO c; RENAME b TO a; ADD d int | a |
          | RENAME a TO c; RENAME b TO a; RENAME c TO b; ADD d int | a b |
          | RENAME a TO c; RENAME twin TO a; ADD d int | a b | 20 25
          | RENAME a TO c; ADD a int | a b | 20 25
          | DROP a; ADD d int | b | 25
          g int GENERATED ALWAYS AS (id) STORED, | ALTER g DROP EXPRESSION | a b | 20 25
          g int GENERATED ALWAYS AS (id) STORED, | ALTER g DROP EXPRESSION | a b g |
          x int, g int GENERATED ALWAYS AS (id) STORED, | DROP x; ALTER g DROP EXPRESSION | g |
          """)
  void aBacklogNeverGivesAValueToAColumnThatTookItsNameOrPlace(
      String first, String migration, String read, String values) throws Exception {
    sql(
        """
        CREATE TABLE # (id int PRIMARY KEY, %s a int, b int, wide bigint, twin int,
          other bigint, exact numeric(6, 2), near numeric(6, 2));
        ALTER TABLE # REPLICA IDENTITY FULL; INSERT INTO # (id) VALUES (1)
        """
            .formatted(first == null ? "" : first));
    open(Cursor.START);
    catchUp();
    close();
    sql(
        "INSERT INTO # (id, a, b, twin, other, exact, near) VALUES (2, 20, 25, 20, 25, 20, 20.25)"
            + ("; " + migration).replace(";", "; ALTER TABLE #"));
    options.put("altered", "ignore");
    expected = List.of(read.split(" "));
    open(reader.cursor());
    if (values == null) {
      assertThatIOException().isThrownBy(() -> readUpTo(2)).withMessageContaining("nothing shows");
    } else {
      readUpTo(2);
      assertThat(expected.stream().map(it -> "" + changes.getLast().at("/after/" + it).asInt()))
          .containsExactly(values.split(" "));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAChangeFromWhenTheLastColumnWasGeneratedStops(boolean earlier) throws Exception {
    sql(
        """
        CREATE TABLE # (id int PRIMARY KEY, g int GENERATED ALWAYS AS (id) STORED);
        ALTER TABLE # REPLICA IDENTITY FULL; INSERT INTO # VALUES (1)
        """);
    open(Cursor.START);
    catchUp();
    close();
    String migration = "ALTER TABLE # ALTER g DROP EXPRESSION;";
    sql(
        earlier
            ? "INSERT INTO # VALUES (2);" + migration
            : migration + "INSERT INTO # VALUES (2, 2)");
    options.put("altered", "ignore");
    expected = List.of("id", "g");
    open(reader.cursor());
    if (earlier) {
      assertThatIOException()
          .isThrownBy(() -> readUpTo(2))
          .withMessageContaining("'g' was generated");
      close();
      open(reader.cursor());
      assertThatIOException()
          .isThrownBy(() -> readUpTo(2))
          .withMessageContaining("'g' was generated");
    } else {
      readUpTo(2);
      assertThat(changes.getLast().at("/after/g").asInt()).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"8, 2", "12, 2", "12, 4"})
  void aColumnMayBeReplacedByACopyWithinTheBacklog(String digits) throws Exception {
    sql(
        """
        CREATE TABLE # (id int PRIMARY KEY, v numeric(8, 2));
        ALTER TABLE # REPLICA IDENTITY FULL; INSERT INTO # VALUES (1, 10)
        """);
    open(Cursor.START);
    catchUp();
    close();
    sql("ALTER TABLE # ADD w numeric(" + digits + "); UPDATE # SET w = v");
    sql("INSERT INTO # VALUES (2, 20, 20); ALTER TABLE # DROP v; ALTER TABLE # RENAME w TO v");
    options.put("altered", "ignore");
    expected = List.of("id", "v");
    open(reader.cursor());
    readUpTo(2);
    catchUp();
    assertThat(changes.getLast().at("/after/v").asDouble()).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesThatBoreAParentsNameStopTheInputEvenAfterADetach(boolean viaRoot) throws Exception {
    followOneRowAfter(
        "CREATE TABLE #_all (LIKE #) PARTITION BY LIST (id); CREATE PUBLICATION @ FOR TABLE #, #_all WITH (publish_via_partition_root = %s)"
            .formatted(viaRoot));
    whileStopped(
        "ALTER TABLE #_all ATTACH PARTITION # DEFAULT; UPDATE # SET v = 2; ALTER TABLE #_all DETACH"
            + " PARTITION #");
    if (viaRoot) {
      assertThatIOException().isThrownBy(this::catchUp).withMessageContaining("partition_root");
    } else {
      catchUp();
      assertThat(changes).hasSize(3);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theEndOfTheRowsRenewsAnExcuseOnlyForAVersionThatBeginsThere(boolean beginsThere)
      throws Exception {
    sql("CREATE TABLE # (id int PRIMARY KEY, v int); ALTER TABLE # REPLICA IDENTITY FULL");
    options.put("altered", "ignore");
    open(Cursor.START);
    Source.Reader rows = reader;
    while (read(10) != Source.Status.ENDED) {}
    close();
    sql("ALTER TABLE # ALTER v TYPE int8; INSERT INTO # VALUES (1, 1)");

    source = newSource();
    Source.Coordinator coordinator = requireNonNull(source.coordinator());
    if (!beginsThere) {
      coordinator.committed("");
    }
    coordinator.committed(coordinator.advance("", Map.of("rows", rows.cursor())));
    reader = source.open(partition("changes"), Cursor.START);
    if (beginsThere) {
      readUpTo(1);
    } else {
      assertThatIOException().isThrownBy(() -> readUpTo(1)).withMessageContaining("another type");
    }
  }

  @Test
  void aKeyWithAGeneratedColumnIsRefused() throws Exception {
    sql(
        "CREATE TABLE # (id int, g int GENERATED ALWAYS AS (id / 9) STORED, PRIMARY KEY (g, id));"
            + " ALTER TABLE # REPLICA IDENTITY FULL");
    assertThatIllegalArgumentException()
        .isThrownBy(newSource()::plan)
        .withMessageContaining("generated");
  }
}
