package dev.reprise.protocol.net;

import static dev.reprise.protocol.net.Party.next;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.access.AccessToken;
import dev.reprise.protocol.access.Keyring;
import dev.reprise.protocol.access.RoleGrant;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.Unavailable;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SecretRenewalTest {
  private final MemoryStore store = new MemoryStore();

  private static Party node(Credentials credentials, Duration patience) throws IOException {
    return new Party(credentials, "127.0.0.1", WireVersions.OF_THIS_RELEASE, patience);
  }

  @Test
  void aNewSecretSpreadsOverOpenConnectionsAndTheOldOneOpensNoMore() throws Exception {
    Secret.readOrCreate(store);
    var unaware = new Keyring(store);
    Credential old = unaware.own();
    var learnt = new CompletableFuture<Void>();
    unaware.onNewSecret(() -> learnt.complete(null));
    Duration patience = Duration.ofMinutes(5);
    try (Party first = node(new Keyring(store), patience);
        Party second = node(unaware, patience)) {
      first.say(second.member, "before");
      next(second.received);

      new Keyring(store).changeSecret();
      try (Party fresh = node(new Keyring(store), patience);
          Party stale = node(old, patience)) {
        fresh.say(first.member, "new");
        assertThat(next(first.received)).isEqualTo("new");
        assertThat(learnt).succeedsWithin(Duration.ofMinutes(1));
        stale.say(second.member, "old");
        assertThat(next(stale.disconnections)).contains("without authenticating");
        first.say(second.member, "after");
        assertThat(next(second.received)).isEqualTo("after");
        assertThat(second.disconnections).isEmpty();
      }
    }
  }

  @Test
  void aCommandThatCannotListTheKeysGetsInWithTheFirstSecret() throws Exception {
    Secret.readOrCreate(store);
    InvocationHandler unlisted =
        (_, method, arguments) -> {
          if (method.getName().equals("list")) {
            throw new Unavailable("one server is away", new IllegalStateException());
          }
          return method.invoke(store, arguments);
        };
    var lame =
        (Store)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Store.class}, unlisted);
    try (Party node = node(new Keyring(store), Duration.ofMinutes(5));
        Party command = node(Keyring.impatient(lame), Duration.ofMinutes(5))) {
      command.say(node.member, "status");
      assertThat(next(node.received)).isEqualTo("status");
    }
  }

  @Test
  void aConnectionThatCannotProveTheNewSecretIsClosed() throws Exception {
    Secret.readOrCreate(store);
    var keyring = new Keyring(store);
    try (Party node = node(keyring, Duration.ZERO);
        Party stale = node(keyring.own(), Duration.ZERO)) {
      stale.say(node.member, "before");
      next(node.received);

      keyring.changeSecret();
      keyring.matching(Credential.NO_TOKEN).join();

      assertThat(next(node.disconnections)).contains("lacks the cluster's new secret");
    }
  }

  @Test
  void aTokenDoesNotMakeANode() throws Exception {
    Secret.readOrCreate(store);
    var keyring = new Keyring(store);
    String token = keyring.create("ci", List.of(RoleGrant.parse("deploy"))).text();
    try (Party node = node(keyring, Duration.ZERO);
        Party other = node(AccessToken.parse(token).orElseThrow(), Duration.ZERO)) {
      other.say(node.member, "a heartbeat");

      next(other.disconnections);
      assertThat(node.received).isEmpty();
    }
  }
}
