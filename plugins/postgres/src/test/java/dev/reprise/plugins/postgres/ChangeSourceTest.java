package dev.reprise.plugins.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.fixtures.PostgresServer;
import dev.reprise.junit.connectors.SourceKit;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledIf(PostgresServer.INSTALLED)
@Tag("slow")
class ChangeSourceTest extends FollowedTable {
  /**
   * The model is a set of rows, to which no change may add one twice, or take one that it lacks.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void rowsAndChangesMeetWithNoGapOrRepeatWhereverTheReaderStartsAgain(long seed) throws Exception {
    sql(
        """
        CREATE TABLE # (a text, b int, n int, PRIMARY KEY (b, a)); ALTER TABLE # REPLICA IDENTITY FULL;
        INSERT INTO # SELECT 'k /' || i % 3, i, 0 FROM generate_series(1, 300) i\
        """);
    assertThat(newSource().plan()).hasSize(2);
    var random = new Random(seed);
    var stop = new AtomicBoolean();
    try (var threads = Executors.newFixedThreadPool(2)) {
      var writers =
          List.of(
              threads.submit(() -> write(seed, stop)), threads.submit(() -> write(-seed, stop)));
      try {
        Cursor committed = Cursor.START;
        for (int round = 0; round < 14; round++) {
          int kept = changes.size();
          open(committed);
          source.committed(Map.of("changes", committed));
          readUpTo(kept + 1 + random.nextInt(round < 6 ? 100 : 1000));
          if (round == 3 * seed) {
            server.crash();
          }
          if (random.nextInt(4) == 0) {
            changes.subList(kept, changes.size()).clear();
          } else {
            committed = reader.cursor();
          }
        }
        open(committed);
      } finally {
        stop.set(true);
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
    }
    sql("INSERT INTO # VALUES ('end', 0, 0)");
    while (changes.isEmpty() || !changes.getLast().at("/after/a").asText().equals("end")) {
      read(1000);
    }
    Set<String> rows = new HashSet<>();
    for (JsonNode change : changes) {
      assertThat(change.get("before").isNull() || rows.remove(change.get("before").toString()))
          .as("%s", change)
          .isTrue();
      assertThat(change.get("after").isNull() || rows.add(change.get("after").toString()))
          .as("%s", change)
          .isTrue();
    }
    assertThat(rows).isEqualTo(Set.copyOf(sql("SELECT row_to_json(#) FROM #")));
  }

  private boolean write(long seed, AtomicBoolean stop) throws InterruptedException {
    var random = new Random(seed);
    List<String> statements =
        List.of(
            "UPDATE # SET n = n + 1 WHERE b BETWEEN %d AND %1$d + 9",
            "UPDATE # SET b = %d WHERE b = %d",
            "DELETE FROM # WHERE b = %d",
            "INSERT INTO # VALUES ('new', %d, %d)");
    while (!stop.get()) {
      try (Connection connection = connect()) {
        while (!stop.get()) {
          Sql.run(
              connection,
              statements
                  .get(random.nextInt(4))
                  .replace("#", table)
                  .formatted(random.nextInt(400), random.nextInt(400)));
          Thread.sleep(1);
        }
      } catch (SQLException _) {
        Thread.sleep(5); // A key was taken, or the server is restarting.
      }
    }
    return true;
  }

  /** Some transactions are too large to be held, and reads end wherever their limits fall. */
  @Test
  void aBarrierCanPassAfterEachTransactionThatAReadHasCutAndWithinNone() throws Exception {
    followOneRow();
    int total = changes.size();
    List<Integer> ends = new ArrayList<>(List.of(total));
    for (int rows : List.of(3, 1, 70_000, 7, 7, 7)) {
      sql(
          "INSERT INTO # SELECT i, 0 FROM generate_series(%d, %d) i"
              .formatted(total + 1, total + rows));
      total += rows;
      ends.add(total);
    }
    while (changes.size() < total || reader.isWithinTransaction()) {
      int before = changes.size();
      boolean wasWithin = reader.isWithinTransaction();
      Source.Status status = read(5);
      if (reader.isWithinTransaction()) {
        assertThat(status).isNotEqualTo(Source.Status.CAUGHT_UP);
      } else {
        assertThat(changes.size()).isIn(ends);
      }
      if (wasWithin) {
        assertThat(ends).noneMatch(it -> before <= it && it < changes.size());
      }
    }
  }

  @Test
  void nothingIsGivenOfATransactionThatStopsTheInput() throws Exception {
    followOneRow();
    sql("BEGIN; INSERT INTO # VALUES (2, 2); TRUNCATE #; COMMIT");
    assertThatIOException().isThrownBy(this::catchUp).withMessageContaining("truncated");
    assertThat(changes).hasSize(1);
  }

  @Test
  void aValueIsSpeltAlikeInTheRowsAndInTheLog() throws Exception {
    sql(
        """
        CREATE TABLE # (id int PRIMARY KEY, flag bool, real float8, bytes bytea, at timestamptz, local timestamp,
          tags text[], grid int[], doc jsonb, large text);
        ALTER TABLE # REPLICA IDENTITY FULL, ALTER large SET STORAGE EXTERNAL;
        INSERT INTO # VALUES (1, true, 'NaN', '\\x00ff', '2027-01-31 03:00+01', '2027-01-31 03:00:00.5',
          ARRAY['a b', NULL, 'NULL', '"\\,', '😀'], '{{1,2},{3,4}}', '{"a":1}', repeat('x', 50000) || E'\\b\\f\\n\\r\\t\\013\\001\\\\N')\
        """);
    open(Cursor.START);
    readUpTo(1);
    sql("UPDATE # SET id = 1");
    readUpTo(2);
    JsonNode row = changes.getFirst().get("after");
    assertThat(changes.getLast().get("before")).isEqualTo(row);
    assertThat(changes.getLast().get("after")).isEqualTo(row);
    assertThat(row.toString())
        .startsWith(
            """
            {"id":1,"flag":true,"real":"NaN","bytes":"AP8=","at":"2027-01-31T02:00:00Z","local":"2027-01-31T03:00:00.5",\
            "tags":["a b",null,"NULL","\\"\\\\,","😀"],"grid":[[1,2],[3,4]],"doc":"{\\"a\\": 1}","large":"xxx\
            """);
  }

  @Test
  void theSlotFollowsCommitsEvenOfAQuietTableAndAnEarlierCursorIsRefused() throws Exception {
    sql("CREATE TABLE # (id int PRIMARY KEY); ALTER TABLE # REPLICA IDENTITY FULL");
    open(Cursor.START);
    while (read(10) != Source.Status.CAUGHT_UP) {}
    Cursor early = reader.cursor();
    String later = sql("CREATE TABLE #_other (); SELECT pg_current_wal_flush_lsn()").getFirst();
    while (sql("SELECT confirmed_flush_lsn >= '"
            + later
            + "' FROM pg_replication_slots WHERE slot_name = 'reprise_p_#'")
        .contains("f")) {
      read(10);
      source.committed(Map.of("changes", reader.cursor()));
    }
    open(early);
    assertThatIOException().isThrownBy(() -> readUpTo(1)).withMessageContaining("has moved beyond");
    assertThatIllegalArgumentException()
        .isThrownBy(newSource()::plan)
        .withMessageContaining("may be another pipeline's");
  }

  @Test
  void aSlotThatTheServerHasGivenUpStopsTheInput() throws Exception {
    followOneRow();
    close();
    sql("ALTER SYSTEM SET max_slot_wal_keep_size = 0; SELECT pg_reload_conf()");
    try {
      while (!sql("SELECT wal_status FROM pg_replication_slots WHERE slot_name = 'reprise_p_#'")
          .contains("lost")) {
        sql("UPDATE # SET v = v + 1; SELECT pg_switch_wal(); CHECKPOINT");
      }
    } finally {
      sql("ALTER SYSTEM RESET max_slot_wal_keep_size; SELECT pg_reload_conf()");
    }
    open(reader.cursor());
    assertThatIOException()
        .isThrownBy(() -> {
          while (source.holdUp().isEmpty()) {
            read(1);
          }
        })
        .withMessageContaining("given up");
  }

  @Test
  void whatIsSaidToBeLeftBehindDropsTheSlot() throws Exception {
    makeTwoRowsAndTheSlot();
    String said =
        new PostgresCdcConnector().leftBehind(new Address("", Map.of(), "p", table)).orElseThrow();
    sql(said.substring(said.indexOf("SELECT")));
    assertThat(
            sql(
                """
                SELECT 1 FROM pg_replication_slots WHERE slot_name = 'reprise_p_#';
                SELECT 1 FROM pg_publication WHERE pubname = 'reprise_p_#'\
                """))
        .isEmpty();
  }

  @Test
  void itPassesTheKit() throws Exception {
    sql(
        "CREATE TABLE # (id int PRIMARY KEY); ALTER TABLE # REPLICA IDENTITY FULL; INSERT INTO #"
            + " SELECT generate_series(0, 59)");
    IntFunction<String> line =
        id ->
            """
            {"before":null,"after":{"id":%d},"op":"r","ts_ms":0,\
            "source":{"ts_ms":0,"db":"postgres","schema":"public","table":"%s"}}\
            """
                .formatted(id, table);
    SourceKit.assertReadsOnce(this::newSource, IntStream.range(0, 60).mapToObj(line).toList(), 1);
  }

  @Test
  void aDatabaseThatHasAnotherCommitWhereTheLastWasReadIsRefused() throws Exception {
    followOneRow();
    sql("UPDATE # SET v = 2; UPDATE # SET v = 3");
    readUpTo(2);
    var read = ChangePosition.of(reader.cursor());
    open(read.afterChanges(read.skip(), new Landmark(read.last().lsn(), 1)).cursor());
    assertThatIOException().isThrownBy(() -> readUpTo(3)).withMessageContaining("has lost changes");
  }

  /** The input finds its slot made, so a copy can have the slot and precede the snapshot. */
  private void makeTwoRowsAndTheSlot() throws IOException {
    sql(
        """
        CREATE TABLE # (id int PRIMARY KEY, v int); ALTER TABLE # REPLICA IDENTITY FULL;
        INSERT INTO # VALUES (1, 1), (2, 2); CREATE PUBLICATION reprise_p_# FOR TABLE #;
        SELECT pg_create_logical_replication_slot('reprise_p_#', 'pgoutput')\
        """);
    options.put(
        "slot-at",
        sql("SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = 'reprise_p_#'")
            .getFirst());
  }

  @Test
  void anInputThatAnEarlierReleasePlannedTakesAnUnmarkedSlotOnlyIfItIsVouchedFor()
      throws Exception {
    makeTwoRowsAndTheSlot();
    String place = options.remove("slot-at");
    open(Cursor.START);
    assertThatIOException().isThrownBy(() -> readUpTo(1)).withMessageContaining("slot-at=" + place);
    options.put("slot-at", place);
    open(Cursor.START);
    catchUp();
    assertThat(changes).hasSize(2);
  }

  /** The reader had got halfway through the rows, to their end, or into the log. */
  @ParameterizedTest
  @CsvSource({"1, false, 0", "1, false, 5000", "2, true, 0", "2, true, 5000", "3, true, 5000"})
  void aServerThatIsPutBackFromBeforeWhatWasReadGivesNothingMore(
      int count, boolean rowsEnded, int otherRows) throws Exception {
    makeTwoRowsAndTheSlot();
    server.copyDisk();
    sql("CREATE TABLE #_lost (); UPDATE # SET v = 1000 WHERE id = 1");
    open(Cursor.START);
    readUpTo(1);
    if (count > 2) {
      sql("UPDATE # SET v = 2000 WHERE id = 2");
    }
    readUpTo(count);
    while (rowsEnded && ChangePosition.of(reader.cursor()).copying()) {
      read(1);
    }
    close();
    server.putBack();
    sql("DELETE FROM # WHERE id = 1; INSERT INTO # VALUES (3, 3)");
    if (otherRows > 0) {
      sql("CREATE TABLE #_other AS SELECT generate_series(1, %d)".formatted(otherRows));
    }
    sql("INSERT INTO # VALUES (4, 4);" + " UPDATE # SET v = v + 1;".repeat(5));
    open(reader.cursor());
    assertThatIOException()
        .isThrownBy(() -> readUpTo(count + 1))
        .withMessageContaining("has lost changes");
    assertThat(changes).hasSize(count);
  }

  @Test
  void aServerThatIsPutBackWithAllThatWasReadIsReadOn() throws Exception {
    makeTwoRowsAndTheSlot();
    open(Cursor.START);
    readUpTo(1);
    close();
    server.copyDisk();
    sql("UPDATE # SET v = 1000");
    server.putBack();
    sql("UPDATE # SET v = 3 WHERE id = 1");
    open(reader.cursor());
    readUpTo(3);
    assertThat(changes).extracting(it -> it.at("/after/v").asInt()).containsExactly(1, 2, 3);
  }

  @Test
  void aReaderGoesOnFromBetweenTransactionsThatTheSlotHasNotConfirmed() throws Exception {
    followOneRow();
    sql("UPDATE # SET v = 2; UPDATE # SET v = 3");
    while (changes.size() < 3 || ChangePosition.of(reader.cursor()).skip() > 0) {
      read(10);
    }
    open(reader.cursor());
    sql("UPDATE # SET v = 4");
    readUpTo(4);
    assertThat(changes).extracting(it -> it.at("/after/v").asInt()).containsExactly(1, 2, 3, 4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE # SET v = 2", "TRUNCATE #"})
  void aDatabaseThatHasAChangeWhereNoneWasReadIsRefused(String change) throws Exception {
    followOneRow();
    var read = ChangePosition.of(reader.cursor());
    String end = sql(change + "; SELECT pg_current_wal_flush_lsn() - '0/0'").getFirst();
    sql("INSERT INTO # VALUES (2, 2)");
    open(read.at(Long.parseLong(end)).cursor());
    assertThatIOException().isThrownBy(() -> readUpTo(2)).withMessageContaining("has lost changes");
  }

  @Test
  void aTruncationStopsTheInput() throws Exception {
    sql(
        "CREATE TABLE # (id int PRIMARY KEY); ALTER TABLE # REPLICA IDENTITY FULL; INSERT INTO #"
            + " VALUES (1)");
    open(Cursor.START);
    readUpTo(1);
    sql("TRUNCATE #");
    assertThatIOException().isThrownBy(() -> readUpTo(2)).withMessageContaining("truncate=ignore");
  }

  @Test
  void aTableThatCannotBeFollowedIsRefusedAndLeavesNoSlot() throws Exception {
    sql("CREATE TABLE # (id int)");
    assertThatIllegalArgumentException()
        .isThrownBy(newSource()::plan)
        .withMessageContaining("needs a primary key");
    sql("ALTER TABLE # ADD PRIMARY KEY (id)");
    assertThatIllegalArgumentException()
        .isThrownBy(newSource()::plan)
        .withMessageContaining("REPLICA IDENTITY FULL");
    assertThat(sql("SELECT 1 FROM pg_replication_slots WHERE slot_name = 'reprise_p_#'")).isEmpty();
  }

  private Source.Partition planRows() throws IOException {
    sql("CREATE TABLE # (id int PRIMARY KEY); ALTER TABLE # REPLICA IDENTITY FULL");
    return newSource().plan().getFirst();
  }

  private void begin(Source.Partition rows) throws Exception {
    close();
    source = newSource();
    reader = source.open(rows, rows.start());
    catchUp();
  }

  @Test
  void aReaderAtTheStartTakesItsOwnSlotOnlyUntilThatHasMoved() throws Exception {
    Source.Partition rows = planRows();
    begin(rows);
    begin(rows);
    String place =
        "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = 'reprise_p_#'";
    List<String> first = sql(place);
    while (sql(place).equals(first)) {
      read(10);
      source.committed(Map.of("changes", reader.cursor()));
    }
    assertThatIOException()
        .isThrownBy(() -> begin(rows))
        .withMessageContaining("is not as this input made it");
  }

  @Test
  void ofTwoInputsThatWerePlannedWithOneSlotOnlyTheFirstToRunGetsIt() throws Exception {
    Source.Partition first = planRows();
    Source.Partition second = newSource().plan().getFirst();
    begin(first);
    assertThatIOException()
        .isThrownBy(() -> begin(second))
        .withMessageContaining("is not as this input made it");
  }

  @Test
  void anInputWithNoSnapshotDoesNotOpenUntilItGetsEveryLaterChange() throws Exception {
    options.put("snapshot", "false");
    Source.Partition rows = planRows();
    try (Connection other = connect();
        Source hasty = new ChangeSource(address(), Duration.ofMillis(300))) {
      other.setAutoCommit(false);
      Sql.run(other, "SELECT pg_current_xact_id()");
      assertThatIllegalArgumentException()
          .isThrownBy(hasty::plan)
          .withMessageContaining("can't begin yet");
      assertThatIOException()
          .isThrownBy(() -> hasty.open(rows, rows.start()))
          .withMessageContaining("can't begin yet");
    }
    source = new ChangeSource(address(), Duration.ofMinutes(5));
    reader = source.open(rows, rows.start());
    sql("INSERT INTO # VALUES (1)");
    catchUp();
    assertThat(changes).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"name", "name, n", "n, name"})
  void aResumedSnapshotGoesByTheOrderOfTheKeysOwnType(String key) throws Exception {
    sql(
        """
        CREATE SCHEMA IF NOT EXISTS "Off path"; CREATE EXTENSION IF NOT EXISTS citext SCHEMA "Off path";
        CREATE TABLE # (name "Off path".citext, n int DEFAULT 0, PRIMARY KEY (%s));
        ALTER TABLE # REPLICA IDENTITY FULL; INSERT INTO # VALUES ('a''?\\'), ('B'), ('c'), ('D')\
        """
            .formatted(key));
    open(Cursor.START);
    readUpTo(1);
    sql("DELETE FROM # WHERE name = 'D'");
    open(reader.cursor());
    catchUp();
    assertThat(changes)
        .extracting(it -> it.at("/after/name").asText())
        .containsExactly("a'?\\", "B", "c");
  }

  @Test
  void aSnapshotTakesLargeRowsOnlyAsFastAsTheyAreRead() throws Exception {
    sql(
        """
        CREATE TABLE # (id int PRIMARY KEY, body text); ALTER TABLE # REPLICA IDENTITY FULL;
        INSERT INTO # VALUES (0, repeat('x', 1000000));
        INSERT INTO # SELECT generate_series(1, 200), body FROM #\
        """);
    open(Cursor.START);
    readUpTo(1);
    assertThat(
            sql(
                "SELECT state FROM pg_stat_activity WHERE application_name = 'reprise p #' AND"
                    + " query LIKE '%FROM ONLY%'"))
        .containsExactly("active");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStreamThatFallsSilentIsReplaced(boolean bothWays) throws Exception {
    try (var link = new LosingLink(port, "Dublin", bothWays)) {
      port = link.port();
      options.putAll(Map.of("socketTimeout", "2", "options", "-c wal_sender_timeout=0"));
      sql("CREATE TABLE # (city text PRIMARY KEY); ALTER TABLE # REPLICA IDENTITY FULL");
      open(Cursor.START);
      catchUp();
      sql("INSERT INTO # VALUES ('Dublin')");
      catchUp();
      assertThat(link.hasLostOne()).isTrue();
      assertThat(changes).hasSize(1);
    }
  }

  @Test
  void itIsNotTakenForASynchronousStandbyAndStillFreesTheLog() throws Exception {
    followOneRow();
    String standbys = "SELECT 1 FROM pg_stat_replication WHERE sync_priority > 0";
    try {
      sql("ALTER SYSTEM SET synchronous_standby_names = '*'");
      server.crash();
      String end =
          sql("SET synchronous_commit = local; UPDATE # SET v = 2; SELECT"
                  + " pg_current_wal_flush_lsn()")
              .getFirst();
      readUpTo(2);
      while (sql("SELECT confirmed_flush_lsn >= '"
              + end
              + "' FROM pg_replication_slots WHERE slot_name = 'reprise_p_#'")
          .contains("f")) {
        read(10);
        source.committed(Map.of("changes", reader.cursor()));
      }
      sql("SET synchronous_commit = local; UPDATE # SET v = 3");
      readUpTo(3);
      assertThat(sql(standbys)).isEmpty();
      assertThat(changes).extracting(it -> it.at("/after/v").asInt()).containsExactly(1, 2, 3);
    } finally {
      sql("ALTER SYSTEM RESET synchronous_standby_names");
      server.crash();
    }
  }
}
