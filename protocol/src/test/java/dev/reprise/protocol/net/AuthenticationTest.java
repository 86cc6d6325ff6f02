package dev.reprise.protocol.net;

import static dev.reprise.protocol.net.Party.next;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.protocol.Member;
import dev.reprise.store.MemoryStore;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AuthenticationTest {
  private static final ByteBufAllocator HEAP = new UnpooledByteBufAllocator(false);

  private static final Member CLIENT = new Member("x", "", 0, 0);

  private final MemoryStore store = new MemoryStore();
  private Secret secret;
  private Party node;

  @BeforeEach
  void start() throws IOException {
    secret = Secret.readOrCreate(store);
    node = new Party(secret);
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void everyProcessOfAStoreGetsTheSameSecret() throws Exception {
    try (Party other = new Party(Secret.readOrCreate(store))) {
      other.say(node.member, "hello");
      assertThat(next(node.received)).isEqualTo("hello");
    }
  }

  @Test
  void aProcessOfAnotherClusterIsRefused() throws Exception {
    try (Party stranger = new Party(Secret.readOrCreate(new MemoryStore()))) {
      stranger.say(node.member, "hello");
      assertThat(next(stranger.disconnections)).contains("without authenticating");
      assertThat(node.received).isEmpty();
    }
  }

  @Test
  void aNewNodeDoesNotAnswerForItsPredecessorAtTheSameAddress() throws Exception {
    try (Party caller = new Party(secret)) {
      caller.say(new Member("earlier", node.member.host(), node.member.port(), 1), "hello");
      assertThat(next(caller.disconnections)).contains("without authenticating");
      assertThat(node.received).isEmpty();
    }
  }

  @Test
  void framesWithoutAProofAreNeverRead() throws Exception {
    byte[] frames =
        ByteBufUtil.getBytes(
            new PacketWriter().hello(CLIENT, false).message(new byte[100]).finish(HEAP));
    try (Socket socket = connect()) {
      socket.getOutputStream().write(greeting(PacketFormat.VERSION));
      socket.getOutputStream().write(frames);
      assertThat(readUntilClosed(socket))
          .as("the greeting, and no proof")
          .isLessThanOrEqualTo(Handshake.GREETING_BYTES);
    }
    assertThat(node.received).isEmpty();
  }

  @Test
  void anotherProtocolOrVersionIsHungUpOn() throws Exception {
    byte[] http = "GET /metrics HTTP/1.1\r\nHost: localhost\r\nAccept: */*\r\n\r\n".getBytes(UTF_8);
    for (byte[] bytes : new byte[][] {http, greeting(PacketFormat.VERSION + 1)}) {
      try (Socket socket = connect()) {
        socket.getOutputStream().write(bytes);
        assertThat(readUntilClosed(socket)).isLessThanOrEqualTo(Handshake.GREETING_BYTES);
      }
    }
  }

  @Test
  void twoReleasesTalkBothWaysIfTheyShareAWireVersion() throws Exception {
    int own = PacketFormat.VERSION;
    try (Party later = speaking(own, own + 1);
        Party laterStill = speaking(own + 1, own + 2)) {
      later.say(node.member, "to the earlier");
      node.ping(later.member, "to the later");
      assertThat(next(node.received)).isEqualTo("to the earlier");
      assertThat(next(later.received)).isEqualTo("to the later");

      laterStill.say(node.member, "too far");
      assertThat(next(laterStill.disconnections))
          .contains("speaks %d to %d".formatted(own + 1, own + 2));
    }
    assertThat(new WireVersions(5, 7).sharedWith(new WireVersions(4, 6))).hasValue(6);
  }

  private Party speaking(int oldest, int newest) throws IOException {
    return new Party(
        new Credential(0, Credential.NO_TOKEN, secret),
        node.member.host(),
        new WireVersions(oldest, newest),
        Duration.ofMinutes(1));
  }

  @Test
  void aCallerSendsNothingToAListenerThatOnlyEchoesItsProof() throws Exception {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      node.say(new Member("x", node.member.host(), server.getLocalPort(), 1), "private");
      try (Socket socket = server.accept()) {
        socket
            .getOutputStream()
            .write(socket.getInputStream().readNBytes(Handshake.GREETING_BYTES));
        socket.getOutputStream().write(socket.getInputStream().readNBytes(Secret.PROOF_BYTES));
        assertThat(readUntilClosed(socket)).isZero();
      }
      assertThat(next(node.disconnections)).contains("secret");
    }
  }

  @Test
  void aMalformedPacketEndsOnlyItsOwnConnection() throws Exception {
    try (Socket socket = connect()) {
      byte[] challenge =
          Arrays.copyOfRange(socket.getInputStream().readNBytes(Handshake.GREETING_BYTES), 8, 40);
      var out = socket.getOutputStream();
      out.write(greeting(WireVersions.OF_THIS_RELEASE.packed()));
      out.write(
          secret.prove(
              Handshake.claim(
                  Handshake.Role.CALLER,
                  WireVersions.OF_THIS_RELEASE,
                  WireVersions.OF_THIS_RELEASE,
                  node.member.id()),
              challenge,
              new byte[32]));
      out.write(ByteBufUtil.getBytes(new PacketWriter().hello(CLIENT, false).finish(HEAP)));
      out.write(new byte[] {0, 0, 0, 1, 99});
      readUntilClosed(socket);
    }
    assertThat(next(node.disconnections)).contains("unknown frame type 99");

    try (Party other = new Party(secret)) {
      other.say(node.member, "still there?");
      assertThat(next(node.received)).isEqualTo("still there?");
    }
  }

  @Test
  void silentCallersPushOutTheOldestOfTheirKindAndNobodyElse() throws Exception {
    List<Socket> silent = new ArrayList<>();
    try (Party known = new Party(secret);
        Party newcomer = new Party(secret)) {
      known.say(node.member, "before");
      next(node.received);
      for (int i = 0; i <= Party.MOST_STRANGERS; i++) {
        silent.add(connect());
        assertThat(silent.getLast().getInputStream().readNBytes(Handshake.GREETING_BYTES))
            .hasSize(Handshake.GREETING_BYTES);
      }
      silent.getFirst().setSoTimeout(10_000); // Sooner than the handshake's own limit.
      assertThat(silent.getFirst().getInputStream().read()).isNegative();

      newcomer.say(node.member, "new");
      assertThat(next(node.received)).isEqualTo("new");
      known.say(node.member, "after");
      assertThat(next(node.received)).isEqualTo("after");
      assertThat(known.disconnections).isEmpty();
    } finally {
      for (Socket socket : silent) {
        socket.close();
      }
    }
  }

  @Test
  void aDamagedSecretIsRefused() throws Exception {
    byte[] stored = store.read(Secret.OBJECT);
    stored[5] ^= 1;
    store.put(Secret.OBJECT, ByteBuffer.wrap(stored));

    assertThatThrownBy(() -> Secret.readOrCreate(store)).hasMessageContaining("is damaged");
  }

  private Socket connect() throws IOException {
    return new Socket(InetAddress.getLoopbackAddress(), node.member.port());
  }

  private static byte[] greeting(int version) {
    return ByteBuffer.allocate(Handshake.GREETING_BYTES)
        .putInt(Handshake.MAGIC)
        .putInt(version)
        .array();
  }

  private static int readUntilClosed(Socket socket) throws IOException {
    socket.setSoTimeout(30_000);
    int count = 0;
    try {
      while (socket.getInputStream().read() >= 0) {
        count++;
      }
    } catch (SocketException reset) {
      // Closing with input unread resets the connection.
    }
    return count;
  }
}
