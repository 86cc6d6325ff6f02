package dev.reprise.sql.compile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Message;
import dev.reprise.junit.TestPipeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Divides a random history of each key among folders and files, and requires the table to end as
 * the histories do. {@code -Dchanges.seeds=N} tries more of them.
 */
class FolderChangesModelTest {
  private static final int KEYS = 400;
  private static final int STEPS = 12;
  private static final int FOLDERS = 4;

  enum Layout {
    /** One folder, whose files' names say nothing of their order. */
    FLAT,
    /** A folder for each stretch of time. A later snapshot may replace a row. */
    BY_DATE,
    /** A row lies in a folder that it may leave, by an update or by a deletion and a creation. */
    BY_REGION
  }

  private record Row(int v, int folder) {}

  private final Map<String, List<Message>> files = new TreeMap<>();
  private final List<Integer> fileNames = new ArrayList<>();
  private int written;
  private boolean snapshots = true;

  /** The fields that order a change, from its key and a number that grows. */
  private BiFunction<Integer, @Nullable Long, String> order = (_, time) -> "\"ts_ms\":" + time;

  @ParameterizedTest
  @CsvSource({
    "FLAT, 2, v",
    "BY_DATE, 1, v",
    "BY_DATE, 2, v",
    "BY_DATE, 2, 0",
    "BY_REGION, 1, v",
    "BY_REGION, 2, v",
    "BY_REGION, 2, 0"
  })
  void theTableEndsAsItsHistoryDoes(Layout layout, int planVersion, String selected) {
    SqlScript script =
        SqlScript.of(
            """
            CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED, v INT, p INT) %s
              WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json');
            SELECT id, %s FROM t
            """
                .formatted(layout == Layout.FLAT ? "" : "PARTITIONED BY (p)", selected),
            planVersion);
    for (int seed = 0; seed < Integer.getInteger("changes.seeds", 3); seed++) {
      var random = new Random(seed);
      files.clear();
      fileNames.clear();
      for (int step = 0; step < STEPS; step++) {
        fileNames.add(step);
      }
      if (planVersion > 1) {
        Collections.shuffle(fileNames, random);
      }
      List<String> expected = new ArrayList<>();
      for (int id = 0; id < KEYS; id++) {
        int before = written;
        Row last = writeHistory(id, layout, random);
        if (last != null && written > before) {
          expected.add(List.of(id, selected.equals("v") ? last.v : 0).toString());
        }
      }
      try (var test = TestPipeline.of(script).partitions("t", files.size()).seed(seed)) {
        int partition = 0;
        for (List<Message> file : files.values()) {
          test.send("t", partition++, file).run();
        }
        assertThat(ScriptCasesTest.folded(test.finish().lines("result")))
            .as("seed %d", seed)
            .containsExactlyInAnyOrderElementsOf(expected);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"FLAT, 7", "FLAT, null", "BY_REGION, 7", "BY_REGION, null"})
  void placesInTheLogOrderChangesThatTimesDoNot(Layout layout, String time) {
    order = (_, place) -> "\"ts_ms\":%s,\"source\":{\"lsn\":%d}".formatted(time, place);
    snapshots = false;
    theTableEndsAsItsHistoryDoes(layout, 2, "v");
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 2", "3, 3"})
  void theFirstPlanVersionPassesOverOlderChangesThatALaterFileRepeats(long time, int latest) {
    SqlScript script =
        SqlScript.of(
            """
            CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED, v INT)
              WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json');
            CREATE TABLE o (id INT PRIMARY KEY NOT ENFORCED, v INT) WITH ('connector' = 'upsert-kafka',
              'topic' = 'o', 'properties.bootstrap.servers' = 'broker.invalid:1', 'key.format' = 'json', 'value.format' = 'json');
            SELECT * FROM t; INSERT INTO o SELECT * FROM t
            """,
            1);
    BiFunction<Integer, Long, Message> put =
        (v, at) -> Message.of(change(1, "c", null, new Row(v, 0), at).getBytes(UTF_8));
    try (var test = TestPipeline.of(script).partitions("t", 2)) {
      test.send("t", 0, List.of(put.apply(2, 2L))).run();
      test.send("t", 1, List.of(put.apply(1, 1L))).run();
      assertThat(test.lines("result")).containsExactly("+I[1, 2]");
      test.send("t", 1, List.of(put.apply((int) time, time))).finish();
      assertThat(ScriptCasesTest.folded(test.lines("result")))
          .containsExactly("[1, " + latest + "]");
      assertThat(test.lines("o"))
          .noneMatch(it -> it.contains("\"v\":1"))
          .last()
          .asString()
          .contains("\"v\":" + latest);
    }
  }

  /** The first number in each grows from 10 to 110, and so gains a digit. The second shrinks. */
  private static final List<String> FINER_ORDERS =
      List.of(
          "'ts_ms':7,'ts_us':7%03d",
          "'ts_ms':7,'ts_us':7001,'ts_ns':7001%03d",
          "'ts_ns':7001%03d",
          "'ts_ms':7,'source':{'ts_ms':%d}",
          "'source':{'ts_ms':7,'ts_us':7%03d}",
          "'ts_ms':7,'ts_ns':7000%03d,'source':{'lsn':5}",
          "'ts_ms':7,'ts_us':7%2$03d,'source':{'lsn':%1$d}",
          "'ts_ms':7,'source':{'file':'bin.000009','pos':4,'row':%d}",
          "'ts_ms':7,'source':{'commit_lsn':'00000027:000001d0:%04x','change_lsn':'0:0:%x'}",
          "'ts_ms':7,'source':{'commit_lsn':'27:1d0:3','change_lsn':'27:%x:2'}",
          "'ts_ms':7,'source':{'commit_lsn':'1','change_lsn':'1','event_serial_no':%d}",
          "'ts_ms':7,'source':{'scn':'%d','lcr_position':null}",
          "'ts_ms':7,'source':{'scn':'5','rs_id':' 0x000012.%08x.0010 ','ssn':0}",
          "'ts_ms':7,'source':{'scn':'5','lcr_position':'000000000038527a%048x'}",
          "'ts_ms':7,'source':{'lsn':'1:%d::0:0'}",
          "'source':{'ts_ms':7,'sequence':'%d','mod_number':0}");

  @Test
  void soDoFinerTimesAndEachDatabasesPlaces() {
    order =
        (id, time) -> {
          long step = requireNonNull(time) / 100;
          return FINER_ORDERS
              .get(id % FINER_ORDERS.size())
              .replace('\'', '"')
              .formatted(step, 999 - step);
        };
    snapshots = false;
    theTableEndsAsItsHistoryDoes(Layout.BY_REGION, 2, "v");
  }

  /** Each step has files of its own. Returns the row that is left. */
  private @Nullable Row writeHistory(int id, Layout layout, Random random) {
    Function<Integer, Row> fresh =
        step ->
            new Row(
                step + 1,
                switch (layout) {
                  case FLAT -> 0;
                  case BY_DATE -> step * FOLDERS / STEPS;
                  case BY_REGION -> random.nextInt(FOLDERS);
                });
    Row row = snapshots && random.nextBoolean() ? fresh.apply(0) : null;
    // By date, the history may have begun before the table did.
    if (row != null && (layout != Layout.BY_DATE || random.nextBoolean())) {
      write(0, row.folder, change(id, "r", null, row, random.nextBoolean() ? 0L : null));
    }
    for (int step = 1; step < STEPS; step++) {
      Row next = fresh.apply(step);
      long time = 1000L * step;
      int choice = random.nextInt(12);
      if (choice > 5) {
        continue;
      } else if (choice == 0 && layout == Layout.BY_DATE && step % (STEPS / FOLDERS) == 0) {
        write(step, next.folder, change(id, "r", null, next, 0L));
        // Only names could order it among the changes of its own folder, so there are none.
        row = next;
        step += STEPS / FOLDERS - 1;
        continue;
      }
      int from = row != null && layout == Layout.BY_REGION ? row.folder : next.folder;
      if (row == null) {
        write(step, next.folder, change(id, "c", null, next, time));
      } else if (choice < 3) {
        write(step, next.folder, change(id, "u", row, next, time));
      } else {
        write(step, from, change(id, "d", row, null, time));
        if (choice < 5) {
          write(step, next.folder, change(id, "c", null, next, time));
        } else {
          next = null;
        }
      }
      row = next;
    }
    return row;
  }

  private void write(int step, int folder, String change) {
    written++;
    var header = new Message.Header("p", Integer.toString(folder).getBytes(UTF_8));
    files
        .computeIfAbsent("%d/%02d".formatted(folder, fileNames.get(step)), _ -> new ArrayList<>())
        .add(new Message(null, change.getBytes(UTF_8), List.of(header), 0));
  }

  private String change(
      int id, String op, @Nullable Row before, @Nullable Row after, @Nullable Long time) {
    Function<@Nullable Row, String> json =
        row -> row == null ? "null" : "{\"id\":%d,\"v\":%d}".formatted(id, row.v);
    return "{\"op\":\"%s\",\"before\":%s,\"after\":%s,%s}"
        .formatted(op, json.apply(before), json.apply(after), order.apply(id, time));
  }
}
