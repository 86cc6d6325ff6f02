package dev.reprise.history.lines;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.replay.Scratch;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * All the lines with a key that one route has in one epoch, changed or not. Tasks run epochs side
 * by side, so these wait in a file until every earlier epoch is done.
 */
final class KeyedLines implements Closeable {
  static final int UNCHANGED = -1;

  /**
   * A line of production's, of the run's, or of both.
   *
   * @param number that of production's line at its place on the route
   * @param change its number among the route's changes, or {@link #UNCHANGED}
   * @param position when the source record that led to it was read
   * @param timer the time of the timer that wrote it, as the contest for its key takes that
   * @param text lacks its line feed, and is empty unless corrections are to be written
   */
  record Line(
      OutputKey key,
      boolean was,
      boolean is,
      long number,
      int change,
      long position,
      long timer,
      long hash,
      Bytes text) {}

  interface Listener {
    void line(int route, Line line) throws IOException;
  }

  private static final class Turns {
    long[] all = {};
    private int count;

    void add(long turn) {
      all = count < all.length ? all : Arrays.copyOf(all, 2 * count + 16);
      all[count++] = turn;
    }
  }

  private final Spool spool;
  private final boolean keepsTexts;

  /** Each line's place among all of its task's, if the task has several routes to the output. */
  private Turns wasTurns = new Turns();

  private Turns isTurns = new Turns();
  private long count;

  KeyedLines(Scratch scratch, boolean keepsTexts) {
    this.spool = new Spool(scratch);
    this.keepsTexts = keepsTexts;
  }

  void turn(boolean inProduction, long turn) {
    (inProduction ? wasTurns : isTurns).add(turn);
  }

  /** {@code ownNumber} counts the run's lines on the route, as {@code number} does production's. */
  void add(
      OutputKey key,
      boolean was,
      boolean is,
      long number,
      long ownNumber,
      int change,
      long position,
      long timer,
      Bytes line)
      throws IOException {
    count++;
    DataOutputStream out = spool.out();
    out.writeLong(ownNumber);
    key.write(out);
    out.writeBoolean(was);
    out.writeBoolean(is);
    out.writeLong(number);
    out.writeInt(change);
    out.writeLong(position);
    out.writeLong(timer);
    out.writeLong(Hashing.xxh3_64().hashBytesToLong(line.array(), line.from(), line.length()));
    int kept = keepsTexts ? line.length() - 1 : 0;
    out.writeInt(kept);
    out.write(line.array(), line.from(), kept);
  }

  boolean isEmpty() {
    return count == 0;
  }

  /** Reads one task's routes to one output. Each side's lines come in the order of writing. */
  static void read(List<KeyedLines> routes, Listener listener) throws IOException {
    if (routes.size() == 1) {
      try (var cursor = routes.getFirst().new Cursor(0, new long[0])) {
        while (cursor.next()) {
          listener.line(0, cursor.line());
        }
      }
    } else {
      merge(routes, true, listener);
      merge(routes, false, listener);
    }
  }

  void delete() throws IOException {
    spool.delete();
    forgetTurns();
  }

  private static void merge(List<KeyedLines> routes, boolean was, Listener listener)
      throws IOException {
    List<Cursor> all = new ArrayList<>();
    var heads = new PriorityQueue<Cursor>(Comparator.comparingLong(it -> it.turn(was)));
    try {
      for (KeyedLines route : routes) {
        long[] turns = (was ? route.wasTurns : route.isTurns).all;
        all.add(route.new Cursor(all.size(), turns));
        if (all.getLast().nextOn(was)) {
          heads.add(all.getLast());
        }
      }
      for (Cursor first; (first = heads.poll()) != null; ) {
        Line it = first.line();
        listener.line(
            first.route,
            new Line(
                it.key, was, !was, it.number, it.change, it.position, it.timer, it.hash, it.text));
        if (first.nextOn(was)) {
          heads.add(first);
        }
      }
    } finally {
      for (Cursor cursor : all) {
        cursor.close();
      }
    }
  }

  private void forgetTurns() {
    wasTurns = new Turns();
    isTurns = new Turns();
  }

  @Override
  public void close() throws IOException {
    spool.close();
    if (isEmpty()) {
      forgetTurns();
    }
  }

  private final class Cursor implements Closeable {
    private final DataInputStream in;
    private final int route;
    private final long[] turns;
    private long left = count;
    private long ownNumber;
    private @Nullable Line line;

    Cursor(int route, long[] turns) throws IOException {
      this.in = spool.open();
      this.route = route;
      this.turns = turns;
    }

    boolean next() throws IOException {
      if (left == 0) {
        return false;
      }
      left--;
      ownNumber = in.readLong();
      line =
          new Line(
              OutputKey.read(in),
              in.readBoolean(),
              in.readBoolean(),
              in.readLong(),
              in.readInt(),
              in.readLong(),
              in.readLong(),
              in.readLong(),
              Bytes.of(in.readNBytes(in.readInt())));
      return true;
    }

    boolean nextOn(boolean was) throws IOException {
      while (next()) {
        if (was ? line().was : line().is) {
          return true;
        }
      }
      return false;
    }

    Line line() {
      return requireNonNull(line);
    }

    long turn(boolean was) {
      return turns[Math.toIntExact(was ? line().number : ownNumber)];
    }

    @Override
    public void close() throws IOException {
      in.close();
    }
  }
}
