package dev.reprise.history.flow;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.engine.output.Stamps;
import dev.reprise.history.lines.RecordedCauses;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;

/** The records that a task is given at once, each with the event of production's that it is. */
final class Feed {
  private final Stamps.Writer stamps = new Stamps.Writer();
  private final ByteWriter joined = new ByteWriter();
  private Bytes records = Bytes.EMPTY;
  private long[] numbers = new long[256];
  private long[] causes = new long[0];
  private long[] positions = new long[0];
  private int positioned;
  private int count;

  /** How many of the records have been played. */
  int played;

  private long added;

  /** Starts the count of added records, on which their random values depend. */
  void beginEpoch() {
    added = 0;
  }

  void clear() {
    records = Bytes.EMPTY;
    joined.clear();
    var _ = stamps.take();
    Arrays.fill(positions, 0, positioned, 0);
    positioned = 0;
    count = 0;
    played = 0;
  }

  /** Takes the stamps of the records that are appended next, from {@code first} on, if any. */
  void stamp(Bytes some, long[] all, int first) {
    if (all.length == 0) {
      stamps.add(0, Stamps.UNSTAMPED);
      return;
    }
    int index = first;
    for (var each = new Records().reset(some.array(), some.from(), some.to()); each.next(); ) {
      stamps.add(each.time(), all[index++]);
    }
  }

  /** The same for their reading positions. */
  void position(long[] all, int first, int howMany) {
    if (all.length > 0) {
      positioned = count + howMany;
      if (positions.length < positioned) {
        positions = Arrays.copyOf(positions, 2 * positioned);
      }
      System.arraycopy(all, first, positions, count, howMany);
    }
  }

  /** Each record's reading position, until this is next changed. One that has none has 0. */
  long[] positions() {
    return positions;
  }

  Stamps takeStamps() {
    return stamps.take();
  }

  /** Appends records that are production's events from {@code first} on. */
  void replacing(Bytes some, int howMany, long first) {
    append(some, howMany, first, 1);
  }

  /** Appends records that production did not have. They get negative numbers. */
  void adding(Bytes some, int howMany, long cause) {
    append(some, howMany, -1 - added, -1);
    if (causes.length < count) {
      causes = Arrays.copyOf(causes, numbers.length);
    }
    Arrays.fill(causes, count - howMany, count, cause);
    added += howMany;
  }

  private void append(Bytes some, int howMany, long first, int stride) {
    if (count == 0) {
      records = some;
    } else {
      if (joined.size() == 0) {
        joined.write(records.array(), records.from(), records.length());
      }
      joined.write(some.array(), some.from(), some.length());
    }
    if (count + howMany > numbers.length) {
      numbers = Arrays.copyOf(numbers, 2 * (count + howMany));
    }
    for (int i = 0; i < howMany; i++) {
      numbers[count++] = first + (long) i * stride;
    }
  }

  Bytes records() {
    return joined.size() == 0 ? records : Bytes.of(joined);
  }

  int count() {
    return count;
  }

  /** The events' numbers, from the record at {@code from} on, until this is next changed. */
  List<Long> numbers(int from) {
    return new AbstractList<>() {
      @Override
      public Long get(int index) {
        return numbers[from + index];
      }

      @Override
      public int size() {
        return count - from;
      }
    };
  }

  long number(int index) {
    return numbers[index];
  }

  /** The upstream event that a record came from, if production did not have that record. */
  long cause(int index) {
    return numbers[index] < 0 ? causes[index] : RecordedCauses.UNKNOWN;
  }

  /** Whether the records are just these events of production's. */
  boolean is(long first, int events) {
    for (int i = 0; i < count; i++) {
      if (numbers[i] != first + i) {
        return false;
      }
    }
    return count == events;
  }
}
