package dev.reprise.history.flow;

import dev.reprise.store.manifest.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How far tasks have asked their idle senders to move on. A sender runs each epoch before its
 * consumers, so it can only act on what they asked in an earlier pass over the same epochs. Passes
 * are repeated until one asks nothing new. Any thread may use it.
 */
public final class Wishes {
  /**
   * From this clock on, a task would go to this watermark but for an idle sender.
   *
   * @param own whether production's moves can't be counted on to meet it
   */
  record Wish(long clock, long watermark, boolean own) {
    private boolean covers(Wish other) {
      return clock <= other.clock && watermark >= other.watermark && (own || !other.own);
    }

    private boolean isRepeatedBy(Wish other) {
      return other.clock <= clock && other.watermark >= watermark;
    }
  }

  private record Asker(long epoch, String operator, int task) {
    Asker(long epoch, Plan.Task task) {
      this(epoch, task.operator().name(), task.index());
    }
  }

  private final Map<Asker, List<Wish>> known = new HashMap<>();
  private final Map<Asker, List<Wish>> fresh = new HashMap<>();

  /** All that spread windows have asked in this pass. */
  private final Map<Asker, List<Wish>> ofAdders = new HashMap<>();

  private boolean anyOwn;

  /** Whether the run leaves production's moves out, and goes by wishes alone. */
  private volatile boolean unguided;

  /** Whether this pass has made a move of production's, and whether one may not have been asked. */
  private volatile boolean followed;

  private volatile boolean doubted;

  /** What a task asked in an epoch, in the passes before this one. */
  synchronized List<Wish> of(long epoch, Plan.Task task) {
    return known.getOrDefault(new Asker(epoch, task), List.of());
  }

  /** {@code hasAdder} says whether the task is a spread window's. */
  synchronized void add(long epoch, Plan.Task task, List<Wish> asked, boolean hasAdder) {
    if (hasAdder) {
      ofAdders.put(new Asker(epoch, task), List.copyOf(asked));
    }
    List<Wish> old = of(epoch, task);
    List<Wish> news =
        asked.stream().filter(wish -> old.stream().noneMatch(it -> it.covers(wish))).toList();
    if (!news.isEmpty()) {
      fresh.put(new Asker(epoch, task), news);
      anyOwn |= news.stream().anyMatch(Wish::own);
    }
  }

  boolean areUnguided() {
    return unguided;
  }

  /**
   * Notes, before any of its tasks runs, that some operator has other readers than production's.
   */
  void noteRewired() {
    unguided = true;
  }

  void noteFollowed() {
    followed = true;
  }

  /** Notes that a reader of an idle operator may not ask what production's did. */
  void doubt() {
    doubted = true;
  }

  /** Whether the run must begin again, with what this pass has shown. No task may be running. */
  public synchronized boolean callForAnotherPass() {
    if (followed && doubted) {
      unguided = true;
      known.clear(); // They may come of moves that are now left out.
    } else if (anyOwn && !fresh.isEmpty()) {
      fresh.forEach((asker, news) ->
          known.merge(asker, news, (a, b) -> Stream.concat(a.stream(), b.stream()).toList()));
    } else if (!withdrawStale()) {
      return false;
    }
    ofAdders.clear();
    fresh.clear();
    followed = false;
    return true;
  }

  /**
   * Forgets what spread windows no longer ask, and says whether there was any. Other operators move
   * only while they owe results, but an adder would still act on such a wish.
   */
  private boolean withdrawStale() {
    boolean any = false;
    for (var entry : ofAdders.entrySet()) {
      List<Wish> old = known.getOrDefault(entry.getKey(), List.of());
      List<Wish> kept =
          old.stream()
              .filter(wish -> !wish.own || entry.getValue().stream().anyMatch(wish::isRepeatedBy))
              .toList();
      known.put(entry.getKey(), kept);
      any |= kept.size() < old.size();
    }
    return any;
  }
}
