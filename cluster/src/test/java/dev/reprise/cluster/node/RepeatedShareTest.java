package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cluster.pipelines.Filing;
import dev.reprise.protocol.PipelineStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A share whose call has failed comes again. A node tries twice, the leader then stands in for it,
 * and after that third failure the whole epoch is tried again.
 */
class RepeatedShareTest {
  private static final String REFUSAL = "never been given";

  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource({"2, .plain", "2, .checks", "3, .plain", "3, .checks"})
  void aParallelSinkMaySkipWhatAFailedCallWrote(int failures, String kind) throws Exception {
    var table = new Table(dir, Filing.class);
    assertThat(problemAfter(table, failures, kind)).doesNotContain(REFUSAL);
    assertThat(Table.rows(table.folder)).isEqualTo(table.sent());
  }

  @Test
  void aFailedCallDoesNotExcuseSkippingWhatNoCallRead() throws Exception {
    assertThat(problemAfter(new Table(dir, Filing.class), 2, ".ahead")).contains(REFUSAL);
  }

  @Test
  void aSinkIsNotToldThatARefusedEpochIsPublished() throws Exception {
    var table = new Table(dir, Filing.class);
    try (var cluster = new TestCluster(dir, 1)) {
      table.submit(cluster.client, table.url());
      table.awaitPublished(cluster.client, "p");
      String newest = Files.readString(table.folder.resolve(".newest"));
      Files.createFile(table.folder.resolve(".ahead"));
      table.send();
      Table.awaitProblem(cluster.client, REFUSAL);
      assertThat(table.folder.resolve(".newest")).hasContent(newest);
    }
  }

  private String problemAfter(Table table, int failures, String kind) throws Exception {
    try (var cluster = new TestCluster(dir, 1)) {
      table.submit(cluster.client, table.url());
      table.awaitPublished(cluster.client, "p");
      Files.createFile(table.folder.resolve(kind));
      Files.writeString(table.folder.resolve(".mute"), "" + failures);
      table.send();
      eventually(() -> {
        PipelineStatus status = cluster.client.status("p");
        return (status.sourceRecords() == 2 && status.published() == status.epoch())
            || String.valueOf(status.problem()).contains(REFUSAL);
      });
      return String.valueOf(cluster.client.status("p").problem());
    }
  }
}
