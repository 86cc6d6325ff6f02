package dev.reprise.cluster.leader;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage.Warm;
import dev.reprise.protocol.ControlMessage.Warmed;
import dev.reprise.protocol.Member;
import dev.reprise.runtime.TaskRuns;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.WarmRuns;
import dev.reprise.store.manifest.Warmth;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tells nodes which runs to keep warm for tasks that they don't run. Each gets only the changes to
 * its list, and the whole list again if it says that it has missed one.
 */
final class Warming {
  /** Working out the lists takes a pass over all runs, so longer ones are made less often. */
  private static final int RUNS_A_MILLISECOND = 20;

  private static final long LEAST_LISTING_MILLIS = 500;

  /**
   * Short epochs make small runs that are soon merged away, and each costs an heir a read. So an
   * heir may lack this much for this long.
   */
  private static final long SMALL_LACK_BYTES = 16 << 20;

  private static final long SMALL_LACK_MILLIS = 5_000;

  private static final long PROGRESS_MILLIS = 1_000;

  private static final class Keeper {
    Map<StoredObject, Run> runs = Map.of();
    long list;
    long sentAt;
    long changedAt;

    /** The last list that was sent whole. Answers to earlier ones say nothing of it. */
    long wholeList;

    @Nullable Warmth warmth;
    boolean toldToCompile;
    boolean compiling;
  }

  private final Context context;
  private final String pipeline;
  private final WarmRuns.Purpose purpose;
  private final Map<Member, Keeper> keepers = new LinkedHashMap<>();
  private long attempt;
  private long lists;
  private long listedEpoch = -1;
  private long listAgainAt;
  private boolean postponed;

  /** Runs that were written after this time of day are not added to any list. */
  long newestMillis = Long.MAX_VALUE;

  Warming(Context context, String pipeline, WarmRuns.Purpose purpose) {
    this.context = context;
    this.pipeline = pipeline;
    this.purpose = purpose;
  }

  /** Starts afresh, as when the tasks have other keepers. The nodes' lists lapse unless renewed. */
  void reset() {
    keepers.clear();
    listedEpoch = -1;
    listAgainAt = 0;
  }

  /**
   * Brings the lists up to date with the last commit, and renews those that would lapse.
   *
   * @param compiles whether the nodes should also compile the code ahead
   */
  void tick(
      History history,
      Plan plan,
      Submission submission,
      boolean compiles,
      Function<Plan.Task, @Nullable Member> keeperOf) {
    long now = context.now();
    attempt = history.attempt();
    Map<Member, Map<StoredObject, Run>> wanted = null;
    if ((postponed || listedEpoch != history.lastEpoch()) && now >= listAgainAt) {
      postponed = false;
      wanted = list(history, plan, keeperOf);
      wanted.keySet().forEach(node -> keepers.computeIfAbsent(node, _ -> new Keeper()));
      keepers.keySet().retainAll(wanted.keySet());
    }
    for (var each : keepers.entrySet()) {
      Keeper keeper = each.getValue();
      var runs = wanted == null ? keeper.runs : wanted.getOrDefault(each.getKey(), Map.of());
      boolean changed = wanted != null && !runs.keySet().equals(keeper.runs.keySet());
      if (changed && mayWait(keeper, runs.keySet())) {
        postponed = true;
        changed = false;
        runs = keeper.runs;
      } else if (changed) {
        keeper.changedAt = now;
      }
      if (keeper.list == 0 || now - keeper.sentAt >= renewalMillis(keeper) || changed) {
        context.env.send(
            each.getKey(), news(keeper, runs, new Warm.Code(submission, plan), compiles));
      }
    }
  }

  /** A node says how far it has got only in answer to a list. */
  private long renewalMillis(Keeper keeper) {
    boolean fetching = keeper.warmth != null && keeper.warmth.missingBytes() > 0;
    return Math.min(Warm.renewalMillis(purpose), fetching ? PROGRESS_MILLIS : Long.MAX_VALUE);
  }

  private boolean mayWait(Keeper keeper, Set<StoredObject> wanted) {
    return purpose == WarmRuns.Purpose.INHERITANCE
        && !keeper.runs.isEmpty()
        && context.now() - keeper.changedAt < SMALL_LACK_MILLIS
        && wanted.stream()
                .filter(it -> !keeper.runs.containsKey(it))
                .mapToLong(StoredObject::length)
                .sum()
            < SMALL_LACK_BYTES;
  }

  private Map<Member, Map<StoredObject, Run>> list(
      History history, Plan plan, Function<Plan.Task, @Nullable Member> keeperOf) {
    Map<Member, Map<StoredObject, Run>> wanted = new LinkedHashMap<>();
    List<List<Run>> ofTask = TaskRuns.of(plan, history.snapshots());
    for (Plan.Task task : plan.tasks()) {
      Member node = keeperOf.apply(task);
      if (node != null) {
        var runs = wanted.computeIfAbsent(node, _ -> new LinkedHashMap<>());
        Keeper keeper = keepers.get(node);
        for (Run run : ofTask.get(task.id())) {
          if (run.writtenMillis() <= newestMillis
              || (keeper != null && keeper.runs.containsKey(run.object()))) {
            runs.put(run.object(), run);
          }
        }
      }
    }
    listedEpoch = history.lastEpoch();
    long count = ofTask.stream().mapToLong(List::size).sum();
    listAgainAt = context.now() + Math.max(LEAST_LISTING_MILLIS, count / RUNS_A_MILLISECOND);
    return wanted;
  }

  private Warm news(Keeper keeper, Map<StoredObject, Run> runs, Warm.Code code, boolean compiles) {
    long base = keeper.list;
    boolean told = base != 0 && keeper.toldToCompile;
    keeper.toldToCompile = told || compiles;
    Map<StoredObject, Run> had = base == 0 ? Map.of() : keeper.runs;
    keeper.runs = runs;
    keeper.list = ++lists;
    keeper.wholeList = base == 0 ? keeper.list : keeper.wholeList;
    keeper.sentAt = context.now();
    return new Warm(
        pipeline,
        attempt,
        purpose,
        keeper.list,
        base,
        code.plan().keyGroups(),
        runs.values().stream().filter(run -> !had.containsKey(run.object())).toList(),
        had.keySet().stream().filter(object -> !runs.containsKey(object)).toList(),
        code.submission().code(),
        compiles && !told ? code : null);
  }

  void receive(Member from, Warmed answer) {
    Keeper keeper = keepers.get(from);
    if (keeper != null && answer.purpose() == purpose && answer.list() >= keeper.wholeList) {
      keeper.warmth = answer.warmth();
      keeper.compiling = answer.compiling();
      keeper.list = answer.warmth() == null ? 0 : keeper.list;
    }
  }

  /** Whether lists have been sent, and every node has answered. */
  boolean answered() {
    return listedEpoch >= 0 && keepers.values().stream().allMatch(it -> it.warmth != null);
  }

  boolean anyCompiles() {
    return keepers.values().stream().anyMatch(it -> it.compiling);
  }

  /** What each node that has answered last said. */
  List<Warmth> answers() {
    return keepers.values().stream().map(it -> it.warmth).filter(Objects::nonNull).toList();
  }
}
