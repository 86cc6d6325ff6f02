package dev.reprise.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.internal.Scripted;
import dev.reprise.client.ScriptUrls;
import dev.reprise.client.TableShapes;
import dev.reprise.store.Checked;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.GivenUrls;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PipelineFileTest {
  @TempDir Path dir;

  @Test
  void aScriptsDigestCoversWhatItsJarsHold() throws IOException {
    CodeFile first = withJar(1, 0);
    assertThat(withJar(1, 1L << 40)).isEqualTo(first);
    assertThat(withJar(2, 0).sourceDigest()).isNotEqualTo(first.sourceDigest());
  }

  @Test
  void aScriptOfAnEarlierReleaseIsTheSameButDueToBeCompiled() throws IOException {
    CodeFile now = PipelineFile.digestOf(Files.writeString(dir.resolve("job.sql"), "SELECT 1"));
    var stored =
        new CodeFile("job.sql", "e004ebd5b5532a4b85984a62f8ad48a81aa3460c1ca07701f386135d72cdecf5");
    assertThat(now.sourceDigest()).isEqualTo(stored.sourceDigest());
    assertThat(stored.dueToBeCompiled()).isTrue();
    assertThat(now.dueToBeCompiled()).isFalse();
  }

  @Test
  void aForkGetsOnlyAGroupThatItsScriptHasChanged() {
    var fork =
        new Submission(
                "q",
                Checked.describe("code"),
                Map.of(),
                Map.of("t", "kafka://h/t"),
                Map.of(),
                1,
                List.of())
            .withAncestry(new Ancestry("p-1", List.of("p"), List.of(), 0))
            .withFile(inGroup("first"));
    assertThat(ScriptUrls.after(fork, inGroup("first"), false).inputs())
        .containsEntry("t", "kafka://h/t");
    assertThat(ScriptUrls.after(fork, inGroup("second"), false).inputs())
        .containsEntry("t", "kafka://h/t?group=second");
  }

  private static CodeFile inGroup(String group) {
    return new CodeFile(
        "a.sql", group, new GivenUrls(Map.of("t", "kafka://h/t?group=" + group), Map.of()));
  }

  /** Until the level is raised, the command of 0.5.0 may ask any script for its parts. */
  @Test
  void aScriptsPartsNeedNoClassThatTheLastReleaseLacks() {
    assertThat(Scripted.Part.class.getConstructors())
        .singleElement()
        .satisfies(it ->
            assertThat(it.getParameterTypes())
                .containsExactly(
                    String.class,
                    boolean.class,
                    String.class,
                    String.class,
                    List.class,
                    String.class));
  }

  private CodeFile withJar(int content, long builtAt) throws IOException {
    Path jar = dir.resolve("functions.jar");
    try (var zip = new ZipOutputStream(Files.newOutputStream(jar))) {
      var entry = new ZipEntry("rates");
      entry.setTime(builtAt);
      zip.putNextEntry(entry);
      zip.write(content);
    }
    Path script = Files.writeString(dir.resolve("job.sql"), "ADD JAR '" + jar + "'; SELECT 1");
    return PipelineFile.digestOf(script);
  }

  @Test
  void aFolderIsListedAsOftenAsItsTableSays() throws IOException {
    String text =
        """
        CREATE TABLE t (id INT) WITH ('connector' = 'filesystem', 'path' = '/in', 'format' = 'json',
          'source.monitor-interval' = '10 min');
        CREATE TABLE o (id INT) WITH ('connector' = 'blackhole');
        INSERT INTO o SELECT id FROM t;
        """;
    var file = PipelineFile.of(Files.writeString(dir.resolve("t.sql"), text));
    assertThat(file.inputsWith(Map.of()).get("t")).contains("every=600s");

    Path never = Files.writeString(dir.resolve("never.sql"), text.replace("10 min", "0 s"));
    assertThatThrownBy(() -> PipelineFile.of(never).inputsWith(Map.of()))
        .hasMessageContaining("source.monitor-interval");
  }

  @Test
  void aTopicOfChangesStaysInOrderIfAFolderStandsInForIt() throws IOException {
    String text =
        """
        CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED) WITH ('connector' = 'kafka', 'topic' = 't',
          'properties.bootstrap.servers' = 'h', 'properties.group.id' = 'g', 'format' = 'debezium-json');
        CREATE TABLE o (id INT) WITH ('connector' = 'blackhole');
        INSERT INTO o SELECT id FROM t;
        """;
    var file = PipelineFile.of(Files.writeString(dir.resolve("t.sql"), text));
    Map<String, String> given = Map.of("t", "/dump");
    Map<String, String> inputs = file.inputsWith(given);
    assertThat(inputs).containsEntry("t", "/dump?idle=never&serial=true");
    var running =
        new Submission("p", Checked.describe("code"), Map.of(), inputs, Map.of(), 1, List.of());
    assertThat(TableShapes.of(file.script(), running).inputs(given)).isEqualTo(inputs);
  }
}
