package dev.reprise.junit;

import dev.reprise.incident.keep.Approval;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Finds a project's {@code src/test/resources}. Maven runs tests in the project's folder, but an
 * IDE may run them in a parent's, so the compiled copy of a file is the first guide to its source.
 */
final class Resources {
  private Resources() {}

  /** The folder that has the file {@code name}, or else the one under the working folder. */
  static Path folderOf(String name) {
    URL compiled = Thread.currentThread().getContextClassLoader().getResource(name);
    if (compiled != null && compiled.getProtocol().equals("file")) {
      for (Path above = Path.of(URI.create(compiled.toExternalForm()));
          above != null;
          above = above.getParent()) {
        if (Files.exists(above.resolve(Approval.RESOURCES).resolve(name))) {
          return above.resolve(Approval.RESOURCES);
        }
      }
    }
    return Path.of(Approval.RESOURCES);
  }
}
