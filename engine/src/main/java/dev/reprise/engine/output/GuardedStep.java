package dev.reprise.engine.output;

import dev.reprise.api.Emitter;
import dev.reprise.engine.values.Guard;
import dev.reprise.engine.values.Remaking;

/** Hands each record to some steps once, however often the call that makes it runs. */
final class GuardedStep implements Emitter<Object> {
  private final Remaking remaking;
  private final Guard guard;
  private final Emitter<Object> next;

  GuardedStep(Remaking remaking, Guard guard, Emitter<Object> next) {
    this.remaking = remaking;
    this.guard = guard;
    this.next = next;
  }

  @Override
  @SuppressWarnings({"ReferenceEquality", "NullAway"}) // The steps refuse a null themselves.
  public void emit(Object record) {
    Object given = remaking.begin(guard, record);
    if (given == Remaking.SKIP) {
      return;
    }
    try {
      next.emit(given);
    } catch (Throwable e) {
      remaking.end(guard, e);
      throw e;
    }
    remaking.end(guard, null);
  }
}
