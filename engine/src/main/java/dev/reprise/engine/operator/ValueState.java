package dev.reprise.engine.operator;

import dev.reprise.api.KeyState;
import dev.reprise.api.StateField;
import dev.reprise.api.internal.ValueCopier;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codec;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.output.Outbox;
import dev.reprise.state.KeyedState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one event of a plain process operator sees of its key. It lasts for that event alone, so the
 * JIT can do without it where it inlines the function.
 */
final class ValueState<S> implements KeyState<S>, ValueCopier<S> {
  private final EventSlot slot;
  private final Outbox outbox;
  private final TimerChain chain;
  private final Codec<S> stateCodec;
  private @Nullable S value;
  private boolean changed;

  ValueState(
      EventSlot slot, Outbox outbox, TimerChain chain, Codec<S> stateCodec, @Nullable S value) {
    this.stateCodec = stateCodec;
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

  static <S> S copy(S original, Codec<S> codec) {
    var bytes = new ByteWriter();
    codec.write(original, bytes);
    return codec.read(new ByteReader().reset(bytes.array(), 0, bytes.size()));
  }

  @Override
  public S copy(S original) {
    return copy(original, stateCodec);
  }

  @Override
  public void countLate() {
    outbox.countLate();
  }
}
