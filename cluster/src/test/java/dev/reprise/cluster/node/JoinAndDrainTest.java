package dev.reprise.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cluster.pipelines.Counting;
import dev.reprise.protocol.PipelineStatus;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes come and go, and one attempt runs throughout. */
class JoinAndDrainTest {
  private static final String NAME = "words";

  @TempDir Path dir;

  @Test
  void nodesJoinLeaveAndComeBackWithNoRestartAndNoGap() throws Exception {
    try (var cluster = new TestCluster(dir, 2)) {
      var words = new FollowedWords(cluster, cluster.jar(Counting.class), 5_000, 20_000);
      cluster.client.submit(words.job(NAME, 4));
      PipelineStatus first = words.afterAnotherCommit(NAME);
      String worker =
          first.nodes().stream().filter(it -> !it.equals(first.leader())).findAny().orElseThrow();

      cluster.addNode();
      awaitNodes(cluster, words, 3);
      cluster.client.drain(worker, false);
      assertThat(words.afterAnotherCommit(NAME).nodes()).hasSize(2).doesNotContain(worker);
      cluster.client.drain(worker, true);
      awaitNodes(cluster, words, 3);
      cluster.client.drain(worker, false);
      cluster.stop(worker);
      words.afterAnotherCommit(NAME);

      PipelineStatus last = words.endAndCheck(NAME);
      assertThat(last.attempt()).isOne();
      assertThat(last.moves().count()).isGreaterThanOrEqualTo(4);
      assertThat(cluster.client.status(NAME).gaps()).isZero();
    }
  }

  private static void awaitNodes(TestCluster cluster, FollowedWords words, int count)
      throws Exception {
    cluster
        .watching(NAME)
        .until(count + " nodes", () -> words.afterAnotherCommit(NAME).nodes().size() == count);
  }
}
