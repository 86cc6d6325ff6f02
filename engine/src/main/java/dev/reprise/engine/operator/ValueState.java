package dev.reprise.engine.operator;

import dev.reprise.api.KeyState;
import dev.reprise.api.StateField;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.output.Outbox;
import dev.reprise.state.KeyedState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one event of a plain process operator sees of its key. It lasts for that event alone, so the
 * JIT can do without it where it inlines the function.
 */
final class ValueState<S> implements KeyState<S> {
  private final EventSlot slot;
  private final Outbox outbox;
  private final TimerChain chain;
  private @Nullable S value;
  private boolean changed;

  ValueState(EventSlot slot, Outbox outbox, TimerChain chain, @Nullable S value) {
    this.slot = slot;
    this.outbox = outbox;
    this.chain = chain;
    this.value = value;
  }

  boolean changed() {
    return changed;
  }

  @Override
  public @Nullable S get() {
    return value;
  }

  @Override
  public <V> V get(StateField<V> field) {
    throw Logic.Processed.notKept(field);
  }

  @Override
  public S set(S newValue) {
    value = Objects.requireNonNull(newValue, "state can't be set to null; call remove");
    changed = true;
    return newValue;
  }

  @Override
  public @Nullable S remove() {
    S removed = value;
    value = null;
    changed = true;
    return removed;
  }

  @Override
  public void wakeAt(long timeMillis) {
    slot.wake = EventSlot.wakeTime(timeMillis);
  }

  @Override
  public void cancelWake() {
    slot.wake = KeyedState.NO_WAKE;
  }

  @Override
  public long time() {
    return outbox.time();
  }

  @Override
  public long watermark() {
    return chain.watermark();
  }

  @Override
  public void countLate() {
    outbox.countLate();
  }
}
