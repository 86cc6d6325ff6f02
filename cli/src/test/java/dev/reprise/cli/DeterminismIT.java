package dev.reprise.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.cli.counting.Counting;
import dev.reprise.cli.terminal.Exit;
import dev.reprise.fixtures.PipelineJar;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeterminismIT {
  private static final String SECRET = "planted-0123456789";

  @TempDir Path dir;

  @Test
  void codeThatCannotReplayIsReportedAtSubmitAndFlaggedInStatus() throws Exception {
    var shell =
        new Shell(dir).with(Map.of("REPRISE_AUDIT_EVERY", "1s", "REPRISE_SECRET_TOKEN", SECRET));
    Path jar = PipelineJar.of(dir, Counting.class);
    Files.write(
        Files.createDirectory(dir.resolve("in")).resolve("0.jsonl"),
        LongStream.range(0, 3000).mapToObj(Long::toString).toList());

    assertThat(shell.run("check", jar, "--json").exitedWith(1).json())
        .extracting(finding -> finding.get("hazard").asText())
        .containsExactly("mutable-state");
    try {
      shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
      var submit =
          shell.ok(
              "submit",
              jar,
              "--name",
              "p",
              "--epoch",
              "1s",
              "--parallelism",
              1,
              "--wait",
              "--set",
              "token=${secret:token}",
              "--in",
              "in=in?rate=200",
              "--out",
              "out=out");
      assertThat(submit.err()).contains("(Counting.java:", "changes the field calls");

      JsonNode samples = awaitDivergence(shell);
      assertThat(samples.findValuesAsText("operator")).containsExactly("counting", "in", "sound");
      assertThat(samples.get(2).get("diverged").asInt()).isZero();
      assertThat(samples.get(2).get("events").asInt()).isPositive();
      assertThat(shell.ok("status", "p").out())
          .contains("diverges  counting, in ", "--operator counting");
    } finally {
      shell.run("cluster", "down", "--dir", "cluster");
    }

    long newest =
        shell
            .ok("find", "p", "--operator", "sound", "--key", 3, "--json")
            .json()
            .getFirst()
            .get("epoch")
            .asLong();
    assertThat(newest).isGreaterThan(1);
    shell.ok(
        "fetch", "p", "--operator", "sound", "--epoch", newest, "--key", 3, "-o", "sound.bundle");
    assertThat(shell.ok("replay", "sound.bundle", "--print").out())
        .contains(SECRET.length() + " letters: ", "/ by zero")
        .doesNotContain(SECRET);
    assertThat(shell.run("find", "p", "--match", " null").code()).isEqualTo(Exit.NOT_FOUND);
    try (var files = Files.walk(dir)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, ISO_8859_1)).as("%s", file).doesNotContain(SECRET);
      }
    }
  }

  /** A sample has the lowest priority, so it may take long on a loaded machine. */
  private static JsonNode awaitDivergence(Shell shell) throws Exception {
    Instant limit = Instant.now().plus(Duration.ofMinutes(10));
    while (true) {
      JsonNode samples = shell.ok("status", "p", "--json").json().getFirst().get("samples");
      if (samples.path(0).path("diverged").asInt() > 0) {
        return samples;
      }
      assertThat(Instant.now()).as("%s", samples).isBefore(limit);
      Thread.sleep(500);
    }
  }
}
