package dev.reprise.capture.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.reprise.capture.buffer.ChunkPool;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.store.Damaged;
import dev.reprise.store.Extent;
import dev.reprise.store.MemoryStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentFilterTest {
  private static final int HASHES = 6000;

  private final MemoryStore store = new MemoryStore();

  private static byte[] line(int id) {
    return ("{\"scan_id\":" + id + ",\"parcel\":\"HG0000012345GB\",\"depot\":\"D0007\",\"k\":1}\n")
        .getBytes(StandardCharsets.UTF_8);
  }

  private static SegmentFilter.Probe probe(int id) {
    return SegmentFilter.Probe.ofLine(Bytes.of(line(id)), false);
  }

  private Extent storeFullFilters(int segments) throws IOException {
    List<SegmentFilter> group = new ArrayList<>();
    for (int id = 0; id < segments * HASHES; id++) {
      if (id % HASHES == 0) {
        group.add(new SegmentFilter());
      }
      group.getLast().add(new int[] {SegmentFilter.hashLine(line(id), 0, line(id).length)}, 1);
    }
    ByteBuffer block = ByteBuffer.allocate(ChunkPool.CHUNK_BYTES);
    SegmentFilter.writeGroup(group, block);
    store.put("filters", block.flip());
    return new Extent("filters", 0, block.remaining(), 0);
  }

  @Test
  void aLookUpNeverMissesAndIsRarelyWrong() throws IOException {
    for (int segments : List.of(3, SegmentFilter.GROUP)) {
      Extent block = storeFullFilters(segments);
      int asked = 0;
      int wrong = 0;
      for (int id = 0; id < segments * HASHES; id += 3) {
        boolean[] maybe = SegmentFilter.lookUp(store, block, probe(id));
        assertThat(maybe[id / HASHES]).isTrue();
        for (int segment = 0; segment < segments; segment++) {
          asked++;
          wrong += maybe[segment] && segment != id / HASHES ? 1 : 0;
        }
      }
      assertThat(wrong).isLessThan(asked / 300);
    }
  }

  @Test
  void aLineOrKeyStandsWhereStoredFiltersHaveIt() {
    assertThat(List.of(probe(7), SegmentFilter.Probe.ofKey(Bytes.of(line(7)), false)))
        .hasToString(
            "[Probe[word=504, bits=4503943225018368], Probe[word=464,"
                + " bits=144115206329467009]]");
  }

  @Test
  void aDamagedPageIsRefusedRatherThanMissingAKey() throws IOException {
    Extent block = storeFullFilters(1);
    store.put("filters", ByteBuffer.allocate(block.length()));
    assertThatExceptionOfType(Damaged.class)
        .isThrownBy(() -> SegmentFilter.lookUp(store, block, probe(0)));
  }
}
