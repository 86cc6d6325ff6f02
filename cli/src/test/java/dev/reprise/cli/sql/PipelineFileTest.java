package dev.reprise.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.manifest.CodeFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PipelineFileTest {
  @TempDir Path dir;

  @Test
  void aScriptsDigestCoversWhatItsJarsHold() throws IOException {
    CodeFile first = withJar(1, 0);
    assertThat(withJar(1, 1L << 40)).isEqualTo(first);
    assertThat(withJar(2, 0).sourceDigest()).isNotEqualTo(first.sourceDigest());
  }

  @Test
  void aScriptOfAnEarlierReleaseIsTheSameButDueToBeCompiled() throws IOException {
    CodeFile now = PipelineFile.digestOf(Files.writeString(dir.resolve("job.sql"), "SELECT 1"));
    var stored =
        new CodeFile("job.sql", "e004ebd5b5532a4b85984a62f8ad48a81aa3460c1ca07701f386135d72cdecf5");
    assertThat(now.sourceDigest()).isEqualTo(stored.sourceDigest());
    assertThat(stored.dueToBeCompiled()).isTrue();
    assertThat(now.dueToBeCompiled()).isFalse();
  }

  private CodeFile withJar(int content, long builtAt) throws IOException {
    Path jar = dir.resolve("functions.jar");
    try (var zip = new ZipOutputStream(Files.newOutputStream(jar))) {
      var entry = new ZipEntry("rates");
      entry.setTime(builtAt);
      zip.putNextEntry(entry);
      zip.write(content);
    }
    Path script = Files.writeString(dir.resolve("job.sql"), "ADD JAR '" + jar + "'; SELECT 1");
    return PipelineFile.digestOf(script);
  }
}
