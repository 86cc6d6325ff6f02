package dev.reprise.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.replay.bundle.BundleFileWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchTest {
  private static final int GAVE_UP = 7;

  /** Exits in mid-work, as Ctrl-C does. */
  public static void main(String[] args) throws IOException {
    try (var scratch = new Scratch();
        var _ = new BundleFileWriter(Path.of(args[0], "it.bundle"))) {
      Files.writeString(scratch.file(".run"), "production's state");
      System.exit(GAVE_UP);
    }
  }

  @Test
  void aProcessThatExitsInMidWorkLeavesNoneOfProductionsData(@TempDir Path dir) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + dir,
                "-cp",
                System.getProperty("java.class.path"),
                ScratchTest.class.getName(),
                dir.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    assertThat(process.waitFor()).isEqualTo(GAVE_UP);
    assertThat(dir).isEmptyDirectory();
  }
}
