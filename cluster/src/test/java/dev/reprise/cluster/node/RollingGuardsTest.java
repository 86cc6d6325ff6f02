package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.client.ClusterClient;
import dev.reprise.client.Upgrade;
import dev.reprise.cluster.pipelines.HardOnFiles;
import dev.reprise.store.manifest.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A folder that rolls has every guard of one that does not. */
@Tag("slow")
class RollingGuardsTest {
  @TempDir Path dir;
  private TestCluster cluster;
  private ClusterClient client;
  private Table table;
  private String rolling;
  private final List<String> taken = new ArrayList<>();

  @BeforeEach
  void start() throws Exception {
    cluster = new TestCluster(dir, 1);
    client = cluster.client;
    table = new Table(dir, HardOnFiles.class);
    rolling = table.folder + "?roll=0s";
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  /** Moves the files away as a reader would, and returns the content of all that it has had. */
  private List<String> take() throws IOException {
    for (Path file : TestCluster.filesUnder(table.folder)) {
      if (file.getFileName().toString().startsWith("p-")
          && !file.startsWith(table.folder.resolve(".reprise"))) {
        taken.add(Files.readString(file).replace("\r", ""));
        Files.delete(file);
      }
    }
    return taken;
  }

  private void publish(String url, String output) throws Exception {
    table.submit(client, url, output);
    table.awaitPublished(client, "p");
  }

  private void claim() throws Exception {
    table.submitEmpty(client, rolling, "out");
    eventually(() -> !cluster.store.list(Layout.folders("p"), "").isEmpty());
  }

  @Test
  void aFileThatWasTakenStaysAwayThoughItsRollFailedHalfway() throws Exception {
    publish(rolling + "&partition-by=k", "out");
    assertThat(take()).hasSize(2);
    Path obstacle = Files.createFile(table.folder.resolve("k=3"));
    table.send();
    Table.awaitProblem(client, "k=3");
    assertThat(take()).hasSize(3);
    Files.delete(obstacle);
    table.awaitPublished(client, "p");
    assertThat(take()).hasSize(4).doesNotHaveDuplicates();
  }

  @Test
  void aBareMountPointGetsNothing() throws Exception {
    claim();
    Path volume = Files.move(table.folder, dir.resolve("volume"));
    table.send();
    Table.awaitProblem(client, "mount drops");
    assertThat(table.folder).doesNotExist();
    Files.move(volume, table.folder);
    table.awaitPublished(client, "p");
    assertThat(String.join("", take())).hasLineCount(2);
  }

  @Test
  void noLinkIsFollowed() throws Exception {
    claim();
    Path elsewhere = Files.createDirectory(dir.resolve("elsewhere"));
    Files.createSymbolicLink(table.folder.resolve(".reprise/drafts"), elsewhere);
    table.send();
    Table.awaitProblem(client, "symbolic link");
    assertThat(elsewhere).isEmptyDirectory();
  }

  @Test
  void eachRowStandsUnderItsOwnHeader() throws Exception {
    publish(rolling, "layouts");
    assertThat(take()).containsExactlyInAnyOrder("n\n0\n", "k,n\n7,0\n");
  }

  @Test
  void recordsThatCannotNameAPartitionAreRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> table.submitEmpty(client, rolling + "&partition-by=n", "layouts"))
        .withMessageContaining("Format.envelope");
  }

  @Test
  void aRecordOfTextMayHaveNoLineFeed() throws Exception {
    table.submitEmpty(client, rolling, "text");
    table.send();
    Table.awaitProblem(client, "line feed");
    assertThat(take()).isEmpty();
  }

  @Test
  void jsonKeepsATombstone() throws Exception {
    publish(rolling, "tombstones");
    assertThat(take()).singleElement().asString().contains("row-0");
  }

  @Test
  void aRedirectKeepsKeysThatTheFormatHasNoPlaceFor() throws Exception {
    var failing = new Table(dir.resolve("failing"));
    Files.createFile(failing.folder.resolve("fails"));
    failing.submit(client, failing.url(), "keyed");
    Table.awaitProblem(client, "locked");
    client.upgrade(
        "p", Upgrade.of(null, Map.of(), Map.of("keyed", rolling)).redirecting(List.of("keyed")));
    failing.awaitPublished(client, "p");
    assertThat(TestCluster.filesUnder(table.folder))
        .filteredOn(file -> file.toString().endsWith(".avro.messages"))
        .singleElement()
        .satisfies(file -> assertThat(file).content().contains("=row-0"));
  }

  @Test
  void neitherAForkNorANamesakeRepeatsItsRecordsThere() throws Exception {
    publish(rolling, "out");
    var plain = Upgrade.of(null, Map.of(), Map.of("out", table.folder.toString()));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.fork("p", "next", plain))
        .withMessageContaining("--republish");
    try (var other = new TestCluster(dir.resolve("other"), 1)) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> table.submitEmpty(other.client, rolling, "out"))
          .withMessageContaining("another pipeline called p");
    }
  }
}
