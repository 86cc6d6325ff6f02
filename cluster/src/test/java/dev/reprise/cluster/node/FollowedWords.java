package dev.reprise.cluster.node;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.client.Job;
import dev.reprise.connect.FolderUrl;
import dev.reprise.protocol.PipelineStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;

/** An input of words with no end, so that its pipelines outlast any delay in a test. */
final class FollowedWords {
  private static final int BATCH = 1_000;

  private final TestCluster cluster;
  private final Job bounded;
  private int records;

  FollowedWords(TestCluster cluster, Path jar, int records, int rate) throws IOException {
    this.cluster = cluster;
    this.records = records;
    bounded = cluster.job("words", jar, 1, records, rate);
  }

  Job job(String name, int parallelism) {
    return job(name, parallelism, cluster.outputFolder(name).toString());
  }

  Job job(String name, int parallelism, String output) {
    return new Job(
        name,
        bounded.jar(),
        Map.of(),
        Map.of("words", bounded.inputs().get("words") + "&follow=true"),
        Map.of("counts", output),
        parallelism,
        bounded.epoch(),
        null);
  }

  int records() {
    return records;
  }

  /** Adds more of every word. */
  void append() throws IOException {
    Files.write(
        Path.of(FolderUrl.parse(bounded.inputs().get("words")).folder(), "0.jsonl"),
        IntStream.range(records, records + BATCH).mapToObj(TestCluster::line).toList(),
        APPEND);
    records += BATCH;
  }

  /** Adds records, and waits until the pipeline has committed more than it had. */
  PipelineStatus afterAnotherCommit(String name) throws Exception {
    PipelineStatus before = cluster.client.status(name);
    append();
    cluster
        .watching(name)
        .until(
            "a commit",
            () -> {
              PipelineStatus now = cluster.client.status(name);
              return now.epoch() > before.epoch() && now.sourceRecords() > before.sourceRecords();
            });
    return cluster.client.status(name);
  }

  /** Waits for all output, cancels, and checks that each record was counted once. */
  PipelineStatus endAndCheck(String name) throws Exception {
    cluster
        .watching(name)
        .until("all input", () -> cluster.client.status(name).sourceRecords() >= records);
    cluster
        .watching(name)
        .until(
            "all output",
            () ->
                Files.exists(cluster.outputFolder(name)) && cluster.output(name).size() >= records);
    PipelineStatus running = cluster.client.status(name);
    cluster.client.cancel(name);
    assertThat(cluster.output(name)).isEqualTo(TestCluster.counts(records));
    return running;
  }
}
