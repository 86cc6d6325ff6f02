package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.reprise.data.json.SchemaJson;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.incident.fetch.TypedKey;
import dev.reprise.incident.search.SearchTerms;
import dev.reprise.sql.compile.SqlCompiler;
import dev.reprise.sql.runtime.values.LongValues;
import dev.reprise.store.manifest.Plan;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A key that is typed as a script's input has it leads to the key that the script stores. */
class ScriptKeysTest {
  @Test
  void aDecimalGetsItsScaleAndBytesAndLongTextsTheirDigests(@TempDir Path dir) throws Exception {
    Path jar =
        SqlCompiler.compile(
                """
                CREATE TABLE sales (price DECIMAL(8, 2), device BYTES, note STRING) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'json');
                CREATE TABLE counts (n BIGINT) WITH ('connector' = 'blackhole');
                INSERT INTO counts SELECT COUNT(*) FROM sales GROUP BY price, device, note;
                """,
                dir.resolve("script.jar"))
            .jar();
    try (PipelineCode code = PipelineCode.load(jar)) {
      Plan.Operator group =
          Dataflow.of(code.get(), Map.of()).plan(1, Map.of()).operators().getLast();
      String key = "{\"price\":%s,\"device\":\"%s\",\"note\":%s}";
      String note = "é".repeat(1001);
      byte[] stored =
          SchemaJson.encode(
              new Schema.Parser().parse(group.keySchema()),
              key.formatted(
                  "10.50",
                  LongValues.digest(new byte[] {1, 2}),
                  TextNode.valueOf(LongValues.shortened(note))));

      assertThat(new TypedKey(key.formatted("10.5", "AQI=", TextNode.valueOf(note))).formsIn(group))
          .contains(stored);
    }
  }

  @Test
  void nullIsAKeyAndANestedValueIsRefused(@TempDir Path dir) throws Exception {
    Path jar =
        SqlCompiler.compile(
                """
                CREATE TABLE trips (lane ROW<src STRING, dst STRING>) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'json');
                CREATE TABLE counts (n BIGINT) WITH ('connector' = 'blackhole');
                INSERT INTO counts SELECT COUNT(*) FROM trips GROUP BY lane;
                """,
                dir.resolve("script.jar"))
            .jar();
    try (PipelineCode code = PipelineCode.load(jar)) {
      Plan plan = Dataflow.of(code.get(), Map.of()).plan(1, Map.of());
      Plan.Operator group = plan.operators().getLast();
      Schema schema = new Schema.Parser().parse(group.keySchema());

      assertThat(new TypedKey("null").formsIn(group))
          .contains(SchemaJson.encode(schema, "{\"lane\":null}"));
      for (String typed : List.of("{\"src\":\"a\"}", "{\"lane\":{\"src\":\"a\"}}", "[1]")) {
        assertThatThrownBy(
                () -> {
                  new TypedKey(typed).check(List.of(plan), group.name());
                  new TypedKey(typed).checkAbsence(List.of(plan), group.name());
                })
            .hasMessageContaining("only a digest");
      }
      new TypedKey("\"[1]\"").checkAbsence(List.of(plan), group.name());
      new TypedKey("[1]").check(List.of(plan), group.name());
      assertThat(new TypedKey("[1]").formsIn(group))
          .contains(SchemaJson.encode(schema, "{\"lane\":\"[1]\"}"));
    }
  }

  @Test
  void aTimestampIsFoundInTheFormThatAvroGivesIt() {
    var terms = new SearchTerms("", Map.of("ts", "2026-01-04 10:17:00.120"));
    assertThat(terms.matches("{\"ts\":\"2026-01-04T10:17:00.12Z\"}")).isTrue();
    assertThat(terms.matches("{\"ts\":\"2026-01-04T10:17:00.12+01:00\"}")).isFalse();
  }
}
