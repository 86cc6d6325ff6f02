package dev.reprise.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.client.Upgrade;
import dev.reprise.cluster.pipelines.Tabling;
import dev.reprise.cluster.plugin.Loading;
import dev.reprise.fixtures.PipelineJar;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sinks that leave epochs unread on purpose, and must not pass for those of a restored store. */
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
  void oneThatSkipsIsNotTakenToDiscardThoughItsCodeIsOutsideTheJar() throws Exception {
    var table = new Table(dir, Loading.class);
    Files.writeString(
        dir.resolve("plugin"),
        PipelineJar.of(Files.createDirectory(dir.resolve("other")), Tabling.class)
            .toUri()
            .toString());
    try (var cluster = new TestCluster(dir, 1)) {
      table.submit(cluster.client, table.url());
      table.awaitPublished(cluster.client, "p");
      Files.createFile(table.folder.resolve("ahead"));
      table.send();
      Table.awaitProblem(cluster.client, "backup");
    }
  }

  @Test
  void aFolderVouchesForADryRunUnderAnyLeader() throws Exception {
    var table = new Table(dir);
    Path dry = Files.createFile(table.folder.resolve("dry"));
    try (var cluster = new TestCluster(dir, 1)) {
      table.submitEmpty(cluster.client, table.url(), "out,kept");
      cluster.client.upgrade("p", Upgrade.of(null, Map.of(), Map.of("kept", dir + "/kept")));
    }
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.rescale("p", 2);
      table.send();
      table.awaitPublished(cluster.client, "p");
      assertThat(Files.readAllLines(dry))
          .isNotEmpty()
          .allMatch(epoch -> Long.parseLong(epoch) < 1_000_000);
    }
  }

  @Test
  void aDryRunThatNothingVouchesForIsToldHowToShowItself() throws Exception {
    var table = new Table(dir);
    Files.createFile(table.folder.resolve("dry"));
    try (var cluster = new TestCluster(dir, 1)) {
      table.submit(cluster.client, table.url());
      Table.awaitProblem(cluster.client, "commits().check");
    }
  }
}
