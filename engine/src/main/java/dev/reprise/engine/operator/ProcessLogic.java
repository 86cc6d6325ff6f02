package dev.reprise.engine.operator;

import dev.reprise.api.Emitter;
import dev.reprise.api.KeyedFlow;
import dev.reprise.data.batch.RowCodec;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.output.Outbox;
import dev.reprise.state.KeyedState;

/** Calls a process operator's functions, decoding the key's value before and encoding it after. */
public final class ProcessLogic<K, T, S, R> implements KeyedLogic {
  private final KeyedFlow.OnRecord<T, S, R> onRecord;
  private final KeyedFlow.OnTimer<K, S, R> onTimer;
  private final Codec<K> keyCodec;
  private final RowCodec<T> inputCodec;
  private final Codec<S> stateCodec;
  private final EventSlot slot;
  private final Outbox outbox;
  private final Emitter<R> out;
  private final TimerChain chain;

  ProcessLogic(
      Logic.Processed<K, T, S, R> process,
      RowCodec<T> inputCodec,
      EventSlot slot,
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
    ValueState<S> state = load();
    onRecord.handle(inputCodec.read(row), state, out);
    save(state);
  }

  @Override
  public void onTimer() {
    ValueState<S> state = load();
    fire(state);
    save(state);
  }

  @Override
  public void onDueKey() {
    ValueState<S> state = load();
    for (long fired = 0; EventTimes.overdue(slot) && slot.visitGoesOn(fired); fired++) {
      outbox.time(slot.wake);
      slot.wake = KeyedState.NO_WAKE;
      fire(state);
    }
    save(state);
  }

  private void fire(ValueState<S> state) {
    K key = keyCodec.read(slot.key());
    chain.begin(outbox.time(), 0);
    onTimer.handle(key, state, out);
    while (chain.reaches(slot.wake)) {
      chain.link();
      outbox.time(slot.wake);
      slot.wake = KeyedState.NO_WAKE;
      onTimer.handle(key, state, out);
    }
    chain.end();
  }

  private ValueState<S> load() {
    return new ValueState<>(
        slot, outbox, chain, stateCodec, slot.hadValue() ? stateCodec.read(slot.stored()) : null);
  }

  private void save(ValueState<S> state) {
    if (!state.changed()) {
      return;
    }
    S value = state.get();
    if (value == null) {
      slot.remove();
    } else {
      stateCodec.write(value, slot.replace());
    }
  }
}
