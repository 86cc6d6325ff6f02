package dev.reprise.store.manifest;

import dev.reprise.store.StoredObject;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the first epoch of a step back, a fork, a restore or a repair does beyond its snapshots. No
 * task runs that epoch, but it is published like any other.
 *
 * @param rewinds by output, what puts its place back as it was
 * @param prerequisites what places must already have before they get the epoch
 * @param repaired the outputs to which it gives a repair's last values
 * @param departedRecords as {@link History#departedRecords} was for its snapshots, or 0 if that is
 *     not known
 */
public record Amendment(
    Map<String, Rewind> rewinds,
    List<Prerequisite> prerequisites,
    List<String> repaired,
    long departedRecords) {
  public static final Amendment NONE = new Amendment(Map.of(), List.of(), List.of(), 0);

  /**
   * The changes for one place. It has no parts if the place was found to be as it should.
   *
   * @param rows those of the version that goes on, which the epoch's own plan may lack
   * @param parts in order, with messages as a sink gets them
   */
  public record Rewind(@Nullable OutputRows rows, List<StagedPart> parts) {}

  /**
   * An epoch that the place of {@code output} must have from an earlier writer.
   *
   * @param pipeline that writer, for people
   * @param writtenAs its name for the output
   * @param samePlace whether it surely wrote to this place. If not, a place with none of its epochs
   *     is a new one, and only a copy of that writer's place must have the epoch
   */
  public record Prerequisite(
      String output,
      String pipeline,
      String publisher,
      String writtenAs,
      long epoch,
      boolean samePlace) {
    /** {@code found} is the publisher's last epoch in the place, or 0. */
    public boolean isMetBy(long found) {
      return found >= epoch || (found == 0 && !samePlace);
    }
  }

  public List<Prerequisite> prerequisitesOf(String output) {
    return prerequisites.stream().filter(it -> it.output.equals(output)).toList();
  }

  /**
   * Whether the output's place is to note the epoch even if that has no records for it. The place
   * then can't lose what the epoch builds on without losing the epoch, which is noticed.
   */
  public boolean anchors(String output) {
    return rewinds.containsKey(output) || !prerequisitesOf(output).isEmpty();
  }

  /** The objects that its rewinds need. */
  public List<StoredObject> objects() {
    return rewinds.values().stream()
        .flatMap(it -> it.parts.stream())
        .map(StagedPart::object)
        .toList();
  }

  /** The same without its parts, which are collected once its epoch has been published. */
  Amendment published() {
    Map<String, Rewind> done = new TreeMap<>(rewinds);
    done.replaceAll((_, _) -> new Rewind(null, List.of()));
    return new Amendment(done, prerequisites, repaired, departedRecords);
  }
}
