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

  @Test
  void aNewNodeMakesNoStoreUnderAMountThatItsMachineLacks() throws IOException {
    Path point = Files.createDirectory(dir.toRealPath().resolve("shared disk"));
    String line = "nas:/streams %s nfs rw 0 0\n".formatted(point.toString().replace(" ", "\\040"));
    String root = "/dev/sda / ext4 rw 0 0\n";
    Path declared = Files.writeString(dir.resolve("fstab"), root + "\n# /old\n" + line);
    Path mounted = Files.writeString(dir.resolve("mounts"), root);
    Path store = Files.createSymbolicLink(dir.resolve("link"), point).resolve("prod/store");

    assertThatIOException()
        .isThrownBy(() -> StoreMount.refuseIfUnmounted(store, declared, mounted))
        .withMessageContainingAll("shared disk", "not mounted");
    StoreMount.refuseIfUnmounted(dir.resolve("shared disk 2"), declared, mounted);
    StoreMount.refuseIfUnmounted(store, declared, Files.writeString(mounted, root + line));
  }

  @Test
  void aMountPointMayBeDeclaredThroughALink() throws IOException {
    Path point = Files.createDirectory(dir.toRealPath().resolve("real"));
    Path link = Files.createSymbolicLink(dir.resolve("link"), point);
    Path declared = Files.writeString(dir.resolve("fstab"), "nas:/s " + link + " nfs rw 0 0\n");
    Path mounted = Files.writeString(dir.resolve("mounts"), "");
    Path store = link.resolve("store");

    assertThatIOException()
        .isThrownBy(() -> StoreMount.refuseIfUnmounted(store, declared, mounted))
        .withMessageContaining("not mounted");
    Files.writeString(mounted, "nas:/s " + point + " nfs rw 0 0\n");
    StoreMount.refuseIfUnmounted(store, declared, mounted);
  }

  private void start(Path mount) throws IOException {
    Node.start(Node.Options.local(mount + "/store", dir.resolve("node")).with(TestCluster.PATIENT))
        .close(TestCluster.UNHURRIED);
  }
}
