package dev.reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SampleProcessTest {
  @Test
  void aSampleThatFailsSaysWhatWasThrownAndWhere(@TempDir Path dir) throws IOException {
    String url = dir.resolve("store").toString();
    try (Store store = Stores.open(url)) {
      store.put("pipelines/p/manifest/changes/0000000001", UTF_8.encode("torn"));
    }

    assertThatThrownBy(() -> new SampleProcess(url, dir).sample("p", 1, () -> false))
        .hasMessageContainingAll("exited with 1", "Damaged", " at dev.reprise.");
  }
}
