package dev.reprise.protocol.net;

import static dev.reprise.protocol.net.Party.next;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Member;
import dev.reprise.store.MemoryStore;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A name counts as beyond loopback, so these nodes advertise "localhost". */
class TlsTest {
  private final Secret secret;
  private final Party node;
  private final Party caller;

  TlsTest() throws IOException {
    secret = Secret.readOrCreate(new MemoryStore());
    node = new Party(secret, "localhost");
    caller = new Party(secret, "localhost");
  }

  @AfterEach
  void stop() {
    node.close();
    caller.close();
  }

  @Test
  void onlyALoopbackAddressGoesWithout() {
    for (String host : new String[] {"127.0.0.1", "127.3.2.1", "::1", "0:0:0:0:0:0:0:1"}) {
      assertThat(Tls.guards(new Member("x", host, 1, 1))).as(host).isFalse();
    }
    for (String host : new String[] {"192.0.2.7", "2001:db8::7", "node-3", "127.example.org"}) {
      assertThat(Tls.guards(new Member("x", host, 1, 1))).as(host).isTrue();
    }
  }

  @Test
  void theNetworkSeesNoMessage() throws Exception {
    String message = "parcel 41 ".repeat(100_000);
    try (var relay = new Relay(node.member)) {
      caller.say(relay.member(), message);
      assertThat(next(node.received)).isEqualTo(message);
      node.say(caller.member, "delivered");
      assertThat(next(caller.received)).isEqualTo("delivered");
      assertThat(relay.seen().length()).isGreaterThan(message.length());
      assertThat(relay.seen()).doesNotContain("parcel 41", "delivered", "RPRS");
    }
  }

  @Test
  void aProxyThatDecryptsIsRefused() throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair keys = generator.generateKeyPair();
    SSLContext answering =
        jdk(SslContextBuilder.forServer(keys.getPrivate(), SelfSigned.certificate(keys)));
    SSLContext calling =
        jdk(SslContextBuilder.forClient().trustManager(InsecureTrustManagerFactory.INSTANCE));
    try (var proxy =
        new Relay(node.member, answering.getServerSocketFactory(), calling.getSocketFactory())) {
      caller.say(proxy.member(), "parcel 41");
      assertThat(next(caller.disconnections)).contains("without authenticating");
      assertThat(proxy.seen()).contains("RPRS").doesNotContain("parcel 41");
      assertThat(node.received).isEmpty();
    }
  }

  @Test
  void aCallerWithoutTlsOrWithAnotherSecretIsRefused() throws Exception {
    caller.say(new Member(node.member.id(), "127.0.0.1", node.member.port(), 1), "hello");
    next(caller.disconnections);
    try (var stranger = new Party(Secret.readOrCreate(new MemoryStore()), "localhost")) {
      stranger.say(node.member, "hello");
      assertThat(next(stranger.disconnections)).contains("without authenticating");
    }
    assertThat(node.received).isEmpty();
  }

  private static SSLContext jdk(SslContextBuilder builder) throws IOException {
    return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
  }
}
