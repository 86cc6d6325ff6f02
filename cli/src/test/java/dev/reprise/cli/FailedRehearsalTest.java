package dev.reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the launcher's functions with a stand-in for the JVM, which fails only at first. */
class FailedRehearsalTest {
  @Test
  void itIsTriedAgain(@TempDir Path dir) throws Exception {
    String script =
        """
        set -e; source "$1/scripts/common.sh"; build=$PWD REPRISE_JAR=$PWD/reprise.jar
        java=false; rehearse
        writes_a_cache() { touch cache; }
        java=writes_a_cache; rehearse_if_failed; wait
        """;
    Process bash =
        new ProcessBuilder(
                "bash", "-c", script, "test", Shell.REPOSITORY.toAbsolutePath().toString())
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .start();

    assertThat(bash.getInputStream()).asString(UTF_8).contains("rehearsal failed");
    assertThat(bash.waitFor()).isZero();
    assertThat(dir.toFile().list())
        .contains("reprise.jar.aot", "reprise.jar.sql.aot", "reprise.jar.node.aot")
        .noneMatch(it -> it.startsWith("rehearsal."));
  }
}
