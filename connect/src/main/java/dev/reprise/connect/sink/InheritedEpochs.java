package dev.reprise.connect.sink;

import dev.reprise.api.connect.BatchSink;
import dev.reprise.connect.OutputUrl;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.List;

/**
 * What a fork's ancestors gave its place. Once the fork has an epoch there, the place can't lose
 * theirs without losing that one too.
 */
final class InheritedEpochs {
  private InheritedEpochs() {}

  /**
   * A place that has none of an ancestor's epochs is taken for a new one. The fork's epoch 1 stands
   * for them all in {@code lost-until}, as their own numbers would excuse the loss of its later
   * ones. A {@code lost-until} that the ancestor had too is no word about a later loss.
   */
  static void refuseIfLost(Store store, Submission fork, Destination to, BatchSink sink)
      throws IOException {
    Ancestry ancestry = fork.ancestry();
    OutputUrl url = OutputUrl.parse(to.url());
    if (ancestry == null || url.makesFiles()) {
      return;
    }
    List<String> ancestors = ancestry.ancestors();
    for (int i = 0; i < ancestors.size(); i++) {
      String name = ancestors.get(i);
      History history = new Manifest(store, name).read();
      Deliveries.Delivery given = history.deliveries().of(to.output());
      String was = given.url();
      if (was == null
          || !Ancestry.familyOf(store, history.version().submission()).equals(ancestry.family())) {
        continue;
      }
      BatchSink.PublishedEpoch has =
          sink.lastPublished(
              Destination.of(name, to.output(), was, history.pedigree())
                  .publisher(history.version().submission(), store));
      if (has == null) {
        continue;
      }
      long excused = OutputUrl.parse(was).lostUntil();
      long settled = Math.max(has.epoch(), excused);
      long confirmed = given.epochImpliedBy(has.epoch(), to.url());
      if (confirmed <= settled || (url.lostUntil() > 0 && url.lostUntil() != excused)) {
        return; // That one has answered for those before it.
      }
      long origin = originOf(store, i == 0 ? fork.name() : ancestors.get(i - 1), name);
      if (origin != 0 && origin <= confirmed) {
        confirmed = lastWithOutput(store, history, to.output(), settled, origin);
      }
      if (settled < confirmed) {
        throw new LostEpoch(
            "the output '%s' had confirmed epoch %d of %s, but now has only its epoch %d, as after a failover or a restore there. Bring its data back, or go on without those epochs: add lost-until=%d to its URL with `reprise upgrade %s --out %1$s=URL --redirect %1$s`"
                .formatted(
                    to.output(),
                    confirmed,
                    name,
                    has.epoch(),
                    excused == 1 ? 2 : 1,
                    to.pipeline()));
      }
      return;
    }
  }

  /** The first of its parent's epochs that a fork does not inherit, or 0 if that is forgotten. */
  private static long originOf(Store store, String fork, String parent) throws IOException {
    return new Manifest(store, fork).read().epoch(1).map(it -> it.stepsBackTo(parent)).orElse(0L);
  }

  /** The last kept epoch between those two that had records for the output, or 0. */
  private static long lastWithOutput(
      Store store, History history, String output, long after, long before) throws IOException {
    var manifest = new Manifest(store, history.version().submission().name());
    for (long number = before - 1; number > after; number--) {
      Epoch epoch = history.epoch(number).orElse(null);
      if (epoch == null || epoch.commitChange() == 0) {
        break;
      }
      if (epoch.sizes().outputBytes() > 0
          && manifest.snapshots(epoch).stream()
              .flatMap(it -> it.staged().stream())
              .anyMatch(it -> it.output().equals(output))) {
        return number;
      }
    }
    return 0;
  }
}
