package dev.reprise.cluster.node;

import dev.reprise.store.FileTrees;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The folders in a node's {@code --dir}. All can hold production's data, so all are private. */
public record NodeFolder(Path dir) {
  Path code() {
    return dir.resolve("code");
  }

  Path state() {
    return dir.resolve("state");
  }

  Path waitingLogs() {
    return dir.resolve("waiting-logs");
  }

  Path mount() {
    return dir.resolve("store-mount");
  }

  Path footprints() {
    return dir.resolve("footprints");
  }

  /** Where release 0.4.0 noted which files had been read. */
  private Path oldReadNotes() {
    return dir.resolve("read");
  }

  Path rehearsals() {
    return dir.resolve("rehearsals");
  }

  public Path trial() {
    return dir.resolve("try");
  }

  public Path audit() {
    return dir.resolve("audit");
  }

  /** Deletes what an earlier node was in the middle of, which a purge would never reach. */
  void prepare() throws IOException {
    for (Path left : List.of(waitingLogs(), rehearsals(), trial(), audit(), oldReadNotes())) {
      FileTrees.delete(left);
    }
    for (Path folder : List.of(code(), state(), waitingLogs(), footprints())) {
      FileTrees.createPrivate(folder);
    }
  }
}
