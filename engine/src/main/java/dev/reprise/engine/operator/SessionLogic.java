package dev.reprise.engine.operator;

import static dev.reprise.state.KeyedState.NO_WAKE;

import dev.reprise.api.Emitter;
import dev.reprise.api.Window;
import dev.reprise.data.batch.RowCodec;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Varints;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.record.Rule;
import dev.reprise.engine.graph.Sessions;
import dev.reprise.engine.operator.OpenSessions.Session;
import dev.reprise.engine.output.Outbox;
import dev.reprise.state.memory.OpenValue;
import java.util.Arrays;
import java.util.function.ToLongFunction;

/**
 * Aggregates by session. Most records fall in their key's newest session, and change only its
 * bytes.
 *
 * <p>Nothing marks a session as having fired: all have whose last instant is before the key's timer
 * and not after the watermark.
 */
public final class SessionLogic<K, T, R> implements InPlaceLogic {
  private final Sessions<K, T, R> logic;
  private final ToLongFunction<? super T> gapMillis;
  private final long lateness;
  private final TotalBytes<T> totalBytes;
  private final TotalsInPlace<T> inPlace;
  private final Totals<T> totals;
  private final OpenSessions open;
  private final boolean totalsMayChange;
  private final Codec<K> keyCodec;
  private final RowCodec<T> inputCodec;
  private final EventSlot slot;
  private final Outbox outbox;
  private final Emitter<R> out;
  private final Emitter<T> late;

  /** Where the session ends that the last record was added to in place. */
  private long resizedEnd;

  @SuppressWarnings({"unchecked", "rawtypes"})
  SessionLogic(
      Sessions<K, T, R> logic,
      TotalBytes<T> totalBytes,
      TotalsInPlace<T> inPlace,
      RowCodec<T> inputCodec,
      EventSlot slot,
      Outbox outbox,
      Emitter<R> out,
      Emitter<T> late) {
    this.logic = logic;
    this.gapMillis = logic.gapMillis();
    this.lateness = logic.latenessMillis();
    this.totalBytes = totalBytes;
    this.inPlace = inPlace;
    this.totals = new Totals<>(logic.aggregates());
    this.totalsMayChange = slot.follows(Rule.COPIES) && totals.mayChange();
    this.open = new OpenSessions(totals, slot);
    this.keyCodec = Codecs.of(logic.keyType());
    this.inputCodec = inputCodec;
    this.slot = slot;
    this.outbox = outbox;
    this.out = out;
    this.late = late;
  }

  @Override
  public boolean worksInPlace() {
    return inPlace.varints() > 0;
  }

  /** Takes a punctual record that falls in its key's only session, whose timer is at its end. */
  @Override
  public Outcome tryInPlace(Rows row, OpenValue value) {
    long time = EventTimes.checked(row.time());
    long startWord = value.word(0);
    if (time <= slot.watermark || !Varints.endsIn(startWord)) {
      return Outcome.DECLINED;
    }
    int endAt = Varints.width(startWord);
    long endWord = value.word(endAt);
    int endBytes = Varints.width(endWord);
    long end = Varints.unzigzag(Varints.take(endWord));
    if (!Varints.endsIn(endWord)
        || time < Varints.unzigzag(Varints.take(startWord))
        || time >= end
        || value.wake() != end - 1
        || value.afterVarints(endAt + endBytes, inPlace.varints()) != value.length() - 1) {
      return Outcome.DECLINED;
    }
    T record = inputCodec.read(row);
    resizedEnd = Math.max(end, time + gapMillis.applyAsLong(record));
    long zigzag = Varints.zigzag(resizedEnd);
    long newWord = Varints.word(zigzag);
    boolean fits = zigzag >>> 56 == 0 && Varints.width(newWord) == endBytes;
    if (!inPlace.add(record, value, endAt + endBytes, fits)) {
      return Outcome.RESIZES;
    }
    if (resizedEnd != end) {
      value.word(endAt, (value.word(endAt) & ~(-1L >>> (-8 * endBytes))) | newWord);
      value.postponeWake(resizedEnd - 1);
    }
    return Outcome.DONE;
  }

  @Override
  public void resize() {
    ByteWriter to = slot.replace();
    to.writeZigzag(slot.stored().readZigzag());
    to.writeZigzag(resizedEnd);
    to.writeFew(inPlace.resized().array(), 0, inPlace.resized().size());
    to.writeByte(0);
    slot.wake = resizedEnd - 1;
  }

  @Override
  public void onRecord(Rows row) {
    T record = inputCodec.read(row);
    long time = EventTimes.checked(outbox.time());
    long gap = gapMillis.applyAsLong(record);
    if (time <= slot.watermark || !addToNewest(record, time, time + gap)) {
      addAnywhere(record, time, time + gap);
    }
  }

  /** Adds a punctual record, if it starts the key's only session or falls in its newest. */
  private boolean addToNewest(T record, long time, long ownEnd) {
    ByteReader in = slot.hadValue() ? slot.stored() : null;
    long start = in == null ? time : in.readZigzag();
    long end = in == null ? ownEnd : in.readZigzag();
    if (time < start || time >= end) {
      return false;
    }
    ByteWriter to = slot.replace();
    to.writeZigzag(start);
    to.writeZigzag(Math.max(end, ownEnd));
    totalBytes.add(record, in, to);
    if (in == null || in.remaining() == 1) {
      to.writeByte(0);
      slot.wake = Math.max(end, ownEnd) - 1;
    } else {
      // The timer stays. At worst it finds nothing to do, and moves on.
      open.copyOlder(in, to);
    }
    return true;
  }

  private void addAnywhere(T record, long time, long ownEnd) {
    open.load();
    long watermark = slot.watermark;
    // Sessions that have ended fire first, so that their first result never has a late record.
    while (time <= watermark && EventTimes.overdue(slot)) {
      fire(slot.wake);
    }
    outbox.time(time);
    Session next = open.firstEndingAfter(time);
    if (time + lateness <= watermark && (next == null || next.start() > time)) {
      outbox.countLate();
      late.emit(record);
    } else {
      long fired = Math.min(slot.wake - 1, watermark);
      var merged = new Session(time, ownEnd, totals.of(record));
      for (; next != null && next.start() < ownEnd; next = open.firstEndingAfter(time)) {
        open.remove(next);
        merged = next.start() <= time ? merge(next, merged) : merge(merged, next);
      }
      open.add(merged);
      if (merged.end() - 1 <= watermark) {
        emit(merged);
      }
      slot.wake = nextWake(fired);
    }
    open.save();
  }

  private Session merge(Session earlier, Session later) {
    return new Session(
        earlier.start(),
        Math.max(earlier.end(), later.end()),
        totals.merge(earlier.totals(), later.totals()));
  }

  @Override
  public void onTimer() {
    open.load();
    fire(outbox.time());
    open.save();
  }

  private void fire(long now) {
    Session due = open.firstEndingAfter(now);
    if (due != null && due.end() - 1 == now) {
      emit(due);
    }
    open.removeEndingBy(now - lateness + 1);
    slot.wake = nextWake(now);
  }

  /** When a session next ends or has had its lateness, if all up to {@code fired} have fired. */
  private long nextWake(long fired) {
    long firstEnd = open.firstEnd();
    if (firstEnd == NO_WAKE || firstEnd - 1 > fired) {
      return firstEnd == NO_WAKE ? NO_WAKE : firstEnd - 1;
    }
    Session next = open.firstEndingAfter(fired + 1);
    return Math.min(firstEnd - 1 + lateness, next == null ? NO_WAKE : next.end() - 1);
  }

  private void emit(Session session) {
    if (totalsMayChange) {
      open.letGoOfTotals(session);
    }
    outbox.time(session.end() - 1);
    var window = new Window(session.start(), session.end());
    K key = keyCodec.read(slot.key());
    out.emit(logic.result().of(key, window, Arrays.asList(session.totals())));
  }
}
