package dev.reprise.sql.runtime.values;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A value that is computed when it is first needed, and not again. */
public final class Once<T> {
  private @Nullable Supplier<@Nullable T> pending;
  private @Nullable T value;

  public Once(Supplier<@Nullable T> pending) {
    this.pending = pending;
  }

  public @Nullable T get() {
    if (pending != null) {
      value = pending.get();
      pending = null;
    }
    return value;
  }
}
