package dev.reprise.engine.task;

import static dev.reprise.engine.state.KeyedState.NO_WAKE;

import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;
import dev.reprise.api.StateField;
import dev.reprise.engine.bytes.ByteReader;
import dev.reprise.engine.bytes.ByteWriter;
import dev.reprise.engine.codec.Codec;
import dev.reprise.engine.codec.Codecs;
import dev.reprise.engine.collection.PartTree;
import dev.reprise.engine.collection.Views;
import dev.reprise.engine.graph.Logic;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Calls the functions of a process operator that keeps fields or expires its state. {@link
 * dev.reprise.engine.collection.TreeSchemas#withFields} has the form of a key's value.
 *
 * <p>What has expired is removed as an event begins, so what the functions see never depends on
 * timers being prompt. The key's one timer is the earlier of its own and one that removes expired
 * state from a key that gets no more events.
 */
final class FieldsLogic<K, T, S, R> implements KeyedLogic, KeyState<S> {
  /** How many times in one lifetime a quiet key is swept, at most. */
  private static final int SWEEPS = 16;

  private static final int ABSENT = 0;
  private static final int PRESENT = 1;

  private final Logic.Processed<K, T, S, R> process;
  private final Codec<K> keyCodec;
  private final Codec<T> inputCodec;
  private final Codec<S> stateCodec;
  private final Slot slot;
  private final SlotParts parts;
  private final Outbox outbox;
  private final Emitter<R> out;
  private final List<PartTree> trees = new ArrayList<>();
  private final List<Object> views = new ArrayList<>();

  private @Nullable S value;
  private long valueTime;
  private long wake;
  private boolean changed;
  private long treeChanges;

  @SuppressWarnings("unchecked") // The dataflow's builder has matched the types.
  static <K, T, S, R> KeyedLogic of(
      Logic.Processed<K, T, S, R> process,
      Codec<?> input,
      Slot slot,
      Outbox outbox,
      Emitter<?> out) {
    return new FieldsLogic<>(process, (Codec<T>) input, slot, outbox, (Emitter<R>) out);
  }

  private FieldsLogic(
      Logic.Processed<K, T, S, R> process,
      Codec<T> inputCodec,
      Slot slot,
      Outbox outbox,
      Emitter<R> out) {
    this.process = process;
    this.keyCodec = Codecs.of(process.keyType());
    this.inputCodec = inputCodec;
    this.stateCodec = Codecs.of(process.stateType());
    this.slot = slot;
    this.parts = slot.parts();
    this.outbox = outbox;
    this.out = out;
    for (StateField<?> field : process.fields()) {
      trees.add(new PartTree(parts));
      views.add(Views.of(field, trees.getLast(), outbox::time));
    }
  }

  @Override
  public void onRecord(ByteReader record) {
    load();
    process.onRecord().handle(inputCodec.read(record), this, out);
    save();
  }

  @Override
  public void onTimer() {
    load();
    if (wake <= outbox.time()) {
      cancelWake();
      process.onTimer().handle(keyCodec.read(slot.key()), this, out);
    }
    save();
  }

  private void load() {
    ByteReader in = slot.hadValue() ? slot.stored() : null;
    parts.nextId = in == null ? 0 : in.readZigzag();
    wake = in != null && in.readZigzag() == PRESENT ? in.readZigzag() : NO_WAKE;
    value = null;
    if (in != null && in.readZigzag() == PRESENT) {
      valueTime = in.readZigzag();
      value = stateCodec.read(in);
    }
    for (PartTree tree : trees) {
      tree.load(in != null && in.readZigzag() == PRESENT ? in : null);
    }
    changed = false;
    treeChanges = treeChanges();
    expire();
  }

  private long treeChanges() {
    long sum = 0;
    for (PartTree tree : trees) {
      sum += tree.changes();
    }
    return sum;
  }

  /** Time stands still at a timer that has yet to fire, so that it finds the state of its time. */
  private void expire() {
    long lifetime = process.lifetimeMillis();
    long now = Math.min(slot.watermark, wake);
    if (lifetime == 0 || now < Long.MIN_VALUE + lifetime) {
      return;
    }
    long upTo = now >= NO_WAKE - 1 ? Long.MAX_VALUE : now - lifetime;
    if (value != null && valueTime <= upTo) {
      remove();
    }
    for (PartTree tree : trees) {
      tree.expire(upTo);
    }
  }

  private void save() {
    boolean holds = value != null;
    long earliest = holds ? valueTime : Long.MAX_VALUE;
    for (PartTree tree : trees) {
      holds |= tree.size() > 0;
      earliest = process.lifetimeMillis() == 0 ? earliest : Math.min(earliest, tree.earliestTime());
    }
    slot.wake = holds && process.lifetimeMillis() > 0 ? Math.min(wake, sweepTime(earliest)) : wake;
    if (!holds && wake == NO_WAKE) {
      slot.remove();
    } else if (changed || treeChanges() != treeChanges) {
      write(slot.replace());
    }
  }

  private long sweepTime(long earliest) {
    long step = Math.ceilDiv(process.lifetimeMillis(), SWEEPS);
    return earliest > Logic.MAX_TIME
        ? NO_WAKE - 1
        : Math.ceilDiv(earliest + process.lifetimeMillis(), step) * step;
  }

  private void write(ByteWriter to) {
    to.writeZigzag(parts.nextId);
    to.writeZigzag(wake == NO_WAKE ? ABSENT : PRESENT);
    if (wake != NO_WAKE) {
      to.writeZigzag(wake);
    }
    S held = value;
    to.writeZigzag(held == null ? ABSENT : PRESENT);
    if (held != null) {
      to.writeZigzag(valueTime);
      stateCodec.write(held, to);
    }
    for (PartTree tree : trees) {
      to.writeZigzag(tree.size() == 0 ? ABSENT : PRESENT);
      if (tree.size() > 0) {
        tree.write(to);
      }
    }
  }

  @Override
  public @Nullable S get() {
    return value;
  }

  @Override
  @SuppressWarnings("unchecked") // Views gives each field the view that its type names.
  public <V> V get(StateField<V> field) {
    int index = process.fields().indexOf(field);
    if (index < 0) {
      throw Logic.Processed.notKept(field);
    }
    return (V) views.get(index);
  }

  @Override
  public S set(S newValue) {
    Objects.requireNonNull(newValue, "state can't be set to null; call remove");
    valueTime = value == null ? outbox.time() : Math.max(valueTime, outbox.time());
    value = newValue;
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
    wake = Slot.wakeTime(timeMillis);
    changed = true;
  }

  @Override
  public void cancelWake() {
    wake = NO_WAKE;
    changed = true;
  }

  @Override
  public long time() {
    return outbox.time();
  }

  @Override
  public long watermark() {
    return slot.watermark;
  }
}
