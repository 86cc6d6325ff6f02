package dev.reprise.host;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the interrupt that stops a task from a stray one. A pipeline's code may set its thread's
 * flag at any time, and the engine's waits on that thread must not fail for it.
 */
public final class Interrupts {
  /** It must be safe to begin again. */
  public interface Wait<T, E extends Exception> {
    T run() throws InterruptedException, E;
  }

  /** The same, with no result. */
  public interface Pause {
    void run() throws InterruptedException;
  }

  private static final ThreadLocal<@Nullable BooleanSupplier> STOPPING = new ThreadLocal<>();

  private Interrupts() {}

  /** From now on, this thread's interrupts are stray until that is true. With null, none is. */
  public static void strayUntil(@Nullable BooleanSupplier stopping) {
    STOPPING.set(stopping);
  }

  public static <T, E extends Exception> T outlast(Wait<T, E> wait) throws InterruptedException, E {
    while (true) {
      try {
        return wait.run();
      } catch (InterruptedException e) {
        BooleanSupplier stopping = STOPPING.get();
        if (stopping == null || stopping.getAsBoolean()) {
          throw e;
        }
      }
    }
  }

  public static void outlastPause(Pause pause) throws InterruptedException {
    outlast(() -> {
      pause.run();
      return true;
    });
  }
}
