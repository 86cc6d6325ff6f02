package dev.reprise.store.manifest;

import dev.reprise.store.Json;
import dev.reprise.store.Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a commit leaves outside the store. Whoever finds one that the store did not commit {@link
 * #report reports} it there, and the pipeline then waits for a restore.
 *
 * @param read how far followed folders had been read by then, sealed with the cluster's secret
 */
public record Footprint(Stamp stamp, @Nullable String read) {
  /** Stands for a lost commit of which nothing else is known. No history has it. */
  public static Footprint ofUnknownCommit(Store store, History history) throws IOException {
    Submission submission = history.version().submission();
    return new Footprint(
        new Stamp(
            Ancestry.familyOf(store, submission),
            submission.name(),
            Stamp.NO_OUTPUT,
            history.pedigree().timeline(),
            history.published() + 1,
            "unknown",
            0),
        null);
  }

  public void report(Store store, String pipeline) throws IOException {
    store.create(
        Layout.footprints(pipeline) + UUID.nameUUIDFromBytes(Json.bytes(stamp)),
        VersionedJson.seal(this));
  }

  /** All that have been reported, including those that a restore has since answered for. */
  public static List<Footprint> reported(Store store, String pipeline) throws IOException {
    List<Footprint> found = new ArrayList<>();
    for (Store.Listed object : store.list(Layout.footprints(pipeline), "")) {
      found.add(VersionedJson.open(object.name(), store.read(object.name()), Footprint.class));
    }
    return found;
  }

  /**
   * Those of a family's footprints that the store did not commit. It reads manifests afresh, since
   * another leader may have left a footprint after {@code own} was read.
   */
  public static List<Footprint> foreign(Store store, History own, List<Footprint> found)
      throws IOException {
    Submission submission = own.version().submission();
    Map<String, History> histories = new HashMap<>();
    List<Footprint> foreign = new ArrayList<>();
    for (Footprint footprint : found) {
      Stamp stamp = footprint.stamp;
      if (stamp.pipeline().equals(submission.name()) && stamp.isOf(own)) {
        continue;
      }
      History history = histories.get(stamp.pipeline());
      if (history == null) {
        history = new Manifest(store, stamp.pipeline(), Runnable::run).read();
        histories.put(stamp.pipeline(), history);
      }
      if (!stamp.isOf(history) && !isDeletedAncestor(store, stamp, submission, history)) {
        foreign.add(footprint);
      }
    }
    return foreign;
  }

  /** No restore loses a pipeline and keeps its fork, so such a one was deleted on purpose. */
  private static boolean isDeletedAncestor(
      Store store, Stamp stamp, Submission fork, History namesake) throws IOException {
    return fork.ancestry() != null
        && fork.ancestry().ancestors().contains(stamp.pipeline())
        && (namesake.state() == History.State.ABSENT
            || !Ancestry.familyOf(store, namesake.version().submission()).equals(stamp.family())
            || isALaterFork(namesake, stamp));
  }

  /** A restore leaps over blocks of attempts, after which they tell nothing. */
  private static boolean isALaterFork(History namesake, Stamp stamp) {
    return namesake.pedigree().restores().isEmpty()
        && stamp.attempt() > 0
        && stamp.attempt() / Ancestry.ATTEMPTS_A_FORK
            < namesake.attempt() / Ancestry.ATTEMPTS_A_FORK;
  }

  /** For one that was foreign: whether it shows a loss that no restore has answered for. */
  public boolean awaitsRestore(History history) {
    Pedigree pedigree = history.pedigree();
    boolean left =
        stamp.pipeline().equals(history.version().submission().name())
            && pedigree.hasLeft(stamp.timeline());
    return !left
        && !isAcceptedBy(history)
        && pedigree.restores().stream().noneMatch(it -> it.lost().contains(stamp));
  }

  /** For one that is foreign: whether it keeps the pipeline from writing to its place. */
  public boolean barsItsPlace(History history) {
    return stamp.hasOutput() ? !isAcceptedBy(history) : awaitsRestore(history);
  }

  private boolean isAcceptedBy(History history) {
    Ancestry ancestry = history.version().submission().ancestry();
    return (ancestry != null && ancestry.repeated().contains(stamp))
        || history.pedigree().restores().stream().anyMatch(it -> it.accepted().contains(stamp));
  }
}
