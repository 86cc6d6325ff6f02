package dev.reprise.incident.fetch;

import static java.util.Objects.requireNonNull;

import dev.reprise.incident.fetch.ChainFetch.Seen;
import dev.reprise.replay.EventId;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.BundleWriter;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.state.Cell;
import dev.reprise.store.ReadAhead;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the few earlier events without which production's code would not give some wanted events'
 * outputs. No log says which part of a state an event read, so this finds out by experiment.
 *
 * <p>The chosen events give production's outputs if they start from the state just before them. The
 * search takes that state from ever earlier snapshots, and leaves out all events between. Where
 * they stop doing so, an event wrote something that they read, and it is chosen too.
 */
final class NeededEvents {
  /**
   * Outputs that need more earlier events than this are taken to need their keys' whole history.
   */
  static final int MOST = 16;

  private static final int MOST_EPOCHS_TO_CONFIRM = 2_000;
  private static final int PIECES = 16;
  private static final long MOST_BYTES_OF_AN_EPOCH = 16 << 20;

  /** The most bytes of states and steps that all experiments may run together. */
  private static final long MOST_BYTES = 128 << 20;

  private static final long STEP_BYTES = 256;

  /** An epoch's events of the keys, with a step for each. */
  private record Slice(Frame.Opening opening, List<Step> steps, List<Seen> events) {}

  private static final class TooCostly extends Exception {
    private static final long serialVersionUID = 1;
  }

  private final KeyEpochs keys;
  private final StateExperiments experiments;
  private final Scratch scratch;
  private final List<Long> epochs;
  private final Map<Long, Slice> slices = new HashMap<>();
  private final NavigableMap<Long, NavigableSet<Long>> chosen = new TreeMap<>();
  private final List<Seen> earlier = new ArrayList<>();
  private boolean needsOlderState;
  private long spent;

  private NeededEvents(
      KeyEpochs keys, StateExperiments experiments, Scratch scratch, List<Long> epochs) {
    this.keys = keys;
    this.experiments = experiments;
    this.scratch = scratch;
    this.epochs = epochs;
  }

  /**
   * Null if the outputs need many events, or the search would cost much, or production's code does
   * not give them here.
   *
   * @param epochs those of the wanted events, and all before them that may have changed the state
   */
  static @Nullable NeededEvents of(
      List<Seen> wanted,
      NavigableSet<Long> epochs,
      KeyEpochs keys,
      StateExperiments experiments,
      Scratch scratch)
      throws IOException {
    if (wanted.isEmpty() || wanted.size() > MOST + 1) {
      return null;
    }
    var search = new NeededEvents(keys, experiments, scratch, List.copyOf(epochs));
    wanted.forEach(search::choose);
    try {
      return search.run() ? search : null;
    } catch (TooCostly _) {
      return null;
    }
  }

  /** The events that were chosen beside the wanted ones, oldest first. */
  List<Seen> earlier() {
    return earlier.reversed();
  }

  /** Whether they also need state that is older than the first of the epochs. */
  boolean needsOlderState() {
    return needsOlderState;
  }

  /**
   * Whether the outputs do change if just one of the earlier events is left out, for each of them.
   * The search can't tell that, since a later event may have overwritten what it wrote.
   */
  Confirmation confirm(List<Seen> wanted) throws IOException {
    try {
      for (Seen event : earlier) {
        if (reproduceWithout(event, wanted)) {
          return Confirmation.REFUTED;
        }
      }
      return Confirmation.CONFIRMED;
    } catch (TooCostly _) {
      return Confirmation.UNTRIED;
    }
  }

  enum Confirmation {
    CONFIRMED,
    REFUTED,
    UNTRIED
  }

  /** Runs every other event from the start of its epoch on. */
  private boolean reproduceWithout(Seen left, List<Seen> wanted) throws IOException, TooCostly {
    List<Long> span = epochs.subList(place(left.epoch()), place(chosen.lastKey()) + 1);
    if (span.size() > MOST_EPOCHS_TO_CONFIRM) {
      throw new TooCostly();
    }
    List<Long> unread = span.stream().filter(it -> !slices.containsKey(it)).toList();
    var read = ReadAhead.of(unread, keys.window().epochsAtOnce(unread, 1), this::read);
    for (long epoch : unread) {
      Slice slice = affordable(read.next());
      slices.put(epoch, slice);
      spend(STEP_BYTES * slice.steps.size());
    }
    return reproduce(
        keys.cellsAt(left.epoch()),
        span,
        (epoch, number) -> epoch != left.epoch() || number != left.number(),
        it ->
            wanted.stream()
                .anyMatch(own -> own.epoch() == it.epoch() && own.number() == it.number()));
  }

  private void choose(Seen event) {
    chosen.computeIfAbsent(event.epoch(), _ -> new TreeSet<>()).add(event.number());
  }

  private boolean run() throws IOException, TooCostly {
    for (int at = place(chosen.lastKey()); ; ) {
      long epoch = epochs.get(at);
      if (!chooseWithin(epoch)) {
        return false;
      }
      Long before = chosen.lowerKey(epoch);
      if (before == null && reproduce(keys.emptyCells(epoch), epoch, 0)) {
        return true;
      }
      // The epoch that is searched next has either a change that matters or a wanted event.
      at = newestFailing(before == null ? 0 : place(before) + 1, at);
      if (at < 0) {
        needsOlderState = true;
        return true;
      }
    }
  }

  private int place(long epoch) {
    return Collections.binarySearch(epochs, epoch);
  }

  /** Chooses the epoch's events without which the state from its start will not do. */
  private boolean chooseWithin(long epoch) throws IOException, TooCostly {
    List<Seen> events = slice(epoch).events;
    List<Cell> cells = keys.cellsAt(epoch);
    chosen.computeIfAbsent(epoch, _ -> new TreeSet<>());
    if (!reproduce(cells, epoch, Long.MAX_VALUE)) {
      return false;
    }
    for (int enough = events.size(); !reproduce(cells, epoch, 0); enough--) {
      if (enough == 0 || earlier.size() == MOST) {
        return false;
      }
      for (int tooFew = 0; enough - tooFew > 1; ) {
        int middle = (tooFew + enough) >>> 1;
        if (reproduce(cells, epoch, events.get(middle).number())) {
          enough = middle;
        } else {
          tooFew = middle;
        }
      }
      choose(events.get(enough - 1));
      earlier.add(events.get(enough - 1));
    }
    return true;
  }

  /**
   * The place of an epoch whose starting state will not do though the next one's will, or else the
   * one before {@code floor}. Recent ones are tried first, to find the last write of a value.
   */
  private int newestFailing(int floor, int passing) throws IOException, TooCostly {
    long next = epochs.get(passing);
    int failing = floor - 1;
    for (boolean first = true; passing - failing > 1; first = false) {
      List<Integer> places = new ArrayList<>();
      int stride = Math.ceilDiv(passing - failing, PIECES);
      for (int back = 1; passing - back > failing + 1; back += first ? back : stride) {
        places.add(passing - back);
      }
      places.add(failing + 1);
      var states = ReadAhead.of(places, PIECES, it -> keys.cellsAt(epochs.get(it), next));
      for (int place : places) {
        if (!reproduce(states.next(), next, 0)) {
          failing = place;
          break;
        }
        passing = place;
      }
    }
    return failing;
  }

  /** Runs the chosen events from an epoch on, and that epoch's others below a number. */
  private boolean reproduce(List<Cell> cells, long from, long below) throws IOException, TooCostly {
    return reproduce(
        cells,
        List.copyOf(chosen.tailMap(from).keySet()),
        (epoch, number) -> isChosen(epoch, number) || (epoch == from && number < below),
        it -> isChosen(it.epoch(), it.number()));
  }

  /** Runs the events of some epochs that are {@code taken}, by their epoch and number. */
  private boolean reproduce(
      List<Cell> cells, List<Long> span, BiPredicate<Long, Long> taken, Predicate<EventId> checked)
      throws IOException, TooCostly {
    for (Cell cell : cells) {
      spent += cell.value() == null ? 0 : cell.value().length;
      spent += cell.parts().stream().mapToLong(it -> it.bytes().length).sum();
    }
    for (long epoch : span) {
      spend(STEP_BYTES * slice(epoch).steps.size());
    }
    Path file = write(cells, span, taken);
    boolean reproduced = experiments.reproduce(file, checked);
    Files.delete(file);
    return reproduced;
  }

  private void spend(long bytes) throws TooCostly {
    spent += bytes;
    if (spent > MOST_BYTES) {
      throw new TooCostly();
    }
  }

  private boolean isChosen(long epoch, long number) {
    Set<Long> numbers = chosen.get(epoch);
    return numbers != null && numbers.contains(number);
  }

  private Path write(List<Cell> cells, List<Long> span, BiPredicate<Long, Long> taken)
      throws IOException {
    Path file = scratch.file(".bundle");
    try (var out = new BundleWriter(file)) {
      for (long epoch : span) {
        Slice slice = requireNonNull(slices.get(epoch));
        Predicate<Step> kept = it -> it.events() > 0 && taken.test(epoch, it.firstEvent());
        var writer = new KeySlice(slice.opening, out);
        writer.add(
            slice.steps.reversed().stream()
                .dropWhile(kept.negate())
                .map(it -> kept.test(it) ? it : it.withoutEvents())
                .toList()
                .reversed());
        writer.close(Frame.Closing.EARLY);
      }
      out.addAll(cells);
      out.commit(keys.contents(span.getFirst(), span.getLast(), out.events()), null);
    }
    return file;
  }

  private Slice slice(long epoch) throws IOException, TooCostly {
    Slice slice = slices.get(epoch);
    if (slice == null) {
      slice = affordable(read(epoch));
      slices.put(epoch, slice);
    }
    return slice;
  }

  private static Slice affordable(Optional<Slice> slice) throws TooCostly {
    return slice.orElseThrow(TooCostly::new);
  }

  /** Empty if the epoch is too large. */
  private Optional<Slice> read(long epoch) throws IOException {
    KeyEpochs.Candidates candidates = keys.candidates(epoch);
    if (candidates.bytes() > MOST_BYTES_OF_AN_EPOCH) {
      return Optional.empty();
    }
    KeyEpochs.Opened opened = keys.open(candidates);
    List<Plan.Route> routes = opened.opening().plan().routes(opened.opening().task());
    var slice = new Slice(opened.opening(), new ArrayList<>(), new ArrayList<>());
    while (opened.segments().hasNext()) {
      KeyEpochs.Read read = opened.segments().next().read();
      slice.events.addAll(read.events());
      for (Step step : read.steps()) {
        slice.steps.addAll(step.singly(routes));
      }
    }
    return Optional.of(slice);
  }
}
