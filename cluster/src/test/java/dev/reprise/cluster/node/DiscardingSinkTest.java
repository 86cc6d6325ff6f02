package dev.reprise.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cluster.dryrun.Logging;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sinks that leave epochs unread on purpose, and must not pass for those of a restored store. */
@Timeout(120)
class DiscardingSinkTest {
  @TempDir Path dir;

  @Test
  void oneThatHasReadMayBeMutedUnderAnyLeader() throws Exception {
    var table = new Table(dir);
    try (var cluster = new TestCluster(dir, 1)) {
      table.submit(cluster.client, table.url());
      table.awaitPublished(cluster.client, "p");
    }
    Files.createFile(table.folder.resolve("discards"));
    try (var cluster = new TestCluster(dir, 1)) {
      table.send();
      table.awaitPublished(cluster.client, "p");
      assertThat(Table.rows(table.folder)).containsExactly(table.sent().getFirst());
    }
  }

  @Test
  void oneThatHasNoCodeToReadMayLogItsEpochsUnderAnyLeader() throws Exception {
    var table = new Table(dir, Logging.class);
    try (var cluster = new TestCluster(dir, 1)) {
      table.submitEmpty(cluster.client, table.url(), "out");
      TestCluster.eventually(() -> cluster.client.status("p").epoch() > 0);
    }
    try (var cluster = new TestCluster(dir, 1)) {
      table.send();
      table.awaitPublished(cluster.client, "p");
      assertThat(cluster.client.status("p").problem()).isNull();
    }
  }

  @Test
  void aDryRunIsGivenNoEpochButThePipelinesOwn() throws Exception {
    var table = new Table(dir);
    Path dry = Files.createFile(table.folder.resolve("dry"));
    try (var cluster = new TestCluster(dir, 1)) {
      table.submitEmpty(cluster.client, table.url(), "out");
      cluster.client.rescale("p", 2);
      table.send();
      table.awaitPublished(cluster.client, "p");

      assertThat(Files.readAllLines(dry))
          .isNotEmpty()
          .allMatch(epoch -> Long.parseLong(epoch) < 1_000_000);
    }
  }
}
