package dev.reprise.connect.sink;

import static java.util.Objects.requireNonNullElse;

import dev.reprise.connect.OutputUrl;
import dev.reprise.store.Location;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Amendment;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/**
 * Says which of its parent's epochs a fork builds on in a place, which are those that it does not
 * run again.
 *
 * @param firstEpoch the first of the parent's that the fork runs
 */
public record ForkPrerequisites(Store store, History parent, long firstEpoch) {
  /**
   * What an output's first records build on, if its manifest does not say. That is so for a fork
   * that was made below {@link Gate#AMENDMENTS}, or from one that never wrote. The nearest ancestor
   * that has written answers, while the store has it.
   */
  public static Optional<Amendment.Prerequisite> ofUnanchored(
      Store store, History history, String output, String url) throws IOException {
    Ancestry ancestry = history.version().submission().ancestry();
    if (ancestry == null) {
      return Optional.empty();
    }
    History fork = history;
    for (String name : ancestry.ancestors()) {
      History parent = new Manifest(store, name).read();
      if (parent.state() == History.State.ABSENT
          || !Ancestry.familyOf(store, parent.version().submission()).equals(ancestry.family())) {
        continue;
      }
      if (parent.deliveries().of(output).epoch() > 0) {
        long from = fork.epoch(1).map(it -> it.stepsBackTo(name)).orElse(0L);
        return new ForkPrerequisites(store, parent, from > 0 ? from : parent.lastEpoch() + 1)
            .of(output, url, false);
      }
      fork = parent;
    }
    return Optional.empty();
  }

  /**
   * Empty if the place can't say which epochs it has, or the parent had given the output none.
   *
   * @param excused whether the operator has accepted that the place lacks them
   */
  public Optional<Amendment.Prerequisite> of(String output, String url, boolean excused)
      throws IOException {
    Submission was = parent.version().submission();
    Location place = Location.of(url);
    String writtenAs =
        was.outputs().entrySet().stream()
            .filter(it ->
                !was.outputs().containsKey(output) && place.isSurely(Location.of(it.getValue())))
            .map(Map.Entry::getKey)
            .sorted()
            .findFirst()
            .orElse(output);
    Deliveries.Delivery given = parent.deliveries().of(writtenAs);
    OutputUrl parsed = OutputUrl.parse(url);
    if (parsed.makesFiles() || parsed.atOnce() || given.url() == null) {
      return Optional.empty();
    }
    long there = given.epochAt(url);
    long last = there > 0 ? there : given.epoch();
    long epoch = last < firstEpoch ? last : lastWithOutput(writtenAs);
    if (epoch == 0) {
      return Optional.empty();
    }
    String wentTo = requireNonNullElse(given.urlOf(epoch), given.url());
    boolean samePlace = there > 0 && place.isSurely(Location.of(wentTo));
    boolean needed =
        !excused
            && !OutputUrl.parse(wentTo).atOnce()
            && !OutputUrl.parse(given.url()).excuses(epoch, wentTo);
    String publisher =
        Destination.of(was.name(), writtenAs, url, parent.pedigree()).publisher(was, store);
    return Optional.of(
        new Amendment.Prerequisite(
            output, was.name(), publisher, writtenAs, needed ? epoch : 0, samePlace));
  }

  /**
   * The last epoch before the fork's that an output may have been given, or 0. An epoch of which
   * that is no longer known counts, as a needless stop is better than a loss.
   */
  private long lastWithOutput(String output) throws IOException {
    for (long number = firstEpoch - 1; number > 0; number--) {
      Epoch epoch = parent.epoch(number).orElse(null);
      if (epoch == null || mayHaveGiven(epoch, output)) {
        return number;
      }
    }
    return 0;
  }

  private boolean mayHaveGiven(Epoch epoch, String output) throws IOException {
    Amendment amendment = parent.amendments().get(epoch.number());
    if (epoch.isRestored() && (amendment == null || amendment.anchors(output))) {
      return true;
    } else if (epoch.sizes().outputBytes() == 0 || epoch.commitChange() == 0) {
      return epoch.sizes().outputBytes() > 0;
    }
    return new Manifest(store, parent.version().submission().name())
        .snapshots(epoch).stream()
            .flatMap(task -> task.staged().stream())
            .anyMatch(part -> part.output().equals(output));
  }
}
