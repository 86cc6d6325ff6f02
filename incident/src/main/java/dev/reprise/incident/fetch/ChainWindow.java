package dev.reprise.incident.fetch;

import dev.reprise.data.codec.Codecs;
import dev.reprise.engine.upgrade.StateUpgrade;
import dev.reprise.replay.EventId;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.Capture;
import dev.reprise.store.BackgroundRead;
import dev.reprise.store.Checked;
import dev.reprise.store.Parallel;
import dev.reprise.store.ReadAhead;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskLog;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/**
 * The captures that a chain may draw on, and what the chain says of how far it went. Before its
 * event, they go on across rescales, upgrades and some gaps. The <i>near</i> ones are all read, and
 * older ones only where they matter.
 */
final class ChainWindow {
  /** The captures nearest the event that have so many bytes of logs are read without thrift. */
  private static final long CHEAP_BYTES = 1L << 30;

  /** How many gaps a chain crosses among the near epochs, and in all. */
  private static final int MOST_NEAR_GAPS = 3;

  private static final int MOST_GAPS = 32;
  private static final long BYTES_AT_ONCE = 64 << 20;
  private static final int MOST_AT_ONCE = 192;

  /** A sentence that matters only to a chain which has an operator from before some epoch. */
  private record OldLimit(String operator, long epoch, String sentence) {}

  private final Archive archive;
  private final Capture focus;
  private final Set<String> limits;
  private final boolean thrifty;
  private final boolean farBack;
  private final NavigableMap<Long, Epoch> retained = new TreeMap<>();
  private final Map<Long, BackgroundRead<Capture>> captures = new ConcurrentHashMap<>();
  private final Set<Long> cheap = new TreeSet<>();
  private final Map<String, NavigableSet<Long>> usable = new ConcurrentHashMap<>();
  private final Map<String, NavigableSet<Long>> nearUsable = new HashMap<>();
  private final List<OldLimit> oldLimits = new ArrayList<>();
  private final Map<String, Long> reached = new HashMap<>();
  private final Map<String, List<String>> needed = new TreeMap<>();
  private final Set<String> untried = new TreeSet<>();
  private long firstNear;
  private long firstCapture;
  private boolean skips;
  private boolean stopsShort;

  /**
   * Reads the near captures before {@code focus}, and with {@code later} those after it.
   *
   * @param limits takes a sentence wherever the chain stops short
   */
  ChainWindow(
      Archive archive, Capture focus, Selection.Chain selection, boolean later, Set<String> limits)
      throws IOException {
    this.archive = archive;
    this.focus = focus;
    this.limits = limits;
    this.thrifty = selection.epochs() == null;
    this.farBack = thrifty && selection.width() != Selection.Chain.Width.ALL;
    int reach = Objects.requireNonNullElse(selection.epochs(), Selection.Chain.USUAL_EPOCHS);
    long middle = focus.epoch().number();
    this.firstNear = middle - reach;
    List<Epoch> epochs = new ArrayList<>(List.of(focus.epoch()));
    addEarlier(epochs, reach);
    addLater(epochs, later ? reach : 0);
    epochs.forEach(it -> retained.put(it.number(), it));
    List<Long> near = new ArrayList<>(retained.tailMap(firstNear).keySet());
    near.sort(Comparator.comparingLong(it -> Math.abs(it - middle)));
    long bytes = 0;
    for (var each = ReadAhead.of(near, MOST_AT_ONCE, this::read); each.hasNext(); ) {
      Capture capture = each.next();
      bytes += capture.logs().stream().mapToLong(TaskLog::rawBytes).sum();
      if (bytes <= CHEAP_BYTES) {
        cheap.add(capture.epoch().number());
      }
    }
    if (selection.width() == Selection.Chain.Width.ALL && bytes > CHEAP_BYTES) {
      if (!thrifty || cheap.isEmpty()) {
        throw new IllegalArgumentException(
            "--wide takes up to %s of logs, and these epochs have %s; leave it out, or give fewer --epochs"
                .formatted(Plurals.ofBytes(CHEAP_BYTES), Plurals.ofBytes(bytes)));
      }
      retained.keySet().retainAll(cheap);
      firstNear = retained.firstKey();
      limits.clear();
      limits.add(
          "The chain starts at epoch %s, as --wide takes up to %s of logs."
              .formatted(firstNear, Plurals.ofBytes(CHEAP_BYTES)));
    }
  }

  private void addEarlier(List<Epoch> epochs, int reach) {
    firstCapture = focus.epoch().number();
    for (long number = firstCapture - 1; number >= 1; number--) {
      Epoch epoch = archive.history().epoch(number).orElse(null);
      boolean within = farBack || isNear(number);
      if (!within && number == firstNear - 1) {
        limits.add(
            "The chain starts after epoch %s, which is more than %s away; --epochs N reaches further."
                .formatted(number, Plurals.of(reach, "epoch")));
      }
      if (epoch == null
          || epoch.status() == Epoch.Status.EXPIRED
          || archive.history().replacesState(epoch)) {
        String why = archive.whyNone(number, focus.plan().operators().getLast().name());
        for (Plan.Operator each : within ? focus.plan().operators() : List.<Plan.Operator>of()) {
          limitAt(
              each.name(),
              number + 1,
              "The chain starts after epoch %s, which %s.".formatted(number, why));
        }
        return;
      } else if (!epoch.operators().isEmpty()) {
        firstCapture = number;
        if (within) {
          epochs.add(epoch);
        }
      }
    }
  }

  private void addLater(List<Epoch> epochs, int reach) {
    History history = archive.history();
    LongStream.rangeClosed(focus.epoch().number() + 1, focus.epoch().number() + reach)
        .mapToObj(history::epoch)
        .takeWhile(
            it -> it.isPresent() && !it.get().operators().isEmpty() && runsSameCode(it.get()))
        .forEach(it -> epochs.add(it.orElseThrow()));
  }

  private boolean runsSameCode(Epoch epoch) {
    Submission other = archive.history().version(epoch.attempt()).submission();
    Submission own = focus.version().submission();
    return other.code().equals(own.code()) && other.parameters().equals(own.parameters());
  }

  /** The near epochs in which an operator's events can be used. */
  NavigableSet<Long> epochs(String operator) {
    return nearUsable.computeIfAbsent(
        operator, _ -> new TreeSet<>(allEpochs(operator).tailSet(firstNear, true)));
  }

  /** All in which they can. There may be gaps before the event's. */
  NavigableSet<Long> allEpochs(String operator) {
    return usable.computeIfAbsent(operator, this::findUsable);
  }

  private NavigableSet<Long> findUsable(String operator) {
    NavigableSet<Long> epochs = new TreeSet<>();
    long middle = focus.epoch().number();
    for (long next = middle; retained.containsKey(next) && isListed(next, operator); next++) {
      epochs.add(next);
    }
    int gaps = 0;
    Map<Long, Boolean> alike = new HashMap<>();
    for (long number : retained.headMap(middle, false).descendingKeySet()) {
      Version version = version(number);
      if (!alike.computeIfAbsent(version.firstAttempt(), _ -> wasAlike(operator, version.plan()))) {
        limitAt(
            operator,
            number + 1,
            "The chain has %s only after epoch %s, as an upgrade then changed what feeds it."
                .formatted(operator, number));
        break;
      } else if (isListed(number, operator)) {
        if ((epochs.isEmpty() || !archive.history().adjoins(number, epochs.first()))
            && ++gaps > (isNear(number) ? MOST_NEAR_GAPS : MOST_GAPS)) {
          limitAt(
              operator,
              number + 1,
              "The chain has %s only after epoch %s, as it has many gaps."
                  .formatted(operator, number));
          break;
        }
        epochs.add(number);
      }
    }
    long first = epochs.isEmpty() ? middle + 1 : epochs.first();
    if (archive
        .history()
        .epoch(first - 1)
        .filter(it -> it.gaps().containsKey(operator) && !it.isRestored())
        .isPresent()) {
      limitAt(
          operator,
          first,
          "The chain lacks %s in epoch %s, which %s. What happened to its keys until then is unknown."
              .formatted(operator, first - 1, archive.whyNone(first - 1, operator)));
    }
    return epochs;
  }

  private boolean isListed(long epoch, String operator) {
    return epoch(epoch).operators().contains(operator);
  }

  /**
   * Whether the code that the event ran can take an operator's recorded input from another plan.
   */
  private boolean wasAlike(String name, Plan before) {
    Plan.Operator was =
        before.operators().stream().filter(it -> it.name().equals(name)).findAny().orElse(null);
    Plan.Operator is = focus.plan().operator(name);
    if (was == null
        || was.kind() != is.kind()
        || !feeders(before, name).equals(feeders(focus.plan(), name))) {
      return false;
    }
    try {
      StateUpgrade.between(was, is, 0);
      if (is.kind() != Plan.Kind.SOURCE && !was.inputSchema().equals(is.inputSchema())) {
        Codecs.upgrade(StateUpgrade.parse(was.inputSchema()), StateUpgrade.parse(is.inputSchema()));
      }
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /** What each of an operator's channels comes from, whatever the parallelism. */
  private static List<String> feeders(Plan plan, String name) {
    Plan single = plan.rescaled(1);
    return single.channels(single.tasks(name).getFirst()).stream()
        .map(it -> it.producer().operator())
        .map(it -> it.kind() == Plan.Kind.BROADCAST ? it.name() + it.stateSchema() : it.name())
        .toList();
  }

  boolean has(long epoch, String operator) {
    return allEpochs(operator).contains(epoch);
  }

  /** Whether an operator's events can be used in all epochs of a range that can have had any. */
  boolean isUnbroken(String operator, long first, long last) {
    long before = first - 1;
    for (long epoch : allEpochs(operator).subSet(first, true, last, true)) {
      if (!archive.history().adjoins(before, epoch)) {
        return false;
      }
      before = epoch;
    }
    return before == last;
  }

  private Epoch epoch(long number) {
    return Objects.requireNonNull(retained.get(number));
  }

  Version version(long epoch) {
    return archive.history().version(epoch(epoch).attempt());
  }

  /** It may read an old one, from any thread. */
  Capture capture(long epoch) {
    try {
      return read(epoch);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * A capture of which only the starting state may be asked. It takes one read, and is not kept.
   */
  Capture stateAt(long epoch) throws IOException {
    return captures.containsKey(epoch) ? read(epoch) : Capture.startOnly(archive, epoch(epoch));
  }

  private Capture read(long number) throws IOException {
    return captures
        .computeIfAbsent(number, _ -> BackgroundRead.of(() -> Capture.read(archive, epoch(number))))
        .get();
  }

  Plan.Task task(long epoch, String operator, int index) {
    return version(epoch).plan().tasks(operator).get(index);
  }

  /** Those of some epochs that have another version than the one before. */
  List<Long> upgrades(NavigableSet<Long> epochs) {
    return epochs.tailSet(epochs.first(), false).stream()
        .filter(it ->
            version(it).firstAttempt()
                != version(Objects.requireNonNull(epochs.lower(it))).firstAttempt())
        .toList();
  }

  /** How many of some epochs to read together: many if their logs are small. */
  int epochsAtOnce(Collection<Long> epochs, int least) {
    long bytes = epochs.stream().mapToLong(it -> epoch(it).sizes().logBytes()).max().orElse(0);
    return Math.clamp(BYTES_AT_ONCE / (bytes + 1), least, MOST_AT_ONCE);
  }

  /** How many snapshots to look keys up in together. Each look-up holds its runs' indexes. */
  int snapshotsAtOnce() {
    return focus.epoch().sizes().stateBytes() < BYTES_AT_ONCE ? 64 : 16;
  }

  /** Whether an epoch's logs are so small that one more read of them costs only a round trip. */
  boolean isSmall(long epoch) {
    return epoch(epoch).sizes().logBytes() <= BYTES_AT_ONCE / 4;
  }

  /** The unbroken runs of an operator's epochs that each have one version, in order. */
  List<List<Long>> versions(String operator) {
    List<List<Long>> runs = new ArrayList<>();
    for (long epoch : epochs(operator)) {
      if (!has(epoch - 1, operator)
          || !capture(epoch - 1).runsSameCodeAs(capture(epoch))
          || !capture(epoch - 1).plan().equals(capture(epoch).plan())) {
        runs.add(new ArrayList<>());
      }
      runs.getLast().add(epoch);
    }
    return runs;
  }

  /** The jars that the epochs from one on ran, with the event's first. */
  List<byte[]> jars(long from) throws IOException {
    return Parallel.map(
        Thread::startVirtualThread,
        lastEpochsOfJars(from),
        it -> Checked.read(archive.store(), version(it).submission().code()));
  }

  private List<Long> lastEpochsOfJars(long from) {
    Map<List<Number>, Long> byJar = new LinkedHashMap<>();
    for (long epoch :
        retained.subMap(from, true, focus.epoch().number(), true).descendingKeySet()) {
      StoredObject jar = version(epoch).submission().code();
      byJar.putIfAbsent(List.of(jar.length(), jar.crc32c()), epoch);
    }
    return List.copyOf(byJar.values());
  }

  /** Adds the limits of a chain with these parts, and says how it went back. */
  Contents.Depth finish(List<Contents> parts, long from) {
    parts.forEach(it -> reached.merge(it.operator(), it.firstEpoch() + 1, Math::min));
    oldLimits.stream()
        .filter(it -> it.epoch >= reached.getOrDefault(it.operator, Long.MAX_VALUE))
        .forEach(it -> limits.add(it.sentence));
    lastEpochsOfJars(from).stream()
        .skip(1)
        .limit(1)
        .forEach(it ->
            limits.add(
                "Epoch %s and those before it ran other code, and a replay with --code runs yours there too. To leave them out: --epochs %s."
                    .formatted(it, focus.epoch().number() - it - 1)));
    return new Contents.Depth(
        firstCapture,
        skips,
        farBack && (stopsShort || firstCapture < firstNear),
        needed,
        List.copyOf(untried));
  }

  /** Whether the chain follows its keys' state back beyond the near epochs. */
  boolean goesFarBack() {
    return farBack;
  }

  boolean isNear(long epoch) {
    return epoch >= firstNear;
  }

  /**
   * Notes that a trace's parts of an operator skip some of their keys' events, and says what they
   * have.
   */
  void skips(String operator, String has) {
    skips = true;
    limits.add(
        "To reach far back in %s, the chain has %s. For all of those keys' events: --epochs N."
            .formatted(operator, has));
  }

  /** The {@code --epochs} with which a chain reaches back to this one. */
  long epochsSince(long epoch) {
    return focus.epoch().number() - epoch;
  }

  /** Notes the earlier events whose state one reads, and whether it was run without each. */
  void needs(EventId event, List<String> earlier, boolean tried) {
    if (!tried) {
      untried.add(event.toString());
    }
    needed.put(event.toString(), earlier);
  }

  /** Notes that an operator's keys hold state which no event from this epoch on wrote. */
  void needsStateFromBefore(String operator, long epoch) {
    Long before = allEpochs(operator).lower(epoch);
    reached.merge(operator, before == null ? 0 : epoch, Math::min);
    if (before == null && (farBack || firstCapture >= firstNear)) {
      limits.add(
          "Keys of %s held state before epoch %s, its oldest usable capture, so the cause may be older than the captures."
              .formatted(operator, epoch));
    }
  }

  /** A limit that lies just before an epoch. An old one counts only if the chain comes to it. */
  void limitAt(String operator, long epoch, String sentence) {
    stopsShort = true;
    if (isNear(epoch - 1) || !farBack) {
      limits.add(sentence);
    } else {
      oldLimits.add(new OldLimit(operator, epoch, sentence));
    }
  }

  /** In order. */
  List<Long> cheapEpochs() {
    return List.copyOf(cheap);
  }

  boolean isCheap(long epoch) {
    return cheap.contains(epoch);
  }

  /** Whether a part may stop short rather than read much, as the user gave no number of epochs. */
  boolean isThrifty() {
    return thrifty;
  }

  /** A limit by which some keys start from production's state, though older events are recorded. */
  void stopShort(String sentence) {
    stopsShort = true;
    limits.add(sentence);
  }

  void limit(String sentence) {
    limits.add(sentence);
  }
}
