package dev.reprise.client;

import dev.reprise.api.connect.Sink;
import dev.reprise.connect.sink.OldRewind;
import dev.reprise.protocol.Reply;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.VersionedJson;
import java.io.IOException;

/** Shuts out the rewinds that release 0.6.0 has left open, as a cluster leaves that release. */
final class OldRewinds {
  private OldRewinds() {}

  /** It does nothing unless the cluster can go to {@code level}, and that has no such rewinds. */
  static void settle(ClusterClient client, Store store, int level) throws IOException {
    Reply.Cluster cluster = client.overview();
    if (!Gate.AMENDMENTS.isOpenAt(level)
        || cluster.newestLevels().values().stream().anyMatch(it -> it < level)) {
      return;
    }
    // A fork that was interrupted has notes, but no manifest.
    for (String pipeline : Manifest.pipelines(store)) {
      for (Store.Listed note : store.list(Layout.rewinds(pipeline), "")) {
        var old = VersionedJson.open(note.name(), store.read(note.name()), OldRewind.class);
        try {
          shutOut(client, store, old);
        } catch (IOException e) {
          throw new IOException(
              "a command was interrupted as it put the output '%s' of %s back, and a node that has stalled could still finish that. The place must shut it out first, but %s. If the place or that node has gone for good, delete %s in the store"
                  .formatted(old.output(), pipeline, e.getMessage(), note.name()),
              e);
        }
        store.delete(note.name());
      }
    }
  }

  /** The connector is in the code of the pipeline whose publisher it is, if that is still there. */
  private static void shutOut(ClusterClient client, Store store, OldRewind old) throws IOException {
    for (History history : Manifest.everyPipeline(store)) {
      Submission own = history.version().submission();
      if (Sink.Output.writerOf(old.publisher()).equals(own.uniqueName(store))) {
        new TableCall(
                TableCall.Action.SHUT_OUT, own.name(), own, old.output(), null, 0, 0, null, old)
            .make(client);
      }
    }
  }
}
