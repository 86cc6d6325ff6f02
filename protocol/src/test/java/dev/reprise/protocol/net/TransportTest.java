package dev.reprise.protocol.net;

import static dev.reprise.protocol.net.Party.next;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.protocol.Member;
import dev.reprise.protocol.net.Party.Delivered;
import dev.reprise.protocol.net.Party.Granted;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Peer;
import dev.reprise.store.MemoryStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class TransportTest {
  private Secret secret;
  private Party a;
  private Party b;

  @BeforeEach
  void start() throws IOException {
    secret = Secret.readOrCreate(new MemoryStore());
    a = new Party(secret);
    b = new Party(secret);
  }

  @AfterEach
  void stop() {
    a.close();
    b.close();
  }

  @Test
  void framesOfAnySizeArriveWholeAndInOrderBothWays() throws Exception {
    Exchange fromA = a.join("p/1");
    Exchange fromB = b.join("p/1");
    List<Object> sentByA = sendRandomFrames(fromA.peer(b.member), new Random(1));
    List<Object> sentByB = sendRandomFrames(fromB.peer(a.member), new Random(2));

    for (int i = 0; i < sentByA.size(); i++) {
      assertThat(next(b.received)).isEqualTo(sentByA.get(i));
      assertThat(next(a.received)).isEqualTo(sentByB.get(i));
    }
    assertThat(a.losses).isEmpty();
    assertThat(b.losses).isEmpty();
  }

  private static List<Object> sendRandomFrames(Peer peer, Random random) {
    List<Object> sent = new ArrayList<>();
    long[] watermarks = {Long.MIN_VALUE, 0, 1_798_761_600_123L, Long.MAX_VALUE};
    for (int i = 0; i < 5_000; i++) {
      int task = random.nextInt(1_000);
      int channel = random.nextInt(1_000);
      long watermark = watermarks[random.nextInt(watermarks.length)];
      if (random.nextInt(4) == 0) {
        peer.grant(task, channel, i, watermark);
        sent.add(new Granted(task, channel, i, watermark));
        continue;
      }
      byte[] records = new byte[random.nextInt(i % 500 == 0 ? 3 << 20 : 1 << random.nextInt(14))];
      random.nextBytes(records);
      Barrier barrier = i % 100 == 0 ? new Barrier(i, Set.of("scans", "größe")) : null;
      peer.deliver(task, channel, new Batch(records, watermark, null));
      sent.add(new Delivered(task, channel, ByteBuffer.wrap(records), watermark, null));
      peer.announce(task, channel, watermark, barrier);
      sent.add(new Delivered(task, channel, null, watermark, barrier));
    }
    return sent;
  }

  @Test
  void aHurriedLinkSendsWhatWaitsForATickAtBothEnds() throws Exception {
    a.join("p/1");
    b.join("p/1");
    long never = Long.MAX_VALUE / 4;
    Peer toB = a.transport.link(b.member).open("p/1", a.losses::add, () -> never);
    toB.grant(1, 0, 1, 0);
    next(b.received);
    Peer toA = b.transport.link(a.member).open("p/1", b.losses::add, () -> never);
    toA.grant(1, 0, 1, 0);
    next(a.received);
    toB.grant(2, 0, 1, 0);
    toA.grant(3, 0, 1, 0);

    toB.hurry();

    assertThat(next(b.received)).isEqualTo(new Granted(2, 0, 1, 0));
    assertThat(next(a.received)).isEqualTo(new Granted(3, 0, 1, 0));
  }

  @Test
  void framesForAnAttemptThatIsOverAreDropped() throws Exception {
    b.join("p/1").close();
    b.join("p/2");

    a.join("p/1").peer(b.member).deliver(1, 0, new Batch(new byte[100], 0, null));
    a.join("p/2").peer(b.member).grant(2, 0, 7, 0);

    assertThat(next(b.received)).isEqualTo(new Granted(2, 0, 7, 0));
  }

  @Test
  void aCutFailsTheAttemptAtBothEndsAndNothingOfItCrossesTheNextConnection() throws Exception {
    try (Relay relay = new Relay(b.member)) {
      Exchange atB = b.join("p/1");
      Peer old = a.join("p/1").peer(relay.member());
      old.grant(1, 0, 1, 0);
      next(b.received);
      atB.peer(a.member);

      relay.cut();
      assertThat(next(a.losses)).contains(relay.member().address());
      assertThat(next(b.losses)).contains(a.member.address());

      b.join("p/2");
      Peer fresh = a.join("p/2").peer(relay.member());
      old.grant(1, 0, 2, 0);
      fresh.grant(2, 0, 3, 0);
      assertThat(next(b.received)).isEqualTo(new Granted(2, 0, 3, 0));
    }
  }

  @Test
  void aSilentConnectionFailsTheAttemptWhileAQuietOneLivesOn() throws Exception {
    try (Relay relay = new Relay(b.member)) {
      a.say(a.member, "to itself, and then nothing");
      next(a.received);
      b.join("p/1");
      a.join("p/1").peer(relay.member()).grant(1, 0, 1, 0);
      next(b.received);

      relay.stall();

      assertThat(next(a.losses)).contains("nothing was heard");
      next(a.disconnections);
      assertThat(a.disconnections).isEmpty();
    }
  }

  @Test
  void aNodeThatIsGoneFailsTheAttempt() throws Exception {
    Member gone = new Member("gone", b.member.host(), b.member.port(), 1);

    a.join("p/1").peer(gone).grant(1, 0, 1, 0);

    assertThat(next(a.losses)).contains(gone.address());
  }

  @Test
  void connectingWaitsForAHandshakeThatTakesSeconds() throws Exception {
    try (Relay toA = new Relay(a.member);
        Relay toB = new Relay(b.member)) {
      toA.stall();
      toB.stall();
      Exchange atA = a.join("p/1");
      Exchange atB = b.join("p/1");
      Peer peer = atA.peer(toB.member());
      atB.peer(toA.member());
      var both =
          new FutureTask<>(() -> {
            atA.connect();
            atB.connect();
            return true;
          });
      Thread.startVirtualThread(both);

      assertThatThrownBy(() -> both.get(6, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
      toA.resume();
      toB.resume();

      both.get(30, TimeUnit.SECONDS);
      peer.grant(1, 0, 1, 0);
      assertThat(next(b.received)).isEqualTo(new Granted(1, 0, 1, 0));
      assertThat(a.losses).isEmpty();
      assertThat(b.losses).isEmpty();
    }
  }

  @Test
  void connectingEndsWhenAPeerIsGone() throws Exception {
    Exchange exchange = a.join("p/1");
    for (int i = 0; i < 100; i++) {
      exchange.peer(new Member("gone" + i, b.member.host(), b.member.port(), 1));
    }

    exchange.connect();

    assertThat(next(a.losses)).contains(b.member.address());
  }

  @Test
  void messagesAndOtherAttemptsOvertakeABacklog() throws Exception {
    try (Relay relay = new Relay(b.member)) {
      b.join("flood/1");
      b.join("trickle/1");
      a.ping(relay.member(), "connected");
      next(b.received);
      relay.stall();
      Peer flood = a.join("flood/1").peer(relay.member());
      Batch batch = new Batch(new byte[1 << 20], 0, null);
      int backlog = 400;
      for (int i = 0; i < backlog; i++) {
        flood.deliver(0, 0, batch);
      }
      a.ping(relay.member(), "heartbeat");
      a.join("trickle/1").peer(relay.member()).grant(1, 0, 1, 0);
      relay.resume();

      int batchesAhead = 0;
      for (int others = 0; others < 2; ) {
        if (next(b.received) instanceof Delivered) {
          batchesAhead++;
        } else {
          others++;
        }
      }
      assertThat(batchesAhead).isLessThan(backlog / 4);
    }
  }

  @Test
  void aClientIsAnsweredOnItsOwnConnection() throws Exception {
    try (var client = new Transport(new Credential(0, Credential.NO_TOKEN, secret), 1, a)) {
      client.send(b.member, new byte[1]);
      next(b.received);

      b.say(client.self(), "reply");

      assertThat(next(a.received)).isEqualTo("reply");
    }
  }

  @Test
  void messagesGoBothWaysWhileTheThreadsForBatchesAreHeldUp() throws Exception {
    a.say(b.member, "connected");
    next(b.received);
    a.ping(b.member, Party.HOLD);
    assertThat(next(b.received)).isEqualTo(Party.HOLD);
    try {
      a.say(b.member, "heartbeat");
      assertThat(next(b.received)).isEqualTo("heartbeat");
      b.say(a.member, "orders");
      assertThat(next(a.received)).isEqualTo("orders");
    } finally {
      b.held.release();
    }
  }

  @Test
  void aMessagePassesALargeBatchThatIsUnderWay() throws Exception {
    try (Relay relay = new Relay(b.member)) {
      b.join("p/1");
      Peer peer = a.join("p/1").peer(relay.member());
      peer.grant(0, 0, 1, 0);
      next(b.received);
      relay.stall();
      peer.deliver(1, 0, new Batch(new byte[48 << 20], 0, null));
      while (!relay.holdsBytes()) {
        Thread.sleep(1);
      }
      a.ping(relay.member(), "alive");
      relay.resume();

      assertThat(next(b.received)).isEqualTo("alive");
      assertThat(((Delivered) next(b.received)).records().remaining()).isEqualTo(48 << 20);
    }
  }

  @Test
  void twoEndsThatArePausedTogetherKeepTheirConnection() throws Exception {
    b.join("p/1");
    Peer peer = a.join("p/1").peer(b.member);
    peer.grant(0, 0, 1, 0);
    next(b.received);
    try (var third = new Party(secret)) {
      third.ping(a.member, Party.PAUSE);
      third.ping(b.member, Party.PAUSE);
      for (Party each : List.of(a, b)) {
        assertThat(List.of(next(each.received), next(each.received)))
            .containsExactly(Party.PAUSE, "awake");
      }
    }
    peer.grant(0, 0, 2, 0);

    assertThat(next(b.received)).isEqualTo(new Granted(0, 0, 2, 0));
    assertThat(a.losses.poll(500, TimeUnit.MILLISECONDS)).isNull();
  }
}
