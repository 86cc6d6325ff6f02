package dev.reprise.connect;

import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The plug-ins of this process. Each is a folder of jars, and has its own class loader. */
final class Plugins {
  private static final String FOLDER = "REPRISE_PLUGINS";
  private static final ClassLoader OWN = Plugins.class.getClassLoader();

  private static @Nullable Plugins installed;

  private final List<ClassLoader> loaders = new ArrayList<>();
  private final ClassLoader loginModules;

  /**
   * Lists the folders.
   *
   * @param added has the operator's plug-ins, which come before the supplied ones
   */
  Plugins(@Nullable Path added, Path supplied) throws IOException {
    if (added != null && !Files.isDirectory(added)) {
      throw new IOException(FOLDER + " must name a folder of jars, and " + added + " is no folder");
    }
    loginModules = added == null ? OWN : new URLClassLoader("login modules", jars(added), OWN);
    for (Path folder : added == null ? List.of(supplied) : List.of(added, supplied)) {
      for (Path plugin : entries(folder, Files::isDirectory)) {
        loaders.add(new PluginLoader(plugin.toString(), jars(plugin)));
      }
    }
  }

  /** Those in {@code REPRISE_PLUGINS}, and in the folder {@code plugins} beside Reprise's jar. */
  static synchronized Plugins installed() throws IOException {
    if (installed == null) {
      String added = System.getenv().getOrDefault(FOLDER, "");
      URL jar = Plugins.class.getProtectionDomain().getCodeSource().getLocation();
      installed =
          new Plugins(
              added.isEmpty() ? null : Path.of(added),
              Path.of(URI.create(jar.toString())).resolveSibling("plugins"));
    }
    return installed;
  }

  /** Has Reprise's own classes, and after them the jars that an operator added for Kafka. */
  ClassLoader loginModules() {
    return loginModules;
  }

  /**
   * Looks for a service in a pipeline's code, in Reprise, and in each plug-in.
   *
   * @throws IOException if none has it, but one that can't be loaded might have
   */
  <T> @Nullable T find(Class<T> service, ClassLoader code, Predicate<T> wanted) throws IOException {
    List<ClassLoader> all = new ArrayList<>(List.of(code, OWN));
    all.addAll(loaders);
    IOException broken = null;
    for (ClassLoader loader : all) {
      try {
        for (T each : ServiceLoader.load(service, loader)) {
          if (wanted.test(each)) {
            return each;
          }
        }
      } catch (ServiceConfigurationError | LinkageError e) {
        String owner =
            loader instanceof PluginLoader ? "the plug-in " + loader.getName() : "the pipeline";
        broken =
            new IOException(
                "a %s of %s can't be loaded: %s".formatted(service.getSimpleName(), owner, e), e);
      }
    }
    if (broken != null) {
      throw broken;
    }
    return null;
  }

  private static URL[] jars(Path folder) throws IOException {
    List<URL> jars = new ArrayList<>();
    for (Path jar : entries(folder, it -> it.toString().endsWith(".jar"))) {
      jars.add(jar.toUri().toURL());
    }
    return jars.toArray(URL[]::new);
  }

  private static List<Path> entries(Path folder, Predicate<Path> wanted) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (var entries = Files.list(folder)) {
      return entries.filter(wanted).sorted().toList();
    }
  }
}
