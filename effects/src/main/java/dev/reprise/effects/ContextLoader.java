package dev.reprise.effects;

/**
 * Has the thread find services and resources in a pipeline's jar, until it is closed. Whatever runs
 * a pipeline's code does so inside one, or on a thread that has that loader for good.
 */
public final class ContextLoader implements AutoCloseable {
  private final Thread thread = Thread.currentThread();
  private final ClassLoader before = thread.getContextClassLoader();

  public ContextLoader(ClassLoader loader) {
    set(loader);
  }

  @Override
  public void close() {
    set(before);
  }

  private void set(ClassLoader loader) {
    try {
      thread.setContextClassLoader(loader);
    } catch (SecurityException _) {
      // The JDK's own threads, such as a Cleaner's, take no loader.
    }
  }
}
