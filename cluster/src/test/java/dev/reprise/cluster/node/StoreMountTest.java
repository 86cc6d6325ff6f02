package dev.reprise.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.reprise.store.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreMountTest {
  @TempDir Path dir;

  /** A link to a folder in memory stands for the mount. */
  @Test
  void aNodeMakesNoStoreOnABareMountPointButReplacesOneThatWasDeleted() throws IOException {
    Path memory = Path.of("/dev/shm");
    assumeTrue(
        Files.isWritable(memory) && !Files.getFileStore(memory).equals(Files.getFileStore(dir)));
    Path volume = Files.createTempDirectory(memory, "reprise-");
    try {
      Path mount = Files.createSymbolicLink(dir.resolve("mount"), volume);
      start(mount);

      Files.delete(mount);
      Files.createDirectory(mount);
      assertThatIOException().isThrownBy(() -> start(mount)).withMessageContaining("Mount that");
      assertThat(TestCluster.filesUnder(mount)).isEmpty();

      FileTrees.delete(mount);
      FileTrees.delete(volume.resolve("store"));
      start(Files.createSymbolicLink(mount, volume));
    } finally {
      FileTrees.delete(volume);
    }
  }

  private void start(Path mount) throws IOException {
    Node.start(Node.Options.local(mount + "/store", dir.resolve("node")).with(TestCluster.PATIENT))
        .close(TestCluster.UNHURRIED);
  }
}
