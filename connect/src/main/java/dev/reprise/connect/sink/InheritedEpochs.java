package dev.reprise.connect.sink;

import dev.reprise.api.connect.BatchSink;
import dev.reprise.connect.OutputUrl;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;

/**
 * What a fork's ancestors gave its place. Once the fork has an epoch there, the place can't lose
 * theirs without losing that one too.
 */
final class InheritedEpochs {
  private InheritedEpochs() {}

  /**
   * A place that has none of an ancestor's epochs is taken for a new one. The fork's epoch 1 stands
   * for them all in {@code lost-until}, as their own numbers would excuse the loss of its later
   * ones.
   */
  static void refuseIfLost(Store store, Submission fork, Destination to, BatchSink sink)
      throws IOException {
    Ancestry ancestry = fork.ancestry();
    OutputUrl url = OutputUrl.parse(to.url());
    if (ancestry == null || url.makesFiles() || url.lostUntil() > 0) {
      return;
    }
    for (String name : ancestry.ancestors()) {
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
      long confirmed = given.epochImpliedBy(has.epoch(), to.url());
      if (Math.max(has.epoch(), OutputUrl.parse(was).lostUntil()) < confirmed) {
        throw new LostEpoch(
            "the output '%s' had confirmed epoch %d of %s, but now has only its epoch %d, as after a failover or a restore there. Bring its data back, or go on without those epochs: add lost-until=1 to its URL with `reprise upgrade %s --out %1$s=URL --redirect %1$s`"
                .formatted(to.output(), confirmed, name, has.epoch(), to.pipeline()));
      }
      return; // That one has answered for those before it.
    }
  }
}
