package dev.reprise.runtime;

import dev.reprise.api.connect.Source;
import dev.reprise.connect.InputOrder;
import dev.reprise.runtime.exchange.InputProgress;
import dev.reprise.store.manifest.CoordinatorState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a source's task makes of the last commit: whether its input's turn has come, and what its
 * coordinator has decided. Both rest on commits alone, so no rollback can undo them.
 */
final class SourceCoordination {
  private static final int MOST_STATE_CHARS = 64 << 10;

  /** What an input waits for on the way to its broadcast tables: ends, and followed inputs. */
  record Loaders(Set<String> ending, Set<String> followed) {}

  private final String input;
  private final InputOrder order;
  private final Set<String> inputs;
  private final Set<String> before;
  private final List<String> continued;
  private final Loaders loaders;
  private final boolean fillsTable;
  private final Set<String> awaited;
  private final Source.@Nullable Coordinator coordinator;
  private final boolean bounded;
  private final boolean decides;

  private boolean waits;
  private boolean awaitsTables;
  private boolean awaitsTimers;
  private boolean anyWaits;
  private boolean endIsAwaited;
  private long inherited = Long.MIN_VALUE;
  private @Nullable String committed;
  private String decided = "";

  /** How many of the next barriers something waits for. */
  private int barriersWanted;

  /**
   * Makes one task's.
   *
   * @param urls of all the inputs
   * @param loaders by input, what it waits for on the way to its broadcast tables
   * @param decides whether it is the one task that advances the coordinator
   */
  SourceCoordination(
      String input,
      InputOrder order,
      Map<String, String> urls,
      Map<String, Loaders> loaders,
      Source source,
      boolean decides) {
    this.input = input;
    this.order = order;
    this.continued = order.allContinuedAmong(urls);
    this.before = order.allAwaitedAmong(urls);
    this.inputs = urls.keySet();
    this.loaders = loaders.getOrDefault(input, new Loaders(Set.of(), Set.of()));
    this.fillsTable = loaders.values().stream().anyMatch(it -> it.followed.contains(input));
    this.awaited = new TreeSet<>(InputOrder.awaitedAmong(urls));
    loaders.values().forEach(it -> awaited.addAll(it.ending));
    this.coordinator = source.coordinator();
    this.bounded = source.bounded();
    this.decides = decides;
  }

  /** Takes the commit that the attempt starts from. */
  void start(Map<String, InputProgress> commit) throws IOException {
    take(commit);
    // The last attempt may have died before its coordinator heard of that commit.
    barriersWanted = coordinator != null && decides && commit.containsKey(input) ? 2 : 0;
  }

  /** Takes the commit before a barrier, as the task is about to pass that. */
  void atBarrier(Map<String, InputProgress> commit) throws IOException {
    take(commit);
    barriersWanted = Math.max(0, barriersWanted - 1);
    InputProgress own = commit.get(input);
    if (coordinator != null && decides && own != null && own.coordinator() != null) {
      decided = coordinator.advance(decided, own.cursors());
      if (decided.length() > MOST_STATE_CHARS) {
        throw new IOException(
            "the coordinator of input '%s' has %d characters of state, and the limit is %d"
                .formatted(input, decided.length(), MOST_STATE_CHARS));
      }
      barriersWanted = Math.max(barriersWanted, decided.equals(committed) ? 0 : 1);
    }
  }

  private void take(Map<String, InputProgress> commit) throws IOException {
    Predicate<String> unfinished = it -> !commit.containsKey(it) || !commit.get(it).mayBeFollowed();
    Predicate<String> loading = it -> !commit.containsKey(it) || !commit.get(it).ended();
    waits = before.stream().anyMatch(unfinished);
    awaitsTables = loaders.ending.stream().anyMatch(loading);
    // No task asks for a barrier when an operator has fired its last timers.
    awaitsTimers =
        awaitsTables && loaders.ending.stream().filter(inputs::contains).noneMatch(loading);
    awaitsTables |=
        loaders.followed.stream()
            .anyMatch(it -> !commit.containsKey(it) || !commit.get(it).loaded());
    anyWaits = awaited.stream().anyMatch(unfinished);
    endIsAwaited = awaited.contains(input) && loading.test(input);
    inherited = Long.MIN_VALUE;
    for (String each : continued) {
      InputProgress progress = commit.get(each);
      inherited = progress == null ? Long.MIN_VALUE : progress.watermark();
      if (progress == null || !progress.ended() || inherited != Long.MIN_VALUE) {
        break; // Only one that ended empty hands on the watermark of the one before.
      }
    }
    InputProgress own = commit.get(input);
    decided = own == null || own.coordinator() == null ? "" : own.coordinator().text();
    if (coordinator != null && !decided.equals(committed)) {
      committed = decided;
      coordinator.committed(decided);
    }
  }

  /** Whether an input that comes before this one has yet to end, or a table to be loaded. */
  boolean waits() {
    return waits || awaitsTables;
  }

  /** Whether any of the pipeline's inputs may be waiting. */
  boolean anyWaits() {
    return anyWaits;
  }

  /**
   * Whether it holds event time back, though its partitions are idle. With {@code after=} it does
   * so even if it has none yet.
   */
  boolean holdsTime(boolean hasPartitions) {
    return (awaitsTables && hasPartitions)
        || (waits && !order.after().isEmpty() && inherited == Long.MIN_VALUE);
  }

  /** The committed watermark of the input that this one continues. */
  long inheritedWatermark() {
    return inherited;
  }

  /** The coordinator's state, if this task's snapshot is to keep it. */
  @Nullable CoordinatorState state() {
    return coordinator != null && decides
        ? new CoordinatorState(decided, !bounded && coordinator.isLoaded(decided))
        : null;
  }

  /** One barrier commits that end, and the next one tells of it. */
  void partitionEnded(boolean wasTheLast) {
    if (coordinator != null || (endIsAwaited && wasTheLast)) {
      barriersWanted = 2;
    }
  }

  /** Whether a table's readers wait until this input's tasks have caught up. */
  boolean backlogIsAwaited() {
    return fillsTable && coordinator == null;
  }

  /** One barrier commits that this task has caught up, and the next one tells of it. */
  void caughtUp() {
    barriersWanted = 2;
  }

  int barriersWanted() {
    return barriersWanted;
  }

  /** Goes on from the task's last node, where it wanted so many more barriers. */
  void takeOver(int wanted) {
    barriersWanted = Math.max(barriersWanted, wanted);
  }

  boolean wantsBarrier() {
    return barriersWanted > 0 || awaitsTimers;
  }

  boolean hasCoordinator() {
    return coordinator != null;
  }
}
