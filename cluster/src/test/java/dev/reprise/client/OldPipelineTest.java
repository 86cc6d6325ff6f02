package dev.reprise.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.cluster.node.Node;
import dev.reprise.cluster.pipelines.Outlawed;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Request;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class OldPipelineTest {
  @Test
  void aRecordIsSetAsideInCodeThatWouldNowBeRefused(@TempDir Path dir) throws Exception {
    Path in = Files.createDirectory(dir.resolve("in"));
    Files.write(in.resolve("0.jsonl"), List.of("junk", "{\"word\":\"a\"}"));
    var job =
        new Job(
            "p",
            PipelineJar.of(dir, Outlawed.class),
            Map.of(),
            Map.of("words", in.toString()),
            Map.of("counts", dir + "/out"),
            1,
            Duration.ofMillis(200),
            null);
    try (Store store = Stores.open(dir + "/store");
        var _ = Node.start(Node.Options.local(store.url(), dir.resolve("node")));
        var client = ClusterClient.connect(store)) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> client.submit(job))
          .withMessageContaining("would never expire");
      submitAsAnEarlierRelease(client, job);
      for (var status = client.status("p");
          status.crash() == null || status.crash().evidence() == null;
          status = client.status("p")) {
        Thread.sleep(20);
      }

      client.setAside("p", Map.of("dead-letters", dir + "/dead"), _ -> {});

      assertThat(client.await("p").state()).isEqualTo(PipelineStatus.State.FINISHED);
      assertThat(dir.resolve("dead")).isDirectoryContaining("glob:**.jsonl");
    }
  }

  private static void submitAsAnEarlierRelease(ClusterClient client, Job job) throws IOException {
    StoredObject jar = client.storeJar(job, "");
    var plan = client.plan(job, 1, () -> jar, Map.of(), false, Set.of());
    var submission =
        ClusterClient.submission(job, jar, ClusterClient.captured(job, plan), Map.of(), null, null);
    client.ask(new Request.Submit("old", submission, plan));
  }
}
