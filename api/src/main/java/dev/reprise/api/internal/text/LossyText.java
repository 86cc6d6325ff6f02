package dev.reprise.api.internal.text;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Up to release 0.4.0, a message gave U+FFFD for bytes that are not UTF-8. A replay of its captures
 * must do the same.
 */
public final class LossyText {
  private static final ScopedValue<Boolean> ALLOWED = ScopedValue.newInstance();

  private LossyText() {}

  /** Calls a pipeline's function as those releases did. */
  public static @Nullable Object allowedIn(Supplier<@Nullable Object> function) {
    return ScopedValue.where(ALLOWED, true).call(function::get);
  }

  public static boolean isAllowed() {
    return ALLOWED.isBound();
  }
}
