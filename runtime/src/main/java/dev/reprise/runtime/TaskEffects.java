package dev.reprise.runtime;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.Origin;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.effects.LiveOutside;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.task.Task;
import dev.reprise.runtime.exchange.Inbox;
import dev.reprise.state.KeyedState;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Gives a running task its outside, and has its lookups started before its events need them. */
final class TaskEffects {
  /** How far beyond the next cause events are tried out. */
  private static final int EVENTS_AHEAD = 4096;

  /** A task that has made no lookup in its first so many records, or timers, tries out no more. */
  private static final int TRIAL_EVENTS = 10_000;

  /** As many as overlap by default. */
  private static final int FIRST_CALLS = 64;

  final LiveOutside outside;
  Origin origin = Origin.fresh();

  private final TaskRunner runner;
  private final IdentityHashMap<byte[], LookupScout.Survey> ahead = new IdentityHashMap<>();
  private volatile @Nullable LookupScout scout;
  private volatile boolean awaitsAnswers;
  private long recordsTried;
  private long timersTried;

  TaskEffects(TaskRunner runner) {
    this.runner = runner;
    this.outside = new LiveOutside(() -> runner.task().outbox().events(), runner::await);
  }

  /** Has lookups overlap, if the pipeline declares any. {@code tasks} copies the real task. */
  void scoutWith(
      Dataflow dataflow,
      LogHeader start,
      @Nullable KeyedState state,
      BiFunction<Dataflow, @Nullable KeyedState, Task> tasks) {
    if (dataflow.hasLookups()) {
      outside.calls.useTables(runner.owner.connectors()::table);
      scout =
          new LookupScout(
              outside, start, state, draft -> tasks.apply(runner.define(), draft), runner::wake);
    }
  }

  /** How many records to begin with. Until some calls have ended, nothing shows a better number. */
  int firstRecords() {
    return scout == null ? 1 : FIRST_CALLS;
  }

  /** How long one event's lookups have lately taken. Any thread may ask. */
  long waitNanos() {
    LookupScout known = scout;
    return known == null ? 0 : known.longestWaitMillis() * 1_000_000;
  }

  /** How many answers have come for events that were tried out. Any thread may ask. */
  long answers() {
    LookupScout known = scout;
    return known == null ? 0 : known.waitsEnded();
  }

  /** Whether the task can't go on until a call is answered. Any thread may ask. */
  boolean awaitsAnswers() {
    return awaitsAnswers;
  }

  private @Nullable LookupScout scout(long tried) {
    return scout != null && (outside.looksUp() || tried < TRIAL_EVENTS) ? scout : null;
  }

  /** Returns once the answers that these lines are likely to need are in. */
  void prepare(LogEntry.Lines lines) {
    LookupScout active = scout(recordsTried);
    if (active != null) {
      recordsTried += finish(active, active.survey(lines), null);
    }
  }

  void prepare(LogEntry.Input input, Inbox inbox) {
    LookupScout active = ahead.isEmpty() ? scout(recordsTried) : scout;
    if (active != null && input.records().length() > 0) {
      LookupScout.Survey survey = ahead.remove(input.records().array());
      if (survey == null) {
        survey = active.survey(input.channel(), input.records(), runner.task().watermark());
      }
      recordsTried += finish(active, survey, inbox);
    }
  }

  void prepare(LogEntry.DueKeys dueKeys) {
    LookupScout active = scout(timersTried);
    if (active != null) {
      timersTried += finish(active, active.survey(dueKeys), null);
    }
  }

  void prepareTimers(int limit) {
    LookupScout active = scout(timersTried);
    if (active != null) {
      timersTried += finish(active, active.surveyTimers(runner.task().watermark(), limit), null);
    }
  }

  private int finish(LookupScout active, LookupScout.Survey survey, @Nullable Inbox inbox) {
    for (active.advance(); ; active.advance()) {
      if (inbox != null && outside.looksUp()) {
        lookAhead(active, inbox);
      }
      awaitsAnswers = !survey.finished();
      if (!awaitsAnswers) {
        return active.handOver(survey);
      }
      long linger = runner.shipper.flushIfIdle(System.nanoTime());
      if (linger > 0) {
        runner.park(linger);
      }
    }
  }

  /** After a wrong guess, those ahead are let run out, so that drafts start from the real state. */
  private void lookAhead(LookupScout active, Inbox inbox) {
    if (ahead.isEmpty()) {
      outside.surprised = false;
    }
    for (Iterator<Inbox.Arrival> waiting = inbox.waiting();
        waiting.hasNext() && active.events() < EVENTS_AHEAD && !outside.surprised; ) {
      Inbox.Arrival next = waiting.next();
      Bytes records = next.batch().records();
      if (records.length() > 0 && !ahead.containsKey(records.array())) {
        ahead.put(
            records.array(), active.survey(next.channel(), records, runner.task().watermark()));
      }
    }
    active.advance();
  }
}
