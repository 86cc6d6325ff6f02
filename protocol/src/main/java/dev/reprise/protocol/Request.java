package dev.reprise.protocol;

import dev.reprise.store.manifest.Amendment;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Hold;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Scaling;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a client asks, in a {@link ControlMessage.Ask} to the controller. Repeating one is always
 * safe: do so from the controller on if the connection closes or no {@link Reply} comes in a few
 * seconds.
 */
public sealed interface Request {
  default boolean onlyReads() {
    return this instanceof Overview
        || this instanceof Status
        || this instanceof Await
        || this instanceof Trend;
  }

  /** Answered with {@link Reply.Cluster}. */
  record Overview() implements Request {}

  /** Begins a {@link StoreProof}. Any node answers, with {@link Reply.Pulsed}. */
  record Pulse() implements Request {}

  /** Redirected to the node, which answers with {@link Reply.Drained} once it has no work left. */
  record Drain(String address, boolean undo) implements Request {}

  /**
   * Raises the cluster's feature level, if every live node supports that. Answered with {@link
   * Reply.Cluster}.
   */
  record RaiseLevel(int level) implements Request {}

  /** Stands for any request of a later release that this one does not know. It is refused. */
  record Unrecognised() implements Request {}

  /** Redirected to the pipeline's leader, which answers with {@link Reply.Done} once it holds. */
  sealed interface OfPipeline extends Request {
    String pipeline();
  }

  /**
   * Starts a pipeline whose jar is in the store.
   *
   * @param id random, and the same each time that this request is repeated
   * @param origin null to start with no state
   * @param attemptsBefore how many numbers of attempts a fork leaves to its relatives
   */
  record Submit(
      String id, Submission submission, Plan plan, @Nullable Origin origin, long attemptsBefore)
      implements OfPipeline {
    public Submit(String id, Submission submission, Plan plan, @Nullable Origin origin) {
      this(id, submission, plan, origin, 0);
    }

    public Submit(String id, Submission submission, Plan plan) {
      this(id, submission, plan, null);
    }

    @Override
    public String pipeline() {
      return submission.name();
    }
  }

  /**
   * Snapshots to start from, whose runs have been copied among the pipeline's own objects.
   *
   * @param name for people, as in "epoch 7 of eta"
   * @param plan the one that took them
   * @param afterEpoch if they stand in for the last epoch's, the number that it must still have
   * @param amendment null below its feature level
   * @param whileStopped if it holds only until the pipeline is resumed, the count of its switches
   */
  record Origin(
      String name,
      Plan plan,
      List<TaskSnapshot> snapshots,
      @Nullable Long afterEpoch,
      @Nullable Amendment amendment,
      @Nullable Long whileStopped) {
    public Origin(String name, Plan plan, List<TaskSnapshot> snapshots) {
      this(name, plan, snapshots, null);
    }

    public Origin(String name, Plan plan, List<TaskSnapshot> snapshots, @Nullable Long afterEpoch) {
      this(name, plan, snapshots, afterEpoch, null, null);
    }

    public Origin amended(Amendment by) {
      return new Origin(name, plan, snapshots, afterEpoch, by, whileStopped);
    }

    /** The same, which holds only while a pipeline that is stopped stays as it is. */
    public Origin onlyWhile(History stopped) {
      return new Origin(name, plan, snapshots, stopped.lastEpoch(), amendment, stopped.switches());
    }
  }

  /**
   * Replaces the code, which commits nothing more. Done once an attempt has started with the new,
   * or at once if the pipeline is stopped.
   *
   * @param dropped the operators whose state may be lost
   * @param origin null to carry on from the last committed epoch
   */
  record Upgrade(
      String id,
      Seen seen,
      Submission submission,
      Plan plan,
      List<String> dropped,
      @Nullable Origin origin)
      implements OfPipeline {
    @Override
    public String pipeline() {
      return submission.name();
    }
  }

  /**
   * What the client of an {@link Upgrade} or a {@link Rescale} went by.
   *
   * @param change the last of the manifest
   * @param version the id of the request that made the newest version
   * @param committed likewise, of the version whose state it tried the new code against
   * @param judged the operators whose state it tried or was told to keep, and the latter again with
   *     a mark, which a leader of release 0.7.0 passes over
   */
  record Seen(
      long change, String version, int width, long attempt, String committed, List<String> judged) {
    private static final String KEPT = "kept ";

    public static Seen in(History history, List<String> kept) {
      return new Seen(
          history.change(),
          history.version().request(),
          history.version().width(),
          history.attempt(),
          history.committed().request(),
          Stream.concat(withState(history), kept.stream().flatMap(it -> Stream.of(it, KEPT + it)))
              .toList());
    }

    /** A command of release 0.7.0 has no mark, but lists an operator with state a second time. */
    public boolean keeps(String operator) {
      return judged.contains(KEPT + operator)
          || judged.indexOf(operator) != judged.lastIndexOf(operator);
    }

    public static Stream<String> withState(History history) {
      return history.snapshots().stream()
          .filter(task -> !task.runs().isEmpty())
          .map(TaskSnapshot::operator)
          .distinct();
    }
  }

  /**
   * Stops or resumes it. A stop is done once the last epoch is settled and published.
   *
   * @param switches the count that the client saw in the manifest, so that a late repeat does
   *     nothing
   */
  record Switch(String pipeline, boolean stop, long switches) implements OfPipeline {}

  /**
   * Lets a pipeline go on that waits because its store may have lost history.
   *
   * @param seenVersion the id of the request that made the version whose places were checked
   * @param restore null if the store was only moved, and has lost nothing
   * @param amendment that of an epoch which puts places back; null if none needs that
   */
  record Restore(
      String pipeline,
      String seenVersion,
      Pedigree.@Nullable Restore restore,
      @Nullable Amendment amendment)
      implements OfPipeline {
    public Restore(String pipeline, String seenVersion, Pedigree.@Nullable Restore restore) {
      this(pipeline, seenVersion, restore, null);
    }
  }

  record Status(String pipeline) implements OfPipeline {}

  /** Answered with {@link Reply.Trend}. */
  record Trend(String pipeline) implements OfPipeline {}

  /** Done as soon as the pipeline has finished or been cancelled, with all its output published. */
  record Await(String pipeline) implements OfPipeline {}

  record Cancel(String pipeline) implements OfPipeline {}

  /**
   * Done once an attempt has started at the new parallelism. It ends any {@link AutoScale}.
   *
   * @param seen keeps a late repeat from undoing a later rescale; null to rescale whatever happened
   */
  record Rescale(String pipeline, int parallelism, @Nullable Seen seen) implements OfPipeline {
    public Rescale(String pipeline, int parallelism) {
      this(pipeline, parallelism, null);
    }
  }

  /**
   * Has it choose its own parallelism from now on.
   *
   * @param seenChange the last that the client saw in the manifest, so that a late repeat can't
   *     undo a later rescale
   */
  record AutoScale(String pipeline, Scaling scaling, long seenChange) implements OfPipeline {}

  /**
   * Replaces any hold on the same range, so one that has already ended releases it.
   *
   * @param seenChange the last that the client saw in the manifest. If a hold has changed since, it
   *     gets {@link Reply.Outdated} and asks again, which a late repeat does not
   */
  record Keep(String pipeline, Hold hold, long seenChange) implements OfPipeline {
    /** Whatever has happened. */
    public Keep(String pipeline, Hold hold) {
      this(pipeline, hold, Long.MAX_VALUE);
    }
  }

  /** Expires the epochs that overlap the range; done once their objects are deleted. */
  record Purge(String pipeline, long fromMillis, long toMillis) implements OfPipeline {}

  /**
   * Deletes all that is left of a pipeline that has ended and has no captures. It is answered with
   * {@link Reply.Unknown} once the name is free, or has gone to another.
   *
   * @param version the id of the request that made its last version
   */
  record Forget(String pipeline, String version) implements OfPipeline {}
}
