package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.client.Job;
import dev.reprise.cluster.pipelines.Counting;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ReusedNameTest {
  @TempDir Path dir;

  @Test
  void theNameOfACancelledAndPurgedPipelineStartsAfresh() throws Exception {
    try (var cluster = new TestCluster(dir, 2)) {
      Path jar = cluster.jar(Counting.class);
      cluster.client.submit(cluster.job("p", jar, 2, 100_000, 100));
      eventually(() -> !cluster.output("p").isEmpty());
      Job second = cluster.job("p", jar, 3, 1_000, 100_000);
      assertThatThrownBy(() -> cluster.client.forget("p")).hasMessageContaining("has not ended");
      cluster.client.cancel("p");
      long attempts = cluster.client.await("p").attempt();
      var manifest = new Manifest(cluster.store, "p");
      eventually(() -> manifest.read().published() == manifest.read().lastEpoch());
      assertThatThrownBy(() -> cluster.client.submit(second)).hasMessageContaining("purge p --all");

      Instant tomorrow = Instant.now().plus(Duration.ofDays(1));
      cluster.client.hold("p", tomorrow, tomorrow, tomorrow);
      assertThatThrownBy(() -> cluster.client.checkMayForget("p")).hasMessageContaining("hold");
      cluster.client.hold("p", tomorrow, tomorrow, Instant.EPOCH);

      cluster.client.purge("p", Instant.EPOCH, Instant.now().plusSeconds(60));
      History stale = manifest.read();
      assertThatThrownBy(() -> cluster.client.submit(second))
          .hasMessageContaining("already has output");
      assertThat(manifest.read().state()).as("after a refusal").isEqualTo(stale.state());
      Files.move(dir.resolve("out-p"), dir.resolve("old-output"));
      cluster.client.submit(second);
      PipelineStatus status = cluster.client.await("p");

      assertThat(cluster.output("p")).isEqualTo(TestCluster.counts(1_000));
      assertThat(status.sourceRecords()).isEqualTo(1_000);
      assertThat(manifest.read().epochs().getFirst().number()).isEqualTo(1);
      var objects = cluster.store.list(Layout.data("p"), "");
      assertThat(objects)
          .isNotEmpty()
          .allMatch(it -> Layout.parseData(it.name()).orElseThrow().attempt() > attempts);
      assertThat(cluster.store.has(stale.version().submission().code().name())).isFalse();
      assertThatThrownBy(() -> manifest.ownOf(stale, objects))
          .as("a stalled leader's sweep")
          .hasMessageContaining("has been freed");
    }
  }
}
