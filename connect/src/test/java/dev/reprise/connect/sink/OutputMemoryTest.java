package dev.reprise.connect.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.capture.buffer.ChunkPool;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutputMemoryTest {
  private static final int CHUNKS = 64;

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 24})
  void sinksTogetherGatherNoMoreThanHalfOfIt(int count) throws InterruptedException {
    var memory = new OutputMemory((long) CHUNKS * ChunkPool.CHUNK_BYTES, new KeptParts(() -> 0));
    List<List<ByteBuffer>> sinks =
        Stream.<List<ByteBuffer>>generate(ArrayList::new).limit(count).toList();
    int largest = 0;
    for (int turn = 0; turn < 1_000; turn++) {
      List<ByteBuffer> part = sinks.get(turn % count);
      part.add(memory.take());
      assertThat(sinks.stream().mapToInt(List::size).sum()).isLessThanOrEqualTo(CHUNKS / 2);
      if ((long) part.size() * ChunkPool.CHUNK_BYTES >= memory.partBytes()) {
        largest = Math.max(largest, part.size());
        memory.beginUpload(part.size());
        memory.free(part);
        memory.endUpload(part.size());
        part.clear();
      }
    }
    assertThat(largest).isGreaterThan(1);
  }
}
