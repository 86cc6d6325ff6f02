package dev.reprise.connect;

import dev.reprise.api.Pipeline;
import java.net.URL;
import java.net.URLClassLoader;

/** Loads one plug-in, which sees the JDK, Reprise's API and its own jars. */
final class PluginLoader extends URLClassLoader {
  private static final String API = Pipeline.class.getPackageName() + ".";

  static {
    registerAsParallelCapable();
  }

  PluginLoader(String name, URL[] jars) {
    super(name, jars, getPlatformClassLoader());
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    return name.startsWith(API)
        ? Pipeline.class.getClassLoader().loadClass(name)
        : super.loadClass(name, resolve);
  }
}
