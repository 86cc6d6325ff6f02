package dev.reprise.history.flow;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.bytes.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PassagesTest {
  private static Passage passage(int n) {
    return n % 5 == 0
        ? new Passage.Signal(
            Long.MIN_VALUE, n, n % 2 == 0 ? Long.MAX_VALUE - 1 : Long.MIN_VALUE, n / 7, n % 3 == 0)
        : new Passage.Sent(
            n % 2,
            n % 3,
            Bytes.of(new byte[n % 11]),
            Arrays.copyOf(new long[] {-n, Long.MAX_VALUE}, n % 3),
            Arrays.copyOf(new long[] {n, 7L * n}, n % 3),
            n / 7,
            n - 1);
  }

  private static Object contents(@Nullable Passage passage) {
    return passage instanceof Passage.Sent it
        ? List.of(
            it.replaced(),
            it.count(),
            it.records(),
            Arrays.toString(it.stamps()),
            Arrays.toString(it.positions()),
            it.clock(),
            it.cause())
        : requireNonNull(passage);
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
        assertThat(contents(channel.peek())).isEqualTo(contents(passage(n)));
        assertThat(channel.nextSignal())
            .isEqualTo(n > 49_995 ? null : passage(Math.ceilDiv(n, 5) * 5));
        channel.remove();
      }
      assertThat(channel.peek()).isNull();
    }
  }
}
