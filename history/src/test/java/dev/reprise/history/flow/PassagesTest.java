package dev.reprise.history.flow;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.bytes.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PassagesTest {
  private static Passage passage(int n) {
    return n % 5 == 0
        ? new Passage.Stand(
            Long.MIN_VALUE,
            n,
            n % 2 == 0,
            Long.MAX_VALUE,
            -n,
            n / 7,
            n % 3 == 0 ? Passage.Course.MOVING : Passage.Course.OWN)
        : new Passage.Sent(
            n % 2,
            n % 3,
            Bytes.of(new byte[n % 11]),
            n / 7,
            n % 2 == 0 ? n : Long.MAX_VALUE,
            1,
            -n,
            n % 4 == 1);
  }

  @Test
  void manyPassagesWaitAsBytesAndComeBackInOrder(@TempDir Path dir) throws IOException {
    try (var traffic = new Traffic(dir.resolve("records"), new Traffic.Slabs())) {
      Traffic.Holder holder = traffic.new Holder();
      var channel = new Passages();
      for (int n = 0; n < 50_000; n++) {
        channel.add(passage(n), holder);
      }
      channel.finish(holder);

      for (int n = 0; n < 50_000; n++) {
        assertThat(channel.peek()).isEqualTo(passage(n));
        assertThat(channel.nextStand())
            .isEqualTo(n > 49_995 ? null : passage(Math.ceilDiv(n, 5) * 5));
        assertThat(requireNonNull(channel.nextSent()).clock())
            .isEqualTo(passage(n % 5 == 0 ? n + 1 : n).clock());
        channel.remove();
      }
      assertThat(channel.peek()).isNull();
    }
  }
}
