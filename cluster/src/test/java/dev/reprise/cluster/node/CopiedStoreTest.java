package dev.reprise.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.client.ClusterClient;
import dev.reprise.client.NoCluster;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.StoreProof;
import dev.reprise.protocol.Term;
import dev.reprise.protocol.net.Secret;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.VersionedJson;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node or a client deals only with a cluster that shares its store, and its release. */
@Tag("slow")
class CopiedStoreTest {
  @TempDir private Path dir;

  @Test
  void aNodeOnACopyStopsRatherThanJoin() throws Exception {
    try (var production = new TestCluster(dir, 1);
        Store copy = copyOf(production.store)) {
      // As on another machine, from which the original's path can't be seen.
      Term term = Term.current(copy).orElseThrow();
      var unseen = new Term(term.number(), term.controller(), term.pulseMillis(), term.level());
      copy.put(term.name(), ByteBuffer.wrap(VersionedJson.seal(unseen)));

      try (Node trial = start(copy)) {
        assertThatIOException().isThrownBy(trial::awaitStop).withMessageContaining("is a copy of");
      }
      assertThat(production.client.nodes()).hasSize(1);
    }
  }

  @Test
  void aCopyWithASecretOfItsOwnMakesAClusterOfItsOwn() throws Exception {
    try (var production = new TestCluster(dir, 1);
        Store copy = copyOf(production.store)) {
      copy.delete(Secret.OBJECT);
      try (Node trial = start(copy);
          var client = ClusterClient.connect(copy)) {
        TestCluster.eventually(() -> TestCluster.liveNodes(client) == 1);
        assertThat(client.nodes()).containsExactly(trial.member());
      }
      assertThat(production.client.nodes()).hasSize(1);
    }
  }

  @Test
  void aCommandOnACopyThatWasJustMadeDoesNotReachProduction() throws Exception {
    try (var production = new TestCluster(dir, 1);
        Store copy = copyOf(production.store);
        var client = ClusterClient.connect(copy)) {
      String node = production.nodes.getFirst().member().address();

      assertThatThrownBy(() -> client.drain(node, true))
          .isInstanceOf(NoCluster.class)
          .hasMessageContaining("is a copy of");
      assertThatThrownBy(client::status).isInstanceOf(NoCluster.class);
    }
  }

  /** Release 0.4.0 counts its pulses, and those before it do not. */
  @ParameterizedTest
  @ValueSource(longs = {0, 7})
  void aNodeWaitsForAnEarlierReleaseThatHasStalled(long pulses) throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    var stalled = new ServerSocket(0, 1, loopback);
    try (Store store = Stores.open(dir.resolve("store").toString())) {
      var old = new Member("old", loopback.getHostAddress(), stalled.getLocalPort(), 1);
      var term = new Term(1, old, System.currentTimeMillis() - 60_000, pulses, null, 0, null);
      store.create(term.name(), VersionedJson.seal(term));

      var starting = new FutureTask<>(() -> start(store));
      Thread.startVirtualThread(starting);

      try (var _ = stalled.accept();
          var _ = stalled.accept()) { // It has found the controller there, and looks again.
        assertThat(store.list("", "")).extracting(Store.Listed::name).containsExactly(term.name());
      }
      // The port now hangs up at once, as a forwarder to a node that has gone does.
      Thread.startVirtualThread(
          new FutureTask<>(() -> {
            while (true) {
              stalled.accept().close();
            }
          }));
      starting.get().close();
    } finally {
      stalled.close();
    }
  }

  @Test
  void aNodeOnACopyStopsThoughTheControllerThatItNamesHasGone() throws Exception {
    try (var production = new TestCluster(dir, 1);
        Store copy = copyOf(production.store)) {
      production.stop(production.nodes.getFirst().member().address());
      production.addNode();
      TestCluster.eventually(() -> TestCluster.liveNodes(production.client) == 1);

      assertThatIOException()
          .isThrownBy(() -> start(copy).close())
          .withMessageContaining("is a copy of");
    }
  }

  @Test
  void aStoreThatTakesNoWritesIsGoodEnoughToRead() throws Exception {
    var store = new MemoryStore();
    var term = new Term(1, new Member("a", "host", 1, 1), 1, VersionedJson.VERSION).claim(store);
    InvocationHandler readOnly =
        (_, method, arguments) -> {
          if (method.getName().equals("put")) {
            throw new IOException("Read-only file system");
          }
          return method.invoke(store, arguments);
        };
    Class<?>[] types = {Store.class};
    var proof =
        new StoreProof(
            (Store) Proxy.newProxyInstance(getClass().getClassLoader(), types, readOnly));

    assertThat(proof.judge(new Reply.Pulsed(term, false))).isEqualTo(StoreProof.Verdict.LIKELY);
  }

  private Node start(Store store) throws IOException {
    return Node.start(
        Node.Options.local(store.url(), dir.resolve("trial")).with(TestCluster.PATIENT));
  }

  private Store copyOf(Store store) throws IOException {
    Store copy = Stores.open(dir.resolve("copy").toString());
    for (String name : List.of(Secret.OBJECT, Term.current(store).orElseThrow().name())) {
      copy.put(name, ByteBuffer.wrap(store.read(name)));
    }
    return copy;
  }

  @Test
  void aNodeOnARestoredBackupStopsWhileTheOriginalRuns() throws Exception {
    try (var _ = new TestCluster(dir, 1);
        Store copy = Stores.open(dir.resolve("copy").toString())) {
      Restores.backUp(dir.resolve("store"), dir.resolve("backup"));
      Restores.backUp(dir.resolve("backup"), dir.resolve("copy"));
      assertThatIOException()
          .isThrownBy(() -> start(copy).close())
          .withMessageContaining("is a copy of");
    }
  }
}
