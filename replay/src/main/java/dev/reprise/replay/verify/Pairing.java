package dev.reprise.replay.verify;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Pairs the events of two runs of one epoch. Either may have events that the other lacks. */
public final class Pairing {
  /** At least one side has the event. */
  public record Pair(@Nullable HandledEvent was, @Nullable HandledEvent is) {
    /** Production's side, if it has one. */
    public HandledEvent either() {
      return Objects.requireNonNull(was == null ? is : was);
    }

    /** Whether any byte of the event, its outputs or its state differs. It prints nothing. */
    public boolean differs() {
      return was == null
          || is == null
          || !was.event().input().equals(is.event().input())
          || was.event().state().differsFrom(is.event().state())
          || (was.after() != null && !was.after().equals(is.after()))
          || outputsDiffer(_ -> true);
    }

    /** Whether the bytes differ that went by some routes. */
    public boolean outputsDiffer(Predicate<Plan.Route> routes) {
      return !sent(was, routes).equals(sent(is, routes));
    }

    private static List<Object> sent(@Nullable HandledEvent event, Predicate<Plan.Route> routes) {
      List<Object> sent = new ArrayList<>();
      for (LogEntry.Output output :
          event == null ? List.<LogEntry.Output>of() : event.event().outputs()) {
        Plan.Route route = Objects.requireNonNull(event).route(output);
        if (routes.test(route)) {
          sent.add(route.target());
          sent.add(output.records());
          sent.add(event.writes().format(route));
        }
      }
      return sent;
    }

    /** Sorts an epoch's events. One that production lacks has the number of production's next. */
    public long order() {
      return 2 * either().event().number() + (was == null ? 0 : 1);
    }
  }

  private final Map<HandledEvent.Identity, Queue<HandledEvent>> onlyWas = new LinkedHashMap<>();
  private final Map<HandledEvent.Identity, Queue<HandledEvent>> onlyIs = new LinkedHashMap<>();

  /** All the pairs of two whole runs, in order. */
  public static List<Pair> of(List<HandledEvent> was, List<HandledEvent> is) {
    var pairing = new Pairing();
    List<Pair> pairs = new ArrayList<>(pairing.add(was, is));
    pairs.addAll(pairing.rest());
    pairs.sort(Comparator.comparingLong(Pair::order));
    return pairs;
  }

  /** Takes each run's next events, and returns the pairs that they complete. */
  public List<Pair> add(List<HandledEvent> was, List<HandledEvent> is) {
    List<Pair> pairs = new ArrayList<>();
    int same = 0;
    while (same < Math.min(was.size(), is.size())
        && was.get(same).identity().equals(is.get(same).identity())) {
      pairs.add(new Pair(was.get(same), is.get(same++)));
    }
    for (HandledEvent event : was.subList(same, was.size())) {
      meet(event, onlyIs, onlyWas).ifPresent(other -> pairs.add(new Pair(event, other)));
    }
    for (HandledEvent event : is.subList(same, is.size())) {
      meet(event, onlyWas, onlyIs).ifPresent(other -> pairs.add(new Pair(other, event)));
    }
    return pairs;
  }

  private static Optional<HandledEvent> meet(
      HandledEvent event,
      Map<HandledEvent.Identity, Queue<HandledEvent>> others,
      Map<HandledEvent.Identity, Queue<HandledEvent>> own) {
    Queue<HandledEvent> waiting = others.get(event.identity());
    if (waiting == null) {
      own.computeIfAbsent(event.identity(), _ -> new ArrayDeque<>(1)).add(event);
      return Optional.empty();
    }
    if (waiting.size() == 1) {
      others.remove(event.identity());
    }
    return Optional.of(waiting.remove());
  }

  /** Ends the epoch, and returns the events that only one run had. */
  public List<Pair> rest() {
    List<Pair> pairs = new ArrayList<>();
    onlyWas.values().forEach(some -> some.forEach(was -> pairs.add(new Pair(was, null))));
    onlyIs.values().forEach(some -> some.forEach(is -> pairs.add(new Pair(null, is))));
    onlyWas.clear();
    onlyIs.clear();
    return pairs;
  }
}
