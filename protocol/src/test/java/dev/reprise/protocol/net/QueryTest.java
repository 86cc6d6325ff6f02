package dev.reprise.protocol.net;

import static dev.reprise.protocol.net.Party.next;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.reprise.store.MemoryStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QueryTest {
  private Party client;
  private Party node;

  @BeforeEach
  void start() throws IOException {
    Secret secret = Secret.readOrCreate(new MemoryStore());
    client = new Party(secret);
    node = new Party(secret);
  }

  @AfterEach
  void stop() {
    client.close();
    node.close();
  }

  @Test
  void aLongReplyArrivesWhole() throws Exception {
    byte[] request = new byte[20_000_001];
    new Random(1).nextBytes(request);
    Thread server;
    try (InputStream reply = client.transport.query(node.member, request)) {
      server = answer((asked, out) -> out.write(asked));
      assertThat(reply.readAllBytes()).isEqualTo(request);
    }
    server.join();
  }

  @Test
  void anEndlessReplyKeepsToItsReadersPaceAndStopsWithIt() throws Exception {
    var written = new AtomicLong();
    Thread server;
    try (InputStream reply = client.transport.query(node.member, new byte[0])) {
      server =
          answer((_, out) -> {
            while (true) {
              out.write(new byte[1_000]);
              written.addAndGet(1_000);
            }
          });
      assertThat(reply.readNBytes(10_000_000)).hasSize(10_000_000);
    }
    server.join();
    assertThat(written).hasValueLessThan(15_000_000);
  }

  @Test
  void aReplyThatFailsIsNotMistakenForAShortOne() throws Exception {
    try (InputStream reply = client.transport.query(node.member, new byte[0])) {
      answer((_, out) -> {
        try (out) {
          out.write(new byte[100_000]);
          throw new IOException("the log is damaged");
        }
      });
      assertThatIOException().isThrownBy(reply::readAllBytes).withMessage("the log is damaged");
    }
  }

  @Test
  void aCutConnectionEndsBothSides() throws Exception {
    try (Relay relay = new Relay(node.member);
        InputStream reply = client.transport.query(relay.member(), new byte[0])) {
      Thread server = answer((_, out) -> out.write(new byte[50_000_000]));
      assertThat(reply.read()).isZero();

      relay.cut();

      assertThatIOException()
          .isThrownBy(reply::readAllBytes)
          .withMessageContaining("lost the connection");
      server.join();
    }
  }

  private Thread answer(Query.Answer answer) throws InterruptedException {
    Query query = next(node.queries);
    return Thread.startVirtualThread(() -> query.answer(answer));
  }
}
