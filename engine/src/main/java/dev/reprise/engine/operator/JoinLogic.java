package dev.reprise.engine.operator;

import static dev.reprise.state.KeyedState.NO_WAKE;

import dev.reprise.api.Emitter;
import dev.reprise.api.JoinedFlow;
import dev.reprise.api.Window;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.engine.graph.CarriedType;
import dev.reprise.engine.graph.Joined;
import dev.reprise.engine.output.EmitterChain;
import dev.reprise.engine.output.Outbox;
import dev.reprise.state.collection.TimeOrderedView;
import java.util.function.UnaryOperator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each side's records in order of time, as the bytes that they arrived in, and decodes only
 * those that pair up. A record looks at just the range of the other side that it can pair with.
 *
 * <p>A left record carries no mark of having paired. When its time is up, the right side is asked
 * whether it has anything in that range, so nothing that is stored is ever rewritten.
 */
public abstract sealed class JoinLogic<A, B, R> implements KeyedLogic
    permits IntervalJoin, WindowJoin {
  final long lateness;
  final boolean outer;
  final EventSlot slot;
  final TimeOrderedView lefts;
  final TimeOrderedView rights;

  private final JoinedFlow.Result<A, @Nullable B, R> result;
  private final @Nullable UnaryOperator<byte[]> upgrade;
  private final Codec<A> leftCodec;
  private final Codec<B> rightCodec;
  private final boolean decodesForEachPair;
  private final SlotParts parts;
  private final Outbox outbox;
  private final Emitter<Object> out;
  private final Emitter<Object> lateLeft;
  private final Emitter<Object> lateRight;

  // The record being handled. It is decoded when it is first needed.
  private ByteReader bytes = new ByteReader();
  private boolean isLeft;
  private @Nullable A left;
  private @Nullable B right;

  /** What a join needs from its task. */
  public record Setting(
      EmitterChain chain, Schema inputSchema, EventSlot slot, Emitter<Object> out) {}

  public static <A, B, R> KeyedLogic of(Joined<?, A, B, R> join, Setting setting) {
    return switch (join.reach()) {
      case Joined.Interval interval -> new IntervalJoin<>(join, interval, setting);
      case Joined.InWindows in ->
          new WindowJoin<>(
              join, WindowEdges.of(in.windows(), setting.chain().recordedState()), setting);
    };
  }

  JoinLogic(Joined<?, A, B, R> join, Setting setting) {
    Schema schema = join.input().schema();
    this.lateness = join.latenessMillis();
    this.outer = join.outer();
    this.result = join.result();
    this.upgrade =
        schema.equals(setting.inputSchema) ? null : Codecs.upgrade(setting.inputSchema, schema);
    this.leftCodec = join.input().left().codec();
    this.rightCodec = join.input().right().codec();
    this.decodesForEachPair = setting.chain.keepsInputApart();
    this.slot = setting.slot;
    this.parts = slot.parts();
    this.outbox = setting.chain.outbox;
    this.out = setting.out;
    this.lateLeft = setting.chain.link(join.lateLeft());
    this.lateRight = setting.chain.link(join.lateRight());
    this.lefts = new TimeOrderedView(parts);
    this.rights = new TimeOrderedView(parts);
  }

  /** Pairs up the record being handled, keeps it, and sets the timer. */
  abstract void arrive(boolean onLeft, long time);

  /** Lets go of what has had its time by {@code now}, and returns when to do so next. */
  abstract long close(long now);

  @Override
  public final void onRecord(Rows row) {
    ByteReader record = row.value();
    bytes = record;
    if (upgrade != null) {
      var stored = new ByteWriter();
      stored.write(record.array(), record.position(), record.remaining());
      bytes = new ByteReader(upgrade.apply(stored.toArray()));
    }
    isLeft = CarriedType.EitherCodec.readIsLeft(bytes);
    left = null;
    right = null;
    load();
    arrive(isLeft, EventTimes.checked(outbox.time()));
    save();
  }

  @Override
  public final void onTimer() {
    load();
    slot.wake = close(outbox.time());
    save();
  }

  private void load() {
    ByteReader in = slot.hadValue() ? slot.stored() : null;
    parts.nextId = in == null ? 0 : in.readZigzag();
    lefts.tree.loadOptional(in);
    rights.tree.loadOptional(in);
  }

  private void save() {
    if (lefts.tree.size() + rights.tree.size() == 0) {
      slot.remove();
      slot.wake = NO_WAKE;
      return;
    }
    ByteWriter to = slot.replace();
    to.writeZigzag(parts.nextId);
    lefts.tree.writeOptional(to);
    rights.tree.writeOptional(to);
  }

  /** Keeps the record being handled, and makes sure of a timer by {@code until}. */
  final void keep(long time, long until) {
    (isLeft ? lefts : rights).add(time, bytes);
    slot.wake = Math.min(slot.wake, until);
  }

  /** Counts the record being handled as late, and passes it on as such. */
  final void late(long time) {
    outbox.time(time);
    outbox.countLate();
    if (isLeft) {
      lateLeft.emit(left());
    } else {
      lateRight.emit(right());
    }
  }

  /** Emits the pair of the record being handled and a partner. */
  final void pair(ByteReader partner, Window window, long time) {
    A a = isLeft ? left() : leftCodec.read(partner);
    B b = isLeft ? rightCodec.read(partner) : right();
    outbox.time(time);
    out.emit(result.of(a, b, window));
  }

  /** Emits a left record that has no partner. */
  final void alone(ByteReader record, Window window, long time) {
    outbox.time(time);
    out.emit(result.of(leftCodec.read(record), null, window));
  }

  private A left() {
    if (left == null || decodesForEachPair) {
      left = peek(leftCodec);
    }
    return left;
  }

  private B right() {
    if (right == null || decodesForEachPair) {
      right = peek(rightCodec);
    }
    return right;
  }

  private <T> T peek(Codec<T> codec) {
    int start = bytes.position();
    T value = codec.read(bytes);
    bytes.position(start);
    return value;
  }
}
