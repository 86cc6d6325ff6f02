package dev.reprise.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.client.ClusterClient;
import dev.reprise.client.NoCluster;
import dev.reprise.protocol.Farewell;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Term;
import dev.reprise.protocol.net.Secret;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.VersionedJson;
import java.io.InputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeTest {
  @TempDir private Path dir;

  @Test
  void byDefaultItListensOnLoopbackWithASecretOnlyItsOwnerCanRead() throws Exception {
    try (Node node = Node.start(options("node"))) {
      assertThat(InetAddress.getByName(node.member().host()).isLoopbackAddress()).isTrue();
      assertThat(Files.getPosixFilePermissions(dir.resolve("store").resolve(Secret.OBJECT)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void whatItKeepsIsClosedToOtherUsersAndAnEarlierNodesTrialsAreGone() throws Exception {
    Path folder = dir.resolve("node");
    for (String left : List.of("try", "audit")) {
      Files.writeString(Files.createDirectories(folder.resolve(left)).resolve("lines"), "4111");
    }
    Files.setPosixFilePermissions(
        Files.createDirectory(folder.resolve("state")),
        PosixFilePermissions.fromString("rwxr-xr-x"));
    try (Node _ = Node.start(options("node"));
        Stream<Path> kept = Files.list(folder).filter(Files::isDirectory)) {
      assertThat(folder.resolve("try/lines")).doesNotExist();
      assertThat(folder.resolve("audit/lines")).doesNotExist();
      assertThat(kept)
          .isNotEmpty()
          .allSatisfy(each ->
              assertThat(Files.getPosixFilePermissions(each))
                  .isEqualTo(PosixFilePermissions.fromString("rwx------")));
    }
  }

  @Test
  void aFolderServesOneNodeAtATimeAndEachStartIsANewMember() throws Exception {
    String firstId;
    try (Node first = Node.start(options("node"))) {
      firstId = first.member().id();
      assertThatIOException()
          .isThrownBy(() -> Node.start(options("node")))
          .withMessageContaining("another node is using");
    }
    try (Node second = Node.start(options("node"))) {
      assertThat(second.member().id()).isNotEqualTo(firstId);
    }
  }

  @Test
  void aStartThatFailsSaysWhyAndLeavesTheFolderFree() throws Exception {
    try (Node first = Node.start(options("first"))) {
      var taken = new InetSocketAddress(first.member().host(), first.member().port());
      var clash = new Node.Options(store(), dir.resolve("second"), taken, null, 0, 0, 0);

      assertThatIOException()
          .isThrownBy(() -> Node.start(clash))
          .withMessageContaining("cannot listen on " + first.member().address());
      Node.start(options("second")).close();
    }
  }

  @Test
  void itsServiceAnswersAClientsQuery() throws Exception {
    Node.Service lookUp = (store, name, reply) -> reply.write(store.read(new String(name, UTF_8)));
    Files.writeString(Files.createDirectories(dir.resolve("store")).resolve("note"), "hello");
    try (Node _ = Node.start(options("node"), lookUp);
        ClusterClient client = ClusterClient.connect(Stores.open(store()))) {
      TestCluster.eventually(() -> TestCluster.liveNodes(client) == 1);
      try (InputStream reply = client.query("note".getBytes(UTF_8))) {
        assertThat(reply).hasContent("hello");
      }
    }
  }

  @Test
  void aClientSaysSoWhenNoNodeHasEverRun() {
    assertThatThrownBy(() -> ClusterClient.connect(Stores.open(store())))
        .isInstanceOf(NoCluster.class)
        .hasMessageContaining("no cluster is up");
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void aControllerThatIsClosedNamesItsHeirsAndAClientAsksThem() throws Exception {
    try (var cluster = new TestCluster(dir, 2)) {
      Term first = Term.current(cluster.store).orElseThrow();
      cluster.stop(first.controller().address());
      Member heir = cluster.nodes.getFirst().member();
      assertThat(Farewell.of(cluster.store, first).orElseThrow().heirs()).containsExactly(heir);
      assertThat(cluster.client.nodes()).contains(heir);

      cluster.stop(heir.address());
      // With a pulse that never grows old, only the farewell can show that no node is left.
      Term last = Term.current(cluster.store).orElseThrow();
      var fresh = new Term(last.number(), heir, Long.MAX_VALUE / 2, last.level());
      cluster.store.put(
          "cluster/terms/" + Layout.number(last.number()),
          ByteBuffer.wrap(VersionedJson.seal(fresh)));
      assertThatThrownBy(cluster.client::nodes).isInstanceOf(NoCluster.class);
    }
  }

  @Test
  void aClientAsksTheNodesThatAnOldPulseNamesBeforeItGivesUp() throws Exception {
    try (var cluster = new TestCluster(dir, 2)) {
      TestCluster.eventually(() -> {
        List<Member> heirs = Term.current(cluster.store).orElseThrow().heirs();
        return heirs != null && heirs.size() == 1;
      });
      Term live = Term.current(cluster.store).orElseThrow();
      var dead = new Member("dead", live.controller().host(), live.controller().port(), 1);
      var old = new Term(live.number(), dead, 1, 1, live.storeUrl(), live.level(), live.heirs());
      // The first reads show a controller that died while the store was away.
      var staleReads = new AtomicInteger(12);
      InvocationHandler stale =
          (_, method, arguments) ->
              method.getName().equals("read")
                      && arguments[0].equals(old.name())
                      && staleReads.getAndDecrement() > 0
                  ? VersionedJson.seal(old)
                  : unwrapped(() -> method.invoke(cluster.store, arguments));
      Class<?>[] types = {Store.class};
      var store = (Store) Proxy.newProxyInstance(getClass().getClassLoader(), types, stale);

      try (var client = ClusterClient.connect(store)) {
        assertThat(client.nodes()).hasSize(2);
      }
      assertThat(staleReads).hasValueLessThan(0);
    }
  }

  private static Object unwrapped(Callable<Object> call) throws Throwable {
    try {
      return call.call();
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private Node.Options options(String folder) {
    return Node.Options.local(store(), dir.resolve(folder));
  }

  private String store() {
    return dir.resolve("store").toString();
  }
}
