package dev.reprise.flink;

import dev.reprise.api.MapState;
import dev.reprise.api.SortedMapState;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.MergingWindowAssigner;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;

/**
 * Runs a key's windows by Flink's rules, which differ from those of Reprise's own windows: a total
 * is made by adding records and is merged only with sessions, and sessions that touch are one.
 */
final class HostedWindows<K, T, A, V, R> {
  record Span(long start, long end) {
    static Span of(TimeWindow window) {
      return new Span(window.getStart(), window.getEnd());
    }

    TimeWindow window() {
      return new TimeWindow(start, end);
    }
  }

  /**
   * An open window.
   *
   * @param home its first bounds, under which its contents stay while a session grows
   */
  record Pane(Span home, long size) {}

  record Place(Span home, long index) {}

  /**
   * @param closes whether it ends the window's lateness, and does not give its result
   */
  record Due(Span window, boolean closes) {}

  private static final StateField<MapState<Span, Pane>> OPEN =
      StateField.map("flink_windows", Span.class, Pane.class);

  private final KeyedCall<K, R> call;
  private final WindowRules<T> rules;
  private final WindowFold<T, A, V> fold;
  private final ProcessWindowFunction<V, R, K, TimeWindow> function;
  private final boolean byEvents;
  private final StateField<SortedMapState<Place, Object>> contents;
  private final StateField<TimerState<Due>> timers;
  private final WindowAssigner.WindowAssignerContext clock;

  HostedWindows(
      KeyedCall<K, R> call,
      WindowRules<T> rules,
      WindowFold<T, A, V> fold,
      ProcessWindowFunction<V, R, K, TimeWindow> function) {
    this.call = call;
    this.rules = rules;
    this.fold = fold;
    this.function = function;
    this.byEvents = rules.assigner().isEventTime();
    this.contents =
        StateField.sortedMap(
            fold.merge() == null ? "flink_records" : "flink_totals",
            Place.class,
            fold.type().stored());
    this.timers =
        byEvents
            ? StateField.timers("flink_window_ends", Due.class)
            : StateField.clockTimers("flink_clock_window_ends", Due.class);
    this.clock = WindowRules.clock(call::currentProcessingTime);
  }

  List<StateField<?>> fields() {
    return List.of(OPEN, contents, timers);
  }

  void onRecord(T record) {
    long time = call.state().time();
    boolean kept = false;
    for (TimeWindow assigned : rules.assigner().assignWindows(record, time, clock)) {
      Span window = merged(assigned);
      if (!hasClosed(window.end - 1)) {
        add(window, record);
        kept = true;
      }
    }
    if (!kept && hasClosed(time)) {
      call.state().countLate();
      if (rules.lateTag() != null) {
        call.output(rules.lateTag(), record);
      }
    }
  }

  private boolean hasClosed(long lastInstant) {
    return byEvents && rules.closes(lastInstant) <= call.currentWatermark();
  }

  private void add(Span window, T record) {
    Pane pane = Objects.requireNonNullElse(call.get(OPEN).get(window), new Pane(window, 0));
    boolean replaces = fold.merge() != null && pane.size > 0;
    A kept = fold.add().apply(replaces ? total(pane) : null, record);
    call.get(contents).put(new Place(pane.home, replaces ? 0 : pane.size), fold.type().store(kept));
    if (!replaces) {
      call.get(OPEN).put(window, new Pane(pane.home, pane.size + 1));
    }
    // Within the lateness this time has passed, so the result is given again at once.
    awaitEnd(window);
  }

  private void awaitEnd(Span window) {
    long last = window.end - 1;
    call.get(timers).set(new Due(window, false), byEvents ? last : KeyedCall.dueAfter(last));
  }

  private A total(Pane pane) {
    return fold.type()
        .load(Objects.requireNonNull(call.get(contents).get(new Place(pane.home, 0))));
  }

  private SortedMapState.Range<Place, Object> contentsOf(Pane pane) {
    return call.get(contents)
        .subMap(new Place(pane.home, 0), true, new Place(pane.home, pane.size), false);
  }

  /** Merges the sessions that a new one touches, and returns the one that it is then part of. */
  private Span merged(TimeWindow added) {
    if (!(rules.assigner() instanceof MergingWindowAssigner<? super T, TimeWindow> sessions)) {
      return Span.of(added);
    }
    Set<TimeWindow> all = new LinkedHashSet<>(List.of(added));
    call.get(OPEN).forEach(open -> all.add(open.getKey().window()));
    Span[] result = {Span.of(added)};
    sessions.mergeWindows(
        all,
        (parts, whole) -> {
          merge(parts, Span.of(whole));
          if (parts.contains(added)) {
            result[0] = Span.of(whole);
          }
        });
    return result[0];
  }

  private void merge(Collection<TimeWindow> parts, Span whole) {
    Pane merged = null;
    for (Span part :
        parts.stream().map(Span::of).sorted(Comparator.comparingLong(Span::start)).toList()) {
      Pane pane = call.get(OPEN).remove(part);
      if (pane != null) {
        call.get(timers).cancel(new Due(part, false));
        call.get(timers).cancel(new Due(part, true));
        merged = merged == null ? pane : moveInto(merged, pane);
      }
    }
    if (merged != null) {
      call.get(OPEN).put(whole, merged);
      awaitEnd(whole);
    }
  }

  private Pane moveInto(Pane earlier, Pane later) {
    long size = earlier.size;
    BinaryOperator<A> merge = fold.merge();
    if (merge == null) {
      for (Map.Entry<Place, Object> entry : contentsOf(later)) {
        call.get(contents).put(new Place(earlier.home, size++), entry.getValue());
      }
    } else {
      call.get(contents)
          .put(
              new Place(earlier.home, 0),
              fold.type().store(merge.apply(total(earlier), total(later))));
    }
    contentsOf(later).clear();
    return new Pane(earlier.home, size);
  }

  void onTimer() throws Exception {
    Due due = Objects.requireNonNull(call.get(timers).firing());
    Pane pane = Objects.requireNonNull(call.get(OPEN).get(due.window));
    if (!byEvents && call.isEarly(due.window.end - 1)) {
      return;
    }
    call.job.time = byEvents ? call.job.time : due.window.end - 1;
    var context = ProcessContexts.of(function, call, due.window.window());
    boolean staysOpen = !due.closes && rules.latenessMillis() > 0;
    if (!due.closes) {
      List<A> kept = new ArrayList<>();
      contentsOf(pane).forEach(entry -> kept.add(fold.type().load(entry.getValue())));
      function.process(
          call.key(),
          context,
          kept.stream().map(fold.result()).collect(Collectors.toCollection(ArrayList::new)),
          call);
      for (int i = 0; staysOpen && fold.type().isMutable() && i < kept.size(); i++) {
        call.get(contents).put(new Place(pane.home, i), fold.type().store(kept.get(i)));
      }
    }
    if (staysOpen) {
      call.get(timers).set(new Due(due.window, true), rules.closes(due.window.end - 1));
    } else {
      contentsOf(pane).clear();
      call.get(OPEN).remove(due.window);
      call.get(timers).cancel(new Due(due.window, true));
      function.clear(context);
    }
  }
}
