package dev.reprise.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.Checked;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostedLibraryTest {
  private static final String JOB = "dev/reprise/flink/FlinkJob.class";

  @ParameterizedTest
  @ValueSource(ints = {0, 70_000})
  void aJarsNamesTellItsEdition(int otherFiles) throws IOException {
    assertThat(editionOf(otherFiles, "com/example/Job.class")).isEmpty();
    assertThat(editionOf(otherFiles, JOB)).hasValue(1);
    assertThat(editionOf(otherFiles, JOB, "dev/reprise/flink/edition-2")).hasValue(2);
  }

  private static OptionalInt editionOf(int otherFiles, String... names) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(bytes)) {
      for (String name : names) {
        zip.putNextEntry(new ZipEntry(name));
      }
      for (int i = 0; i < otherFiles; i++) {
        zip.putNextEntry(new ZipEntry("other" + i));
      }
    }
    ByteBuffer content = ByteBuffer.wrap(bytes.toByteArray());
    StoredObject jar = Checked.describe("code", content);
    try (var store = new MemoryStore()) {
      store.put(jar, content);
      return HostedLibrary.editionIn(store, jar);
    }
  }
}
