package dev.reprise.runtime;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogEntry.Lines.Then;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.OutsideReadings.Answer;
import dev.reprise.capture.log.OutsideReadings.Question;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.record.Keys;
import dev.reprise.data.record.MessageLines;
import dev.reprise.data.record.Records;
import dev.reprise.data.record.SourceLines;
import dev.reprise.effects.AnswerPending;
import dev.reprise.effects.DeclaredLookup;
import dev.reprise.effects.DraftState;
import dev.reprise.effects.LiveOutside;
import dev.reprise.effects.Outside;
import dev.reprise.engine.task.EventFailed;
import dev.reprise.engine.task.Task;
import dev.reprise.state.KeyedState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes a task's lookups overlap while its events stay in order. It tries the events that are
 * waiting on a second task, whose state is a {@link DraftState} and whose outputs go nowhere. A try
 * that asks something new starts the call and is abandoned, to be repeated once the answer is in if
 * more may come of that; meanwhile other keys go on. The real task takes a cause when all its tries
 * have ended.
 *
 * <p>Nothing that it does is recorded or need be right. If the real event asks something else, it
 * makes that call itself, and waits.
 */
public final class LookupScout {
  /** The tries of one cause, and the calls that they started. */
  public static final class Survey {
    private final Map<Question, CompletableFuture<Answer>> calls = new HashMap<>();
    private final List<Lane> lanes = new ArrayList<>();
    private int unfinished;

    public boolean finished() {
      return unfinished == 0;
    }
  }

  private static final class Try {
    final Survey survey;
    final LogEntry.Cause event;
    @Nullable Question guessed;
    boolean waited;

    /** What its calls have taken, without their waits for a turn. */
    long callMillis;

    Try(Survey survey, LogEntry.Cause event) {
      this.survey = survey;
      this.event = event;
    }
  }

  /** Tries that must be made in order: one key's, or else a single one. */
  private static final class Lane {
    final Bytes key;

    /** Whether it has all of its key's records, which see each other's changes. */
    final boolean ofRecords;

    final Queue<Try> tries = new ArrayDeque<>(2);
    final Queue<Try> unguessed = new ArrayDeque<>(2);
    int events;

    /** Whether its only try has its answer, and is repeated only if another event follows. */
    boolean resting;

    Lane(Bytes key, boolean ofRecords) {
      this.key = key;
      this.ofRecords = ofRecords;
    }
  }

  private static final int KEPT_OUTPUT_BYTES = 4 << 10;
  private static final double GUESSES_A_WAIT = 0.01;
  private static final int MOST_GUESSES = 1024;

  /** Of the tries that could be left unrepeated, the first so many are not, and then one in 16. */
  private static final int FIRST_REPEATS = 64;

  private final LiveOutside live;
  private final @Nullable KeyedState real;
  private final @Nullable DraftState draft;
  private final Task task;
  private final Runnable wake;
  private final Trying outside = new Trying();
  private final Map<Bytes, Lane> lanes = new HashMap<>();
  private final Queue<Lane> runnable = new ConcurrentLinkedQueue<>();
  private int events;

  /** How many calls may yet be started on a guess. */
  private double guesses = 8;

  /** Whether an event has ever asked what its first try did not. */
  private boolean asksAgain;

  private long answered;

  private final AtomicLong waitsEnded = new AtomicLong();
  private final AtomicLong longestWaitMillis = new AtomicLong();

  /**
   * Makes a task's scout.
   *
   * @param real null for a source
   * @param tasks makes a task like the real one, with functions of its own
   * @param wake is called from any thread when {@link #advance} has more to do
   */
  public LookupScout(
      LiveOutside live,
      LogHeader header,
      @Nullable KeyedState real,
      Function<@Nullable KeyedState, Task> tasks,
      Runnable wake) {
    this.live = live;
    this.real = real;
    this.draft = real == null ? null : new DraftState(real);
    this.task = tasks.apply(draft);
    this.wake = wake;
    task.outbox().beginEpoch(false);
    task.outbox().whenFull(KEPT_OUTPUT_BYTES, KEPT_OUTPUT_BYTES, this::discard);
    outside.begin(header);
  }

  /** How many events have been surveyed, and not yet handed over. */
  public int events() {
    return events;
  }

  /** How often a try has got an answer that it waited for. Any thread may ask. */
  long waitsEnded() {
    return waitsEnded.get();
  }

  /** About the longest that one event's calls have lately taken. Any thread may ask. */
  long longestWaitMillis() {
    return longestWaitMillis.get();
  }

  public Survey survey(LogEntry.Lines chunk) {
    var survey = new Survey();
    for (Bytes line : SourceLines.split(MessageLines.of(chunk.lines()))) {
      add(
          survey,
          new Lane(Bytes.EMPTY, false),
          new LogEntry.Lines(0, "ahead", 0, 1, Then.MORE, chunk.context(), line));
    }
    return survey;
  }

  public Survey survey(int channel, Bytes sent, long watermark) {
    Bytes batch = Rows.canonical(sent);
    var survey = new Survey();
    for (var all = new Records().reset(batch.array(), batch.from(), batch.to()); all.next(); ) {
      var record = new Bytes(all.array(), all.start(), all.end());
      add(
          survey,
          lanes.computeIfAbsent(Bytes.of(keyOf(all).toArray()), own -> new Lane(own, true)),
          new LogEntry.Input(channel, watermark, watermark, record));
    }
    return survey;
  }

  private static Bytes keyOf(Records record) {
    return new Bytes(record.array(), record.keyOffset(), record.keyOffset() + record.keyLength());
  }

  public Survey survey(LogEntry.DueKeys dueKeys) {
    var survey = new Survey();
    Bytes keys = dueKeys.keys();
    for (var all = new Records().reset(keys.array(), keys.from(), keys.to()); all.next(); ) {
      add(
          survey,
          new Lane(keyOf(all), false),
          new LogEntry.DueKeys(new Bytes(all.array(), all.start(), all.end())));
    }
    return survey;
  }

  /**
   * The state shows only its first timer, so each is cleared to see the next, and then set again.
   */
  public Survey surveyTimers(long watermark, int limit) {
    var survey = new Survey();
    Map<Bytes, Long> due = new LinkedHashMap<>();
    var key = new ByteWriter();
    for (long time;
        real != null
            && due.size() < limit
            && (time = real.firstDue(watermark, key)) != KeyedState.NO_WAKE; ) {
      due.put(Bytes.of(key.toArray()), time);
      setWake(real, key.toArray(), KeyedState.NO_WAKE);
    }
    for (var timer : due.entrySet()) {
      setWake(real, timer.getKey().array(), timer.getValue());
      add(
          survey,
          new Lane(timer.getKey(), false),
          new LogEntry.Timers(timer.getValue(), timer.getKey(), Bytes.EMPTY));
    }
    return survey;
  }

  private static void setWake(@Nullable KeyedState state, byte[] key, long time) {
    if (state != null) {
      state.select(key, 0, key.length, Keys.hash(key, 0, key.length));
      state.wake(time);
    }
  }

  private void add(Survey survey, Lane lane, LogEntry.Cause event) {
    if (lane.tries.isEmpty()) {
      runnable.add(lane);
    } else if (lane.resting) {
      lane.resting = false;
      lane.tries.element().survey.unfinished++;
      runnable.add(lane);
    }
    var next = new Try(survey, event);
    lane.tries.add(next);
    lane.unguessed.add(next);
    lane.events++;
    survey.lanes.add(lane);
    survey.unfinished++;
    events++;
  }

  /** Makes the tries that can be made now. */
  public void advance() {
    asksAgain |= live.surprised;
    while (!runnable.isEmpty()) {
      List<Lane> some = new ArrayList<>();
      var keys = new GatheredKeys();
      for (Lane lane; keys.hasRoom() && (lane = runnable.poll()) != null; ) {
        some.add(lane);
        Bytes key = lane.key;
        keys.add(
            key.array(),
            key.from(),
            key.length(),
            Keys.hash(key.array(), key.from(), key.length()));
      }
      if (real != null) {
        keys.prefetch(real);
      }
      some.forEach(this::advance);
    }
  }

  private void advance(Lane lane) {
    for (Try next; (next = lane.tries.peek()) != null; lane.tries.remove().survey.unfinished--) {
      if (next.equals(lane.unguessed.peek())) {
        lane.unguessed.remove();
      }
      if (next.waited && lane.tries.size() == 1 && !mustRepeat()) {
        lane.resting = true;
        next.survey.unfinished--;
        return;
      }
      CompletableFuture<Answer> awaited = run(lane, next, false);
      if (awaited != null) {
        asksAgain |= next.waited;
        next.waited = true;
        Try waiter = next;
        var _ =
            awaited.whenComplete((answer, _) -> {
              noteWait(waiter, answer);
              runnable.add(lane);
              wake.run();
            });
        guess(lane);
        return;
      }
    }
  }

  private void noteWait(Try waiter, @Nullable Answer answer) {
    waiter.callMillis += answer == null ? 0 : answer.millis();
    longestWaitMillis.updateAndGet(before -> Math.max(before * 15 / 16, waiter.callMillis));
    waitsEnded.incrementAndGet();
  }

  /** With no event behind it, repeating a try serves only to find a further question. */
  private boolean mustRepeat() {
    return asksAgain || ++answered <= FIRST_REPEATS || answered % 16 == 0;
  }

  /**
   * Tries the events behind one that waits, on the state from before it, so that a busy key is not
   * held to one call at a time. Each call that this starts must be earned by an earlier right
   * guess, so questions that depend on the state waste few.
   */
  private void guess(Lane lane) {
    guesses = Math.min(guesses + GUESSES_A_WAIT, MOST_GUESSES);
    while (guesses >= 1 && !lane.unguessed.isEmpty()) {
      Try next = lane.unguessed.remove();
      if (run(lane, next, true) != null) {
        next.guessed = outside.question;
        guesses--;
      }
    }
  }

  /** Returns the call that the event waits for, if it does. */
  private @Nullable CompletableFuture<Answer> run(Lane lane, Try next, boolean guessing) {
    if (draft != null) {
      draft.use(lane.ofRecords, next.event instanceof LogEntry.Timers timer ? timer.key() : null);
      draft.frozen = guessing;
    }
    outside.trying = next;
    outside.awaited = null;
    outside.enter();
    try {
      task.apply(next.event);
    } catch (AnswerPending | EventFailed | Malformed | IllegalStateException _) {
      // If it is not the draft's doing, the real event will fail too.
    } finally {
      outside.leave();
    }
    if (draft != null) {
      draft.checkReads();
    }
    for (int route = 0; route < task.outbox().routes().size(); route++) {
      discard(route);
    }
    return draft != null && draft.dropIfOutdated() ? run(lane, next, guessing) : outside.awaited;
  }

  private void discard(int route) {
    task.outbox().buffer(route).clear();
  }

  /** Gives a finished survey's calls to the real task, and returns how many events it had. */
  public int handOver(Survey survey) {
    live.prepared(survey.calls);
    events -= survey.lanes.size();
    for (Lane lane : survey.lanes) {
      if (--lane.events == 0 && lane.ofRecords && draft != null) {
        lanes.remove(lane.key);
        draft.forget(lane.key);
      }
    }
    if (draft != null) {
      draft.realMoves();
    }
    return survey.lanes.size();
  }

  private final class Trying extends Outside {
    @SuppressWarnings("NullAway.Init") // It is set before each try.
    Try trying;

    @Nullable Question question;
    @Nullable CompletableFuture<Answer> awaited;

    @Override
    protected long event() {
      return -1;
    }

    @Override
    protected long millis() {
      return System.currentTimeMillis();
    }

    @Override
    protected void expect(DeclaredLookup<?, ?> lookup, List<Question> questions) {
      for (Question question : questions) {
        var _ = call(lookup, question);
      }
    }

    private CompletableFuture<Answer> call(DeclaredLookup<?, ?> lookup, Question question) {
      if (awaited != null) {
        throw new AnswerPending();
      }
      if (question.equals(trying.guessed)) {
        trying.guessed = null;
        guesses += 2;
      }
      return trying.survey.calls.computeIfAbsent(question, _ -> live.calls.start(lookup, question));
    }

    @Override
    protected Answer answer(DeclaredLookup<?, ?> lookup, Question question) {
      CompletableFuture<Answer> call = call(lookup, question);
      if (call.isDone()) {
        return call.join();
      }
      awaited = call;
      this.question = question;
      if (draft != null) {
        draft.frozen = true;
      }
      throw new AnswerPending();
    }
  }
}
