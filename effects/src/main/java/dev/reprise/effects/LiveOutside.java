package dev.reprise.effects;

import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.capture.log.OutsideReadings.Answer;
import dev.reprise.capture.log.OutsideReadings.Question;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.effects.OwnDefaults.Kind;
import dev.reprise.effects.OwnDefaults.Setting;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Production's outside, which notes all that it tells a cause's events. */
public final class LiveOutside extends Outside implements AutoCloseable {
  /** How long the clock stands still for records that were made ahead with its last reading. */
  private static final long HOLD_MILLIS = 100;

  /** Set when an event makes a call that was not started for it. */
  public boolean surprised;

  public final LookupCalls calls = new LookupCalls();
  public final UserMetrics metrics = new UserMetrics();

  private final LongSupplier events;
  private final Consumer<CompletableFuture<?>> await;
  private final List<OutsideReadings.Tick> ticks = new ArrayList<>();
  private final List<OutsideReadings.Asked> asked = new ArrayList<>();
  private final List<OutsideReadings.Default> defaults = new ArrayList<>();
  private final List<OutsideReadings.Stop> stops = new ArrayList<>();
  private final Map<String, Setting> noted = new HashMap<>();
  private final Set<String> everLate = new HashSet<>();

  /** The calls that this cause's events use. Those that ask the same share one. */
  private Map<Question, CompletableFuture<Answer>> atHand = new HashMap<>();

  private long firstClock = OutsideReadings.NO_CLOCK;
  private long clock;
  private long heldUntil;

  /** Null unless the clock that leaves out stops can fall further behind within an attempt. */
  private @Nullable RunningTime running;

  private long readingEvent;
  private long reads;

  /** The waiting record that last read the clock, or null if an event did so itself. */
  private @Nullable RecordSeed lastReader;

  /**
   * Makes a task's outside.
   *
   * @param events how many events have ended in the epoch
   * @param await returns once a call has ended, or throws if the task must stop
   */
  public LiveOutside(LongSupplier events, Consumer<CompletableFuture<?>> await) {
    this.events = events;
    this.await = await;
  }

  @Override
  protected long event() {
    return events.getAsLong();
  }

  @Override
  protected long millis() {
    long event = event();
    reads = event == readingEvent ? reads : 0;
    readingEvent = event;
    RecordSeed record = recordSeed();
    // A fix may drop the record at which the clock moved, so each later reader needs its own tick.
    boolean repeats = record != lastReader && !ticks.isEmpty() && ticks.getLast().event() == event;
    lastReader = record;
    readClock(record == null ? reads++ : record.nextRead(), repeats);
    return clock;
  }

  private void readClock(long read, boolean repeats) {
    long now = Math.max(clock, System.currentTimeMillis());
    if (tape.takeClockHold()) {
      heldUntil = now + HOLD_MILLIS;
    }
    if (now < heldUntil && tape.hasForecastClock()) {
      now = clock;
    }
    if (firstClock == OutsideReadings.NO_CLOCK) {
      firstClock = now;
    } else if (now != clock || repeats) {
      ticks.add(new OutsideReadings.Tick(readingEvent, read, now));
    }
    clock = now;
    long stopped = running == null ? stoppedAtStart() : running.stoppedAt(now);
    if (stopped > stopped()) {
      stops.add(new OutsideReadings.Stop(now, stopped));
    }
  }

  @Override
  long stopped() {
    if (running != null && firstClock == OutsideReadings.NO_CLOCK) {
      readClock(0, false);
    }
    return stops.isEmpty() ? stoppedAtStart() : stops.getLast().stoppedMillis();
  }

  public void follow(RunningTime time) {
    running = time;
  }

  /** The highest reading of the clock that any event has had. */
  public long lastClock() {
    return clock;
  }

  /** Has the clock say no less than it did on the task's last node. */
  public void resumeFrom(long lastClock) {
    clock = Math.max(clock, lastClock);
  }

  @Override
  Setting readDefault(Kind kind, Setting own) {
    long event = event();
    note(kind.name(), own, event, countDefaultRead(event));
    return own;
  }

  private void note(String kind, Setting own, long event, long read) {
    Setting before = noted.put(kind, own);
    if (own.late()) {
      everLate.add(kind);
    }
    if (everLate.contains(kind) && !own.equals(before)) {
      // What the first read found holds from the start, for a fix that reads earlier.
      boolean first = before == null;
      defaults.add(
          new OutsideReadings.Default(
              first ? 0 : event, first ? 0 : read, kind, own.text(), own.setter()));
    }
  }

  /** Whether the task has ever made a lookup. */
  public boolean looksUp() {
    return calls.inUse();
  }

  /** Gives the next cause the calls that were started for it. */
  public void prepared(Map<Question, CompletableFuture<Answer>> started) {
    atHand = started;
  }

  /** Returns what gives a later cause the calls that the next one has, and those that it adds. */
  public Runnable keepCalls() {
    var kept = new HashMap<>(atHand);
    return () -> atHand = kept;
  }

  @Override
  protected void expect(DeclaredLookup<?, ?> lookup, List<Question> questions) {
    for (Question question : questions) {
      var _ = call(lookup, question);
    }
  }

  private CompletableFuture<Answer> call(DeclaredLookup<?, ?> lookup, Question question) {
    surprised |= !atHand.containsKey(question);
    return atHand.computeIfAbsent(question, _ -> calls.start(lookup, question));
  }

  @Override
  protected Answer answer(DeclaredLookup<?, ?> lookup, Question question) {
    CompletableFuture<Answer> call = call(lookup, question);
    if (!call.isDone()) {
      await.accept(call);
    }
    Answer answer = call.join();
    asked.add(new OutsideReadings.Asked(event(), question, answer));
    return answer;
  }

  /**
   * What the cause has been told so far. It has the time and the defaults even if none was read.
   */
  public Bytes readings() {
    if (firstClock == OutsideReadings.NO_CLOCK) {
      readClock(0, false);
    }
    OwnDefaults all = OwnDefaults.ofCaller();
    all.current.forEach((kind, own) -> {
      if (!noted.containsKey(kind)) {
        note(kind, own, 0, 0);
      }
    });
    // Early ones too, or a replay could not tell them from those that only a fix has.
    all.constants.forEach((constant, own) -> {
      if (own.late() || everLate.contains(constant.kind().name())) {
        everLate.add(constant.name());
        note(constant.name(), own, 0, 0);
      }
    });
    return new OutsideReadings(firstClock, ticks, asked, defaults, stops).encode();
  }

  /** Ends a cause. */
  public void forget() {
    firstClock = OutsideReadings.NO_CLOCK;
    reads = 0;
    ticks.clear();
    asked.clear();
    defaults.clear();
    stops.clear();
    noted.clear();
    forgetDefaultsRead();
    atHand = atHand.isEmpty() ? atHand : new HashMap<>();
  }

  @Override
  public void close() {
    calls.close();
  }
}
