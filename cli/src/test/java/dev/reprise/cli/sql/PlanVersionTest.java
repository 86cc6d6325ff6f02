package dev.reprise.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.api.internal.Recompiler;
import dev.reprise.api.internal.Scripted;
import dev.reprise.client.CodeFiles;
import dev.reprise.sql.compile.SqlScript;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlanVersionTest {
  private static final String MOVE_ON = "SET 'reprise.plan-version' = '3';\n";

  @TempDir Path dir;

  @Test
  void aScriptKeepsItsVersionUntilItSetsAnother() throws IOException {
    Submission old = running(new CodeFile("job.sql", "00-sql1"));
    assertThat(CodeFiles.adviceOn(old)).contains("recompiled", "plan version 1", "overflow");

    Submission recompiled = upgraded(old, "SELECT 1");
    assertThat(CodeFiles.adviceOn(recompiled))
        .contains("plan version 1", MOVE_ON.strip(), "reprise upgrade p job.sql")
        .doesNotContain("recompiled");

    Submission moved = upgraded(recompiled, MOVE_ON + "SELECT 1");
    assertThat(CodeFiles.planVersionAfter(upgraded(moved, "SELECT 1"))).isEqualTo(3);
    assertThat(CodeFiles.adviceOn(moved)).isNull();
  }

  @Test
  void aScriptIsToldJustTheFixesThatItsReleaseLacks() {
    assertThat(CodeFiles.adviceOn(running(new CodeFile("job.sql", "00-sql2"))))
        .contains("recompiled", "the deletion of a row from before")
        .doesNotContain("release 0.7.0");
    assertThat(CodeFiles.adviceOn(running(new CodeFile("job.sql", "00"))))
        .contains("release 0.7.0", "the deletion of a row from before");
  }

  @Test
  void aJarGetsNoAdvice() {
    assertThat(CodeFiles.adviceOn(running(new CodeFile("job.jar", "00")))).isNull();
  }

  @Test
  void aVersionThatIsUnknownOrComesTooLateIsRefused() {
    assertThatThrownBy(() -> SqlScript.of("SET 'reprise.plan-version' = '99'; SELECT 1"))
        .hasMessageContaining("must be from 1 to " + PlanRule.CURRENT);
    assertThatThrownBy(() -> SqlScript.of("SELECT 1;" + MOVE_ON))
        .hasMessageContaining("before the first table");
  }

  @Test
  void aTestsScriptTakesTheVersionOfItsStateUnlessItHasChosenOne() {
    assertThat(versionOnOldState(SqlScript.of("SELECT 1"))).isEqualTo(1);
    assertThat(versionOnOldState(SqlScript.of("SELECT 1", 2))).isEqualTo(2);
    assertThat(versionOnOldState(SqlScript.of(MOVE_ON + "SELECT 1"))).isEqualTo(3);
  }

  private static int versionOnOldState(SqlScript script) {
    return ((Scripted) new SqlScript(Recompiler.fitting(script.type(), () -> 1)).get())
        .planVersion();
  }

  private Submission upgraded(Submission running, String text) throws IOException {
    Path script = Files.writeString(dir.resolve("job.sql"), text);
    return running(PipelineFile.of(script, CodeFiles.planVersionAfter(running)).script());
  }

  private static Submission running(CodeFile file) {
    return new Submission(
            "p", new StoredObject("code", 0, 0), Map.of(), Map.of(), Map.of(), 1000, List.of())
        .withFile(file);
  }
}
