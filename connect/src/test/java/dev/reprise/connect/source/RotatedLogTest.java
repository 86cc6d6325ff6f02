package dev.reprise.connect.source;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A log gets a name that is not input, another takes its name, and its writer adds a line. */
class RotatedLogTest {
  @TempDir Path in;

  private Followers follow(String lines) throws IOException {
    Files.createDirectory(in.resolve("_old"));
    Files.writeString(in.resolve("app.log"), lines);
    return new Followers(in + "?follow=true&files=*.log&repeats=rotated")
        .start(1)
        .readAll()
        .commit();
  }

  private void rotate(String to, String newLines) throws IOException {
    Files.move(in.resolve("app.log"), in.resolve(to));
    Files.writeString(in.resolve("app.log"), newLines);
  }

  private void swap(String away, String back) throws IOException {
    Files.move(in.resolve("app.log"), in.resolve(away));
    Files.move(in.resolve(back), in.resolve("app.log"));
  }

  @ParameterizedTest
  @CsvSource({"app.log.1, false", "app.log.1, true", "_old/app.log, true"})
  void itIsNamedUntilItIsRenamedBackAndIsThenReadOn(String old, boolean restarts)
      throws IOException {
    try (var run = follow("1\n2\n")) {
      rotate(old, "4\n");
      assertThat(run.readAll().commit().problem()).isNullOrEmpty();
      Files.writeString(in.resolve(old), "3\n", APPEND);
      assertThat((restarts ? run.start(2) : run).readAll().commit().problem())
          .contains(old, "has grown");

      swap("app.log.2", old);
      run.readAll();
      assertThat((restarts ? run.start(1) : run).readAll().commit().problem()).isNullOrEmpty();
      Files.writeString(in.resolve("app.log.2"), "5\n", APPEND);
      swap(old, "app.log.2");
      assertThat(run.readAll().commit().problem()).isNullOrEmpty();
      assertThat(run.committed).containsExactly("1", "2", "4", "3", "5");
    }
  }

  @Test
  void oneThatWasEmptyIsNamedAfterAnotherRotationToo() throws IOException {
    try (var run = follow("")) {
      rotate("app.log.1", "2\n");
      run.readAll().commit();
      rotate("app.log.2", "3\n");
      run.readAll().commit();
      Files.writeString(in.resolve("app.log.1"), "1\n", APPEND);
      assertThat(run.start(1).readAll().commit().problem()).contains("app.log.1", "has grown");
    }
  }
}
