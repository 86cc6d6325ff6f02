package dev.reprise.cli;

import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** Reads output folders, as they are being published to. */
final class Outputs {
  private Outputs() {}

  /** The files in view, by epoch. */
  static List<Path> files(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> !file.getFileName().toString().startsWith(".")).sorted().toList();
    }
  }

  static List<String> lines(Path folder) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path file : files(folder)) {
      lines.addAll(Files.readAllLines(file));
    }
    return lines;
  }

  /** The lines, once there are at least so many. */
  static List<String> await(Path folder, int count) throws Exception {
    eventually(count + " lines in " + folder, () -> lines(folder).size() >= count);
    return lines(folder);
  }

  static void eventually(String what, Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + Duration.ofMinutes(5).toNanos();
    while (!condition.call()) {
      if (System.nanoTime() - deadline > 0) {
        fail("waited in vain for " + what);
      }
      Thread.sleep(50);
    }
  }
}
