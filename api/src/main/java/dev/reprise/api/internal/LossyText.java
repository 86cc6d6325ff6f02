package dev.reprise.api.internal;

import dev.reprise.api.Message;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Up to release 0.4.0, a {@link Message} gave U+FFFD for bytes that are not UTF-8. A replay of its
 * captures must do the same.
 */
public final class LossyText {
  private static final ScopedValue<Boolean> ALLOWED = ScopedValue.newInstance();

  private LossyText() {}

  /** Calls a pipeline's function as those releases did. */
  public static <V> @Nullable Object allowedIn(
      BiFunction<Message, @Nullable V, ?> function, Message message, @Nullable V value) {
    return ScopedValue.where(ALLOWED, true).call(() -> function.apply(message, value));
  }

  public static boolean isAllowed() {
    return ALLOWED.isBound();
  }
}
