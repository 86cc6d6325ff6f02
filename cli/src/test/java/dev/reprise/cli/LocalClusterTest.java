package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  @Test
  void aStoreInTheClustersFolderMovesWithItAndAnyOtherStays(@TempDir Path temporary)
      throws IOException {
    Path dir = temporary.toRealPath();
    assertThat(afterAMove(dir.resolve("a"), dir.resolve("a/store")))
        .isEqualTo(dir.resolve("a-moved/store"));
    assertThat(afterAMove(dir.resolve("b"), dir.resolve("store"))).isEqualTo(dir.resolve("store"));
  }

  @Test
  void earlierReleasesFindTheStoresWholePath(@TempDir Path dir) throws IOException {
    String store = Files.createDirectory(dir.resolve("store")).toString();
    try (var cluster = new LocalCluster(dir)) {
      cluster.remember(new LocalCluster.Settings(store, 1, 0, 0, 0));
    }
    byte[] stored = Files.readAllBytes(dir.resolve(LocalCluster.SETTINGS));
    assertThat(Json.parse(stored, LocalCluster.Settings.class).store()).isEqualTo(store);
  }

  private static Path afterAMove(Path dir, Path store) throws IOException {
    Files.createDirectories(store);
    try (var cluster = new LocalCluster(dir)) {
      cluster.remember(new LocalCluster.Settings(store.toString(), 1, 0, 0, 0));
    }
    try (var moved = new LocalCluster(Files.move(dir, Path.of(dir + "-moved")))) {
      return Path.of(moved.settings().orElseThrow().store());
    }
  }
}
