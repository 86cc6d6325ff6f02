package dev.reprise.connect.sink;

import static dev.reprise.capture.buffer.ChunkPool.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.StoredObject;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeptPartsTest {
  private long now;
  private final KeptParts kept = new KeptParts(() -> now);
  private final OutputMemory memory = new OutputMemory(4L * CHUNK_BYTES, kept);

  private static StoredObject part(int number) {
    return new StoredObject("part-" + number, 1, 0);
  }

  private void stage(int number) {
    memory.keep(part(number), List.of(memory.take().put((byte) number).flip()));
  }

  private boolean moves(int number) {
    byte[] into = new byte[1];
    return kept.moveInto(part(number), into) && into[0] == number;
  }

  @Test
  void aPartIsGivenOnceAndTheNewestGiveWayToTasks() {
    IntStream.rangeClosed(1, 6).forEach(this::stage);

    assertThat(IntStream.rangeClosed(1, 6).filter(this::moves)).containsExactly(1, 2, 3, 6);
    assertThat(moves(1)).isFalse();
  }

  @Test
  void aPartThatNobodyAsksForIsDropped() {
    stage(1);
    now += 40_000;
    stage(2);
    now += 40_000;
    kept.dropExpired();

    assertThat(IntStream.of(1, 2).filter(this::moves)).containsExactly(2);
  }
}
