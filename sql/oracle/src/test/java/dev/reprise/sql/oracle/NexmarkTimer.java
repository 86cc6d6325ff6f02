package dev.reprise.sql.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.cluster.node.Node;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.sql.compile.CompiledScript;
import dev.reprise.sql.compile.SqlCompiler;
import dev.reprise.store.FileTrees;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.TableResult;

/**
 * Prints the CPU time that one engine takes for each event of each Nexmark query, after an untimed
 * run. Results are discarded. Reprise records everything, and Flink keeps its state on the heap.
 */
final class NexmarkTimer {
  private static final Map<String, String> TUNED =
      Map.of(
          "pipeline.auto-watermark-interval", "200 ms",
          "pipeline.object-reuse", "true",
          "table.exec.mini-batch.enabled", "true",
          "table.exec.mini-batch.allow-latency", "2 s",
          "table.exec.mini-batch.size", "50000",
          "table.optimizer.distinct-agg.split.enabled", "true");

  private NexmarkTimer() {}

  /**
   * The arguments are flink or reprise, Nexmark's checkout, a folder with the events in its folders
   * {@code warm} and {@code timed}, the number of timed events, and a regex of queries.
   */
  public static void main(String[] args) throws Exception {
    for (String run : List.of("warm", "timed")) {
      Path own = Path.of(System.getProperty("oracle.dir"), run);
      for (Question question :
          NexmarkQueries.questions(Path.of(args[1]), own, Path.of(args[2], run), false)) {
        if (question.name().matches(args[4])) {
          Duration cpu = args[0].equals("flink") ? onFlink(question) : onReprise(question, own);
          if (run.equals("timed")) {
            System.out.printf(
                Locale.ROOT,
                "%s %s: %.2f microseconds an event%n",
                question.name(),
                args[0],
                cpu.toNanos() / 1e3 / Long.parseLong(args[3]));
          }
        }
      }
    }
    System.exit(0);
  }

  private static Duration onFlink(Question question) throws Exception {
    TableEnvironment tables = FlinkRunner.prepared(question, false);
    TUNED.forEach(tables.getConfig()::set);
    tables.executeSql(
        "CREATE TABLE answer (%s) WITH ('connector' = 'blackhole')"
            .formatted(FlinkRunner.columns(question)));
    TableResult job = tables.executeSql("INSERT INTO answer " + question.forFlink());
    Duration start = cpu();
    job.await();
    return cpu().minus(start);
  }

  private static Duration onReprise(Question question, Path dir) throws Exception {
    String text =
        "%s;\nCREATE TABLE answer WITH ('connector' = 'blackhole') AS %s;"
            .formatted(String.join(";\n", question.before()), question.query());
    CompiledScript script = SqlCompiler.compile(text, dir.resolve(question.name() + ".jar"));
    Path cluster = dir.resolve("cluster");
    Store store = Stores.open(cluster.resolve("store").toString());
    try (Node _ = Node.start(Node.Options.local(store.url(), cluster.resolve("node")));
        ClusterClient client = ClusterClient.connect(store)) {
      Duration start = cpu();
      client.submitPatiently(
          new Job(
              question.name(),
              script.jar(),
              Map.of(),
              script.inputs(),
              script.outputs(),
              1,
              Duration.ofSeconds(5),
              null));
      PipelineStatus status = client.await(question.name());
      Duration used = cpu().minus(start);
      assertThat(status.state()).isEqualTo(PipelineStatus.State.FINISHED);
      assertThat(status.gaps()).as("epochs that were not recorded").isZero();
      return used;
    } finally {
      FileTrees.delete(cluster);
    }
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
