package dev.reprise.connect.source;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two files of one task are idle, and one wakes. The other has 5 s, though {@code idle} is 1 s. */
class GraceTest {
  @TempDir Path in;
  private Followers run;
  private Followers.Task task;

  @BeforeEach
  void fallIdle() throws IOException {
    run = new Followers(in + "?follow=true");
    run.idle = Duration.ofSeconds(1);
    Files.createFile(in.resolve("a"));
    Files.createFile(in.resolve("b"));
    task = run.start(1).tasks.getFirst();
    task.look();
    readBoth(0);
    readBoth(1000);
    assertThat(task.intake.idle()).isTrue();
  }

  @AfterEach
  void close() throws IOException {
    run.close();
  }

  private void readBoth(long millis) throws IOException {
    task.read(0, 10, millis * 1_000_000);
    task.read(1, 10, millis * 1_000_000);
  }

  private void keepABusy(long fromMillis, long toMillis) throws IOException {
    for (long millis = fromMillis; millis < toMillis; millis += 500) {
      Files.writeString(in.resolve("a"), "1\n", APPEND);
      readBoth(millis);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsIdleAgainAfterFiveSeconds(boolean restarted) throws IOException {
    if (restarted) {
      List<Position> idle =
          run.commit().snapshots.getFirst().positions().stream()
              .map(at -> new Position(at.partition(), at.name(), 0, at.note(), 0, 0, true))
              .toList();
      run.snapshots =
          List.of(new TaskSnapshot("in", 0, 0, idle, List.of(), List.of(), 0, 0, false));
      task = run.start(1).tasks.getFirst();
    }
    keepABusy(10_000, 15_000);
    assertThat(task.intake.idlePartitions()).isEmpty();

    keepABusy(15_000, 15_500);
    assertThat(task.intake.idlePartitions()).containsExactly(1);
  }

  @Test
  void aBlankLineTakesNoneOfThemAway() throws IOException {
    keepABusy(10_000, 11_000);
    Files.writeString(in.resolve("b"), "\n");
    task.read(1, 10, 11_000_000_000L, true);
    keepABusy(11_000, 15_000);

    assertThat(task.intake.idlePartitions()).isEmpty();
  }

  /** That is how a consumer treats the files of two tasks. */
  @Test
  void theyEndOnceNoFileIsAwake() throws IOException {
    keepABusy(10_000, 10_500);
    readBoth(10_500);
    readBoth(11_500);

    assertThat(task.intake.idle()).isTrue();
  }
}
