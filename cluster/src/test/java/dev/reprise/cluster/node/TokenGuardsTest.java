package dev.reprise.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.client.ClusterClient;
import dev.reprise.client.ClusterStore;
import dev.reprise.client.Upgrade;
import dev.reprise.protocol.access.Keyring;
import dev.reprise.protocol.access.RoleGrant;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The guards on a family see the relatives that a token's holder can't. */
@Tag("slow")
class TokenGuardsTest {
  @TempDir Path dir;
  private TestCluster cluster;
  private Table table;
  private ClusterStore remote;
  private ClusterClient team;

  @BeforeEach
  void start() throws Exception {
    cluster = new TestCluster(dir, 1);
    table = new Table(dir);
    table.submit(cluster.client, table.folder.toString());
    table.awaitPublished(cluster.client, "p");
    String token =
        new Keyring(cluster.store).create("team", List.of(RoleGrant.parse("deploy:team-"))).text();
    remote = new ClusterStore("reprise://" + cluster.nodes.getFirst().member(), token);
    team = ClusterClient.connect(remote);
  }

  @AfterEach
  void stop() {
    team.close();
    remote.close();
    cluster.close();
  }

  private static Upgrade into(Path folder) {
    return Upgrade.of(null, Map.of(), Map.of("out", folder.toString()));
  }

  @Test
  void aTeamMayForkItsPipelineButNotIntoARelativesPlace() throws Exception {
    cluster.client.fork("p", "team-a", into(dir.resolve("a")));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> team.fork("team-a", "team-b", into(table.folder)))
        .withMessageContaining("what p writes there");
    assertThat(team.fork("team-a", "team-b", into(dir.resolve("b"))).problem()).isNull();
  }

  @Test
  void aTokenCannotPublishAmongTheStoresOwnObjects() throws Exception {
    cluster.client.fork("p", "team-a", into(dir.resolve("a")));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> team.fork("team-a", "team-b", into(dir.resolve("store/pipelines/out"))))
        .withMessageContaining("among the store's own objects");
  }

  @Test
  void aNameStaysTakenWhileARelativeWritesToItsPlace() throws Exception {
    cluster.client.fork(
        "p",
        "team-a",
        new Upgrade(
            null, Map.of(), Map.of(), Map.of(), 0, null, it -> it, List.of(), 0, true, List.of(),
            List.of()));
    team.cancel("team-a");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> team.forget("team-a"))
        .withMessageContaining("its relative p");
  }
}
