package dev.reprise.cli;

import static dev.reprise.fixtures.Await.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.connect.Connector;
import dev.reprise.cli.unruly.Unruly;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes of one core and a small heap, and a well-behaved pipeline that runs on both. */
class IsolationIT {
  @TempDir Path dir;
  private Path jar;
  private Shell shell;
  private Store store;
  private ClusterClient client;
  private List<Member> nodes;

  @BeforeEach
  void start() throws Exception {
    shell = new Shell(dir).with(Map.of("REPRISE_JAVA_OPTS", "-Xmx256m -XX:ActiveProcessorCount=1"));
    shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 2);
    store = Stores.open(dir.resolve("cluster/store").toString());
    client = ClusterClient.connect(store);
    nodes = client.nodes();
    List<String> words =
        IntStream.range(0, 100_000).mapToObj(i -> "{\"word\":\"w" + i % 50 + "\"}").toList();
    Files.write(Files.createDirectory(dir.resolve("in")).resolve("words.jsonl"), words);
    Path services = Files.createDirectories(dir.resolve("more/META-INF/services"));
    Files.writeString(services.resolve(Connector.class.getName()), Unruly.class.getName());
    jar = PipelineJar.of(dir, Unruly.class, dir.resolve("more"));
    submit("none", 2, 100, "out");
    await("none", status -> status.published() > 0);
  }

  @AfterEach
  void stop() throws Exception {
    client.close();
    store.close();
    shell.run("cluster", "down", "--dir", "cluster");
  }

  @Test
  void neighboursGoOnAndStatusNamesEachOffender() throws Exception {
    submit("loop", 4, 100, "out");
    submit("flood", 2, 100, "out");
    submit("throw", 2, 100, "out");
    submit("blocked", 1, 100, "blocked://sink");

    awaitProblem("loop", "count has been on one batch");
    awaitProblem("throw", "ArithmeticException: no estimate");
    awaitProblem("blocked", "has been trying to publish its output for");
    await("flood", status -> status.operators().stream().anyMatch(OperatorGauge::behind));
    assertThat(goesOn().attempt()).as("%s", logs()).isOne();

    client.cancel("loop");
    client.cancel("flood");
    // A node says so if a task outlasts its attempt by a few seconds.
    for (int i = 0; i < 5; i++) {
      goesOn();
    }
    assertThat(logs()).doesNotContain("still running");
    assertThat(client.nodes()).isEqualTo(nodes);
  }

  @Test
  void aPipelineThatFillsTheHeapTakesNoNodeDown() throws Exception {
    submit("giant", 2, 100, "out");
    awaitProblem("giant", "OutOfMemoryError");
    client.cancel("giant");
    for (String bug : List.of("hoard", "leak")) {
      submit(bug, 2, 2_000, "out");
      awaitProblem(bug, "filled its node's heap");
      shell.ok("upgrade", bug, "--set", "bug=none", "--keep-state", "count");
      long epoch = client.status(bug).epoch();
      await(
          bug,
          mended -> {
            assertThat(String.valueOf(mended.problem())).doesNotContain("kept from running");
            return mended.epoch() > epoch;
          });
      client.cancel(bug);
      goesOn();
    }
    assertThat(client.nodes()).isEqualTo(nodes);
  }

  @Test
  void noRecordEndsANodeAndEachCrashIsReported() throws Exception {
    var problems =
        Map.of(
            "exit", "called exit(1)",
            "halt", "called exit(1)",
            "nameless", "Unruly$Odd",
            "unprintable", "wrapped",
            "wordy", "wordy xxx");
    for (String bug : new TreeSet<>(problems.keySet())) {
      submit(bug, 1, 100, "out");
      awaitProblem(bug, problems.get(bug));
      await(bug, status -> status.crash() != null && status.crash().evidence() != null);
      client.cancel(bug);
    }
    submit("thread", 2, 100, "out");
    await("thread", status -> status.sourceRecords() > 100);

    eventually("the error", () -> logs().contains("OutOfMemoryError: Java heap space"));
    assertThat(goesOn().attempt()).as("%s", logs()).isOne();
    assertThat(client.nodes()).isEqualTo(nodes);
  }

  @Test
  void aNodeWhoseOwnThreadRunsOutOfHeapIsReplacedWithinItsProcess() throws Exception {
    submit("starve", 1, 100, "out");

    while (nodes.containsAll(client.nodes())) {
      goesOn();
    }
    goesOn();
    assertThat(logs()).contains("Starting afresh");
  }

  @Test
  void neighboursGoOnBesideMoreLoopingLookupsThanThereAreThreads() throws Exception {
    submit("lookups", 1, 100, "out");
    await("lookups", _ -> dir.resolve("notices").toFile().length() >= Unruly.CALLS);
    goesOn();
    assertThat(client.nodes()).isEqualTo(nodes);
  }

  @Test
  void aKeysHistoryInTheConsoleRepeatsNoSideEffect() throws Exception {
    submit("notice", 1, 100, "out");
    while (!shell.run("find", "notice", "--match", "w1", "--json").out().contains("listed")) {
      goesOn();
    }
    client.cancel("notice");

    String page;
    try (var answer = client.query("/key?name=notice&key=w1".getBytes(UTF_8))) {
      page = new String(answer.readAllBytes(), UTF_8);
    }
    assertThat(dir.resolve("notices")).content().matches("x+");
    assertThat(page).contains("it calls java.nio.file.Files.writeString");
  }

  @Test
  void aQuerysProcessEndsWhenItsCallerHasGone() throws Exception {
    submit("slow-replay", 1, 100, "out");
    while (!shell.run("find", "slow-replay", "--match", "w1", "--json").out().contains("listed")) {
      goesOn();
    }
    List<ProcessHandle> queries = List.of();
    try (var _ = client.query("/key?name=slow-replay&key=w1".getBytes(UTF_8))) {
      for (; queries.isEmpty(); queries = queryProcesses()) {
        goesOn();
      }
    }
    assertThat(queries.getFirst().onExit()).succeedsWithin(Duration.ofMinutes(2));
  }

  private List<ProcessHandle> queryProcesses() throws IOException {
    List<ProcessHandle> children = new ArrayList<>();
    for (String node : List.of("node-0", "node-1")) {
      new LocalNode(dir.resolve("cluster").resolve(node).toRealPath())
          .process()
          .ifPresent(it -> it.children().forEach(children::add));
    }
    children.removeIf(it -> !it.info().commandLine().orElse("").contains("QueryProcess"));
    return children;
  }

  @Test
  void aRollingRestartLosesNoCaptureAndRepeatsNoOutput() throws Exception {
    shell.ok("drain", nodes.getFirst().address());
    assertThat(goesOn().nodes()).containsExactly(nodes.getLast().address());
    assertThat(shell.run("drain", nodes.getLast().address()).err()).contains("no other node");
    shell.ok("drain", "--undo", nodes.getFirst().address());
    shell.ok("cluster", "restart", "--dir", "cluster");

    assertThat(client.nodes()).hasSize(2).doesNotContainAnyElementsOf(nodes);
    assertThat(goesOn().gaps()).isZero();
    assertThat(logs()).doesNotContain("failed");
    long records = client.cancel("none").sourceRecords();
    List<String> lines = new ArrayList<>();
    try (var files = Files.list(dir.resolve("out/none"))) {
      for (Path file : files.filter(file -> file.toString().endsWith(".jsonl")).toList()) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    assertThat(lines).hasSize((int) records).doesNotHaveDuplicates();
  }

  private PipelineStatus goesOn() throws Exception {
    long published = client.status("none").published();
    return await("none", status -> status.published() > published + 1);
  }

  private void awaitProblem(String name, String text) throws Exception {
    await(name, status -> status.problem() != null && status.problem().contains(text));
  }

  private PipelineStatus await(String name, Predicate<PipelineStatus> condition) throws Exception {
    Instant deadline = Instant.now().plusSeconds(300);
    while (true) {
      PipelineStatus status = client.status(name);
      if (condition.test(status)) {
        return status;
      }
      assertThat(Instant.now()).as("%s%n%s", status, logs()).isBefore(deadline);
      Thread.sleep(100);
    }
  }

  private String logs() throws IOException {
    return Files.readString(dir.resolve("cluster/node-0/log"))
        + Files.readString(dir.resolve("cluster/node-1/log"));
  }

  private void submit(String bug, int parallelism, int rate, String out) throws IOException {
    client.submit(
        new Job(
            bug,
            jar,
            Map.of("bug", bug),
            Map.of("words", dir.resolve("in") + "?rate=" + rate),
            Map.of("counts", out.contains(":") ? out : dir.resolve(out).resolve(bug).toString()),
            parallelism,
            Duration.ofMillis(500),
            bug.equals("flood") ? List.of() : null));
  }
}
