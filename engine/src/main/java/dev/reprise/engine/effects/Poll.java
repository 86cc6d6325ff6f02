package dev.reprise.engine.effects;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.MutableCallSite;
import java.util.ArrayList;
import java.util.List;

/**
 * Where a node can get a word in while a pipeline's code runs. That code calls {@link #poll} in
 * each loop and before each piece of work. It compiles to nothing, and is recompiled when a check
 * is set.
 */
public final class Poll {
  private static final MethodHandle NOTHING =
      MethodHandles.empty(MethodType.methodType(void.class));
  private static final MutableCallSite SITE = new MutableCallSite(NOTHING);
  private static final MethodHandle CALL = SITE.dynamicInvoker();
  private static final MethodHandle CHECKING = checking();

  private static volatile List<Runnable> checks = List.of();

  private Poll() {}

  public static void poll() throws Throwable {
    CALL.invokeExact();
  }

  /** Has every poll run {@code check}, which may block or throw, or stop doing so. */
  public static synchronized void set(Runnable check, boolean on) {
    List<Runnable> next = new ArrayList<>(checks);
    if (on ? !next.contains(check) && next.add(check) : next.remove(check)) {
      checks = next;
      SITE.setTarget(next.isEmpty() ? NOTHING : CHECKING);
    }
  }

  @SuppressWarnings("UnusedMethod") // It is called through its handle.
  private static void check() {
    checks.forEach(Runnable::run);
  }

  private static MethodHandle checking() {
    try {
      return MethodHandles.lookup().findStatic(Poll.class, "check", NOTHING.type());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Poll has lost its own method", e);
    }
  }
}
