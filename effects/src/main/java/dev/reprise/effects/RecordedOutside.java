package dev.reprise.effects;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.Origin;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.capture.log.OutsideReadings.Answer;
import dev.reprise.capture.log.OutsideReadings.Question;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.effects.OwnDefaults.Constant;
import dev.reprise.effects.OwnDefaults.Kind;
import dev.reprise.effects.OwnDefaults.Setting;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A replay's outside, which tells each event what production's was told, and calls nobody. */
public final class RecordedOutside extends Outside {
  /** Production's clock would have moved long before. */
  private static final long MOST_READS_OF_ONE_TICK = 100_000_000;

  /** Has answers for the questions that production's event did not ask, or not in full. */
  @FunctionalInterface
  public interface Supply {
    /** {@code missing} names a field that the code wants, and that a recorded answer lacks. */
    @Nullable Answer to(Question question, Function<Answer, @Nullable String> missing);
  }

  private record Place(long event, Question question) {}

  private record Read(long event, long number) {}

  private final Map<Read, Integer> tickOfRead = new HashMap<>();
  private final Map<Place, Answer> answers = new HashMap<>();
  private final Map<String, Boolean> settersInTheCode = new HashMap<>();
  private final Map<String, OutsideReadings.Default> earlierDefaults = new HashMap<>();

  /** By the clock's reading from which each holds. */
  private final NavigableMap<Long, Long> stops = new TreeMap<>();

  private @Nullable Supply supplied;
  private Function<Question, @Nullable Answer> inPlaceOfFailures = _ -> null;
  private Set<String> withheld = Set.of();
  private boolean takesOlderAnswers;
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
    supplied = (question, _) -> more.apply(question);
  }

  /** The same, from one that may have only recorded answers itself. */
  public void supply(Supply more) {
    supplied = more;
  }

  /** Treats these lookups' questions as ones that production did not ask. */
  public void withholdAnswersTo(Set<String> lookups) {
    withheld = lookups;
  }

  /** Takes answers for questions whose lookups failed in production. */
  public void replaceFailures(Function<Question, @Nullable Answer> others) {
    inPlaceOfFailures = others;
  }

  /**
   * Lets a recorded answer lack fields if no other is supplied, as a test that was approved may.
   */
  public void takeOlderAnswers() {
    takesOlderAnswers = true;
  }

  /**
   * Moves on to the next cause.
   *
   * @param numbers gives production's number for the event being handled, as {@link #event} does
   */
  public void play(Bytes recorded, LongSupplier numbers) {
    events = numbers;
    carryOn(this);
    readings = OutsideReadings.decode(recorded);
    clock = Math.max(clock, readings.clock());
    nextTick = 0;
    tickOfRead.clear();
    for (int i = 0; i < readings.ticks().size(); i++) {
      OutsideReadings.Tick tick = readings.ticks().get(i);
      tickOfRead.put(new Read(tick.event(), tick.read()), i);
    }
    learn(readings.stops());
    reads = 0;
    readsOfTick = 0;
    forgetDefaultsRead();
    answers.clear();
    readings.asked().forEach(it -> answers.put(new Place(it.event(), it.question()), it.answer()));
  }

  /** Takes the defaults that were last recorded there, for causes that production did not have. */
  public void carryOn(RecordedOutside before) {
    earlierDefaults.putAll(before.earlierDefaults);
    before.readings.defaults().forEach(it -> earlierDefaults.put(it.kind(), it));
  }

  /** Sets the clock, which the readings of causes only ever move forward. */
  public void setClock(long millis) {
    clock = millis;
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
    reads = event == readingEvent ? reads : 0;
    readingEvent = event;
    RecordSeed record = recordSeed();
    var read = new Read(event, record == null ? reads++ : record.nextRead());
    List<OutsideReadings.Tick> ticks = readings.ticks();
    int own = ticks.isEmpty() ? -1 : tickOfRead.getOrDefault(read, -1);
    while (nextTick < ticks.size() && (nextTick <= own || ticks.get(nextTick).event() < event)) {
      clock = ticks.get(nextTick++).clock();
      readsOfTick = 0;
    }
    if (++readsOfTick > MOST_READS_OF_ONE_TICK) {
      throw refuse("waited for the clock to pass " + clock, "did not");
    }
    return clock;
  }

  @Override
  long stopped() {
    return stoppedAt(clock);
  }

  /**
   * Takes stops, in order. A log notes each at the first reading after it, so events that
   * production did not have need those of causes that are still to be played.
   */
  public void learn(List<OutsideReadings.Stop> more) {
    for (OutsideReadings.Stop stop : more) {
      if (stop.stoppedMillis() > stoppedBy(stop.clock())) {
        stops.put(stop.clock(), stop.stoppedMillis());
      }
    }
  }

  /** What {@link #stoppedMillis} was, or would have been, at a reading of the clock. */
  public long stoppedAt(long millis) {
    Map.Entry<Long, Long> next = stops.higherEntry(millis);
    long least = next == null ? Long.MIN_VALUE : next.getValue() - (next.getKey() - millis);
    return Math.max(stoppedBy(millis), least);
  }

  private long stoppedBy(long millis) {
    Map.Entry<Long, Long> last = stops.floorEntry(millis);
    return last == null ? stoppedAtStart() : last.getValue();
  }

  @Override
  long peek() {
    return clock;
  }

  @Override
  Setting readDefault(Kind kind, Setting own) {
    Setting found = choose(kind, own, recorded(kind.name()));
    if (!readings.defaults().isEmpty()) {
      var _ = countDefaultRead(Math.max(0, event()));
    }
    return found;
  }

  /** One that production had not made gets what the event's next read would. */
  @Override
  Setting readForConstant(Constant constant, Setting own) {
    OutsideReadings.Default made = recorded(constant.name());
    return choose(constant.kind(), own, made != null ? made : recorded(constant.kind().name()));
  }

  private OutsideReadings.@Nullable Default recorded(String name) {
    OutsideReadings.Default found = earlierDefaults.get(name);
    if (!readings.defaults().isEmpty()) {
      long event = Math.max(0, event());
      long read = defaultsReadBy(event);
      for (OutsideReadings.Default next : readings.defaults()) {
        boolean past = next.event() < event || (next.event() == event && next.read() <= read);
        found = past && next.kind().equals(name) ? next : found;
      }
    }
    return found;
  }

  /** Production's, unless this code has run a setter by now, or no longer has production's. */
  private Setting choose(Kind kind, Setting own, OutsideReadings.@Nullable Default found) {
    return own.late() || found == null || !isInTheCode(found.setter())
        ? own
        : Setting.parse(kind, found.value(), found.setter());
  }

  private boolean isInTheCode(String setter) {
    ClassLoader code = setter.isEmpty() ? null : Compartment.callingLoader();
    return code != null
        && settersInTheCode.computeIfAbsent(setter, _ -> Setters.isIn(code, setter));
  }

  @Override
  protected Answer answer(DeclaredLookup<?, ?> lookup, Question question) {
    long event = event();
    Answer recorded =
        withheld.contains(question.lookup()) ? null : answers.get(new Place(event, question));
    if (recorded != null && recorded.outcome() != OutsideReadings.Outcome.ANSWERED) {
      recorded = Objects.requireNonNullElse(inPlaceOfFailures.apply(question), recorded);
    }
    String missing = recorded == null || supplied == null ? null : lookup.missingIn(recorded);
    if (recorded != null && missing == null) {
      return recorded;
    }
    Answer answer = supplied == null ? null : supplied.to(question, lookup::missingIn);
    if (answer == null && recorded != null) {
      if (takesOlderAnswers) {
        return recorded;
      }
      throw refuse(
          "asked " + question + ", for an answer with the field " + missing,
          "got an answer without it");
    }
    if (answer == null && withheld.contains(question.lookup())) {
      throw refuse(
          "asked " + question, "asked another table, or kept the answer in a narrower type");
    }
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
