package dev.reprise.connect.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.MemoryStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LookaheadTest {
  @Test
  void readsWhatTheStoreWouldAsAFileGrows() throws IOException {
    var random = new Random(1);
    byte[] all = new byte[200_000];
    random.nextBytes(all);
    var store = new MemoryStore();
    var ahead = new Lookahead(store, "file");
    for (int offset = 0, length = 0; offset < all.length; ) {
      length = Math.min(all.length, length + (random.nextInt(20) == 0 ? 20_000 : 0));
      store.put("file", ByteBuffer.wrap(all, 0, length));
      int from = Math.max(0, offset - random.nextInt(50));
      var into = ByteBuffer.allocate(1 + random.nextInt(3_000));

      int got = ahead.read(from, into, 1 << random.nextInt(11, 15));

      assertThat(Arrays.copyOf(into.array(), got))
          .isEqualTo(Arrays.copyOfRange(all, from, Math.min(length, from + into.capacity())));
      offset = Math.max(offset, from + got);
    }
  }
}
