package dev.reprise.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.protocol.Member;
import dev.reprise.protocol.Term;
import dev.reprise.protocol.net.Secret;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.VersionedJson;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class RouterTest {
  @Test
  void aClusterThatStoppedLongAgoIsReportedAfterOneTry() throws Exception {
    MemoryStore store = new MemoryStore();
    Secret.readOrCreate(store);
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var successor = new ServerSocket(0, 1, loopback);
        var client = ClusterClient.connect(store)) {
      Member gone = new Member("gone", loopback.getHostAddress(), successor.getLocalPort(), 1);
      store.create(
          "cluster/terms/" + Layout.number(1),
          VersionedJson.seal(new Term(1, gone, 60_000, VersionedJson.VERSION)));
      Thread.startVirtualThread(() -> hangUpOnce(successor));

      assertThatThrownBy(() -> client.await("p"))
          .isInstanceOf(NoCluster.class)
          .hasMessageContaining("the last node was alive at 1970-01-01T00:01:00Z");
    }
  }

  @Test
  void aWaitThatBeginsDuringARestartKeepsTrying() throws Exception {
    MemoryStore store = new MemoryStore();
    Secret.readOrCreate(store);
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var port = new ServerSocket(0, 1, loopback);
        var client = ClusterClient.connect(store)) {
      Member gone = new Member("gone", loopback.getHostAddress(), port.getLocalPort(), 1);
      long pulse = System.currentTimeMillis() - 30_000;
      store.create(
          "cluster/terms/" + Layout.number(1),
          VersionedJson.seal(new Term(1, gone, pulse, VersionedJson.VERSION)));
      var waiting = new FutureTask<>(() -> client.await("p"));
      Thread.startVirtualThread(waiting);

      port.setSoTimeout(120_000);
      for (int tries = 0; tries < 3; tries++) {
        hangUpOnce(port);
      }
      assertThat(waiting.cancel(true)).as("it was still waiting").isTrue();
    }
  }

  private static void hangUpOnce(ServerSocket server) {
    try {
      server.accept().close();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
