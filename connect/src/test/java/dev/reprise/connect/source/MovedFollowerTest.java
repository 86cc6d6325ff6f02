package dev.reprise.connect.source;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One task of a followed folder opens anew on another node, while the others go on. */
class MovedFollowerTest {
  @TempDir Path in;

  /** The first task has "b", and the second has "a", which would win if both were new. */
  @Test
  void itAgreesOnWhichNameOfAnUnreadFileIsRead() throws IOException {
    try (var run = new Followers(in + "?follow=true").start(2)) {
      Path file = Files.createFile(in.resolve("b"));
      for (int barrier = 0; barrier <= FormerNames.BARRIERS_TO_AGREE; barrier++) {
        run.readAll().commit();
      }
      run.move(1);
      Files.createLink(in.resolve("a"), file);
      Files.writeString(file, "1\n", APPEND);

      assertThat(run.readAll().commit().committed).containsExactly("1");
    }
  }
}
