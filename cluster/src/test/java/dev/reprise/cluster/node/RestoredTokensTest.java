package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.client.RestoreChoice;
import dev.reprise.protocol.access.Keyring;
import dev.reprise.protocol.access.RoleGrant;
import dev.reprise.store.NotPermitted;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A store that has gone back does not know which tokens were revoked. */
@Tag("slow")
class RestoredTokensTest {
  private static final List<RoleGrant> ROLES = List.of(RoleGrant.parse("deploy"));

  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void noTokenIsTakenUntilItIsReinstated(boolean inPlace, boolean hasPipeline) throws Exception {
    var table = new Table(dir);
    long gone;
    long kept;
    try (var cluster = new TestCluster(dir, 1)) {
      gone = create(cluster, "gone");
      kept = create(cluster, "kept");
      if (hasPipeline) {
        table.submit(cluster.client, table.folder.toString());
      }
    }
    Path backup = Restores.copy(dir.resolve("store"), dir.resolve("backup"));
    try (var cluster = new TestCluster(dir, 1)) {
      assertThat(cluster.nodes.getFirst().keyring().holderOf(kept).name()).isEqualTo("kept");
      if (inPlace) {
        table.send();
        table.awaitPublished(cluster.client, "p");
      }
    }

    Restores.putBack(backup, dir, inPlace);
    try (var cluster = new TestCluster(dir, 1)) {
      assertThatThrownBy(() -> cluster.nodes.getFirst().keyring().holderOf(gone))
          .isInstanceOf(NotPermitted.class);
      new Keyring(cluster.store).reinstate(List.of("kept"));
    }
    try (var cluster = new TestCluster(dir, 1)) {
      Keyring keys = cluster.nodes.getFirst().keyring();
      assertThat(keys.holderOf(kept).name()).isEqualTo("kept");
      assertThatThrownBy(() -> keys.holderOf(gone)).isInstanceOf(NotPermitted.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aSecretThatWasReplacedDoesNotComeBack(boolean inPlace) throws Exception {
    var table = new Table(dir);
    String leaked;
    try (var cluster = new TestCluster(dir, 1)) {
      leaked = secretOf(cluster.nodes.getFirst());
      table.submit(cluster.client, table.folder.toString());
      table.awaitPublished(cluster.client, "p");
    }
    Path backup = Restores.copy(dir.resolve("store"), dir.resolve("backup"));
    try (var cluster = new TestCluster(dir, 1)) {
      table.send();
      table.awaitPublished(cluster.client, "p");
      assertThat(secretOf(cluster.nodes.getFirst())).isEqualTo(leaked);
      new Keyring(cluster.store).changeSecret();
    }

    Restores.putBack(backup, dir, inPlace);
    String fresh;
    try (var cluster = new TestCluster(dir, 2)) {
      cluster
          .client
          .restorer()
          .restore("p", new RestoreChoice(Map.of(), Map.of(), true, true, false));
      eventually(() -> cluster.nodes.stream().noneMatch(it -> secretOf(it).equals(leaked)));
      fresh = secretOf(cluster.nodes.getFirst());
      table.send();
      table.awaitPublished(cluster.client, "p");
    }
    try (var cluster = new TestCluster(dir, 1)) {
      assertThat(cluster.nodes.getFirst().keyring().isSecretDue()).isFalse();
      assertThat(secretOf(cluster.nodes.getFirst())).isEqualTo(fresh);
    }
  }

  private static String secretOf(Node node) {
    return node.keyring().metricsToken();
  }

  private static long create(TestCluster cluster, String name) throws Exception {
    return new Keyring(cluster.store).create(name, ROLES).id();
  }
}
