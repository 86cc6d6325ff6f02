package dev.reprise.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class CopyBufferTest {
  private static final int BYTES = 1 << 20;

  @Test
  void memoryPassesBetweenCopiesAndIsFreedAfterTheLast() {
    ByteBuffer passedOn;
    try (var slow = CopyBuffer.of(BYTES)) {
      try (var first = CopyBuffer.of(BYTES)) {
        first.first(BYTES).put(0, (byte) 7);
      }
      try (var second = CopyBuffer.of(BYTES + 1)) {
        assertThat(second.first(BYTES + 1).get(0)).isEqualTo((byte) 7);
        assertThat(slow.first(BYTES).get(0)).isZero();
      }
      try (var larger = CopyBuffer.of(2 * BYTES)) {
        passedOn = larger.first(2 * BYTES);
        assertThat(passedOn.alignmentOffset(0, FileContent.PAGE)).isZero();
      }
    }
    assertThatThrownBy(() -> passedOn.get(0)).isInstanceOf(IllegalStateException.class);
  }
}
