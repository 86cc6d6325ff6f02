package dev.reprise.connect.sink;

import dev.reprise.api.connect.BatchSink;
import dev.reprise.api.connect.ParallelSink;
import dev.reprise.api.connect.Sink;
import dev.reprise.store.Location;
import dev.reprise.store.Store;
import dev.reprise.store.StoreIdentity;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.VersionedJson;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * A change that puts a place back, and that a stalled node may yet commit there.
 *
 * <p>That node notes it in the store, and then checks that the pipeline has not gone on. A leader
 * goes on, and then reads the notes. So either the node gives up, or the leader shuts it out of the
 * place, with an empty epoch of the same publisher.
 *
 * @param standing that of the pipeline for which the change is meant
 */
public record OpenRewind(String publisher, String output, String url, String standing) {
  /** Changes as soon as a pipeline may publish again. */
  public static String standingOf(Store store, String pipeline) throws IOException {
    History history = new Manifest(store, pipeline).read();
    return history.attempt() + " " + history.switches() + " " + history.pedigree().timeline();
  }

  /** Returns the object to delete once the place has confirmed the change. */
  public String note(Store store, String pipeline) throws IOException {
    String name = Layout.rewinds(pipeline) + StoreIdentity.fresh();
    store.put(name, ByteBuffer.wrap(VersionedJson.seal(this)));
    return name;
  }

  /** Once it returns, no rewind that the pipeline has left behind can change that place. */
  static void shutOut(Store store, Destination to, LoadedSink.Opener opener, Submission submission)
      throws IOException {
    for (Store.Listed note : store.list(Layout.rewinds(to.pipeline()), "")) {
      OpenRewind open;
      try {
        open = VersionedJson.open(note.name(), store.read(note.name()), OpenRewind.class);
      } catch (NoSuchFileException _) {
        continue;
      }
      Location place = Location.of(open.url);
      if (place.mayBe(Location.of(to.url()))
          && !open.standing.equals(standingOf(store, to.pipeline()))) {
        // A place tells writers apart by their outputs' names too, and this one may be new.
        try (LoadedSink loaded = opener.open(submission, open.output, to.url())) {
          open.supersede(loaded.sink());
        }
        if (place.isSurely(Location.of(to.url()))) {
          store.delete(note.name());
        }
      }
    }
  }

  private void supersede(Sink sink) throws IOException {
    Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    if (sink instanceof BatchSink batches) {
      BatchSink.PublishedEpoch last = batches.lastPublished(publisher);
      long epoch = last == null ? 1 : last.epoch() + 1;
      batches.publishAll(last, List.of(new Sink.Output(publisher, epoch, now, List.of())));
      return;
    }
    var empty = new Sink.Output(publisher, now.toEpochMilli(), now, List.of(new NoChanges()));
    if (sink instanceof ParallelSink shares) {
      shares.publishShares(empty); // Whatever epoch a node with a faster clock has noted.
    } else {
      sink.publish(empty);
    }
  }

  private record NoChanges(String name, int task, long records) implements Sink.Part {
    NoChanges() {
      this("rewind-" + StoreIdentity.fresh(), 0, 0);
    }

    @Override
    public void readInto(Sink.Receiver receiver) {}
  }
}
