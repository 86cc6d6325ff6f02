package dev.reprise.effects;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.MutableCallSite;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * Where a node can get a word in while a pipeline's code runs. That code polls in each loop and
 * before each piece of work. It compiles to nothing, and is recompiled when armed.
 */
public final class Poll {
  private static final MethodHandle NOTHING =
      MethodHandles.empty(MethodType.methodType(void.class));
  private static final MutableCallSite SITE = new MutableCallSite(NOTHING);
  static final MethodHandle CALL = SITE.dynamicInvoker();
  private static final MethodHandle CHECKING = checking();

  private static final Reference<?> SILENT = new WeakReference<>(Poll.class);

  private static volatile Runnable check = () -> {};
  private static Reference<?> alarm = SILENT;

  private Poll() {}

  static void poll() {
    try {
      CALL.invokeExact();
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new AssertionError("a check throws nothing else", e);
    }
  }

  /** For where code may fill the heap in less time than it takes to arm the polls. */
  public static void look() {
    if (alarmed()) {
      check();
    }
  }

  /** Sets what an armed poll runs, which may block or throw. */
  public static void onPoll(Runnable action) {
    check = action;
  }

  public static void arm(boolean armed) {
    MethodHandle target = armed ? CHECKING : NOTHING;
    if (!SITE.getTarget().equals(target)) {
      SITE.setTarget(target);
    }
  }

  /** The alarm goes off when the collector clears this reference. */
  public static void alarm(@Nullable Reference<?> reference) {
    alarm = reference == null ? SILENT : reference;
  }

  public static boolean alarmed() {
    return alarm.refersTo(null);
  }

  private static void check() {
    check.run();
  }

  private static MethodHandle checking() {
    try {
      return MethodHandles.lookup().findStatic(Poll.class, "check", NOTHING.type());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Poll has lost its own method", e);
    }
  }
}
