package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.client.Upgrade;
import dev.reprise.cluster.pipelines.Aging;
import dev.reprise.cluster.pipelines.AgingByAlarms;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunningClockTest {
  private static final long DOWN_MILLIS = 700;

  @ParameterizedTest
  @ValueSource(classes = {Aging.class, AgingByAlarms.class})
  void itLeavesOutEachTimeThatTheStateLayUnused(
      Class<? extends PipelineDefinition> code, @TempDir Path dir) throws Exception {
    try (var cluster = new TestCluster(dir, 1)) {
      long begun = System.currentTimeMillis();
      var words = new FollowedWords(cluster, cluster.jar(code), 100, 1_000_000);
      cluster.client.submit(words.job("words", 2));
      eventually(() -> cluster.output("words").size() == words.records());
      // It stands while tasks open, and if the machine is starved. Otherwise it loses nothing.
      eventually(() -> {
        long before = stopped(cluster, "words");
        Thread.sleep(DOWN_MILLIS);
        words.append();
        eventually(() -> cluster.output("words").size() == words.records());
        return stopped(cluster, "words") == before;
      });
      long opening = stopped(cluster, "words");
      assertThat(opening).isBetween(0L, System.currentTimeMillis() - begun - DOWN_MILLIS);

      cluster.stop(cluster.nodes.getFirst().member().address());
      Thread.sleep(DOWN_MILLIS);
      cluster.addNode();
      words.append();
      eventually(() -> cluster.output("words").size() == words.records());
      long first = stopped(cluster, "words");
      assertThat(first).isBetween(opening + DOWN_MILLIS, System.currentTimeMillis() - begun);

      cluster.client.cancel("words");
      Thread.sleep(DOWN_MILLIS);
      words.append();
      var outputs = Map.of("counts", cluster.outputFolder("second").toString());
      cluster.client.fork("words", "second", Upgrade.of(null, Map.of(), outputs));
      eventually(() -> !cluster.output("second").isEmpty());
      assertThat(stopped(cluster, "second"))
          .isBetween(first + DOWN_MILLIS, System.currentTimeMillis() - begun);
    }
  }

  private static long stopped(TestCluster cluster, String name) throws IOException {
    return cluster.output(name).stream().mapToLong(Long::parseLong).max().orElseThrow();
  }
}
