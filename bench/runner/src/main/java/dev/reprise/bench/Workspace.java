package dev.reprise.bench;

import dev.reprise.bench.referee.Folders;
import dev.reprise.cli.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A run's data. However this program ends, short of a kill, it stops the run's processes and
 * deletes the data.
 */
final class Workspace {
  private final Path dir;

  Workspace(Path parent, boolean keep) throws IOException {
    dir = Files.createTempDirectory(Files.createDirectories(parent), "reprise-bench-").toRealPath();
    if (keep) {
      System.out.println("data=" + dir);
    }
    Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(keep)));
  }

  Path dir() {
    return dir;
  }

  Path output() {
    return dir.resolve("out");
  }

  Path cluster() {
    return dir.resolve("cluster");
  }

  LocalNode node(int number) {
    return new LocalNode(cluster().resolve("node-" + number));
  }

  private void cleanUp(boolean keep) {
    try {
      List<ProcessHandle> children = ProcessHandle.current().children().toList();
      children.forEach(ProcessHandle::destroyForcibly);
      children.forEach(child -> child.onExit().join());
      for (int number = 0; Files.isDirectory(node(number).dir()); number++) {
        node(number).process().ifPresent(ProcessHandle::destroyForcibly);
        while (node(number).process().isPresent()) {
          Thread.sleep(10);
        }
      }
      if (!keep) {
        Folders.delete(dir);
      }
    } catch (IOException | InterruptedException e) {
      System.err.println("bench/run: could not clean up " + dir + ": " + e);
    }
  }
}
