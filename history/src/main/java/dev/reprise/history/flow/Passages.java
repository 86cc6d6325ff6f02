package dev.reprise.history.flow;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.history.flow.Passage.Sent;
import dev.reprise.history.flow.Passage.Signal;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What is sent on one channel in an epoch. A fix may give every record a passage of its own, so
 * they wait as bytes, where {@link Traffic} keeps records. The sender fills it, and then the
 * consumer empties it.
 */
final class Passages {
  private static final int CHUNK_BYTES = 16 << 10;

  /** A queue in which each number is stored as its difference from the last of its kind. */
  private static final class Packed {
    private static final int SENT = 0;
    private static final int SIGNAL = 1;
    private static final int OWN_SIGNAL = 2;

    private static final int CLOCK = 0;
    private static final int STAMP = 1;
    private static final int WAS = 2;
    private static final int IS = 3;
    private static final int CAUSE = 4;
    private static final int POSITION = 5;
    private static final int IDLENESS = 6;

    private final Queue<Supplier<Bytes>> chunks = new ArrayDeque<>(1);
    private final long[] written = new long[IDLENESS + 1];
    private final long[] read = new long[IDLENESS + 1];
    private final ByteReader in = new ByteReader();
    private @Nullable ByteWriter out;
    private @Nullable Passage head;

    void add(Passage passage, Traffic.Holder holder) throws IOException {
      out = out == null ? new ByteWriter(64) : out;
      ByteWriter to = out;
      write(to, CLOCK, passage.clock());
      switch (passage) {
        case Sent it -> {
          to.writeByte(SENT);
          to.writeVarint(it.replaced());
          to.writeVarint(it.count());
          to.writeVarint(it.records().length());
          to.write(it.records().array(), it.records().from(), it.records().length());
          writeAll(to, STAMP, it.stamps());
          writeAll(to, POSITION, it.positions());
          write(to, CAUSE, it.cause());
        }
        case Signal it -> {
          to.writeByte(it.own() ? OWN_SIGNAL : SIGNAL);
          write(to, WAS, it.was());
          write(to, IS, it.is());
          write(to, IDLENESS, it.idleness());
        }
      }
      if (to.size() >= CHUNK_BYTES) {
        flush(holder);
      }
    }

    private void write(ByteWriter to, int kind, long number) {
      to.writeZigzag(number - written[kind]);
      written[kind] = number;
    }

    private void writeAll(ByteWriter to, int kind, long[] numbers) {
      to.writeVarint(numbers.length);
      for (long number : numbers) {
        write(to, kind, number);
      }
    }

    private long[] readAll(int kind) {
      long[] numbers = new long[(int) in.readVarint()];
      Arrays.setAll(numbers, _ -> read(kind));
      return numbers;
    }

    private long read(int kind) {
      return read[kind] += in.readZigzag();
    }

    void flush(Traffic.Holder holder) throws IOException {
      if (out != null) {
        chunks.add(holder.hold(Bytes.of(out)));
        out = null;
      }
    }

    @Nullable Passage peek() {
      if (head == null && in.remaining() == 0 && !chunks.isEmpty()) {
        Bytes chunk = chunks.remove().get();
        in.reset(chunk.array(), chunk.from(), chunk.to());
      }
      if (head == null && in.remaining() > 0) {
        long clock = read(CLOCK);
        int kind = in.readByte();
        head =
            kind == SENT
                ? readSent(clock)
                : new Signal(read(WAS), read(IS), read(IDLENESS), clock, kind == OWN_SIGNAL);
      }
      return head;
    }

    private Sent readSent(long clock) {
      int replaced = (int) in.readVarint();
      int count = (int) in.readVarint();
      var records = new Bytes(in.array(), in.skip(in.readVarint()), in.position());
      return new Sent(
          replaced, count, records, readAll(STAMP), readAll(POSITION), clock, read(CAUSE));
    }

    void remove() {
      Objects.requireNonNull(peek());
      head = null;
    }
  }

  private final Packed all = new Packed();

  /** The signals again, so that the next can be seen past any records. */
  private final Packed signals = new Packed();

  private long count;
  private long idleSignals;

  /** What a barrier passed, which comes first, and the signals among it. */
  private final Queue<Passage> held = new ArrayDeque<>(0);

  private final Queue<Signal> heldSignals = new ArrayDeque<>(0);

  /** A signal of the epoch before, which comes ahead of this epoch's own. */
  private @Nullable Signal carried;

  void add(Passage passage, Traffic.Holder holder) throws IOException {
    count++;
    all.add(passage, holder);
    if (passage instanceof Signal it) {
      idleSignals += it.idle() ? 1 : 0;
      signals.add(passage, holder);
    }
  }

  /** Must follow the last. */
  void finish(Traffic.Holder holder) throws IOException {
    all.flush(holder);
    signals.flush(holder);
  }

  /** Takes over the signal that is left of the epoch before, if there is one. */
  void carryOn(@Nullable Signal left) {
    carried = left;
  }

  /** Takes over what the consumer left of the epoch before, as its barrier passed. */
  void carryOnHeld(List<Passage> left) {
    for (Passage passage : left) {
      held.add(passage);
      if (passage instanceof Signal it) {
        heldSignals.add(it);
        idleSignals += it.idle() ? 1 : 0;
      }
    }
  }

  /** Whether the sender has yet to fall idle in this epoch. */
  boolean hasIdleSignal() {
    return idleSignals > 0;
  }

  /** Whether the next passage is the last that was sent in this epoch. */
  boolean isAtLast() {
    return carried == null && held.size() + count == 1;
  }

  @Nullable Passage peek() {
    return !held.isEmpty() ? held.peek() : carried != null ? carried : all.peek();
  }

  @Nullable Signal nextSignal() {
    return !heldSignals.isEmpty()
        ? heldSignals.peek()
        : carried != null ? carried : (Signal) signals.peek();
  }

  void remove() {
    if (!held.isEmpty()) {
      if (held.remove() instanceof Signal) {
        idleSignals -= heldSignals.remove().idle() ? 1 : 0;
      }
      return;
    } else if (carried != null) {
      carried = null;
      return;
    }
    count--;
    if (all.peek() instanceof Signal it) {
      idleSignals -= it.idle() ? 1 : 0;
      signals.remove();
    }
    all.remove();
  }
}
