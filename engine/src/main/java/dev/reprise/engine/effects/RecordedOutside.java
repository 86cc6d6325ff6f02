package dev.reprise.engine.effects;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.Origin;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.capture.log.OutsideReadings.Answer;
import dev.reprise.capture.log.OutsideReadings.Question;
import dev.reprise.data.bytes.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A replay's outside, which tells each event what production's was told, and calls nobody. */
public final class RecordedOutside extends Outside {
  /** Production's clock would have moved long before. */
  private static final long MOST_READS_OF_ONE_TICK = 100_000_000;

  private record Place(long event, Question question) {}

  private final Map<Place, Answer> answers = new HashMap<>();
  private Function<Question, @Nullable Answer> supplied = _ -> null;
  private LongSupplier events = () -> -1;
  private OutsideReadings readings = OutsideReadings.NONE;
  private @Nullable UnansweredCall unanswered;

  private long clock;
  private int nextTick;
  private long readingEvent;
  private long reads;
  private long readsOfTick;

  public RecordedOutside(LogHeader header) {
    Origin origin = header.origin();
    clock = origin == null ? 0 : origin.clock();
    begin(header);
  }

  /** Takes answers for questions that production did not ask. */
  public void supply(Function<Question, @Nullable Answer> more) {
    supplied = more;
  }

  /**
   * Moves on to the next cause.
   *
   * @param numbers gives production's number for the event being handled, as {@link #event} does
   */
  public void play(Bytes recorded, LongSupplier numbers) {
    events = numbers;
    readings = OutsideReadings.decode(recorded);
    clock = Math.max(clock, readings.clock());
    nextTick = 0;
    reads = 0;
    readsOfTick = 0;
    answers.clear();
    readings.asked().forEach(it -> answers.put(new Place(it.event(), it.question()), it.answer()));
  }

  @Override
  protected long event() {
    return events.getAsLong();
  }

  @Override
  protected long millis() {
    if (predatesRedirects()) {
      return System.currentTimeMillis();
    }
    long event = event();
    reads = event == readingEvent ? reads + 1 : 1;
    readingEvent = event;
    List<OutsideReadings.Tick> ticks = readings.ticks();
    for (; nextTick < ticks.size() && isPast(ticks.get(nextTick)); nextTick++) {
      clock = ticks.get(nextTick).clock();
      readsOfTick = 0;
    }
    if (++readsOfTick > MOST_READS_OF_ONE_TICK) {
      throw refuse("waited for the clock to pass " + clock, "did not");
    }
    return clock;
  }

  @Override
  long peek() {
    return clock;
  }

  private boolean isPast(OutsideReadings.Tick tick) {
    return tick.event() < readingEvent || (tick.event() == readingEvent && tick.read() < reads);
  }

  @Override
  protected Answer answer(DeclaredLookup<?, ?> lookup, Question question) {
    long event = event();
    Answer answer = answers.get(new Place(event, question));
    answer = answer == null ? supplied.apply(question) : answer;
    if (answer == null) {
      List<String> others =
          readings.asked().stream()
              .filter(it -> it.event() == event)
              .map(it -> it.question().toString())
              .toList();
      throw refuse(
          "asked " + question,
          others.isEmpty() ? "made no lookup" : "asked " + String.join(", and ", others));
    }
    return answer;
  }

  private UnansweredCall refuse(String replay, String production) {
    if (unanswered == null) {
      unanswered = new UnansweredCall(replay, production);
    }
    return unanswered;
  }

  /** The first thing that could not be answered, which the pipeline's code may have caught. */
  public @Nullable UnansweredCall unanswered() {
    return unanswered;
  }
}
