package dev.reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.reprise.console.Console;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Layout;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryProcessTest {
  @Test
  void aQueryThatFailsNamesTheCauseAndNotTheHeap(@TempDir Path dir) throws IOException {
    try (Store store = Stores.open(dir.resolve("store").toString())) {
      store.create(Layout.pipeline("p") + "manifest/changes/" + Layout.number(1), new byte[100]);
      var queries = new QueryProcess(dir.resolve("node"), new Console());
      byte[] request = "/key?name=p&key=a".getBytes(UTF_8);

      assertThatIOException()
          .isThrownBy(() -> queries.serve(store, request, OutputStream.nullOutputStream()))
          .withMessageContaining("manifest/changes")
          .withMessageNotContaining("heap");
    }
  }
}
