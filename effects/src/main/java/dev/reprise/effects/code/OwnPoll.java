package dev.reprise.effects.code;

import dev.reprise.effects.Compartment;
import dev.reprise.effects.Poll;
import java.lang.invoke.MethodHandle;

/**
 * What a pipeline's classes call to {@link Poll}. Each loader defines a copy of this class, so that
 * one pipeline's polls can be made to throw for good at no cost to the others.
 */
public final class OwnPoll {
  private static final MethodHandle CALL =
      ((Compartment.Owner) OwnPoll.class.getClassLoader()).compartment().threads.poller();

  private OwnPoll() {}

  public static void poll() throws Throwable {
    CALL.invokeExact();
  }

  public static void pollAndLook() throws Throwable {
    Poll.look();
    CALL.invokeExact();
  }
}
