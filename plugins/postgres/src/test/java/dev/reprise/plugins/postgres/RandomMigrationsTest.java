package dev.reprise.plugins.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.fixtures.PostgresServer;
import dev.reprise.store.Json;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Migrates and writes a table while its reader runs, lags, stops and is rolled back. Every old row
 * must be one that was given, and in the end the copy equals the table or the input has stopped.
 * {@code -Dfuzz.times=25} runs 500 seeds.
 */
@EnabledIf(PostgresServer.INSTALLED)
@Tag("slow")
class RandomMigrationsTest extends FollowedTable {
  /** Each statement has the table for #, a column for @, and a number for ?. */
  private static final String WRITES =
      """
      INSERT INTO # (id) VALUES (?)
      UPDATE # SET @ = ? WHERE id > ?
      UPDATE # SET id = ? WHERE id = ?
      UPDATE # SET e = enum_last(e) WHERE id < ?
      DELETE FROM # WHERE id = ?
      """;

  private static final String HARMLESS =
      """
      ALTER TABLE # ADD @ int
      ALTER TABLE # ADD @ text
      ALTER TABLE # ALTER @ SET DEFAULT ?
      ALTER TABLE # ALTER @ SET STATISTICS ?
      ALTER TYPE #_e ADD VALUE 'v?'
      CREATE INDEX ON # (@)
      VACUUM (FREEZE, ANALYZE) #
      """;

  private static final String OTHERS =
      """
      VACUUM FULL #
      CLUSTER # USING #_pkey
      TRUNCATE #
      ALTER TABLE # DROP @
      ALTER TABLE # DROP b, ADD b int
      ALTER TABLE # DROP c, ADD c int
      ALTER TABLE # RENAME @ TO @
      ALTER TABLE # RENAME a TO z; ALTER TABLE # RENAME b TO a; ALTER TABLE # RENAME z TO b
      ALTER TABLE # ADD @ int DEFAULT ?
      ALTER TABLE # ADD @ serial
      ALTER TABLE # ADD @ int GENERATED ALWAYS AS (id) STORED
      ALTER TABLE # ALTER @ DROP EXPRESSION
      ALTER TABLE # ALTER @ TYPE text
      ALTER TABLE # ALTER @ TYPE int USING ?
      ALTER TYPE #_e RENAME VALUE 'first' TO 'v?'
      ALTER TABLE # SET UNLOGGED; DELETE FROM # WHERE id < ?; ALTER TABLE # SET LOGGED
      ALTER TABLE # REPLICA IDENTITY DEFAULT; DELETE FROM # WHERE id = ?; ALTER TABLE # REPLICA IDENTITY FULL
      ALTER PUBLICATION reprise_p_# DROP TABLE #; UPDATE # SET a = ?; ALTER PUBLICATION reprise_p_# ADD TABLE #
      ALTER PUBLICATION reprise_p_# SET (publish = 'insert')
      ALTER PUBLICATION reprise_p_# SET (publish = 'insert, update, delete, truncate')
      CREATE TABLE #_child () INHERITS (#); INSERT INTO #_child (id) VALUES (99)
      """;

  private SplittableRandom random;
  private boolean mayStop;

  static IntStream seeds() {
    return IntStream.range(0, 20 * Integer.getInteger("fuzz.times", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theCopyEqualsTheTableOrTheInputHasStopped(int seed) throws Exception {
    random = new SplittableRandom(seed);
    sql(
        """
        CREATE TYPE #_e AS ENUM ('first'); CREATE TABLE # (id int PRIMARY KEY, e #_e, a int, b int);
        ALTER TABLE # REPLICA IDENTITY FULL; INSERT INTO # SELECT i, 'first', i, -i FROM generate_series(1, 12) i;
        CREATE PUBLICATION reprise_p_# FOR
        """
            + (random.nextBoolean() ? "ALL TABLES" : "TABLE #"));
    try (Connection connection = connect()) {
      migrate(connection);
      catchUp();
      // With no change to give, the reader would look at the catalog only at its next pulse.
      open(reader.cursor());
      catchUp();
    } catch (IOException e) {
      if (!mayStop || !(e.getCause() instanceof IllegalArgumentException)) {
        throw e;
      }
      var _ = copy();
      return;
    }
    assertThat(copy()).isEqualTo(rows());
  }

  /**
   * One column replaces another within a backlog, among other migrations, and the user excuses
   * that. The input may stop only if the two differ in some change.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void anExcusedBacklogGivesThePresentColumnsValuesOrStops(int seed) throws Exception {
    random = new SplittableRandom(seed);
    String type = List.of("int", "int8", "numeric(9, 2)", "float8", "text").get(random.nextInt(5));
    boolean addedLate = random.nextBoolean();
    sql(
        "CREATE TABLE # (id int PRIMARY KEY, x int, v int, y int); ALTER TABLE # REPLICA IDENTITY"
            + " FULL;"
            + (random.nextBoolean() ? "ALTER TABLE # DROP x;" : "")
            + (addedLate ? "" : "ALTER TABLE # ADD w " + type));
    expected = List.of("id", "v");
    open(Cursor.START);
    catchUp();
    close();
    boolean differs = random.nextBoolean();
    sql(
        (addedLate ? "ALTER TABLE # ADD w " + type + ";" : "")
            + "INSERT INTO # (id, v, w) VALUES (1, 10, 10), (2, 20, %d);"
                .formatted(differs ? 25 : 20)
            + (random.nextBoolean() ? "ALTER TABLE # DROP v;" : "ALTER TABLE # RENAME v TO old;")
            + "ALTER TABLE # RENAME w TO v;"
            + (random.nextBoolean() ? "ALTER TABLE # DROP y;" : "")
            + (random.nextBoolean() ? "ALTER TABLE # ADD z int;" : "")
            + "INSERT INTO # (id, v) VALUES (3, 30)");
    options.put("altered", "ignore");
    open(reader.cursor());
    if (differs) {
      assertThatIOException().isThrownBy(this::catchUp).withMessageContaining("took the name");
      return;
    }
    catchUp();
    assertThat(changes.stream().map(it -> it.at("/after/v").asDouble()))
        .containsExactly(10.0, 20.0, 30.0);

    sql("ALTER TABLE # ALTER v TYPE int USING 0; DELETE FROM #");
    assertThatIOException().isThrownBy(this::catchUp).withMessageContaining("was altered");
  }

  private void migrate(Connection connection) throws Exception {
    open(Cursor.START);
    readUpTo(1 + random.nextInt(12));
    Cursor committed = reader.cursor();
    int kept = changes.size();
    for (int round = 0; round < 5; round++) {
      boolean stopped = random.nextBoolean();
      if (stopped) {
        close();
      }
      for (int left = random.nextInt(14); left > 0; left--) {
        int kind = random.nextInt(14);
        mayStop |=
            runOneOf(connection, kind == 0 ? OTHERS : kind < 6 ? HARMLESS : WRITES) && kind == 0;
      }
      if (stopped) {
        changes.subList(kept, changes.size()).clear();
        open(committed);
      }
      if (random.nextBoolean()) {
        catchUp();
      } else {
        read(1 + random.nextInt(5));
      }
      if (random.nextBoolean()) {
        committed = reader.cursor();
        kept = changes.size();
        source.committed(Map.of("changes", committed));
      }
    }
  }

  /** Returns false if it does not suit the table as that now is. */
  private boolean runOneOf(Connection connection, String statements) throws SQLException {
    List<String> all = statements.lines().toList();
    var text = new StringBuilder();
    all.get(random.nextInt(all.size()))
        .chars()
        .forEach(it ->
            text.append(
                switch (it) {
                  case '#' -> table;
                  case '@' -> Character.toString('a' + random.nextInt(5));
                  case '?' -> Integer.toString(random.nextInt(20));
                  default -> Character.toString(it);
                }));
    try {
      Sql.run(connection, text.toString());
      return true;
    } catch (SQLException e) {
      if (!Set.of("22", "23", "42", "55").contains(Sql.errorClass(e))) {
        throw e;
      }
      return false;
    }
  }

  private Set<Map<String, String>> copy() {
    Set<Map<String, String>> rows = new HashSet<>();
    for (JsonNode change : changes) {
      JsonNode before = change.get("before");
      JsonNode after = change.get("after");
      assertThat(
              (before.isNull() || rows.remove(values(before)))
                  && (after.isNull() || rows.add(values(after))))
          .as("%s follows %s", change, rows)
          .isTrue();
    }
    return rows;
  }

  private Set<Map<String, String>> rows() throws IOException {
    Set<Map<String, String>> rows = new HashSet<>();
    for (String row :
        sql(
            """
            SELECT to_jsonb(#) - ARRAY(
              SELECT attname::text FROM pg_attribute WHERE attrelid = '#'::regclass AND attgenerated <> '') FROM #\
            """)) {
      rows.add(values(Json.MAPPER.readTree(row)));
    }
    return rows;
  }

  /** A row from before a column was added lacks it, and a later one has a null. */
  private static Map<String, String> values(JsonNode row) {
    Map<String, String> values = new TreeMap<>();
    row.properties().forEach(it -> values.put(it.getKey(), it.getValue().toString()));
    values.values().removeIf("null"::equals);
    return values;
  }
}
