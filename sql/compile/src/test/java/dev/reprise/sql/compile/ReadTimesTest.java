package dev.reprise.sql.compile;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.junit.TestPipeline;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every format gives a time with just its column's digits. -Dreprise.seeds=N tries more. */
@Tag("slow")
class ReadTimesTest {
  private static final LocalDateTime START = LocalDateTime.of(1970, 1, 1, 0, 0);
  private static final DateTimeFormatter MICROS =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS");

  static List<Long> seeds() {
    return LongStream.range(0, Long.getLong("reprise.seeds", 2)).boxed().toList();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void allFormatsGiveEqualValues(long seed) throws IOException {
    var random = new Random(seed);
    int digits = (int) ((seed * 4 + 3) % 7);
    int timeDigits = (int) (seed % 4);
    List<Long> micros = random.longs(30, -1L << 50, 1L << 51).boxed().toList();
    List<String> expected =
        micros.stream()
            .map(it -> {
              long cut = it - Math.floorMod(it, (long) Math.pow(10, 6 - digits));
              long millis = millisOfDay(it);
              return "[%s, %1$s, %d]"
                  .formatted(
                      text(cut), millis % 1000 - millis % (long) Math.pow(10, 3 - timeDigits));
            })
            .sorted()
            .toList();
    Function<Long, String> json =
        it -> "{'ts':'%s','lt':'%1$sZ','tm':'%s'}".formatted(text(it), clock(it));
    Map<String, Function<Long, String>> lines =
        Map.of(
            "'json'",
            json,
            "'json', 'json.ignore-parse-errors' = 'true'",
            json,
            "'csv'",
            it -> "%s,%1$sZ,%s".formatted(text(it), clock(it)),
            "'debezium-json'",
            it -> "{'op':'c','after':%s}".formatted(json.apply(it)),
            "'debezium-json', 'debezium-json.time.precision.mode' = 'microseconds'",
            it ->
                "{'op':'c','after':{'ts':%d,'lt':'%sZ','tm':%d}}"
                    .formatted(it, text(it), millisOfDay(it) * 1000));
    String script =
        """
        CREATE TABLE t (ts TIMESTAMP(%d), lt TIMESTAMP_LTZ(%1$d), tm TIME(%d))
          WITH ('connector' = 'filesystem', 'path' = 't', 'format' = #);
        SELECT DATE_FORMAT(ts, 'yyyy-MM-dd HH:mm:ss.SSSSSS'), DATE_FORMAT(lt, 'yyyy-MM-dd HH:mm:ss.SSSSSS'),
          EXTRACT(MILLISECOND FROM tm) FROM t
        """
            .formatted(digits, timeDigits);
    lines.forEach((format, line) -> {
      try (var test = TestPipeline.of(SqlScript.of(script.replace("#", format)))) {
        test.sendLines("t", micros.stream().map(line).collect(joining("\n")).replace('\'', '"'));
        assertThat(ScriptCasesTest.folded(test.lines("result"))).as(format).isEqualTo(expected);
      }
    });
    try (var test = TestPipeline.of(SqlScript.of(script.replace("#", "'avro'")))) {
      test.sendFile("t", avro(micros));
      assertThat(ScriptCasesTest.folded(test.lines("result"))).isEqualTo(expected);
    }
  }

  @Test
  void ofTheFirstPlanVersionsStateOnlyWhatHoldsNoTimesCarriesOn() {
    String table =
        """
        CREATE TABLE t (ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
          WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
        SELECT COUNT(*) FROM t GROUP BY
        """;
    String line = "2027-01-01 00:00:00.1234";
    String moved = "SET 'reprise.plan-version' = '2';";
    String windows = table + "TUMBLE(ts, INTERVAL '1' HOUR)";
    try (var test = TestPipeline.of(SqlScript.of(windows, 1))) {
      test.sendLines("t", line).run().upgrade(SqlScript.of(moved + windows)).sendLines("t", line);
      assertThat(test.finish().lines("result")).containsExactly("+I[2]");
    }
    try (var test = TestPipeline.of(SqlScript.of(table + "ts", 1)).sendLines("t", line).run()) {
      assertThatThrownBy(() -> test.upgrade(SqlScript.of(moved + table + "ts")))
          .hasMessageContaining("another meaning");
    }
  }

  /** Each would give an open window's group twice, or count its time twice. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "COUNT(*) FROM # GROUP BY window_start, window_end, due",
        "COUNT(*) FROM # GROUP BY window_start, window_end, ts",
        "COUNT(DISTINCT due) FROM # GROUP BY window_start, window_end",
        "a.due FROM (SELECT * FROM #) a JOIN (SELECT * FROM #) b ON a.window_start = b.window_start"
            + " AND a.window_end = b.window_end AND a.due = b.due"
      })
  void norDoesAWindowThatHoldsTimes(String query) {
    String script =
        """
        CREATE TABLE t (ts TIMESTAMP(3), due TIMESTAMP(3), WATERMARK FOR ts AS ts)
          WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
        SELECT
        """
            + query.replace("#", "TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' HOUR))");
    try (var test = TestPipeline.of(SqlScript.of(script, 1))) {
      test.sendLines("t", "2027-01-01 00:00:00.1234,2027-01-02 00:00:00.1234").run();
      assertThatThrownBy(
              () -> test.upgrade(SqlScript.of("SET 'reprise.plan-version' = '2';" + script)))
          .hasMessageContainingAll("another meaning", "plan version 1", "plan version 2");
    }
  }

  private static String text(long micros) {
    return START.plus(micros, ChronoUnit.MICROS).atOffset(ZoneOffset.UTC).format(MICROS);
  }

  private static String clock(long micros) {
    return text(micros).substring(11, 23);
  }

  private static long millisOfDay(long micros) {
    return Math.floorMod(micros, 86_400_000_000L) / 1000;
  }

  private static byte[] avro(List<Long> times) throws IOException {
    Schema schema =
        new Schema.Parser()
            .parse(
                """
                {"type":"record","name":"r","fields":[
                  {"name":"ts","type":{"type":"long","logicalType":"timestamp-micros"}},
                  {"name":"lt","type":{"type":"long","logicalType":"timestamp-micros"}},
                  {"name":"tm","type":{"type":"int","logicalType":"time-millis"}}]}
                """);
    var bytes = new ByteArrayOutputStream();
    try (var file = new DataFileWriter<>(new GenericDatumWriter<GenericRecord>(schema))) {
      file.create(schema, bytes);
      for (long time : times) {
        var record = new GenericData.Record(schema);
        record.put("ts", time);
        record.put("lt", time);
        record.put("tm", (int) millisOfDay(time));
        file.append(record);
      }
    }
    return bytes.toByteArray();
  }
}
