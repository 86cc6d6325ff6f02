package dev.reprise.capture.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;

/**
 * What the events of one cause learnt from outside. Each item names its event by its number in the
 * epoch, so it means the same in a slice, and for code that asks other things.
 *
 * <pre>
 * readings = nothing | clock | item...
 * item     = 0 | event | read | clock, less the first: zigzag
 *          | 1 + outcome | event | order | millis | lookup | question | answer
 *          | 4 | event | read | kind | value | setter
 *          | 5 | clock, less the first | stopped: zigzag
 * </pre>
 *
 * Numbers are varints, and the last three fields of those two each follow their length.
 *
 * @param clock what the clock says until the first tick, or {@link #NO_CLOCK}
 */
public record OutsideReadings(
    long clock, List<Tick> ticks, List<Asked> asked, List<Default> defaults, List<Stop> stops) {
  public static final long NO_CLOCK = Long.MIN_VALUE;
  public static final OutsideReadings NONE = new OutsideReadings(NO_CLOCK, List.of(), List.of());

  private static final int TICK = 0;
  private static final int DEFAULT = 4;
  private static final int STOP = 5;
  private static final List<Outcome> OUTCOMES = List.of(Outcome.values());

  public OutsideReadings(long clock, List<Tick> ticks, List<Asked> asked) {
    this(clock, ticks, asked, List.of(), List.of());
  }

  /**
   * What the clock says from one read of an event on. Each event's reads count from 0, and those of
   * a waiting record that it releases from a number that the record's seed gives.
   */
  public record Tick(long event, long read, long clock) {}

  /**
   * A default zone or locale that the pipeline has set outside its definition, from one read of an
   * event on. An empty value is the node's, and an empty setter leaves it to the definition. A kind
   * that goes on with a class's name says what that class's static initializer read.
   */
  public record Default(long event, long read, String kind, String value, String setter) {}

  /**
   * From this reading of the clock on, the one that leaves out stops is further behind than the
   * log's header says. Logs have these from feature level 8.
   */
  public record Stop(long clock, long stoppedMillis) {}

  /** A lookup's name, and what it was asked as a line of JSON. */
  public record Question(String lookup, Bytes json) {
    @Override
    public String toString() {
      return lookup + " for " + text(json).strip();
    }
  }

  /** The order is stored. */
  public enum Outcome {
    ANSWERED,
    FAILED,
    TIMED_OUT
  }

  /**
   * How a call ended.
   *
   * @param body a line of JSON, which is empty for null; or else the failure's message
   * @param order how many of the task's calls had ended before it
   * @param millis how long it took, retries included
   */
  public record Answer(Outcome outcome, Bytes body, long order, long millis) {
    public String text() {
      return body.length() == 0 ? "null" : OutsideReadings.text(body).strip();
    }
  }

  public record Asked(long event, Question question, Answer answer) {}

  /** All that these events need, and nothing that only others asked. */
  public OutsideReadings only(NavigableSet<Long> events) {
    List<Tick> kept = new ArrayList<>();
    for (int i = 0; i < ticks.size(); i++) {
      Long next = events.ceiling(ticks.get(i).event);
      if (next != null && (i + 1 == ticks.size() || next <= ticks.get(i + 1).event)) {
        kept.add(ticks.get(i));
      }
    }
    return new OutsideReadings(
        clock,
        kept,
        asked.stream().filter(it -> events.contains(it.event)).toList(),
        defaults,
        stops);
  }

  @SuppressWarnings("EnumOrdinal")
  public Bytes encode() {
    if (clock == NO_CLOCK) {
      return Bytes.EMPTY;
    }
    var out = new ByteWriter(16);
    out.writeVarint(clock);
    for (Tick tick : ticks) {
      out.writeByte(TICK);
      out.writeVarint(tick.event);
      out.writeVarint(tick.read);
      out.writeZigzag(tick.clock - clock);
    }
    for (Asked next : asked) {
      out.writeByte(1 + next.answer.outcome.ordinal());
      out.writeVarint(next.event);
      out.writeVarint(next.answer.order);
      out.writeVarint(next.answer.millis);
      write(Bytes.of(next.question.lookup.getBytes(UTF_8)), out);
      write(next.question.json, out);
      write(next.answer.body, out);
    }
    for (Default next : defaults) {
      out.writeByte(DEFAULT);
      out.writeVarint(next.event);
      out.writeVarint(next.read);
      for (String text : List.of(next.kind, next.value, next.setter)) {
        write(Bytes.of(text.getBytes(UTF_8)), out);
      }
    }
    for (Stop stop : stops) {
      out.writeByte(STOP);
      out.writeVarint(stop.clock - clock);
      out.writeZigzag(stop.stoppedMillis);
    }
    return Bytes.of(out);
  }

  public static OutsideReadings decode(Bytes bytes) {
    if (bytes.length() == 0) {
      return NONE;
    }
    var in = new ByteReader().reset(bytes.array(), bytes.from(), bytes.to());
    var all =
        new OutsideReadings(
            in.readVarint(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
    while (in.remaining() > 0) {
      int kind = in.readByte();
      if (kind == STOP) {
        all.stops.add(new Stop(all.clock + in.readVarint(), in.readZigzag()));
        continue;
      }
      long event = in.readVarint();
      if (kind == TICK) {
        all.ticks.add(new Tick(event, in.readVarint(), all.clock + in.readZigzag()));
      } else if (kind == DEFAULT) {
        all.defaults.add(
            new Default(event, in.readVarint(), text(read(in)), text(read(in)), text(read(in))));
      } else if (kind <= OUTCOMES.size()) {
        long order = in.readVarint();
        long millis = in.readVarint();
        var question = new Question(text(read(in)), read(in));
        var answer = new Answer(OUTCOMES.get(kind - 1), read(in), order, millis);
        all.asked.add(new Asked(event, question, answer));
      } else {
        throw new Malformed("a log has a reading of unknown kind " + kind);
      }
    }
    return all;
  }

  private static void write(Bytes bytes, ByteWriter out) {
    out.writeVarint(bytes.length());
    out.write(bytes.array(), bytes.from(), bytes.length());
  }

  private static Bytes read(ByteReader in) {
    return new Bytes(in.array(), in.skip(in.readVarint()), in.position());
  }

  private static String text(Bytes bytes) {
    return new String(bytes.array(), bytes.from(), bytes.length(), UTF_8);
  }
}
