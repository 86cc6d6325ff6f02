package dev.reprise.data.host;

import java.util.concurrent.ThreadFactory;

/** Makes the threads that a node's pipelines share. */
public final class Threads {
  private Threads() {}

  /**
   * Daemon platform threads that inherit nothing. Any task may be the one that starts such a
   * thread, which would otherwise keep that task's class loader alive.
   */
  public static ThreadFactory shared(String name) {
    return Thread.ofPlatform()
        .daemon()
        .inheritInheritableThreadLocals(false)
        .name(name + "-", 0)
        .factory();
  }
}
