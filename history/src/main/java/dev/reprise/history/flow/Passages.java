package dev.reprise.history.flow;

import static java.util.Objects.requireNonNull;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.history.flow.Passage.Course;
import dev.reprise.history.flow.Passage.Sent;
import dev.reprise.history.flow.Passage.Stand;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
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
  private static final int NUMBERS = 6;
  private static final List<Course> COURSES = List.of(Course.values());

  /** A queue in which each number is stored as its difference from the one before in its place. */
  private static final class Packed {
    private final Queue<Supplier<Bytes>> chunks = new ArrayDeque<>(1);
    private final long[][] written = new long[2][NUMBERS];
    private final long[][] read = new long[2][NUMBERS];
    private final ByteReader in = new ByteReader();
    private @Nullable ByteWriter out;
    private @Nullable Passage head;

    void add(Passage passage, Traffic.Holder holder) throws IOException {
      out = out == null ? new ByteWriter(64) : out;
      ByteWriter to = out;
      switch (passage) {
        case Sent it -> {
          write(
              to,
              0,
              it.told(),
              it.replaced(),
              it.count(),
              it.clock(),
              it.due(),
              it.delay(),
              it.reached());
          to.writeVarint(it.records().length());
          to.write(it.records().array(), it.records().from(), it.records().length());
        }
        case Stand it ->
            write(
                to,
                1,
                it.idle(),
                it.was(),
                it.is(),
                it.owedAfter(),
                it.last(),
                it.clock(),
                COURSES.indexOf(it.course()));
      }
      if (to.size() >= CHUNK_BYTES) {
        flush(holder);
      }
    }

    private void write(ByteWriter to, int kind, boolean flag, long... numbers) {
      to.writeByte(2 * kind + (flag ? 1 : 0));
      for (int i = 0; i < NUMBERS; i++) {
        to.writeZigzag(numbers[i] - written[kind][i]);
        written[kind][i] = numbers[i];
      }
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
        int first = in.readByte();
        boolean flag = first % 2 == 1;
        long[] n = read[first / 2];
        for (int i = 0; i < NUMBERS; i++) {
          n[i] += in.readZigzag();
        }
        head =
            first / 2 == 1
                ? new Stand(n[0], n[1], flag, n[2], n[3], n[4], COURSES.get((int) n[5]))
                : new Sent(
                    (int) n[0],
                    (int) n[1],
                    new Bytes(in.array(), in.skip(in.readVarint()), in.position()),
                    n[2],
                    n[3],
                    n[4],
                    n[5],
                    flag);
      }
      return head;
    }

    void remove() {
      requireNonNull(peek());
      head = null;
    }
  }

  private final Packed all = new Packed();

  /** The stands again, so that the next can be seen past any records. */
  private final Packed stands = new Packed();

  /** Likewise the records that come first after a stand, without their bytes. */
  private final Packed afterStands = new Packed();

  private boolean addedStand;
  private boolean removedStand;
  private boolean any;
  private boolean added;
  private boolean active;
  private boolean retimed;

  void add(Passage passage, Traffic.Holder holder) throws IOException {
    all.add(passage, holder);
    if (passage instanceof Stand) {
      stands.add(passage, holder);
    } else if (addedStand && passage instanceof Sent it) {
      afterStands.add(
          new Sent(it.replaced(), it.count(), Bytes.EMPTY, it.clock(), 0, 0, 0, false), holder);
    }
    addedStand = passage instanceof Stand;
    any = true;
    added |= passage instanceof Sent it && it.replaced() == 0;
    added |=
        passage instanceof Stand it
            && (it.course() == Course.MOVING || it.course() == Course.AWAKE);
    active |= !(passage instanceof Stand it && (it.idle() || it.is() == Long.MAX_VALUE));
  }

  /** Must follow the last. */
  void finish(Traffic.Holder holder) throws IOException {
    all.flush(holder);
    stands.flush(holder);
    afterStands.flush(holder);
  }

  /** Whether any of its records or moves takes the place of none of production's. */
  boolean hasAdded() {
    return added;
  }

  void noteRetimed() {
    retimed = true;
  }

  /** Whether its sender is a source whose records have had other times than production's. */
  boolean isRetimed() {
    return retimed;
  }

  /** Whether its sender says that it is idle or has ended, and nothing else. */
  boolean isQuiet() {
    return any && !active;
  }

  @Nullable Passage peek() {
    return all.peek();
  }

  @Nullable Stand nextStand() {
    return (Stand) stands.peek();
  }

  /** The next records, past any stands. Only their counts and their clock can be relied on. */
  @Nullable Sent nextSent() {
    return all.peek() instanceof Sent it ? it : (Sent) afterStands.peek();
  }

  void remove() {
    boolean isStand = all.peek() instanceof Stand;
    if (isStand) {
      stands.remove();
    } else if (removedStand) {
      afterStands.remove();
    }
    removedStand = isStand;
    all.remove();
  }
}
