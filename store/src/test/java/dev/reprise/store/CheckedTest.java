package dev.reprise.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CheckedTest {
  @SuppressWarnings("ArrayRecordComponent")
  record Stored(List<String> names, byte @Nullable [] key) {
    Stored {
      names = List.copyOf(names);
    }
  }

  @Test
  void jsonHasNullsOnlyWhereItsRecordAllowsThem() throws Damaged {
    assertThat(Json.parse("{\"names\":[]}".getBytes(UTF_8), Stored.class).key()).isNull();
    for (String json : List.of("{}", "{\"names\":null}", "{\"names\":[null]}")) {
      assertThatThrownBy(() -> Json.parse(json.getBytes(UTF_8), Stored.class))
          .isInstanceOf(Damaged.class)
          .hasMessageContaining("property \"names\"");
    }
  }

  private final byte[] bytes = "0123456789".getBytes(UTF_8);
  private final MemoryStore store = new MemoryStore();
  private final StoredObject object = Checked.describe("o", ByteBuffer.wrap(bytes));
  private final Extent extent = new Extent("o", 0, 10, object.crc32c());

  @Test
  void readsWhatWasWritten() throws IOException {
    store.put("o", ByteBuffer.wrap(bytes));
    assertThat(Checked.read(store, object)).isEqualTo(bytes);
    assertThat(Checked.read(store, new Extent("o", 2, 3, Checked.crc32c(bytes, 2, 3))))
        .asString(UTF_8)
        .isEqualTo("234");
  }

  @Test
  void refusesEveryFlipAndTruncation() {
    for (int i = 0; i < bytes.length; i++) {
      byte[] flipped = bytes.clone();
      flipped[i] ^= 1;
      for (var damaged : List.of(ByteBuffer.wrap(flipped), ByteBuffer.wrap(bytes, 0, i))) {
        store.put("o", damaged);
        assertThatThrownBy(() -> Checked.read(store, object)).isInstanceOf(Damaged.class);
        assertThatThrownBy(() -> Checked.read(store, extent)).isInstanceOf(Damaged.class);
      }
    }
  }

  @Test
  void refusesImpossibleExtentsWithoutAllocatingThem() {
    store.put("o", ByteBuffer.wrap(bytes));
    for (Extent wrong :
        List.of(
            new Extent("o", 0, Integer.MAX_VALUE, 0),
            new Extent("o", 0, -1, 0),
            new Extent("o", -1, 1, 0),
            new Extent("o", Long.MAX_VALUE, 1, 0))) {
      assertThatThrownBy(() -> Checked.read(store, wrong)).isInstanceOf(Damaged.class);
    }
  }

  @Test
  void checksumsConcatenate() {
    var random = new Random(1);
    for (int round = 0; round < 200; round++) {
      byte[] all = new byte[random.nextInt(1 << random.nextInt(21))];
      random.nextBytes(all);
      int cut = random.nextInt(all.length + 1);
      int rest = all.length - cut;
      assertThat(
              Checked.concatenate(
                  Checked.crc32c(all, 0, cut), Checked.crc32c(all, cut, rest), rest))
          .isEqualTo(Checked.crc32c(all));
    }
  }

  @Test
  void malformedJsonIsDamage() {
    for (String json : List.of("", "null", "{", "{} {}", "[]")) {
      assertThatThrownBy(() -> Json.parse(json.getBytes(UTF_8), Extent.class))
          .isInstanceOf(Damaged.class);
    }
  }
}
