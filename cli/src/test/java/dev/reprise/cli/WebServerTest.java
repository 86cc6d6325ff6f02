package dev.reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.console.Site;
import dev.reprise.console.WebServer;
import dev.reprise.protocol.net.Strangers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WebServerTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final List<Socket> sockets = new ArrayList<>();
  private final CompletableFuture<Void> clusterIsBack = new CompletableFuture<>();
  private final CompletableFuture<Void> begun = new CompletableFuture<>();
  private final CompletableFuture<Void> givenUp = new CompletableFuture<>();
  private final WebServer server =
      new WebServer(
          new InetSocketAddress(LOOPBACK, 0),
          "token",
          (_, reply) -> {
            begun.complete(null);
            try {
              clusterIsBack.get();
            } catch (InterruptedException | ExecutionException e) {
              givenUp.complete(null);
              throw new IOException(e);
            }
            reply.begin(new Site.Head(200, "text/plain", null));
          },
          Duration.ofHours(1));

  WebServerTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    clusterIsBack.complete(null);
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void healthIsToldBesideRequestsThatNeverEnd() throws IOException {
    for (int i = 0; i < 80; i++) {
      send("GET /metrics HT");
    }
    assertThat(status(send("GET /healthz HTTP/1.1\r\n\r\n"))).isEqualTo("HTTP/1.1 200");
  }

  @Test
  void healthIsToldBesideMoreSilentCallersThanThePortHasRoomFor() throws IOException {
    for (int i = 0; i <= Strangers.mostSockets(); i++) {
      send("");
    }
    assertThat(status(send("GET /healthz HTTP/1.1\r\n\r\n"))).isEqualTo("HTTP/1.1 200");
  }

  @Test
  void healthIsToldBesideScrapesThatWait() throws IOException {
    for (int i = 0; i < 20; i++) {
      send("GET /metrics HTTP/1.1\r\nAuthorization: Bearer token\r\n\r\n");
    }
    assertThat(status(send("GET /healthz HTTP/1.1\r\n\r\n"))).isEqualTo("HTTP/1.1 200");

    clusterIsBack.complete(null);
    for (Socket scrape : sockets.subList(0, 20)) {
      assertThat(status(scrape)).isEqualTo("HTTP/1.1 200");
    }
  }

  @Test
  void aCallerThatHasShutItsSendingSideIsAnswered() throws IOException {
    Socket old = send("GET /metrics HTTP/1.0\r\nAuthorization: Bearer token\r\n\r\n");
    old.shutdownOutput();
    Socket patient = send("GET /metrics HTTP/1.1\r\nAuthorization: Bearer token\r\n\r\n");
    patient.shutdownOutput();
    assertThat(status(patient)).as("the server asks if it is there").isEqualTo("HTTP/1.1 102");

    clusterIsBack.complete(null);
    assertThat(status(old)).isEqualTo("HTTP/1.1 200");
    assertThat(patient.getInputStream())
        .asString(UTF_8)
        .contains("\r\n\r\nHTTP/1.1 200")
        .endsWith("0\r\n\r\n");
  }

  @Test
  void aPageIsGivenUpWhenItsCallerHasGone() throws IOException {
    Socket caller = send("GET /key HTTP/1.1\r\nAuthorization: Bearer token\r\n\r\n");
    assertThat(begun).succeedsWithin(Duration.ofMinutes(2));
    caller.close();
    assertThat(givenUp).succeedsWithin(Duration.ofMinutes(2));
  }

  private Socket send(String request) throws IOException {
    sockets.add(new Socket(LOOPBACK, server.port()));
    sockets.getLast().getOutputStream().write(request.getBytes(UTF_8));
    return sockets.getLast();
  }

  /** It waits for less than the hour that a request may take to arrive. */
  private static String status(Socket socket) throws IOException {
    socket.setSoTimeout(120_000);
    return new String(socket.getInputStream().readNBytes(12), UTF_8);
  }
}
