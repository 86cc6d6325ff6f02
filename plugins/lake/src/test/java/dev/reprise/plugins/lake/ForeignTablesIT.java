package dev.reprise.plugins.lake;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.fixtures.PipelineJar;
import dev.reprise.plugins.lake.invoices.Invoices;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tables over Parquet that other tools wrote. */
class ForeignTablesIT {
  @TempDir Path dir;

  @Test
  void valuesGetTheirColumnsTypes() throws Exception {
    DuckDb.run(
        """
        COPY (SELECT encode('Köln') "a, b", '{"n":3}'::JSON j, [{'s': 'x'::BLOB}] l, MAP {'k'::BLOB: 1} m,
          'ab'::BLOB raw, '\\xFF'::BLOB unused, true paid, '08' mon) TO '%s/t' (FORMAT parquet, PARTITION_BY (paid, mon))
        """
            .formatted(dir));

    assertThat(
            select(
                "`a, b`, j, l, m, TO_BASE64(`raw`), paid, mon",
                "`a, b` STRING, j STRING, l ARRAY<ROW<s STRING>>, m MAP<STRING, INT>, `raw` BYTES,"
                    + " unused STRING, paid BOOLEAN, mon INT"))
        .containsExactly("[Köln, {\"n\":3}, [(x)], {k=1}, YWI=, TRUE, 8]");
  }

  @Test
  void textIsNotTakenForBase64() throws Exception {
    DuckDb.run(
        "COPY (SELECT 'AB12CD34' s, {'code': 'Köln'} r, MAP {'k': ['YQ==']} m, '[1]'::JSON j) TO '%s/a.parquet'"
            .formatted(Files.createDirectory(dir.resolve("t"))));

    assertThat(
            select(
                "CAST(s AS STRING), CAST(t.r.code AS STRING), CAST(m['k'][1] AS STRING), CAST(j AS"
                    + " STRING)",
                "s BYTES, r ROW<code BYTES>, m MAP<STRING, ARRAY<BYTES>>, j BYTES"))
        .containsExactly("[AB12CD34, Köln, YQ==, [1]]");
  }

  @Test
  void aFieldThatIsReadMayBeAbsentFromSomeFilesButNotSpeltInAnotherCase() throws Exception {
    DuckDb.run(
        "COPY (SELECT {'zipCode': 1, 'n': 2} r, MAP {'k': [{'Id': 3}]} m) TO '%s/a.parquet'"
            .formatted(Files.createDirectory(dir.resolve("t"))));
    String columns = "r ROW<zipcode INT, n INT, later INT>, m MAP<STRING, ARRAY<ROW<id INT>>>";

    assertThatThrownBy(() -> select("t.r.later", columns))
        .hasMessageContaining("has the column r.later");
    DuckDb.run("COPY (SELECT {'n': 4, 'later': 5} r) TO '%s/t/0.parquet'".formatted(dir));
    assertThat(select("t.r.n, t.r.later", columns)).containsExactly("[2, null]", "[4, 5]");
    assertThatThrownBy(() -> select("r", columns))
        .hasMessageContaining("spells the column r.zipcode as r.zipCode");
    assertThatThrownBy(() -> select("m", columns))
        .hasMessageContaining("spells the column m.id as m.Id");
  }

  @Test
  void aColumnThatNoFileHasIsRefusedIfItIsRead() throws Exception {
    DuckDb.run(
        "COPY (SELECT 1 id, 10 discount, 'york' depot) TO '%s/t' (FORMAT parquet, PARTITION_BY (depot))"
            .formatted(dir));
    String columns = "id INT, discuont INT, depot STRING";

    assertThat(select("id, depot", columns)).containsExactly("[1, york]");
    assertThatThrownBy(() -> select("discuont", columns))
        .hasMessageContainingAll("has the column discuont", "discount");
  }

  @Test
  void aFileWhosePathLacksAPartitionsColumnIsNotReadAsNull() throws Exception {
    Files.writeString(Files.createDirectories(dir.resolve("t/depotcode=york")).resolve("a"), "{}");
    String query =
        "CREATE TABLE t (id INT, %1$s STRING) PARTITIONED BY (%1$s) WITH ('connector' ="
            + " 'filesystem', 'path' = 't', 'format' = 'json'); SELECT * FROM t";
    var reprise = new Command(dir);

    assertThat(reprise.ok("sql", "--final", "-e", query.formatted("depotcode")))
        .containsExactly("[null, york]");
    assertThatThrownBy(() -> reprise.ok("sql", "--final", "-e", query.formatted("depotCode")))
        .hasMessageContainingAll("no folder depotCode=", "[depotcode]");
  }

  @Test
  void aJavaStringGetsTheTextOfBytesThatAreNotMarkedAsText() throws Exception {
    DuckDb.run(
        """
        COPY (SELECT encode('Köln') pay_state, [{'sku': 'x'::BLOB}] lines, MAP {'k'::BLOB: 'v'::BLOB} tags,
          'ab'::BLOB seal) TO '%s/a.parquet'
        """
            .formatted(Files.createDirectory(dir.resolve("t"))));
    String jar = PipelineJar.of(dir, Invoices.class).toString();
    var reprise = new Command(dir);

    try (var _ = reprise.startNode()) {
      reprise.ok("submit", jar, "--name", "p", "--in", "in=t", "--out", "out=out", "--wait");
    }

    assertThat(
            DuckDb.run(
                "SELECT pay_state, lines[1].sku, tags.k, seal FROM '%s/out/*.jsonl'"
                    .formatted(dir)))
        .containsExactly("Köln|x|v|YWI=");
  }

  @Test
  void textThatIsNotUtf8StopsOnlyAQueryThatUsesItAsText() throws Exception {
    var schema =
        MessageTypeParser.parseMessageType(
            "message m { required int32 n; required binary s (STRING); }");
    Path file = Files.createDirectory(dir.resolve("t")).resolve("part-0");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(schema).build()) {
      var latin = Binary.fromConstantByteArray(new byte[] {(byte) 0xE9});
      writer.write(new SimpleGroup(schema).append("n", 7).append("s", latin));
    }

    assertThat(select("n", "n INT, s STRING")).containsExactly("[7]");
    assertThat(select("TO_BASE64(s)", "s BYTES")).containsExactly("[6Q==]");
    assertThatThrownBy(() -> select("s", "s STRING")).hasMessageContaining("not UTF-8");
  }

  @Test
  void jsonAndMapsCanBeReadAsRows() throws Exception {
    DuckDb.run(
        "COPY (SELECT '{\"a\":\"x\"}'::JSON j, MAP {'b': 'y'} m) TO '%s/a.parquet'"
            .formatted(Files.createDirectory(dir.resolve("t"))));

    assertThat(select("j.a, m.b", "j ROW<a STRING>, m ROW<b STRING>")).containsExactly("[x, y]");
  }

  @Test
  void aFieldThatNoValueOfAMapHasIsRefused() throws Exception {
    DuckDb.run(
        "COPY (SELECT MAP {'k': {'price': 5}} m, MAP {'k': '{\"a\":6}'::JSON} j) TO '%s/a.parquet'"
            .formatted(Files.createDirectory(dir.resolve("t"))));

    assertThatThrownBy(() -> select("m", "m MAP<STRING, ROW<prize INT>>"))
        .hasMessageContaining("has the column m.prize");
    assertThat(select("m['k'].price", "m MAP<STRING, ROW<price INT>>")).containsExactly("[5]");
    assertThat(select("m.k.price", "m ROW<k ROW<price INT>>")).containsExactly("[5]");
    assertThat(select("j['k'].a", "j MAP<STRING, ROW<a INT>>")).containsExactly("[6]");
  }

  @Test
  void soIsOneInAMapOfMapsOrBeneathAKey() throws Exception {
    String row = "{'id': 5, 'buyer': {'id': 6}}";
    DuckDb.run(
        "COPY (SELECT MAP {'k': %s} m, MAP {'a': MAP {'b': %1$s}} mm) TO '%s/a.parquet'"
            .formatted(row, Files.createDirectory(dir.resolve("t"))));

    Map.of(
            "mm.ib", "mm MAP<STRING, MAP<STRING, ROW<ib INT>>>",
            "mm.a.ib", "mm ROW<a MAP<STRING, ROW<id INT, ib INT>>>",
            "m.k.ib", "m ROW<k ROW<id INT, ib INT>>",
            "m.byer", "m MAP<STRING, ROW<byer ROW<id INT>>>")
        .forEach((path, column) ->
            assertThatThrownBy(() -> select("*", column))
                .hasMessageContaining("has the column " + path + ","));
    assertThat(
            select(
                "mm['a']['b'].buyer.id, m.k.buyer.id",
                "mm MAP<STRING, MAP<STRING, ROW<buyer ROW<id INT>>>>, m ROW<k ROW<buyer ROW<id"
                    + " INT>>>"))
        .containsExactly("[6, 6]");
    assertThat(select("mm.a.b.id", "mm ROW<a ROW<b ROW<id INT>>>")).containsExactly("[5]");
    assertThat(select("mm['a'].b.id", "mm MAP<STRING, ROW<b ROW<id INT>>>")).containsExactly("[5]");
  }

  @Test
  void aRowOfRowsCanBeReadAsAMap() throws Exception {
    DuckDb.run(
        "COPY (SELECT {'home': {'zip': 1}, 'work': {'zip': 2}} s) TO '%s/a.parquet'"
            .formatted(Files.createDirectory(dir.resolve("t"))));

    assertThat(select("s['work'].zip", "s MAP<STRING, ROW<zip INT>>")).containsExactly("[2]");
    assertThatThrownBy(() -> select("s", "s MAP<STRING, ROW<zap INT>>"))
        .hasMessageContaining("has the column s.zap,");
  }

  @Test
  void theRowBeneathAKeyCanBeReadAsAMap() throws Exception {
    DuckDb.run(
        "COPY (SELECT MAP {'home': {'zip': 1}} m) TO '%s/a.parquet'"
            .formatted(Files.createDirectory(dir.resolve("t"))));

    assertThat(select("m.home['zip']", "m ROW<home MAP<STRING, INT>>")).containsExactly("[1]");
  }

  @Test
  void jsonThatIsNotUtf8IsNoMap() throws Exception {
    var schema = MessageTypeParser.parseMessageType("message m { required binary j (JSON); }");
    Path file = Files.createDirectory(dir.resolve("t")).resolve("part-0");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(schema).build()) {
      var latin = Binary.fromConstantByteArray("{\"a\":\"é\"}".getBytes(ISO_8859_1));
      writer.write(new SimpleGroup(schema).append("j", latin));
    }

    for (String type : List.of("MAP<STRING, STRING>", "ARRAY<MAP<STRING, STRING>>")) {
      assertThatThrownBy(() -> select("j", "j " + type)).hasMessageContaining("not UTF-8");
    }
  }

  @Test
  void aKeyThatIsNotUtf8StopsOnlyAQueryThatUsesItsMap() throws Exception {
    var schema =
        MessageTypeParser.parseMessageType(
            """
            message m {
              required int32 n;
              required group marked (MAP) {
                repeated group key_value { required binary key (STRING); required int32 value; }
              }
              required group bare (MAP) {
                repeated group key_value { required binary key; required int32 value; }
              }
            }
            """);
    Path file = Files.createDirectory(dir.resolve("t")).resolve("part-0");
    List<String> maps = List.of("marked", "bare");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file)).withType(schema).build()) {
      var row = new SimpleGroup(schema).append("n", 7);
      for (String name : maps) {
        var map = row.addGroup(name);
        map.addGroup("key_value").append("key", "sound").append("value", 1);
        var latin = Binary.fromConstantByteArray(new byte[] {(byte) 0xE9});
        map.addGroup("key_value").append("key", latin).append("value", 2);
      }
      writer.write(row);
    }

    String columns = "n INT, marked MAP<STRING, INT>, bare MAP<STRING, INT>";
    assertThat(select("n", columns)).containsExactly("[7]");
    for (String name : maps) {
      assertThatThrownBy(() -> select(name, columns)).hasMessageContaining("not UTF-8");
    }
  }

  @Test
  void aTimeInSparksLegacyCalendarStopsOnlyAQueryThatUsesIt() throws Exception {
    DuckDb.run(
        """
        COPY (SELECT 7 n, '1899-12-31 00:00:00+00'::TIMESTAMPTZ born) TO '%s/a.parquet'
          (FORMAT parquet, KV_METADATA {'org.apache.spark.version': '2.4.8'})
        """
            .formatted(Files.createDirectory(dir.resolve("t"))));

    assertThat(select("n", "n INT")).containsExactly("[7]");
    assertThatThrownBy(() -> select("born", "born TIMESTAMP(3)"))
        .hasMessageContaining("legacy calendar");
  }

  @Test
  void hadoopsLz4IsRead() throws Exception {
    var schema = MessageTypeParser.parseMessageType("message m { required int32 n; }");
    Path file = Files.createDirectory(dir.resolve("t")).resolve("part-0");
    try (var writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file))
            .withType(schema)
            .withCompressionCodec(CompressionCodecName.LZ4)
            .build()) {
      writer.write(new SimpleGroup(schema).append("n", 7));
    }

    assertThat(select("n", "n INT")).containsExactly("[7]");
  }

  private List<String> select(String values, String columns) throws Exception {
    return new Command(dir)
        .ok(
            "sql",
            "--final",
            "-e",
            "CREATE TABLE t (%s) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'parquet'); SELECT %s FROM t"
                .formatted(columns, values));
  }
}
