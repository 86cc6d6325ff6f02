package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;

import dev.reprise.client.Job;
import dev.reprise.cluster.pipelines.Counting;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class MendedFileTest {
  private static final String LINE = "{\"word\":\"a\"}\n";

  @Test
  void theQuestionAboutAMendedFileIsNotHiddenByTheFailure(@TempDir Path dir) throws Exception {
    Path in = Files.createDirectory(dir.resolve("followed"));
    Path file = Files.writeString(in.resolve("a.jsonl"), LINE);
    try (var cluster = new TestCluster(dir, 1)) {
      Job job = cluster.job("words", cluster.jar(Counting.class), 1, 0, 1);
      var inputs = Map.of("words", in + "?follow=true");
      cluster.client.submit(
          new Job("words", job.jar(), Map.of(), inputs, job.outputs(), 1, job.epoch(), null));
      eventually(() -> cluster.client.status("words").sourceRecords() == 1);
      Files.writeString(file, "bad\n", APPEND);
      eventually(() -> cluster.client.status("words").crash() != null);

      Files.move(Files.writeString(dir.resolve("mended"), LINE + LINE), file, ATOMIC_MOVE);
      eventually(() -> ("" + cluster.client.status("words").problem()).contains("reprise answer"));
    }
  }
}
