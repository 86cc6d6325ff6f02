package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  @Test
  @Timeout(1200)
  void goesFromAWrongLineToAKeptTest(@TempDir Path dir) throws Exception {
    Path work = dir.resolve("a user's folder");
    String story =
        new Shell(dir).with(Map.of("REPRISE_DEMO_SECONDS", "90")).ok("demo", "--dir", work).out();

    // The bundle has all of the key's epoch, or only its events up to the wrong line.
    Matcher fetched =
        Pattern.compile("(?m)^incident.bundle: ((\\d+ events? of )?key .+ of estimate in eta)")
            .matcher(story);
    assertThat(fetched.find()).as(story).isTrue();
    assertThat(story)
        .containsSubsequence(
            "$ kill -9",
            "eta: finished",
            "attempt 2",
            "has eta=",
            "Stopped 2 nodes",
            "identical: " + fetched.group(1),
            "diverged: " + fetched.group(1),
            "1 tests failed",
            "1 tests successful");
    assertThat(Files.readAllLines(work.resolve("replayed")))
        .contains(Files.readString(work.resolve("wrong-line")).strip());
    new Shell(work).ok("audit", "eta");
  }
}
