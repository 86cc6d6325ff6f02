package dev.reprise.incident.fetch;

import static java.util.stream.Collectors.toSet;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.EventId;
import dev.reprise.replay.Jars;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.BundleWriter;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.SliceReader;
import dev.reprise.store.BackgroundRead;
import dev.reprise.store.ReadAhead;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Writes a keyed operator's parts of a chain that have one course, over as many epochs as is cheap.
 */
record ChainPart(
    String pipeline,
    String operator,
    KeyCourse course,
    ChainWindow window,
    Jars jars,
    Scratch scratch,
    Progress progress) {
  /** How much of a task's logs is read, outside the window's cheap epochs. */
  private static final long BUDGET_BYTES = 128 << 20;

  /** With more keys than this, reading every segment costs less than asking the filters. */
  private static final int KEYS_TO_LOOK_UP = 16;

  private static final int AT_ONCE = 12;

  /** The segments of one epoch that may have the keys. */
  private record Candidates(long epoch, List<Integer> segments, long cost, boolean whole) {}

  /**
   * Adds bundles to {@code files}, oldest first, and returns the records that they have, in order.
   *
   * @param stopsEarly whether to end soon after the last wanted event, and to leave out what lies
   *     before a gap that changed the keys
   */
  List<ChainFetch.Seen> write(Set<ChainFetch.Seen> wanted, boolean stopsEarly, List<Path> files)
      throws IOException, CannotVerify {
    Set<Bytes> keys = wanted.stream().map(ChainFetch.Seen::key).collect(toSet());
    long last = wanted.stream().mapToLong(ChainFetch.Seen::epoch).max().orElseThrow();
    List<ChainFetch.Seen> records = new ArrayList<>();
    for (NavigableSet<Long> stretch : course.stretches(window.epochs(operator))) {
      var own = wanted.stream().filter(it -> stretch.contains(it.epoch())).toList();
      if (!own.isEmpty() || (!stopsEarly && stretch.last() < last)) {
        files.add(scratch.file(".bundle"));
        records.addAll(write(keys, own, stretch, stopsEarly, files.getLast()));
      }
    }
    return records;
  }

  private Plan.Task task(long epoch) {
    return course.task(window.capture(epoch), operator);
  }

  private List<ChainFetch.Seen> write(
      Set<Bytes> keys,
      List<ChainFetch.Seen> wanted,
      NavigableSet<Long> stretch,
      boolean stopsEarly,
      Path file)
      throws IOException, CannotVerify {
    long last = wanted.stream().mapToLong(ChainFetch.Seen::epoch).max().orElse(stretch.last());
    Candidates own = candidates(last, keys);
    if (own.cost > BUDGET_BYTES && wanted.size() <= 1 && window.isThrifty()) {
      window.limit(tooCostly(operator));
      for (ChainFetch.Seen only : wanted) {
        leadingTo(task(last), only, file);
      }
      return List.of();
    }
    if (stopsEarly) {
      long number =
          wanted.stream()
              .filter(it -> it.epoch() == last)
              .mapToLong(ChainFetch.Seen::number)
              .max()
              .orElseThrow();
      int end = new SliceReader(window.capture(last), task(last)).segmentOfEvent(number);
      own =
          new Candidates(
              last, own.segments.stream().filter(it -> it <= end).toList(), own.cost, false);
    }
    var epochs = new ArrayDeque<>(List.of(own));
    long first = wanted.stream().mapToLong(ChainFetch.Seen::epoch).min().orElse(last);
    long spent =
        extend(keys, stretch.headSet(last, false).reversed(), first, own.cost, epochs::addFirst);
    extend(
        keys,
        stopsEarly ? Set.of() : stretch.tailSet(last, false),
        Long.MAX_VALUE,
        spent,
        epochs::addLast);
    return write(keys, List.copyOf(epochs), file);
  }

  /** Takes epochs while the budget lasts, and those from {@code needed} on regardless. */
  private long extend(
      Set<Bytes> keys, Set<Long> numbers, long needed, long spentBefore, Consumer<Candidates> take)
      throws IOException {
    long spent = spentBefore;
    for (var all = ReadAhead.of(List.copyOf(numbers), AT_ONCE, it -> candidates(it, keys));
        all.hasNext(); ) {
      Candidates next = all.next();
      spent += next.cost;
      if (spent > BUDGET_BYTES && next.cost > 0 && next.epoch < needed && window.isThrifty()) {
        window.limit(tooCostly(operator));
        break;
      }
      take.accept(next);
    }
    return spent;
  }

  private static String tooCostly(String operator) {
    return "The chain has only part of %s's history, as its logs are large; --epochs N reads N epochs, however long it takes."
        .formatted(operator);
  }

  private Candidates candidates(long epoch, Set<Bytes> keys) throws IOException {
    var reader = new SliceReader(window.capture(epoch), task(epoch));
    Set<Integer> segments = new TreeSet<>();
    if (keys.size() > KEYS_TO_LOOK_UP) {
      IntStream.range(0, reader.segments()).forEach(segments::add);
    } else {
      for (Bytes key : keys) {
        segments.addAll(reader.candidates(key.toArray()));
      }
    }
    return new Candidates(
        epoch,
        List.copyOf(segments),
        window.isCheap(epoch) ? 0 : segments.stream().mapToLong(reader::bytes).sum(),
        true);
  }

  private void leadingTo(Plan.Task task, ChainFetch.Seen event, Path file)
      throws IOException, CannotVerify {
    Capture capture = window.capture(event.epoch());
    var reader = new SliceReader(capture, task);
    var focus =
        new Contents.Focus(EventId.of(capture, task, event.number()).toString(), event.number());
    new SliceFetch(pipeline, task.operator().name(), List.of(capture), progress, null)
        .leadingTo(reader, reader.ofEvent(event.number()), focus, jars.of(capture), scratch, file);
  }

  private List<ChainFetch.Seen> write(Set<Bytes> keys, List<Candidates> epochs, Path file)
      throws IOException {
    record Read(List<SliceReader.Placed> events, List<Step> steps) {}
    Capture first = window.capture(epochs.getFirst().epoch);
    var cells = BackgroundRead.of(() -> first.startingCells(task(first.epoch().number()), keys));
    Plan.Task task = task(epochs.getLast().epoch);
    List<ChainFetch.Seen> records = new ArrayList<>();
    try (var out = new BundleWriter(file)) {
      for (Candidates epoch : epochs) {
        var reader = new SliceReader(window.capture(epoch.epoch), task(epoch.epoch));
        int index = reader.opening().header().task();
        var slice = new KeySlice(reader.opening(), out);
        var segments =
            ReadAhead.of(
                epoch.segments,
                AT_ONCE,
                number -> {
                  SliceReader.Segment segment = reader.ofKeys(number, reader.withTables(keys));
                  return new Read(segment.placed(), segment.steps());
                });
        while (segments.hasNext()) {
          Read next = segments.next();
          slice.add(next.steps);
          next.events.stream()
              .filter(it -> it.event().kind() == Event.Kind.RECORD)
              .forEach(it -> records.add(ChainFetch.Seen.of(epoch.epoch, index, it)));
          progress.counted("reading " + task + ", epoch", epoch.epoch, epochs.getLast().epoch);
        }
        slice.add(epoch.whole ? List.of(reader.end()) : List.of());
        slice.close(Frame.Closing.EARLY);
      }
      out.addAll(cells.get());
      out.addAll(first.startingTables(operator));
      String key =
          keys.size() == 1
              ? new Describer(window.capture(epochs.getLast().epoch).plan(), task)
                  .key(keys.iterator().next())
              : null;
      out.commit(
          Contents.ofTask(pipeline, task, epochs.getFirst().epoch, epochs.getLast().epoch, 0)
              .part(key, Contents.Cut.SOME_EVENTS, out.events()),
          null);
    }
    return records;
  }
}
