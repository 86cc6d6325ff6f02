package dev.reprise.incident.fetch;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.incident.fetch.ChainFetch.Seen;
import dev.reprise.incident.fetch.KeyEpochs.Candidates;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.EventId;
import dev.reprise.replay.Jars;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.BundleWriter;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.SliceReader;
import dev.reprise.store.BackgroundRead;
import dev.reprise.store.ReadAhead;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses and writes a keyed operator's parts of a chain that have one course.
 *
 * <p>A part has all its keys' events in the window's near epochs, as far as that is cheap.
 * Snapshots and the {@link NeededEvents} choose how much earlier it starts. Since other code may
 * make any event matter, state never crosses one that a part lacks: another part starts there, from
 * production's state. Only a trace, which runs production's code alone, skips events.
 */
final class ChainPart {
  /** How much of a task's logs is read, outside the window's cheap epochs. */
  private static final long BUDGET_BYTES = 128 << 20;

  /** How much of them is read before the near epochs. */
  private static final long OLD_BUDGET_BYTES = 256 << 20;

  /** Keys whose state changed in no more old epochs than this have all of those taken. */
  private static final int QUIET_EPOCHS = 256;

  /** A part that need not have all of its keys' old epochs takes no more of them than this. */
  private static final int MOST_UNBROKEN_EPOCHS = 2_000;

  /** The state of more keys than this is not followed back. */
  private static final int MOST_KEYS = 2000;

  /**
   * Some records that a part has, in order.
   *
   * @param needed those that the wanted events need, or null if that is not known
   */
  record Taken(List<Seen> records, @Nullable List<Seen> needed) {}

  private final KeyEpochs keys;
  private final ChainWindow window;
  private final Selection.Chain.Width width;
  private final StateExperiments experiments;
  private final Jars jars;
  private final Scratch scratch;
  private final Progress progress;

  /** The parts so far, newest first. */
  private final List<Path> files = new ArrayList<>();

  /** Whether the oldest of those is known to need state from before its first epoch. */
  private boolean needsOlderState;

  ChainPart(
      KeyEpochs keys,
      Selection.Chain.Width width,
      StateExperiments experiments,
      Jars jars,
      Scratch scratch,
      Progress progress) {
    this.keys = keys;
    this.window = keys.window();
    this.width = width;
    this.experiments = experiments;
    this.jars = jars;
    this.scratch = scratch;
    this.progress = progress;
  }

  /**
   * Adds bundles to {@code to}, oldest first. A trace's end soon after the last wanted event, and
   * leave out what lies before a gap that changed the keys.
   */
  Taken write(Set<Seen> wanted, boolean direct, List<Path> to) throws IOException, CannotVerify {
    long last = wanted.stream().mapToLong(Seen::epoch).max().orElseThrow();
    NavigableSet<Long> all = window.allEpochs(keys.operator());
    List<Seen> records = new ArrayList<>();
    List<Seen> needed = new ArrayList<>();
    for (NavigableSet<Long> stretch : keys.course().stretches(all).reversed()) {
      var own = wanted.stream().filter(it -> stretch.contains(it.epoch())).toList();
      if (!own.isEmpty()
          || (!isTrace()
              && stretch.last() < last
              && (needsOlderState || window.isNear(stretch.last())))) {
        needsOlderState = false;
        Taken taken = write(own, stretch, direct);
        records.addAll(0, taken.records);
        needed.addAll(0, taken.needed == null ? likeliest(taken.records) : taken.needed);
        if (needsOlderState) {
          window.needsStateFromBefore(keys.operator(), stretch.first());
        }
      }
    }
    for (Path file : files.reversed()) {
      to.addAll(isTrace() ? List.of(file) : cutAtGaps(file));
    }
    return new Taken(records, needed);
  }

  /** A gap that left the keys' state as it was may still have had events of theirs. */
  private List<Path> cutAtGaps(Path file) throws IOException {
    List<Path> parts = new ArrayList<>();
    try (Bundle bundle = Bundle.open(file);
        Tape tape = bundle.tape()) {
      if (window.isUnbroken(
          keys.operator(), bundle.contents().firstEpoch(), bundle.contents().lastEpoch())) {
        return List.of(file);
      }
      for (Frame frame = tape.next(); frame instanceof Frame.Opening start; ) {
        parts.add(scratch.file(".bundle"));
        long first = start.header().epoch();
        long last = first;
        try (var out = new BundleWriter(parts.getLast())) {
          for (; frame != null; frame = tape.next()) {
            if (frame instanceof Frame.Opening next) {
              if (!window.isUnbroken(keys.operator(), last, next.header().epoch())) {
                break;
              }
              last = next.header().epoch();
            }
            out.add(frame);
          }
          out.addAll(keys.cellsAt(first));
          out.commit(keys.contents(first, last, out.events()), null);
        }
      }
    }
    return parts;
  }

  /** Where the needed records are not known, a trace follows the oldest and the newest few. */
  private static List<Seen> likeliest(List<Seen> records) {
    int few = NeededEvents.MOST / 2;
    return IntStream.range(0, records.size())
        .filter(it -> it < few || it >= records.size() - few)
        .mapToObj(records::get)
        .toList();
  }

  private boolean isTrace() {
    return width == Selection.Chain.Width.LINE;
  }

  private Taken write(List<Seen> wanted, NavigableSet<Long> stretch, boolean direct)
      throws IOException, CannotVerify {
    long last = wanted.stream().mapToLong(Seen::epoch).max().orElse(stretch.last());
    Candidates own = keys.candidates(last);
    if (cost(own) > BUDGET_BYTES && wanted.size() <= 1 && window.isThrifty()) {
      window.stopShort(tooCostly());
      for (Seen only : wanted) {
        files.add(leadingTo(only));
      }
      return new Taken(List.of(), null);
    }
    NavigableMap<Long, Candidates> taken = nearEpochs(wanted, own, stretch);
    NavigableSet<Long> older = stretch.headSet(taken.firstKey(), true);
    Set<Long> oldWanted = wanted.stream().map(Seen::epoch).filter(older::contains).collect(toSet());
    oldWanted.remove(taken.firstKey());
    List<Seen> records = null;
    if (oldWanted.isEmpty()
        && (!window.goesFarBack() || !direct || keys.keys().size() > KeyEpochs.KEYS_TO_LOOK_UP)) {
      records = write(taken);
      if (!window.goesFarBack() || older.size() == 1 || suffices(wanted, taken.firstKey())) {
        needsOlderState = older.size() == 1 && !suffices(wanted, taken.firstKey());
        return withNeeded(wanted, taken.navigableKeySet(), records);
      }
    }
    if (keys.keys().size() > MOST_KEYS && records != null) {
      window.stopShort(startsFromState(taken.firstKey(), "they are so many"));
      return new Taken(records, null);
    }
    if (records != null) {
      files.removeLast();
    }
    NavigableSet<Long> changed = StateChanges.among(keys, older, oldWanted);
    changed.addAll(oldWanted);
    if (!changed.isEmpty()) {
      changed.addAll(window.upgrades(stretch.subSet(changed.first(), true, older.last(), true)));
      changed.remove(older.last());
    }
    return withOlder(wanted, taken, changed, stretch);
  }

  /** Writes the near epochs with those older ones that the wanted events need. */
  private Taken withOlder(
      List<Seen> wanted,
      NavigableMap<Long, Candidates> taken,
      NavigableSet<Long> changed,
      NavigableSet<Long> stretch)
      throws IOException, CannotVerify {
    NavigableSet<Long> all = new TreeSet<>(changed);
    all.addAll(taken.keySet());
    long oldestWanted = wanted.stream().mapToLong(Seen::epoch).min().orElse(taken.firstKey());
    boolean quiet = changed.size() <= QUIET_EPOCHS;
    if (!quiet) {
      if (oldestWanted >= taken.firstKey()) {
        List<Seen> records = write(taken);
        if (suffices(wanted, taken.firstKey())) {
          return withNeeded(wanted, taken.navigableKeySet(), records);
        }
        files.removeLast();
      }
      Taken few = onlyNeeded(wanted, taken, all, stretch);
      if (few != null) {
        return few;
      }
    } else if (!isTrace()) {
      List<Seen> records = from(changed, taken, changed, stretch);
      needsOlderState = !suffices(wanted, changed.isEmpty() ? taken.firstKey() : changed.first());
      return new Taken(records, null);
    }
    long spent = 0;
    for (long more = QUIET_EPOCHS; ; more *= 3) {
      NavigableSet<Long> left = changed.headSet(taken.firstKey(), false);
      long count = Math.max(more, left.stream().filter(it -> it >= oldestWanted).count());
      List<Long> next = left.reversed().stream().limit(count).toList();
      if (!isTrace() && !next.isEmpty()) {
        next =
            List.copyOf(stretch.subSet(next.getLast(), true, taken.firstKey(), false).reversed());
      }
      spent = extend(next, oldestWanted, spent, OLD_BUDGET_BYTES, Candidates::bytes, taken);
      boolean affordable = next.isEmpty() || taken.containsKey(next.getLast());
      List<Seen> records = write(taken);
      boolean whole = changed.lower(taken.firstKey()) == null;
      if (whole) {
        needsOlderState = !suffices(wanted, taken.firstKey());
      } else if (!suffices(wanted, taken.firstKey())) {
        if (affordable) {
          files.removeLast();
          continue;
        }
        window.stopShort(startsFromState(taken.firstKey(), "their logs are large"));
      }
      if (isTrace()
          && taken.size() < stretch.subSet(taken.firstKey(), true, taken.lastKey(), true).size()) {
        window.skips(keys.operator(), "only the epochs that changed its keys' state");
      }
      return quiet && whole ? withNeeded(wanted, all, records) : new Taken(records, null);
    }
  }

  /**
   * Writes all of the keys' events since the first of some old epochs. If that costs too much, it
   * writes those epochs apart from the near ones.
   *
   * @param changed epochs that are taken even if the keys had no event in them
   */
  private List<Seen> from(
      NavigableSet<Long> old,
      NavigableMap<Long, Candidates> near,
      NavigableSet<Long> changed,
      NavigableSet<Long> stretch)
      throws IOException {
    NavigableMap<Long, Candidates> taken = new TreeMap<>(near);
    if (old.isEmpty()
        || (changed.tailSet(old.first()).size() <= MOST_UNBROKEN_EPOCHS
            && takeAll(
                stretch.subSet(old.first(), true, near.firstKey(), false), changed, taken))) {
      return write(taken);
    }
    List<Seen> records = write(near);
    NavigableMap<Long, Candidates> run = new TreeMap<>();
    for (long epoch : old.reversed()) {
      run.put(epoch, keys.candidates(epoch));
      if (!old.contains(epoch - 1)) {
        records.addAll(0, write(run));
        run.clear();
      }
    }
    window.stopShort(
        "Keys of %s have too many events since epoch %s to take them all, so they start again from production's state, last in epoch %s. What a fix changes before that does not reach the later lines. For all of those keys' events: --epochs %s."
            .formatted(
                keys.operator(), old.first(), near.firstKey(), window.epochsSince(old.first())));
    return records;
  }

  /** Takes the epochs that may have an event of the keys, unless those are too many or large. */
  private boolean takeAll(
      NavigableSet<Long> epochs, Set<Long> regardless, Map<Long, Candidates> taken)
      throws IOException {
    long bytes = 0;
    int count = 0;
    int done = 0;
    var all = ReadAhead.of(List.copyOf(epochs), window.epochsAtOnce(epochs, 12), keys::sifted);
    while (all.hasNext()) {
      Candidates next = all.next();
      if (!next.segments().isEmpty() || regardless.contains(next.epoch())) {
        taken.put(next.epoch(), next);
        bytes += next.bytes();
        if (++count > MOST_UNBROKEN_EPOCHS || bytes > OLD_BUDGET_BYTES) {
          return false;
        }
      }
      progress.counted("searching " + keys.operator() + ", epochs", ++done, epochs.size());
    }
    return true;
  }

  /** Goes back to the earlier events that the wanted ones need, if those are few. */
  private @Nullable Taken onlyNeeded(
      List<Seen> wanted,
      NavigableMap<Long, Candidates> near,
      NavigableSet<Long> epochs,
      NavigableSet<Long> stretch)
      throws IOException {
    NeededEvents needed = NeededEvents.of(wanted, epochs, keys, experiments, scratch);
    if (needed == null) {
      return null;
    }
    List<Seen> events =
        Stream.concat(needed.earlier().stream(), wanted.stream())
            .sorted(Comparator.comparingLong(Seen::epoch).thenComparingLong(Seen::number))
            .toList();
    NavigableSet<Long> old = events.stream().map(Seen::epoch).collect(toCollection(TreeSet::new));
    old.tailSet(near.firstKey()).clear();
    if (!isTrace()) {
      needsOlderState = needed.needsOlderState();
      return new Taken(from(old, near, epochs, stretch), null);
    } else if (!note(wanted, needed)) {
      return null;
    }
    // A trace shows production's states, so each old epoch starts from its own snapshot.
    write(near);
    for (long epoch : old.reversed()) {
      write(new TreeMap<>(Map.of(epoch, keys.candidates(epoch))));
    }
    window.skips(keys.operator(), "only the events that production's outputs needed");
    return new Taken(recordsOf(events), recordsOf(needed.earlier()));
  }

  /** A trace also says which of a part's events the wanted ones need. */
  private Taken withNeeded(List<Seen> wanted, NavigableSet<Long> epochs, List<Seen> records)
      throws IOException {
    NeededEvents needed =
        isTrace() ? NeededEvents.of(wanted, epochs, keys, experiments, scratch) : null;
    return new Taken(
        records, needed != null && note(wanted, needed) ? recordsOf(needed.earlier()) : null);
  }

  /** Returns false, and notes nothing, if the outputs turn out to do without one of the events. */
  private boolean note(List<Seen> wanted, NeededEvents needed) throws IOException {
    NeededEvents.Confirmation confirmation = needed.confirm(wanted);
    if (confirmation == NeededEvents.Confirmation.REFUTED) {
      return false;
    }
    needsOlderState = needed.needsOlderState();
    List<String> ids = needed.earlier().stream().map(it -> keys.id(it).toString()).toList();
    wanted.forEach(
        it -> window.needs(keys.id(it), ids, confirmation == NeededEvents.Confirmation.CONFIRMED));
    return true;
  }

  private static List<Seen> recordsOf(List<Seen> events) {
    return events.stream().filter(it -> it.kind() == Event.Kind.RECORD).toList();
  }

  /** Whether the newest file gives the wanted events' outputs with no state from before it. */
  private boolean suffices(List<Seen> wanted, long first) throws IOException {
    Set<EventId> ids = wanted.stream().map(keys::id).collect(toSet());
    return !keys.holdStateAt(first)
        || experiments.reproduceFrom(keys.emptyCells(first), files.getLast(), ids::contains);
  }

  /** The last wanted event's epoch, and the near ones around it. */
  private NavigableMap<Long, Candidates> nearEpochs(
      List<Seen> wanted, Candidates own, NavigableSet<Long> stretch) throws IOException {
    long last = own.epoch();
    NavigableMap<Long, Candidates> taken = new TreeMap<>(Map.of(last, own));
    if (isTrace()) {
      long number =
          wanted.stream()
              .filter(it -> it.epoch() == last)
              .mapToLong(Seen::number)
              .max()
              .orElseThrow();
      int end = keys.reader(last).segmentOfEvent(number);
      List<Integer> segments = own.segments().stream().filter(it -> it <= end).toList();
      taken.put(last, new Candidates(last, segments, own.bytes(), false));
    }
    if (window.isNear(last)) {
      long first = wanted.stream().mapToLong(Seen::epoch).min().orElse(last);
      List<Long> before =
          stretch.headSet(last, false).reversed().stream().takeWhile(window::isNear).toList();
      List<Long> after = isTrace() ? List.of() : List.copyOf(stretch.tailSet(last, false));
      long spent = extend(before, first, cost(own), BUDGET_BYTES, this::cost, taken);
      extend(after, Long.MAX_VALUE, spent, BUDGET_BYTES, this::cost, taken);
      if (taken.size() <= before.size() + after.size()) {
        window.stopShort(tooCostly());
      }
    }
    return taken;
  }

  private long cost(Candidates epoch) {
    return window.isCheap(epoch.epoch()) ? 0 : epoch.bytes();
  }

  /** Takes epochs while a budget lasts, and those from {@code needed} on regardless. */
  private long extend(
      List<Long> numbers,
      long needed,
      long spentBefore,
      long budget,
      ToLongFunction<Candidates> price,
      Map<Long, Candidates> taken)
      throws IOException {
    long spent = spentBefore;
    var all = ReadAhead.of(numbers, window.epochsAtOnce(numbers, 12), keys::candidates);
    for (int done = 0; all.hasNext(); ) {
      Candidates next = all.next();
      long cost = price.applyAsLong(next);
      spent += cost;
      if (spent > budget && cost > 0 && next.epoch() < needed && window.isThrifty()) {
        break;
      }
      taken.put(next.epoch(), next);
      progress.counted("searching " + keys.operator() + ", epochs", ++done, numbers.size());
    }
    return spent;
  }

  private String tooCostly() {
    return "The chain has only part of %s's history, as its logs are large; --epochs N reads N epochs, however long it takes."
        .formatted(keys.operator());
  }

  private String startsFromState(long epoch, String why) {
    return "Keys of %s start from production's state in epoch %s, as %s. Outputs depend on that state, so the cause may be older: trace an event's id, or give --epochs N."
        .formatted(keys.operator(), epoch, why);
  }

  private Path leadingTo(Seen event) throws IOException, CannotVerify {
    Capture capture = window.capture(event.epoch());
    SliceReader reader = keys.reader(event.epoch());
    var focus = new Contents.Focus(keys.id(event).toString(), event.number());
    Path file = scratch.file(".bundle");
    new SliceFetch(keys.pipeline(), keys.operator(), List.of(capture), progress, null)
        .leadingTo(reader, reader.ofEvent(event.number()), focus, jars.of(capture), scratch, file);
    return file;
  }

  /** Adds a file with the keys' events in some epochs, and returns its records. */
  private List<Seen> write(NavigableMap<Long, Candidates> epochs) throws IOException {
    var cells = BackgroundRead.of(() -> keys.cellsAt(epochs.firstKey()));
    var opened =
        ReadAhead.of(
            List.copyOf(epochs.values()), window.epochsAtOnce(epochs.keySet(), 1), keys::open);
    List<Seen> records = new ArrayList<>();
    files.add(scratch.file(".bundle"));
    try (var out = new BundleWriter(files.getLast())) {
      KeySlice slice = null;
      for (Candidates epoch : epochs.values()) {
        KeyEpochs.Opened next = opened.next();
        if (slice != null) {
          // A timer that only a fix sets may fall due in epochs that are skipped.
          LogHeader log = next.opening().header();
          if (!epochs.containsKey(epoch.epoch() - 1)
              && window.has(epoch.epoch() - 1, log.operator())) {
            slice.raise(log.watermark(), log.emittedWatermark());
          }
          slice.close(Frame.Closing.EARLY);
        }
        slice = new KeySlice(next.opening(), out);
        while (next.segments().hasNext()) {
          KeyEpochs.Read read = next.segments().next().read();
          slice.add(read.steps());
          records.addAll(recordsOf(read.events()));
          progress.counted(
              "reading " + keys.task(epoch.epoch()) + ", epoch", epoch.epoch(), epochs.lastKey());
        }
        slice.add(epoch.whole() ? List.of(next.end()) : List.of());
      }
      requireNonNull(slice).close(Frame.Closing.EARLY);
      out.addAll(cells.get());
      out.commit(keys.contents(epochs.firstKey(), epochs.lastKey(), out.events()), null);
    }
    return records;
  }
}
