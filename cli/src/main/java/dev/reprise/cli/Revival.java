package dev.reprise.cli;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cluster.node.Node;
import dev.reprise.host.Threads;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Lets a process outlive a node whose own threads ran out of heap. That happens when a pipeline
 * fills it within one call into the JDK, where it can't be paused. Such a node is unfit, so it is
 * closed and another is started. The process remembers which pipeline filled the heap, as one that
 * a supervisor had started would not.
 */
final class Revival {
  private static final long PATIENCE_NANOS = 30_000_000_000L;
  private static final long LOOK_MILLIS = 500;

  private final Thread main = Thread.currentThread();
  private final AtomicBoolean waiting = new AtomicBoolean();
  private volatile boolean starved;
  private volatile @Nullable Node current;

  Revival() {
    Threads.onOutOfMemory(this::starved);
    Runtime.getRuntime().addShutdownHook(new Thread(this::drain));
  }

  private void starved() {
    starved = true;
    if (waiting.getAndSet(false)) {
      main.interrupt();
    }
  }

  private void drain() {
    Node node = current;
    if (node != null) {
      node.drainAndClose();
    }
  }

  /** From now on, a request to stop the process drains this node. */
  void watch(Node node) {
    current = node;
  }

  /** Waits until the node stops or is unfit, and returns whether to replace it. */
  boolean outlives(Node node) throws IOException, InterruptedException {
    starved = false;
    waiting.set(true);
    try {
      node.awaitStop();
    } catch (IOException | InterruptedException | OutOfMemoryError e) {
      if (!starved) {
        throw e;
      }
    }
    if (starved) {
      awaitRoom();
      current = null;
      LoggerFactory.getLogger(Node.class).error("Starting afresh, because the heap ran out");
    }
    return starved;
  }

  /** The pipeline's call soon runs out too, and lets go. Closing needs heap, and halting none. */
  private static void awaitRoom() {
    Runtime jvm = Runtime.getRuntime();
    for (long since = System.nanoTime(); System.nanoTime() - since < PATIENCE_NANOS; ) {
      try {
        Thread.sleep(LOOK_MILLIS);
        System.gc();
        if (jvm.totalMemory() - jvm.freeMemory() < jvm.maxMemory() / 3 * 2) {
          return;
        }
      } catch (InterruptedException | OutOfMemoryError _) {
        // The next look will tell.
      }
    }
    jvm.halt(Exit.FAILED);
  }
}
