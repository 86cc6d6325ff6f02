package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.toMap;

import dev.reprise.api.connect.Connector;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.cluster.pipelines.Tabling;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.protocol.PipelineStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The input of a pipeline "p" of {@link Tabling}, which a test adds to, and its output's folder.
 */
final class Table {
  final Path folder;
  private final Path dir;
  private final Class<?> code;
  private final Path input;
  private int sent;

  Table(Path dir) throws IOException {
    this(dir, Tabling.class);
  }

  /** {@code code} has the input, parameter and scheme of {@link Tabling}. */
  Table(Path dir, Class<?> code) throws IOException {
    this.code = code;
    this.dir = dir;
    folder = Files.createDirectories(dir.resolve("table"));
    input = Files.createDirectories(dir.resolve("in")).resolve("rows.jsonl");
  }

  /** The folder as a user's own sink. */
  String url() {
    return "table://" + folder;
  }

  void submit(ClusterClient client, String url) throws Exception {
    submit(client, url, "out");
  }

  void submit(ClusterClient client, String url, String output) throws Exception {
    send();
    submitEmpty(client, url, output);
  }

  void submitEmpty(ClusterClient client, String url, String output) throws Exception {
    client.submit(job("p", url, output));
  }

  Job job(String name, String url, String output) throws Exception {
    Path services = Files.createDirectories(dir.resolve("library/META-INF/services"));
    Files.writeString(services.resolve(Connector.class.getName()), code.getName());
    return new Job(
        name,
        PipelineJar.of(dir, code, dir.resolve("library")),
        Map.of("output", output),
        Map.of("rows", input.getParent() + "?follow=true"),
        Stream.of(output.split(",", -1)).collect(toMap(it -> it, _ -> url)),
        1,
        Duration.ofMillis(100),
        null);
  }

  void send() throws IOException {
    Files.write(input, List.of(row(sent++)), CREATE, APPEND);
  }

  /** Waits until the pipeline has published all that was sent. */
  void awaitPublished(ClusterClient client, String pipeline) throws Exception {
    eventually(() -> {
      PipelineStatus status = client.status(pipeline);
      return status.sourceRecords() == sent && status.published() == status.epoch();
    });
  }

  /** Waits for the last thing that "p" writes in its folder, which no command waits for. */
  void awaitLeft() throws Exception {
    eventually(() -> Files.exists(folder.resolve(".reprise/p/.left")));
  }

  static void awaitProblem(ClusterClient client, String text) throws Exception {
    eventually(() -> String.valueOf(client.status("p").problem()).contains(text));
  }

  List<String> sent() {
    return IntStream.range(0, sent).mapToObj(Table::row).toList();
  }

  /** The rows in a folder, in the order of their files' names. */
  static List<String> rows(Path folder) throws IOException {
    List<String> rows = new ArrayList<>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.sorted().toList()) {
        if (!file.getFileName().toString().startsWith(".")) {
          rows.addAll(Files.readAllLines(file));
        }
      }
    }
    return rows;
  }

  private static String row(int n) {
    return "{\"n\":" + n + "}";
  }
}
