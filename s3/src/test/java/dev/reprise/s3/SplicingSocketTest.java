package dev.reprise.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SplicingSocketTest {
  @Test
  void aServersLaterAddressIsTriedWhenItsFirstIsDown() throws IOException {
    assumeTrue(PlainHttp.AVAILABLE);
    InetAddress up = InetAddress.ofLiteral("127.0.0.1");
    InetAddress[] addresses = {InetAddress.ofLiteral("127.0.0.2"), up};
    try (var server = new ServerSocket(0, 1, up);
        var arena = Arena.ofConfined();
        var socket = new SplicingSocket(arena)) {
      socket.connect(addresses, server.getLocalPort(), Duration.ofSeconds(20));
      socket.send(ByteBuffer.wrap(new byte[] {7}));
      try (var accepted = server.accept()) {
        assertThat(accepted.getInputStream().read()).isEqualTo(7);
      }
    }
  }
}
