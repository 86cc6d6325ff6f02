package dev.reprise.sql.compile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Message;
import dev.reprise.junit.TestPipeline;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's keys and tombstones. A message is written here as KEY=VALUE, with a dash for none. */
@Tag("slow")
class MessagesTest {
  private static final String TOPIC =
      "'topic' = 't', 'properties.bootstrap.servers' = 'broker.invalid:1', ";
  private static final String KAFKA =
      TOPIC + "'connector' = 'kafka', 'scan.startup.mode' = 'earliest-offset', ";
  private static final String UPSERTS =
      TOPIC + "'connector' = 'upsert-kafka', 'key.format' = 'csv', 'value.format' = 'csv'";

  @Test
  void aRawCopyKeepsWhatMessagesLack() {
    String keyed =
        "'format' = 'raw', 'key.format' = 'raw', 'key.fields' = 'k', 'value.fields-include' ="
            + " 'EXCEPT_KEY'";
    assertThat(run(copy("k STRING, v STRING", KAFKA + keyed), "a=1", "a=-", "-=2", "b="))
        .containsExactly("a=1", "a=-", "-=2", "b=");
    assertThat(run(copy("v BYTES NOT NULL", KAFKA + "'format' = 'raw'"), "a=1", "a=-"))
        .containsExactly("-=1");
    assertThat(run(copy("v BYTES", KAFKA + "'format' = 'raw'"), "a=1", "a=-"))
        .containsExactly("-=1", "-=-");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ERROR", "DROP"})
  void aTombstoneNeedsOnlyItsKey(String enforcer) {
    String setting = "SET 'table.exec.sink.not-null-enforcer' = '" + enforcer + "';";
    assertThat(
            run(
                setting + copy("k INT PRIMARY KEY NOT ENFORCED, v STRING NOT NULL", UPSERTS),
                "1=1,a",
                "1=-"))
        .containsExactly("1=1,a", "1=-");
  }

  @Test
  void soDoesDebeziumsDeletion() {
    String script =
        """
        CREATE TABLE t (k INT PRIMARY KEY NOT ENFORCED, v INT NOT NULL, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
          WITH (%s 'format' = 'debezium-json');
        CREATE TABLE o (v INT PRIMARY KEY NOT ENFORCED, n BIGINT) WITH (%s);
        INSERT INTO o SELECT v, COUNT(ts) FROM t GROUP BY v
        """
            .formatted(KAFKA, UPSERTS);
    assertThat(
            run(
                script,
                "-={'op':'c','after':{'k':1,'v':7,'ts':'2027-01-01 00:00:00'}}",
                "-={'op':'d','before':{'k':1}}"))
        .containsExactly("7=7,1", "7=-");
  }

  @Test
  void changesAreSentUnderTheirPrimaryKey() {
    assertThat(
            run(
                copy("k INT PRIMARY KEY NOT ENFORCED, v INT", KAFKA + "'format' = 'debezium-json'"),
                "-={'op':'c','after':{'k':1,'v':7}}",
                "-={'op':'d','before':{'k':1}}"))
        .containsExactly(
            "{'k':1}={'before':null,'after':{'k':1,'v':7},'op':'c'}",
            "{'k':1}={'before':{'k':1,'v':7},'after':null,'op':'d'}");
  }

  @Test
  void anInputMayGoOnAfterRetention(@TempDir Path dir) throws IOException {
    String script =
        copy("v STRING", KAFKA + "'format' = 'raw', 'properties.auto.offset.reset' = 'earliest'");
    assertThat(SqlCompiler.compile(script, dir.resolve("a.jar")).inputs().get("t"))
        .contains("auto.offset.reset=earliest");
  }

  @Test
  void avroHasNoUnionForWhatIsNotNull() {
    String script =
        """
        CREATE TABLE t (k INT, v INT) WITH (%s 'format' = 'csv');
        CREATE TABLE o (k INT PRIMARY KEY NOT ENFORCED, v INT, a ARRAY<INT NOT NULL> NOT NULL) WITH (%s);
        INSERT INTO o SELECT k, v, ARRAY[v] FROM t
        """
            .formatted(KAFKA, UPSERTS.replace("csv", "avro"));
    try (var test = TestPipeline.of(SqlScript.of(script))) {
      assertThat(test.sendLines("t", "7,50").messages("o").getFirst().key()).containsExactly(14);
    }
    assertThatThrownBy(() -> run(script, "-=7,")).hasStackTraceContaining("a has a NULL in a part");
  }

  @Test
  void aKeyIsNotPadded() {
    String script =
        ("CREATE TABLE t (k STRING) WITH (%s 'format' = 'csv'); CREATE TABLE o (k CHAR(3) PRIMARY"
                + " KEY NOT ENFORCED, v CHAR(3)) WITH (%s); INSERT INTO o SELECT k, k FROM t")
            .formatted(KAFKA, UPSERTS.replace("csv", "json"));
    assertThat(run(script, "-=a")).containsExactly("{'k':'a'}={'k':'a','v':'a  '}");
  }

  @Test
  void aBadKeyMayBePassedOver() {
    String options = UPSERTS.replace("csv", "json") + ", 'key.json.ignore-parse-errors' = 'true'";
    String columns = "k INT PRIMARY KEY NOT ENFORCED, v INT";
    assertThat(run(copy(columns, options), "bad={'k':1,'v':2}", "bad=-"))
        .containsExactly("{'k':1}={'k':1,'v':2}");
    assertThat(
            run(
                copy(columns, options + ", 'value.fields-include' = 'EXCEPT_KEY'"),
                "bad={'v':1}",
                "{'k':1}={'v':2}"))
        .containsExactly("{'k':1}={'v':2}");
  }

  private static String copy(String columns, String options) {
    return "CREATE TABLE t (%s) WITH (%s); CREATE TABLE o LIKE t; INSERT INTO o SELECT * FROM t"
        .formatted(columns, options);
  }

  private static List<String> run(String script, String... messages) {
    try (var test = TestPipeline.of(SqlScript.of(script)).parallelism(1)) {
      for (String message : messages) {
        String[] parts = message.replace('\'', '"').split("=", -1);
        test.send("t", new Message(bytes(parts[0]), bytes(parts[1]), List.of(), 0));
      }
      return test.messages("o").stream()
          .map(it -> (text(it.key()) + "=" + text(it.value())).replace('"', '\''))
          .toList();
    }
  }

  private static byte[] bytes(String text) {
    return text.equals("-") ? null : text.getBytes(UTF_8);
  }

  private static String text(byte[] bytes) {
    return bytes == null ? "-" : new String(bytes, UTF_8);
  }
}
