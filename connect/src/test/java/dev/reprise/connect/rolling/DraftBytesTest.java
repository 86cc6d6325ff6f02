package dev.reprise.connect.rolling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.Checked;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DraftBytesTest {
  @ParameterizedTest
  @CsvSource({"., 0", "gone, 3"})
  void whatTheDiskDoesNotTakeStaysInMemory(String folder, long inMemory, @TempDir Path dir)
      throws IOException {
    try (var spool = new DraftBytes(dir.resolve(folder));
        Arena arena = Arena.ofConfined()) {
      spool.write(new byte[] {0, 1, 2, 0}, 1, 2);
      spool.write(3);
      assertThat(spool.bytesInMemory()).isEqualTo(inMemory);
      assertThat(Checked.describe("a", spool.content(arena)))
          .isEqualTo(Checked.describe("a", ByteBuffer.wrap(new byte[] {1, 2, 3})));
    }
  }
}
