package dev.reprise.cluster.node;

import dev.reprise.client.Backup;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.RestoreChoice;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.FileTrees;
import dev.reprise.store.StoreHome;
import dev.reprise.store.backup.StoreCopy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What an operator does to the store of a {@link TestCluster} in {@code dir}. */
final class Restores {
  static final RestoreChoice WHOLE = new RestoreChoice(Map.of(), Map.of(), false, true, false);
  static final RestoreChoice REPUBLISH = new RestoreChoice(Map.of(), Map.of(), true, true, false);
  static final RestoreChoice MOVED = new RestoreChoice(Map.of(), Map.of(), false, false, true);

  private Restores() {}

  /** As {@code reprise backup} does it. */
  static List<StoreCopy.Copied> backUp(Path store, Path target) throws IOException {
    List<StoreCopy.Copied> copied = new ArrayList<>();
    Backup.take(new DirectoryStore(store), new DirectoryStore(target), copied::add);
    return copied;
  }

  /** As {@code cp -a} does it. */
  static Path copy(Path from, Path to) throws IOException {
    for (Path file : TestCluster.filesUnder(from)) {
      Path copy = to.resolve(from.relativize(file));
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy, StandardCopyOption.COPY_ATTRIBUTES);
    }
    return to;
  }

  /** In place, the store keeps all that would tell it from a copy, as a volume's snapshot does. */
  static void putBack(Path backup, Path dir, boolean inPlace) throws IOException {
    String part = inPlace ? "pipelines" : "";
    FileTrees.delete(dir.resolve("store").resolve(part));
    copy(backup.resolve(part), dir.resolve("store").resolve(part));
  }

  /** As {@code reprise restore} does while no node runs. */
  static void declare(Path dir) throws IOException {
    StoreHome.abandon(new DirectoryStore(dir.resolve("store")));
  }

  static void loseDisks(Path dir) throws IOException {
    FileTrees.delete(dir.resolve("node-0"));
  }

  /** Why a restore is refused, or null if it is done. */
  static String refusal(ClusterClient client, String name, RestoreChoice choice)
      throws IOException {
    try {
      client.restorer().restore(name, choice);
      return null;
    } catch (IllegalArgumentException e) {
      return e.getMessage();
    }
  }
}
