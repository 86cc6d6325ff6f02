package dev.reprise.incident.fetch;

import dev.reprise.data.codec.Codecs;
import dev.reprise.engine.upgrade.StateUpgrade;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.Capture;
import dev.reprise.store.Parallel;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskLog;
import java.io.IOException;
import java.util.ArrayList;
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
import java.util.stream.LongStream;

/**
 * The captures that a chain may draw on. Before its event, they go on across rescales, upgrades and
 * a few gaps.
 */
final class ChainWindow {
  /** An hour, at the default epoch. */
  static final int USUAL_EPOCHS = 120;

  /** The captures nearest the event that have so many bytes of logs are read without thrift. */
  private static final long CHEAP_BYTES = 1L << 30;

  private static final int MOST_GAPS = 3;

  private final Archive archive;
  private final Capture focus;
  private final Set<String> limits;
  private final boolean thrifty;
  private final NavigableMap<Long, Capture> captures = new TreeMap<>();
  private final Set<Long> cheap = new TreeSet<>();
  private final Map<String, NavigableSet<Long>> usable = new HashMap<>();

  /**
   * Reads the captures before {@code focus}, and with {@code later} those after it.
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
    int reach = Objects.requireNonNullElse(selection.epochs(), USUAL_EPOCHS);
    List<Epoch> epochs = new ArrayList<>(List.of(focus.epoch()));
    addEarlier(epochs, reach);
    addLater(epochs, later ? reach : 0);
    long middle = focus.epoch().number();
    epochs.sort(Comparator.comparingLong(it -> Math.abs(it.number() - middle)));
    long bytes = 0;
    for (Capture capture :
        Parallel.map(Thread::startVirtualThread, epochs, it -> Capture.read(archive, it))) {
      captures.put(capture.epoch().number(), capture);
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
      captures.keySet().retainAll(cheap);
      limits.clear();
      limits.add(
          "The chain starts at epoch %s, as --wide takes up to %s of logs."
              .formatted(captures.firstKey(), Plurals.ofBytes(CHEAP_BYTES)));
    }
  }

  private void addEarlier(List<Epoch> epochs, int reach) {
    for (long number = focus.epoch().number() - 1; number >= 1; number--) {
      Epoch epoch = archive.history().epoch(number).orElse(null);
      String why = null;
      if (focus.epoch().number() - number > reach) {
        why =
            "is more than %s away; --epochs N reaches further"
                .formatted(Plurals.of(reach, "epoch"));
      } else if (epoch == null
          || epoch.status() == Epoch.Status.EXPIRED
          || archive.history().replacesState(epoch)) {
        why = archive.whyNone(number, focus.plan().operators().getLast().name());
      } else if (!epoch.operators().isEmpty()) {
        epochs.add(epoch);
      }
      if (why != null) {
        limits.add("The chain starts after epoch %s, which %s.".formatted(number, why));
        return;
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

  /** The epochs in which an operator's events can be used. There may be gaps before the event's. */
  NavigableSet<Long> epochs(String operator) {
    return usable.computeIfAbsent(operator, this::findUsable);
  }

  private NavigableSet<Long> findUsable(String operator) {
    NavigableSet<Long> epochs = new TreeSet<>();
    long middle = focus.epoch().number();
    for (long next = middle; captures.containsKey(next) && isListed(next, operator); next++) {
      epochs.add(next);
    }
    int gaps = 0;
    for (long number : captures.headMap(middle, false).descendingKeySet()) {
      if (!wasAlike(operator, capture(number).plan())) {
        limits.add(
            "The chain has %s only after epoch %s, as an upgrade then changed what feeds it."
                .formatted(operator, number));
        break;
      } else if (isListed(number, operator)) {
        if ((epochs.isEmpty() || !archive.history().adjoins(number, epochs.first()))
            && ++gaps > MOST_GAPS) {
          limits.add(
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
      limits.add(
          "The chain lacks %s in epoch %s, which %s. What happened to its keys until then is unknown."
              .formatted(operator, first - 1, archive.whyNone(first - 1, operator)));
    }
    return epochs;
  }

  private boolean isListed(long epoch, String operator) {
    return capture(epoch).epoch().operators().contains(operator);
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
    return epochs(operator).contains(epoch);
  }

  Capture capture(long epoch) {
    return Objects.requireNonNull(captures.get(epoch));
  }

  Plan.Task task(long epoch, String operator, int index) {
    return capture(epoch).plan().tasks(operator).get(index);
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
    Map<List<Number>, Capture> byJar = new LinkedHashMap<>();
    for (Capture capture :
        captures.subMap(from, true, focus.epoch().number(), true).reversed().values()) {
      StoredObject jar = capture.version().submission().code();
      if (byJar.putIfAbsent(List.of(jar.length(), jar.crc32c()), capture) == null
          && byJar.size() == 2) {
        limits.add(
            "Epoch %s and those before it ran other code, and a replay with --code runs yours there too. To leave them out: --epochs %s."
                .formatted(
                    capture.epoch().number(),
                    focus.epoch().number() - capture.epoch().number() - 1));
      }
    }
    return Parallel.map(Thread::startVirtualThread, List.copyOf(byJar.values()), Capture::code);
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

  void limit(String sentence) {
    limits.add(sentence);
  }
}
