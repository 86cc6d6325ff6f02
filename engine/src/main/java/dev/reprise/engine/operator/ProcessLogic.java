package dev.reprise.engine.operator;

import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.StateField;
import dev.reprise.data.batch.RowCodec;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.output.Outbox;
import dev.reprise.state.KeyedState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Calls a process operator's functions, decoding the key's value before and encoding it after. */
public final class ProcessLogic<K, T, S, R> implements KeyedLogic, KeyState<S> {
  private final KeyedFlow.OnRecord<T, S, R> onRecord;
  private final KeyedFlow.OnTimer<K, S, R> onTimer;
  private final Codec<K> keyCodec;
  private final RowCodec<T> inputCodec;
  private final Codec<S> stateCodec;
  private final Slot slot;
  private final Outbox outbox;
  private final Emitter<R> out;
  private final TimerChain chain;
  private @Nullable S value;
  private boolean changed;

  ProcessLogic(
      Logic.Processed<K, T, S, R> process,
      RowCodec<T> inputCodec,
      Slot slot,
      Outbox outbox,
      Emitter<R> out) {
    this.onRecord = process.onRecord();
    this.onTimer = process.onTimer();
    this.keyCodec = Codecs.of(process.keyType());
    this.inputCodec = inputCodec;
    this.stateCodec = Codecs.of(process.stateType());
    this.slot = slot;
    this.outbox = outbox;
    this.out = out;
    this.chain = new TimerChain(slot);
  }

  @Override
  public void onRecord(Rows row) {
    load();
    onRecord.handle(inputCodec.read(row), this, out);
    save();
  }

  @Override
  public void onTimer() {
    load();
    fire();
    save();
  }

  @Override
  public void onAlarm() {
    load();
    while (EventTimes.overdue(slot)) {
      outbox.time(slot.wake);
      slot.wake = KeyedState.NO_WAKE;
      fire();
    }
    save();
  }

  private void fire() {
    K key = keyCodec.read(slot.key());
    chain.begin(outbox.time());
    onTimer.handle(key, this, out);
    while (chain.reaches(slot.wake)) {
      chain.link();
      outbox.time(slot.wake);
      slot.wake = KeyedState.NO_WAKE;
      onTimer.handle(key, this, out);
    }
    chain.end();
  }

  private void load() {
    value = slot.hadValue() ? stateCodec.read(slot.stored()) : null;
    changed = false;
  }

  private void save() {
    if (!changed) {
      return;
    }
    if (value == null) {
      slot.remove();
    } else {
      stateCodec.write(value, slot.replace());
    }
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
    slot.wake = Slot.wakeTime(timeMillis);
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
}
