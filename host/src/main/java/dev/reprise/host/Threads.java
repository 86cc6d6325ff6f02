package dev.reprise.host;

import java.util.concurrent.ThreadFactory;

/** Makes the threads that a node's pipelines share. */
public final class Threads {
  private static volatile Runnable onOutOfMemory = () -> {};

  /** For the threads that a node can't do without, as opposed to any that a pipeline starts. */
  public static final Thread.UncaughtExceptionHandler VITAL =
      (thread, thrown) -> {
        if (thrown instanceof OutOfMemoryError) {
          outOfMemory();
        }
        thread.getThreadGroup().uncaughtException(thread, thrown);
      };

  private Threads() {}

  /** Sets what follows when one of those runs out of heap. It must need no heap itself. */
  public static void onOutOfMemory(Runnable action) {
    onOutOfMemory = action;
  }

  public static void outOfMemory() {
    onOutOfMemory.run();
  }

  /**
   * Daemon platform threads that inherit nothing. Any task may be the one that starts such a
   * thread, which would otherwise keep that task's class loader alive.
   */
  public static ThreadFactory shared(String name) {
    return Thread.ofPlatform()
        .daemon()
        .uncaughtExceptionHandler(VITAL)
        .inheritInheritableThreadLocals(false)
        .name(name + "-", 0)
        .factory();
  }
}
