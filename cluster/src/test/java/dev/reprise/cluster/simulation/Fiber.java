package dev.reprise.cluster.simulation;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.function.Consumer;

/**
 * Runs blocking code on the simulation's thread, and suspends it at each call to a store.
 *
 * <p>This is the JDK's own continuation, the one under virtual threads, since no public API lets a
 * test choose exactly when a blocked thread goes on. The module's pom exports it to tests.
 */
final class Fiber {
  private static final Object SCOPE;
  private static final Constructor<?> CREATE;
  private static final Method RUN;
  private static final Method YIELD;
  private static final ThreadLocal<Fiber> RUNNING = new ThreadLocal<>();

  static {
    try {
      Class<?> scope = Class.forName("jdk.internal.vm.ContinuationScope");
      Class<?> continuation = Class.forName("jdk.internal.vm.Continuation");
      SCOPE = scope.getConstructor(String.class).newInstance("simulation");
      CREATE = continuation.getConstructor(scope, Runnable.class);
      RUN = continuation.getMethod("run");
      YIELD = continuation.getMethod("yield", scope);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("run with --add-exports java.base/jdk.internal.vm=ALL-UNNAMED", e);
    }
  }

  private interface Call {
    Object run() throws ReflectiveOperationException;
  }

  private final Object continuation;

  private Fiber(Runnable body) {
    continuation = call(() -> CREATE.newInstance(SCOPE, body));
  }

  /** Runs {@code body} until it first suspends. */
  static void start(Runnable body) {
    new Fiber(body).resume();
  }

  /** Suspends the running fiber, handing {@code waker} the action that resumes it. */
  static void suspend(Consumer<Runnable> waker) {
    Fiber fiber = RUNNING.get();
    if (fiber == null) {
      throw new Violation("the control thread never blocks", "it called a store");
    }
    waker.accept(fiber::resume);
    call(() -> YIELD.invoke(null, SCOPE));
  }

  private void resume() {
    RUNNING.set(this);
    try {
      call(() -> RUN.invoke(continuation));
    } finally {
      RUNNING.set(null);
    }
  }

  private static Object call(Call call) {
    try {
      return call.run();
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) e.getCause();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }
}
