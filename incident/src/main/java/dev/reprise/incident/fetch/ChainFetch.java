package dev.reprise.incident.fetch;

import static java.util.stream.Collectors.toSet;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.engine.task.TableCopies;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.EventId;
import dev.reprise.replay.Jars;
import dev.reprise.replay.OutputId;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.BundleWriter;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.SliceReader;
import dev.reprise.store.Parallel;
import dev.reprise.store.ReadAhead;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the events that led to one event, through every operator back to the sources.
 *
 * <p>Operators are taken downstream first. Each one's part has the history of the keys that are
 * wanted there, and some of those keys' records are followed to the events that sent them, whose
 * keys are then wanted in turn.
 */
final class ChainFetch {
  /** The most records of one part that are followed for width alone; the newest are. */
  private static final int MOST_FOLLOWED = 50_000;

  /** Where width is too costly: how many of a key's records are followed behind its timer. */
  private static final int RECORDS_BEHIND_A_TIMER = 4;

  /** Where width is too costly: how many of a key's records are followed to their source. */
  private static final int RECORDS_FROM_A_SOURCE = 32;

  private static final int OLD_RECORDS_IN_LARGE_LOGS = 256;
  private static final int MOST_CONSEQUENCES = 32;
  private static final int SEGMENTS_AT_ONCE = 12;

  /** An event, without the bytes that would keep its segment in memory. */
  record Seen(
      long epoch, int task, long number, Event.Kind kind, Bytes key, int channel, long arrival) {
    static Seen of(long epoch, int task, SliceReader.Placed placed) {
      Event event = placed.event();
      return new Seen(
          epoch,
          task,
          event.number(),
          event.kind(),
          Bytes.of(event.key().toArray()),
          placed.channel(),
          placed.arrival());
    }
  }

  /** What one operator's tasks of one index must hold, in whichever epochs they exist. */
  private static final class Wanted {
    /** By epoch and route, the outputs to follow, and whether each is on the direct line. */
    final NavigableMap<Long, Map<Integer, Map<Long, Boolean>>> outputs = new TreeMap<>();

    final Set<Seen> events = new LinkedHashSet<>();
    final Set<Seen> direct = new LinkedHashSet<>();
  }

  private final Archive archive;
  private final Selection.Chain selection;
  private final Progress progress;
  private final Scratch scratch;
  private final Map<String, NavigableMap<Integer, Wanted>> wanted = new HashMap<>();
  private final Set<String> limits = new LinkedHashSet<>();
  private final Map<List<Object>, SliceReader> holdersReaders = new HashMap<>();
  private final Map<String, Set<Long>> oldEpochs = new HashMap<>();
  private final EventId start;
  private final Capture first;
  private final Plan plan;
  private final ChainWindow window;
  private final DroppedLines dropped;
  private final StateExperiments experiments;
  private int consequences;

  private ChainFetch(Archive archive, Selection.Chain selection, Progress progress, Scratch scratch)
      throws IOException {
    this.archive = archive;
    this.selection = selection;
    this.progress = progress;
    this.scratch = scratch;
    EventId event = EventId.parse(selection.id());
    this.start = event == null ? EventId.of(new Contents.Focus(selection.id(), 0)) : event;
    archive.checkCommitted(selection.id(), start.attempt(), start.epoch());
    this.first = archive.capture(start.epoch(), start.operator());
    this.plan = first.plan();
    this.window =
        new ChainWindow(
            archive,
            first,
            selection,
            event != null && selection.width() != Selection.Chain.Width.LINE,
            limits);
    this.dropped = new DroppedLines(window);
    this.experiments = new StateExperiments(window, scratch);
  }

  static Contents fetch(Archive archive, Selection.Chain selection, Path file, Progress progress)
      throws IOException, CannotVerify {
    try (var scratch = new Scratch();
        var jars = new Jars(scratch)) {
      var chain = new ChainFetch(archive, selection, progress, scratch);
      try (var _ = chain.experiments) {
        return chain.write(file, jars);
      }
    }
  }

  private Contents write(Path file, Jars jars) throws IOException, CannotVerify {
    var focus = new Contents.Focus(selection.id().strip(), begin());
    Set<String> ends = Set.copyOf(wanted.keySet());
    List<Path> parts = new ArrayList<>();
    for (Plan.Operator operator : plan.operators().reversed()) {
      List<Path> own = new ArrayList<>();
      String name = operator.name();
      boolean wide =
          selection.width() == Selection.Chain.Width.ALL && ChainParts.feeds(plan, operator, ends);
      if (wide && (operator.kind() == Plan.Kind.SOURCE || window.versions(name).size() == 1)) {
        whole(name, own);
      } else if (operator.kind() == Plan.Kind.SOURCE) {
        dropped.find(operator).forEach(it -> wanted(name, it.task).direct.add(it));
        for (var task : wanted(name).entrySet()) {
          own.add(scratch.file(".bundle"));
          lines(name, task.getKey(), task.getValue(), own.getLast());
        }
      } else {
        if (wide) {
          limits.add(Contents.Chain.onlyProductionsKeys(name));
        }
        dropped.find(operator).forEach(it -> wanted(name, it.task).events.add(it));
        keyed(name, wide ? anEventOfEachKey(name) : senders(name), jars, own);
      }
      parts.addAll(0, own.stream().filter(Files::exists).toList());
    }
    List<Contents> taken;
    try (ChainParts all = ChainParts.open(parts)) {
      taken = all.all().stream().map(Bundle::contents).toList();
    }
    long from = taken.stream().mapToLong(Contents::firstEpoch).min().orElseThrow();
    for (Contents part : taken) {
      Plan.Operator operator = plan.operator(part.operator());
      if (Stream.concat(
              window.epochs(operator.name()).tailSet(from).stream(), oldEpochs(operator.name()))
          .map(window::capture)
          .anyMatch(it -> it.beginsHolding(operator) || it.endsHolding(operator))) {
        limits.add(Contents.Chain.heldRecords(operator.name()));
      }
    }
    Contents.Depth depth = window.finish(taken, from);
    return ChainParts.chain(
        parts,
        focus,
        List.copyOf(limits),
        omitted(taken, ends, from, depth),
        depth,
        window.jars(from),
        file);
  }

  /** The epochs before the near ones in which the chain has records of an operator. */
  private Stream<Long> oldEpochs(String operator) {
    return oldEpochs.getOrDefault(operator, Set.of()).stream();
  }

  /** As {@link Contents.Chain#omitted}, for a chain that leads to the operators in {@code ends}. */
  private Map<String, Long> omitted(
      List<Contents> taken, Set<String> ends, long from, Contents.Depth depth) {
    Map<String, Long> omitted = new TreeMap<>();
    long to = taken.stream().mapToLong(Contents::lastEpoch).max().orElseThrow();
    for (Plan.Operator operator : plan.operators()) {
      if (!ChainParts.feeds(plan, operator, ends)) {
        continue;
      }
      String name = operator.name();
      if (!window.isNear(from) || depth.skips() || !window.isUnbroken(name, from, to)) {
        omitted.put(name, Contents.Chain.UNCOUNTED);
        continue;
      } else if (selection.width() == Selection.Chain.Width.ALL) {
        continue;
      }
      List<Contents> own = taken.stream().filter(it -> it.operator().equals(name)).toList();
      long recorded =
          window.epochs(name).subSet(from, true, to, true).stream()
              .flatMap(it -> window.capture(it).closing().stream())
              .filter(it -> it.operator().equals(name))
              .mapToLong(TaskSnapshot::events)
              .sum();
      long lacking = recorded - own.stream().mapToLong(Contents::events).sum();
      // Several parts of one task each have its changes to a table, so their sum proves nothing.
      if (lacking != 0 || (own.size() > 1 && !TableCopies.keys(plan, name).isEmpty())) {
        omitted.put(name, Math.max(1, lacking));
      }
    }
    return omitted;
  }

  private void keyed(String operator, Set<Seen> events, Jars jars, List<Path> files)
      throws IOException, CannotVerify {
    if (events.isEmpty()) {
      return;
    }
    for (var course : KeyCourse.of(window, operator, events).entrySet()) {
      Set<Seen> direct = new LinkedHashSet<>();
      wanted(operator).values().forEach(it -> direct.addAll(it.direct));
      direct.retainAll(course.getValue());
      Set<Bytes> keys = course.getValue().stream().map(Seen::key).collect(toSet());
      var epochs = new KeyEpochs(archive.pipeline(), operator, keys, course.getKey(), window);
      ChainPart.Taken taken =
          new ChainPart(epochs, selection.width(), experiments, jars, scratch, progress)
              .write(course.getValue(), !direct.isEmpty(), files);
      taken.records().stream()
          .filter(it -> !window.isNear(it.epoch))
          .forEach(it -> oldEpochs.computeIfAbsent(operator, _ -> new HashSet<>()).add(it.epoch));
      follow(operator, direct, taken);
    }
    if (selection.width() == Selection.Chain.Width.CHEAP) {
      try (ChainParts parts = ChainParts.open(files.stream().filter(Files::exists).toList())) {
        parts.all().forEach(it -> dropped.note(it.contents()));
      }
    }
  }

  /** The operator's wanted events, with those that sent its wanted outputs. */
  private Set<Seen> senders(String operator) throws IOException {
    Set<Seen> events = new LinkedHashSet<>();
    for (var task : wanted(operator).entrySet()) {
      findSenders(operator, task.getKey(), task.getValue());
      events.addAll(task.getValue().events);
    }
    return events;
  }

  /** Whole tasks can't hand their state to others, so across versions all keys are followed. */
  private Set<Seen> anEventOfEachKey(String operator) throws IOException {
    Map<Bytes, Seen> last = new LinkedHashMap<>();
    for (long epoch : window.epochs(operator)) {
      for (Plan.Task task : window.capture(epoch).plan().tasks(operator)) {
        var reader = new SliceReader(window.capture(epoch), task);
        for (int segment = 0; segment < reader.segments(); segment++) {
          for (SliceReader.Placed placed : reader.pick(segment, _ -> true).placed()) {
            Seen event = Seen.of(epoch, task.index(), placed);
            last.put(event.key, event);
          }
        }
      }
    }
    last.keySet().removeAll(TableCopies.keys(plan, operator));
    return new LinkedHashSet<>(last.values());
  }

  /** Wants the event that the id names, and returns its number. */
  private long begin() throws IOException {
    if (EventId.parse(selection.id()) == null) {
      OutputId id = OutputId.parse(selection.id());
      Plan.Task task = id.task(first, archive.pipeline());
      return want(task, new SliceReader(first, task).ofOutput(id.route(), id.line()), false);
    }
    List<Plan.Task> tasks = plan.tasks(start.operator());
    if (start.task() >= tasks.size()
        || start.number() >= first.closing(tasks.get(start.task())).events()) {
      throw new IllegalArgumentException(archive.pipeline() + " has no event " + start);
    }
    Plan.Task task = tasks.get(start.task());
    return want(task, new SliceReader(first, task).ofEvent(start.number()), true);
  }

  /** Wants a segment's one event, and with {@code onwards} those that its outputs became. */
  private long want(Plan.Task task, SliceReader.Segment segment, boolean onwards)
      throws IOException {
    SliceReader.Placed placed = segment.placed().getFirst();
    Seen event = Seen.of(start.epoch(), task.index(), placed);
    Wanted here = wanted(task.operator().name(), task.index());
    here.events.add(event);
    here.direct.add(event);
    List<Plan.Route> routes = plan.routes(task);
    for (int i = 0; onwards && i < placed.places().size(); i++) {
      Plan.Route route = routes.get(placed.event().outputs().get(i).route());
      Plan.Task consumer = route.consumer();
      if (consumer != null && window.has(start.epoch(), route.target())) {
        if (consequences++ < MOST_CONSEQUENCES) {
          var next =
              new SliceReader(first, consumer).ofSent(route.channel(), placed.places().get(i));
          if (next == null) {
            limits.add(
                "%s handled one of the event's records in a later epoch, which is not followed."
                    .formatted(route.target()));
          } else {
            want(consumer, next, true);
          }
        } else {
          limits.add(
              "Only " + MOST_CONSEQUENCES + " of the records that the event led to are followed.");
        }
      }
    }
    return event.number;
  }

  private void whole(String operator, List<Path> files) throws IOException, CannotVerify {
    for (List<Long> epochs : window.versions(operator)) {
      int tasks = window.capture(epochs.getFirst()).version().width();
      for (int task = 0; task < tasks; task++) {
        Path withCode = scratch.file(".bundle");
        BundleFetcher.fetch(
            archive,
            new Selection.Task(operator, epochs.getFirst(), epochs.getLast(), task),
            withCode,
            progress);
        files.add(scratch.file(".bundle"));
        try (Bundle bundle = Bundle.open(withCode)) {
          bundle.copyTo(files.getLast(), null);
        }
        progress.counted("reading " + operator + ", tasks", task + 1, tasks);
      }
    }
  }

  private NavigableMap<Integer, Wanted> wanted(String operator) {
    return wanted.computeIfAbsent(operator, _ -> new TreeMap<>());
  }

  private Wanted wanted(String operator, int task) {
    return wanted(operator).computeIfAbsent(task, _ -> new Wanted());
  }

  private void findSenders(String operator, int index, Wanted here) throws IOException {
    List<Long> epochs = List.copyOf(here.outputs.keySet());
    Map<Long, Set<Long>> numbers = numbers(here.direct);
    var found =
        ReadAhead.of(
            epochs,
            window.epochsAtOnce(epochs, 1),
            epoch -> {
              var outputs = here.outputs.getOrDefault(epoch, Map.of());
              Map<Seen, Boolean> direct = new LinkedHashMap<>();
              var reader =
                  new SliceReader(window.capture(epoch), window.task(epoch, operator, index));
              var segments = pick(reader, outputs, numbers.getOrDefault(epoch, Set.of()), it -> it);
              while (segments.hasNext()) {
                for (SliceReader.Placed placed : segments.next().placed()) {
                  direct.put(
                      Seen.of(epoch, index, placed),
                      outputs.entrySet().stream()
                          .anyMatch(route ->
                              placed.gave(
                                  route.getKey(), it -> route.getValue().getOrDefault(it, false))));
                }
              }
              return direct;
            });
    for (long epoch : epochs) {
      Map<Seen, Boolean> senders = found.next();
      here.events.addAll(senders.keySet());
      senders.values().removeIf(direct -> !direct);
      here.direct.addAll(senders.keySet());
      progress.counted("following records to " + operator + ", epoch", epoch, epochs.getLast());
    }
  }

  /** Some events' numbers, by epoch. */
  private static Map<Long, Set<Long>> numbers(Set<Seen> events) {
    return events.stream()
        .collect(Collectors.groupingBy(Seen::epoch, Collectors.mapping(Seen::number, toSet())));
  }

  /** Reads, in order, the segments that have some of an epoch's events or outputs. */
  private static <T> ReadAhead<T> pick(
      SliceReader reader,
      Map<Integer, Map<Long, Boolean>> outputs,
      Set<Long> numbers,
      Parallel.Call<SliceReader.Segment, T> then) {
    Set<Integer> segments = new TreeSet<>();
    numbers.forEach(number -> segments.add(reader.segmentOfEvent(number)));
    outputs.forEach((route, places) ->
        places.keySet().forEach(it -> segments.add(reader.segmentOfOutput(route, it))));
    Predicate<SliceReader.Placed> isWanted =
        it ->
            numbers.contains(it.event().number())
                || outputs.entrySet().stream()
                    .anyMatch(route -> it.gave(route.getKey(), route.getValue()::containsKey));
    return ReadAhead.of(
        List.copyOf(segments), SEGMENTS_AT_ONCE, it -> then.apply(reader.pick(it, isWanted)));
  }

  /**
   * A source has no state, so its part has the wanted lines alone. Each step has the watermark from
   * before its lines, which says whether a record that a fix sends for one is late.
   */
  private void lines(String source, int index, Wanted here, Path file) throws IOException {
    Map<Long, Set<Long>> numbers = numbers(here.direct);
    var epochs = new TreeSet<>(here.outputs.keySet());
    epochs.addAll(numbers.keySet());
    if (epochs.isEmpty()) {
      return;
    }
    Plan.Task task = window.task(epochs.last(), source, index);
    var read =
        ReadAhead.of(
            List.copyOf(epochs),
            window.epochsAtOnce(epochs, 1),
            epoch ->
                lines(
                    new SliceReader(window.capture(epoch), window.task(epoch, source, index)),
                    here.outputs.getOrDefault(epoch, Map.of()),
                    numbers.getOrDefault(epoch, Set.of())));
    try (var out = new BundleWriter(file)) {
      for (long epoch : epochs) {
        for (Frame frame : read.next()) {
          out.add(frame);
        }
        progress.counted("reading " + task + ", epoch", epoch, epochs.last());
      }
      out.commit(
          Contents.ofTask(archive.pipeline(), task, epochs.first(), epochs.last(), 0)
              .part(null, Contents.Cut.SOME_EVENTS, out.events()),
          null);
    }
  }

  private static List<Frame> lines(
      SliceReader reader, Map<Integer, Map<Long, Boolean>> outputs, Set<Long> numbers)
      throws IOException {
    List<Frame> frames = new ArrayList<>(List.of(reader.opening()));
    long watermark = Long.MIN_VALUE;
    for (var all = pick(reader, outputs, numbers, SliceReader.Segment::steps); all.hasNext(); ) {
      for (Step step : all.next()) {
        if (step.events() > 0) {
          frames.add(step.ending(Long.MIN_VALUE, watermark));
        }
        watermark = Math.max(watermark, step.result().watermark());
      }
    }
    frames.add(Frame.Closing.EARLY);
    return frames;
  }

  /** Chooses which of a part's records to follow upstream. */
  private void follow(String operator, Set<Seen> direct, ChainPart.Taken taken) throws IOException {
    List<Seen> records = taken.records();
    Map<List<Number>, List<Plan.Channel>> known = new HashMap<>();
    Function<Seen, List<Plan.Channel>> channels =
        it ->
            known.computeIfAbsent(
                List.of(window.version(it.epoch).firstAttempt(), it.task),
                _ ->
                    window
                        .version(it.epoch)
                        .plan()
                        .channels(window.task(it.epoch, operator, it.task)));
    for (Seen event : direct) {
      if (event.kind == Event.Kind.RECORD) {
        follow(operator, channels.apply(event), event, true);
      } else {
        List<Seen> behind =
            records.reversed().stream()
                .filter(it ->
                    it.key.equals(event.key)
                        && (it.epoch < event.epoch
                            || (it.epoch == event.epoch && it.number < event.number)))
                .limit(RECORDS_BEHIND_A_TIMER)
                .toList();
        for (Seen record : behind) {
          follow(operator, channels.apply(record), record, true);
        }
      }
    }
    if (selection.width() == Selection.Chain.Width.LINE) {
      for (Seen record : Objects.requireNonNull(taken.needed())) {
        if (window.isSmall(record.epoch) || !window.isNear(record.epoch)) {
          follow(operator, channels.apply(record), record, true);
        }
      }
      return;
    } else if (selection.width() == Selection.Chain.Width.ALL) {
      return;
    }
    int followed = 0;
    int old = 0;
    for (Seen record : records.reversed()) {
      boolean fromSource =
          channels.apply(record).get(record.channel).producer().operator().kind()
              == Plan.Kind.SOURCE;
      boolean cheap =
          window.isNear(record.epoch)
              ? window.isCheap(record.epoch)
              : window.isSmall(record.epoch) || old++ < OLD_RECORDS_IN_LARGE_LOGS;
      if ((cheap && followed < MOST_FOLLOWED) || (fromSource && followed < RECORDS_FROM_A_SOURCE)) {
        followed++;
        follow(operator, channels.apply(record), record, false);
      } else if (!direct.contains(record)) {
        limits.add(
            "Where logs are large, not all of %s's records are followed to the events that sent them. To follow one, trace its id."
                .formatted(operator));
      }
    }
  }

  private void follow(String operator, List<Plan.Channel> channels, Seen record, boolean direct)
      throws IOException {
    if (record.channel < 0 || record.channel >= channels.size()) {
      throw new Malformed(
          "a log has a record from channel " + record.channel + ", which its task lacks");
    }
    Plan.Channel channel = channels.get(record.channel);
    Sending sent = sendingOf(operator, record);
    if (sent == null) {
      limits.add(
          "%s held records over a restart or from before the chain, so who sent those is unknown."
              .formatted(operator));
    } else if (window.has(sent.epoch, channel.producer().operator().name())) {
      wanted(channel.producer().operator().name(), channel.producer().index())
          .outputs
          .computeIfAbsent(sent.epoch, _ -> new HashMap<>())
          .computeIfAbsent(channel.route(), _ -> new HashMap<>())
          .merge(sent.place, direct, Boolean::logicalOr);
    } else {
      limits.add(
          "In epochs where the chain lacks %s, what made it send its records is unknown."
              .formatted(channel.producer().operator().name()));
    }
  }

  /** The epoch in which a record was sent, and its place among those on its channel then. */
  private record Sending(long epoch, long place) {}

  /** The records that a log carries are the last of the log before it, within one attempt. */
  private @Nullable Sending sendingOf(String operator, Seen record) throws IOException {
    long arrival = record.arrival;
    for (long epoch = record.epoch; ; epoch--) {
      Capture capture = window.capture(epoch);
      long carried =
          capture.beginsHolding(capture.plan().operator(operator))
              ? reader(epoch, operator, record.task).carried(record.channel)
              : 0;
      if (arrival >= carried) {
        return new Sending(epoch, arrival - carried);
      } else if (!window.has(epoch - 1, operator)
          || window.capture(epoch - 1).epoch().attempt() != capture.epoch().attempt()) {
        return null;
      }
      arrival += reader(epoch - 1, operator, record.task).received(record.channel) - carried;
    }
  }

  private SliceReader reader(long epoch, String operator, int task) throws IOException {
    List<Object> id = List.of(epoch, operator, task);
    SliceReader reader = holdersReaders.get(id);
    if (reader == null) {
      reader = new SliceReader(window.capture(epoch), window.task(epoch, operator, task));
      holdersReaders.put(id, reader);
    }
    return reader;
  }
}
