package dev.reprise.state;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toSet;

import dev.reprise.state.run.Layer;
import dev.reprise.state.run.Layers;
import dev.reprise.state.run.RunReader;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Run;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The layers that captures read, which hold the same state as the task's own. They get every flush,
 * but mostly keep a merge's inputs in place of its output. Earlier captures need those inputs
 * anyway, so the output can be deleted as soon as the task has merged it again.
 *
 * <p>They <i>catch up</i> by taking the task's own layers for some of theirs. A run that has left
 * both therefore never returns. Its caller locks.
 */
final class CapturedLayers {
  /** Each layer costs whoever looks a key up in a capture a filter. */
  private static final int MOST_EXTRA_LAYERS = 96;

  /** A fork copies all that a capture reads, and a scan reads it. */
  private static final int MOST_TIMES_LARGER = 4;

  /** Adjacent layers of the task, and the layers that stand for them. Both are newest first. */
  private static final class Span {
    final List<Layer> own = new ArrayList<>();
    final List<List<Run>> captured = new ArrayList<>();

    /** When the two began to differ. */
    long behindSince = Long.MAX_VALUE;

    /** How many of the bytes of {@link #own} its extra layers have been charged so far. */
    double charged;

    Span(Layer layer) {
      own.add(layer);
      captured.add(runsOf(List.of(layer)));
    }

    Span(List<Span> adjacent) {
      for (Span part : adjacent) {
        own.addAll(part.own);
        captured.addAll(part.captured);
        behindSince = Math.min(behindSince, part.behindSince);
        charged += part.charged;
      }
    }

    Stream<Run> capturedRuns() {
      return captured.stream().flatMap(List::stream);
    }

    long ownBytes() {
      return bytes(runsOf(own).stream());
    }

    long extraBytes() {
      return bytes(capturedRuns()) - ownBytes();
    }

    int extraLayers() {
      return Math.max(0, captured.size() - own.size());
    }

    boolean isBehind() {
      return behindSince != Long.MAX_VALUE;
    }
  }

  private final StateSpec.Lag lag;

  /** Newest first. */
  private final List<Span> spans = new ArrayList<>();

  /** What the last snapshot had for captures, and so is kept whatever the next one has. */
  private Set<StoredObject> kept;

  CapturedLayers(StateSpec.Lag lag, Layers own) {
    this.lag = lag;
    own.list().forEach(layer -> spans.add(new Span(layer)));
    kept = objects();
  }

  void flushed(Layer layer) {
    spans.addFirst(new Span(layer));
  }

  /** Notes that other layers, or none, have taken the place of some adjacent ones. */
  void merged(List<Layer> inputs, List<Layer> outputs, long nowMillis) {
    List<Span> touched = spans.subList(indexOf(inputs.getFirst()), indexOf(inputs.getLast()) + 1);
    var span = new Span(touched);
    touched.clear();
    touched.add(span);
    int from = span.own.indexOf(inputs.getFirst());
    span.own.subList(from, from + inputs.size()).clear();
    span.own.addAll(from, outputs);
    span.behindSince = Math.min(span.behindSince, nowMillis);
    if (lag.millis() == 0 || isFreeToCatchUp(span)) {
      catchUp(span);
    }
  }

  private int indexOf(Layer layer) {
    int index = 0;
    while (!spans.get(index).own.contains(layer)) {
      index++;
    }
    return index;
  }

  /** A piece stays for the sake of its pack, and what no capture has yet can still be dropped. */
  private boolean isFreeToCatchUp(Span span) {
    Predicate<Run> fresh = run -> !kept.contains(run.object());
    Predicate<Run> costs = fresh.and(run -> !run.object().isPiece());
    return span.capturedRuns().allMatch(fresh)
        || bytes(runsOf(span.own).stream().filter(costs))
            <= bytes(span.capturedRuns().filter(costs));
  }

  private void catchUp(Span span) {
    int index = spans.indexOf(span);
    spans.remove(index);
    spans.addAll(index, span.own.stream().map(Span::new).toList());
  }

  /** The objects that captures read now. */
  Set<StoredObject> objects() {
    return spans.stream().flatMap(Span::capturedRuns).map(Run::object).collect(toSet());
  }

  /** The task's runs and these in one list, which gives each in its own order. */
  List<Run> snapshot(long nowMillis) {
    spans.stream().filter(it -> isOverdue(it, nowMillis)).toList().forEach(this::catchUp);
    while (takeTooManyBytes()) {
      catchUp(Collections.max(spans, comparingLong(Span::extraBytes)));
    }
    while (spans.stream().mapToInt(Span::extraLayers).sum() > MOST_EXTRA_LAYERS) {
      catchUp(firstToPayForItself());
    }
    kept = objects();
    return interleave(
        spans.stream().flatMap(span -> runsOf(span.own).stream()).toList(),
        spans.stream().flatMap(Span::capturedRuns).toList());
  }

  /** Removed keys must leave captures' runs as soon as the task's own would lose them. */
  private boolean isOverdue(Span span, long nowMillis) {
    long oldest = nowMillis - CompactionPolicy.MAX_AGE.toMillis();
    return span.isBehind()
        && (Math.max(0, nowMillis - span.behindSince) >= lag.millis()
            || span.capturedRuns().anyMatch(run -> run.writtenMillis() < oldest));
  }

  private boolean takeTooManyBytes() {
    long own = spans.stream().mapToLong(Span::ownBytes).sum();
    return spans.stream().mapToLong(Span::extraBytes).sum() > (MOST_TIMES_LARGER - 1) * own;
  }

  /**
   * Charges all extra layers alike, until one span's have cost as much as catching up does. Always
   * choosing the cheapest would keep every small merge, once large layers had filled the limit.
   */
  private Span firstToPayForItself() {
    Span first =
        spans.stream()
            .filter(it -> it.extraLayers() > 0)
            .min(comparingDouble(CapturedLayers::dueForEachLayer))
            .orElseThrow();
    double charge = Math.max(0, dueForEachLayer(first));
    spans.forEach(span -> span.charged += charge * span.extraLayers());
    return first;
  }

  private static double dueForEachLayer(Span span) {
    return (span.ownBytes() - span.charged) / span.extraLayers();
  }

  private static List<Run> interleave(List<Run> own, List<Run> captured) {
    Map<Run, Integer> places = new HashMap<>();
    for (int place = 0; place < captured.size(); place++) {
      places.put(captured.get(place), place);
    }
    List<Run> both = new ArrayList<>();
    int next = 0;
    for (Run run : own) {
      int place = places.getOrDefault(run, -1);
      if (place < next) {
        both.add(run.readBy(Run.Reader.TASK));
      } else {
        captured.subList(next, place).forEach(it -> both.add(it.readBy(Run.Reader.CAPTURES)));
        both.add(run);
        next = place + 1;
      }
    }
    captured.subList(next, captured.size()).forEach(it -> both.add(it.readBy(Run.Reader.CAPTURES)));
    return both;
  }

  private static List<Run> runsOf(List<Layer> layers) {
    return new Layers(layers).runs().stream().map(RunReader::run).toList();
  }

  private static long bytes(Stream<Run> runs) {
    return runs.mapToLong(run -> run.object().length()).sum();
  }
}
