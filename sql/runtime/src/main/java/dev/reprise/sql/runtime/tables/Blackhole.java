package dev.reprise.sql.runtime.tables;

import dev.reprise.api.Replayable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Discards rows. It holds on to the last, so that the JIT can't skip the work of making them. */
@Replayable("nothing reads the row that it holds")
public final class Blackhole implements Predicate<Object> {
  @SuppressWarnings({"UnusedVariable", "FieldCanBeLocal"})
  private @Nullable Object last;

  @Override
  public boolean test(Object row) {
    last = row;
    return false;
  }
}
