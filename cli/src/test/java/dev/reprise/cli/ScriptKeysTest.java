package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.reprise.data.json.SchemaJson;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.incident.fetch.TypedKey;
import dev.reprise.sql.compile.SqlCompiler;
import dev.reprise.sql.runtime.values.LongValues;
import dev.reprise.store.manifest.Plan;
import java.nio.file.Path;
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
}
