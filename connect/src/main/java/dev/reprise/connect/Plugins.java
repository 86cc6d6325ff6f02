package dev.reprise.connect;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The jars that an operator adds for the node's own connectors, such as Kafka's login modules. */
final class Plugins {
  private static final String FOLDER = "REPRISE_PLUGINS";

  private static @Nullable ClassLoader loader;

  private Plugins() {}

  /** Has the node's own classes, and after them those jars'. The folder is listed once. */
  static synchronized ClassLoader loader() throws IOException {
    if (loader == null) {
      String folder = System.getenv().getOrDefault(FOLDER, "");
      ClassLoader own = Plugins.class.getClassLoader();
      loader = folder.isEmpty() ? own : new URLClassLoader("plugins", jars(Path.of(folder)), own);
    }
    return loader;
  }

  private static URL[] jars(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      throw new IOException(
          FOLDER + " must name a folder of jars, and " + folder + " is no folder");
    }
    List<URL> jars = new ArrayList<>();
    try (var files = Files.list(folder)) {
      for (Path jar : files.filter(it -> it.toString().endsWith(".jar")).sorted().toList()) {
        jars.add(jar.toUri().toURL());
      }
    }
    return jars.toArray(URL[]::new);
  }
}
