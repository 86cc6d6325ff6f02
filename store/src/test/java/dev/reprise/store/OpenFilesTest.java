package dev.reprise.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenFilesTest {
  @Test
  void readsMoreFilesThanItKeepsOpenAndSoonMissesADeletedOne(@TempDir Path folder)
      throws IOException, InterruptedException {
    for (int i = 0; i < 100; i++) {
      Files.write(folder.resolve("f" + i), new byte[] {0, (byte) i});
    }
    try (var files = new OpenFiles(new DirectoryStore(folder))) {
      for (int i = 0; i < 200; i++) {
        var into = ByteBuffer.allocate(4);
        assertThat(files.read("f" + i % 100, 1, into)).isEqualTo(1);
        assertThat(into.get(0)).isEqualTo((byte) (i % 100));
      }

      Files.delete(folder.resolve("f0"));
      Thread.sleep(110);

      assertThatThrownBy(() -> files.read("f0", 0, ByteBuffer.allocate(1)))
          .isInstanceOf(NoSuchFileException.class);
    }
  }
}
