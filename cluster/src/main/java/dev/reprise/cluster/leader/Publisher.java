package dev.reprise.cluster.leader;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.Sink;
import dev.reprise.cluster.leader.OutputSinks.Target;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.OutputUrl;
import dev.reprise.protocol.Context;
import dev.reprise.store.Location;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.Submission;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives committed epochs' staged output to its sinks. Each output gets them in order, at its own
 * pace. Any leader may try an epoch any number of times: see {@link Sink#publish}.
 */
final class Publisher {
  /** No further epoch ends while every output lacks this many. */
  static final int BACKLOG_EPOCHS = 8;

  /** Nor while one output lacks that many, and they are this old or have staged this much. */
  private static final long BACKLOG_MILLIS = 30 * 60_000;

  private static final long BACKLOG_BYTES = 64L << 30;

  /** One is published while the next waits its turn. */
  private static final int EPOCHS_IN_FLIGHT = 2;

  /** A full backlog that does not move for this long stops the tasks, which go on staging. */
  private static final long STALL_MILLIS = 30_000;

  /** Or for this long, if they have little to do. */
  private static final long LIGHT_STALL_MILLIS = 10 * 60_000;

  /** A call to a sink that takes longer counts as hung, and no request waits for it. */
  private static final long HUNG_MILLIS = 120_000;

  final KeptFileWatch keptFiles;
  final SetAsideWatch setAside;
  private final Context context;
  private final RestoreGuard guard;
  private final Function<String, OutputPublisher> opener;
  private final Map<String, OutputPublisher> outputs = new TreeMap<>();
  private long published = -1;
  private Deliveries deliveries = History.EMPTY.deliveries();
  private long movedAt;
  private boolean leavesOne;

  /** What the pipeline's timeline was when {@link #deliveries} was read. */
  private String timeline = Pedigree.FIRST_TIMELINE;

  /** The last commit, and where each output then stood. */
  private long lastEpoch;

  private final Map<String, Long> positionsAtCommit = new HashMap<>();

  Publisher(Context context, Manifest manifest, RestoreGuard guard, Runnable wake) {
    this.context = context;
    this.guard = guard;
    keptFiles = new KeptFileWatch(context);
    setAside = new SetAsideWatch(context);
    opener = output -> new OutputPublisher(context, manifest, guard, output, wake);
    movedAt = context.now();
  }

  /** The last epoch that is out in every output. */
  long published() {
    return Math.max(published, 0);
  }

  private long position(String output) {
    return Math.max(published(), deliveries.of(output).position());
  }

  private long lag(History history, OutputPublisher each) {
    return history.lastEpoch() - position(each.output);
  }

  /** What the manifest should say of the output. */
  Entry.Published entry() {
    return new Entry.Published(published(), deliveries);
  }

  /** Whether more is out than the history says. */
  boolean isAheadOf(History history) {
    return published() > history.published()
        || (published() == history.published()
            && outputs.keySet().stream().anyMatch(it -> position(it) > history.published(it)));
  }

  boolean backlogFull(History history) {
    if (history.lastEpoch() - published() < BACKLOG_EPOCHS) {
      return false;
    }
    List<Epoch> all = history.epochs();
    List<Epoch> waiting =
        all.subList(all.size() - (int) (history.lastEpoch() - published()), all.size());
    return context.storeFull()
        || outputs.values().stream()
            .allMatch(it -> !it.takesBatches() && lag(history, it) >= BACKLOG_EPOCHS)
        || context.env.wallMillis() - waiting.getFirst().commitMillis() > BACKLOG_MILLIS
        || waiting.stream().mapToLong(it -> it.sizes().outputBytes()).sum() > BACKLOG_BYTES;
  }

  /**
   * Whether another epoch would only queue for an output that is working. One that has fallen
   * behind takes two epochs for each new one, so it catches up without stopping the others.
   */
  boolean isSaturated(History history) {
    return outputs.values().stream()
        .anyMatch(it ->
            it.isWorking()
                && !it.takesBatches()
                && lag(history, it) >= EPOCHS_IN_FLIGHT
                && position(it.output) - positionsAtCommit.getOrDefault(it.output, 0L)
                    < EPOCHS_IN_FLIGHT);
  }

  /** Whether epochs wait for every output, and none is taking them. */
  boolean allAreAway(History history) {
    return (problem() != null || delay() != null)
        && outputs.values().stream()
            .allMatch(it -> lag(history, it) > EPOCHS_IN_FLIGHT && !it.isWorking());
  }

  /** The last epoch that is out in all the outputs that keep up. */
  long publishedPromptly(History history) {
    return outputs.values().stream()
        .filter(it -> keepsUp(history, it))
        .mapToLong(it -> position(it.output))
        .min()
        .orElse(publishedAsDue(history));
  }

  /** The longest {@link OutputPublisher#showingMillis} of the outputs that keep up. */
  long showingMillis(History history) {
    return outputs.values().stream()
        .filter(it -> keepsUp(history, it))
        .mapToLong(OutputPublisher::showingMillis)
        .max()
        .orElse(0);
  }

  private boolean keepsUp(History history, OutputPublisher each) {
    return !each.takesBatches() && lag(history, each) <= EPOCHS_IN_FLIGHT;
  }

  /** The last epoch that is out in all the outputs but those that choose to wait. */
  long publishedAsDue(History history) {
    return outputs.isEmpty()
        ? published()
        : outputs.values().stream()
            .filter(
                it -> !it.takesBatches() || it.problem() != null || it.callMillis() > HUNG_MILLIS)
            .mapToLong(it -> position(it.output))
            .reduce(history.lastEpoch(), Math::min);
  }

  /** The last epoch of each output that fails or has fallen behind. */
  Map<String, Long> lagging(History history) {
    Map<String, Long> found = new TreeMap<>();
    for (OutputPublisher each : outputs.values()) {
      if (each.isGathering() && each.idle()) {
        continue;
      }
      if (position(each.output) < history.lastEpoch()
          && urls(history, position(each.output) + 1).containsKey(each.output)
          && lag(history, each)
              > (each.problem() == null && each.delay() == null ? EPOCHS_IN_FLIGHT : 0)) {
        found.put(each.output, position(each.output));
      }
    }
    return found;
  }

  /** Whether no attempt may start until more is published. */
  boolean holdsAttemptsBack(History history) {
    return backlogFull(history) || wouldBeOvertaken(history);
  }

  /** Tasks send to an at-least-once output at once, ahead of any epochs that wait for its place. */
  private static boolean wouldBeOvertaken(History history) {
    List<String> atOnce =
        history.version().submission().outputs().values().stream()
            .filter(url -> OutputUrl.parse(url).atOnce())
            .toList();
    for (Epoch epoch : atOnce.isEmpty() ? List.<Epoch>of() : history.epochs().reversed()) {
      if (epoch.number() <= history.published()) {
        break;
      }
      Submission own = history.version(epoch.attempt()).submission();
      for (Target waiting : EpochDelivery.targets(history, epoch)) {
        if (epoch.number() > history.published(waiting.output())
            && (epoch.isRestored() || !own.equals(history.version().submission()))
            && !EpochDelivery.wasSentAtOnce(own, epoch, waiting.output())
            && atOnce.stream().map(Location::of).anyMatch(Location.of(waiting.url())::mayBe)) {
          return true;
        }
      }
    }
    return false;
  }

  /** {@code light} says that the open epoch is small, and that nothing else waits for its end. */
  boolean stalled(History history, BooleanSupplier light) {
    long millis = context.now() - movedAt;
    return millis > STALL_MILLIS
        && backlogFull(history)
        && (millis > LIGHT_STALL_MILLIS || context.storeFull() || !light.getAsBoolean());
  }

  /** Whether it fails, or has been on one epoch for too long for anyone to wait. */
  boolean stuck() {
    return problem() != null || (delay() != null && context.now() - movedAt > HUNG_MILLIS);
  }

  /** An operator should learn of every output that has stopped, and not of one at a time. */
  @Nullable String problem() {
    List<String> all =
        outputs.values().stream()
            .map(OutputPublisher::problem)
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    return all.isEmpty() ? null : String.join("; also ", all);
  }

  @Nullable String delay() {
    return outputs.values().stream()
        .map(OutputPublisher::delay)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Whether it has stopped between two calls, with an output left for the next leader. */
  boolean leavesTheRest() {
    return leavesOne && outputs.values().stream().allMatch(OutputPublisher::idle);
  }

  /**
   * @param moreComes whether tasks run, so that a sink may wait for further epochs
   * @param leaving whether commits wait for the next leader, and so must not for an output that is
   *     catching up
   */
  void step(History history, boolean moreComes, boolean leaving) {
    leavesOne = false;
    adopt(history);
    if (history.state() == History.State.ABSENT || !guard.allows(history)) {
      movedAt = context.now();
      return;
    }
    advance(history);
    keptFiles.step(history);
    setAside.step(history, published);
    boolean over = history.ended() && published == history.lastEpoch();
    List<Map<String, String>> inUse = over ? List.of() : outputsInUse(history);
    Set<String> names = new TreeSet<>();
    inUse.forEach(urls -> names.addAll(urls.keySet()));
    outputs
        .values()
        .removeIf(it ->
            !names.contains(it.output)
                && it.retire(inUse.stream().flatMap(urls -> urls.values().stream()).toList()));
    for (String name : names) {
      if (lastEpoch != history.lastEpoch()) {
        positionsAtCommit.put(name, position(name));
      }
      OutputPublisher each = outputs.computeIfAbsent(name, opener);
      if (leaving && !each.takesBatches() && lag(history, each) > EPOCHS_IN_FLIGHT) {
        leavesOne = true;
      } else {
        stepOutput(history, each, moreComes);
      }
    }
    lastEpoch = history.lastEpoch();
    if (published == history.lastEpoch()
        || outputs.values().stream().allMatch(it -> position(it.output) > published || it.idle())) {
      movedAt = context.now();
    }
  }

  private void adopt(History history) {
    if (!history.pedigree().timeline().equals(timeline)) {
      timeline = history.pedigree().timeline();
      published = -1;
      outputs.values().forEach(OutputPublisher::startAfresh);
    }
    if (history.published() > published) {
      deliveries =
          published < 0 ? history.deliveries() : history.deliveries().mergedWith(deliveries);
      published = history.published();
    } else {
      deliveries = deliveries.mergedWith(history.deliveries());
    }
  }

  /** Passes the epochs that all their outputs are done with. */
  private void advance(History history) {
    while (published < history.lastEpoch()) {
      Set<String> names = urls(history, published + 1).keySet();
      if (names.stream().anyMatch(it -> position(it) == published)) {
        return;
      }
      published++;
      deliveries = deliveries.leavingAllBut(names);
      movedAt = context.now();
    }
  }

  /** Those of the last published epoch's version, and of each one since. */
  private List<Map<String, String>> outputsInUse(History history) {
    long since =
        history.epoch(published).map(it -> history.version(it.attempt()).firstAttempt()).orElse(0L);
    return history.versions().stream()
        .filter(it -> it.firstAttempt() >= since)
        .map(it -> it.submission().outputs())
        .toList();
  }

  private void stepOutput(History history, OutputPublisher each, boolean moreComes) {
    long position = position(each.output);
    each.passed(position);
    each.dropNeedlessCall(history, position < history.lastEpoch());
    if (position == history.lastEpoch()) {
      if (history.state() == History.State.ACTIVE) {
        each.prepare(history);
      }
      return;
    }
    // A command waits for the epoch that it has made.
    boolean awaited = history.amendments().keySet().stream().anyMatch(it -> it > position);
    if (!each.idle() || (moreComes && each.isGathering() && !awaited && !backlogFull(history))) {
      return;
    }
    List<Epoch> due = new ArrayList<>();
    long last = each.takesBatches() ? history.lastEpoch() : position + 1;
    for (long next = position + 1; next <= last && mayTake(history, each.output, next); next++) {
      due.add(history.epoch(next).orElseThrow());
    }
    if (!due.isEmpty()) {
      each.deliver(
          history,
          due,
          deliveries,
          position - published >= EPOCHS_IN_FLIGHT,
          moreComes,
          after -> deliveries = deliveries.mergedWith(after));
    }
  }

  /**
   * Whether an output that has all earlier epochs may have this one. It waits for the others where
   * an upgrade has changed their places, since it may have taken one over. It also keeps in step
   * with any output in its own place, and with a folder that notes which files were read.
   */
  private boolean mayTake(History history, String output, long epoch) {
    Map<String, String> urls = urls(history, epoch);
    String own = urls.get(output);
    if (own == null || epoch == published + 1) {
      return own != null;
    }
    List<String> folders =
        urls.keySet().stream()
            .filter(it -> Connectors.isFolder(requireNonNull(urls.get(it))))
            .toList();
    var inputs =
        history.version(history.epoch(epoch).orElseThrow().attempt()).submission().inputs();
    return urls.equals(urls(history, published + 1))
        && urls.entrySet().stream()
            .allMatch(it ->
                it.getKey().equals(output)
                    || position(it.getKey()) >= epoch - 1
                    || !shareAnOrder(it.getValue(), own))
        && (folders.isEmpty()
            || folders.stream().anyMatch(it -> position(it) >= epoch - 1)
            || FolderUrl.followed(inputs).isEmpty());
  }

  /** The files of a roll cover many epochs, and so have no order among other outputs' files. */
  private static boolean shareAnOrder(String url, String other) {
    return Location.of(url).mayBeOnItsServer(Location.of(other))
        && !OutputUrl.parse(url).rolls()
        && !OutputUrl.parse(other).rolls();
  }

  /** Where each output of an unpublished epoch is to go. */
  private static Map<String, String> urls(History history, long epoch) {
    Map<String, String> urls = new TreeMap<>();
    EpochDelivery.targets(history, history.epoch(epoch).orElseThrow())
        .forEach(it -> urls.put(it.output(), it.url()));
    return urls;
  }

  /** Closes the sinks, unless they are in use. It wakes its owner to call this again. */
  void close() {
    outputs.values().forEach(OutputPublisher::close);
  }
}
