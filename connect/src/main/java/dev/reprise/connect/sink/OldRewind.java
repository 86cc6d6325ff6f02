package dev.reprise.connect.sink;

import dev.reprise.api.connect.BatchSink;
import dev.reprise.api.connect.ParallelSink;
import dev.reprise.api.connect.Sink;
import dev.reprise.store.Location;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.VersionedJson;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Release 0.6.0's note of a change that puts a place back. That release wrote such a change under a
 * publisher of its own, so a node of it that has stalled may yet commit it there.
 *
 * <p>That node makes its note, and then checks that the pipeline has not gone on. A leader goes on,
 * and then reads the notes. So either the node gives up, or the leader shuts it out.
 *
 * @param standing that of the pipeline for which the change was meant
 */
public record OldRewind(String publisher, String output, String url, @Nullable String standing) {
  /** Once it returns, no rewind that the pipeline has left behind can change that place. */
  public static void shutOutAll(
      Store store, Destination to, LoadedSink.Opener opener, Submission submission)
      throws IOException {
    for (Store.Listed note : store.list(Layout.rewinds(to.pipeline()), "")) {
      OldRewind old;
      try {
        old = VersionedJson.open(note.name(), store.read(note.name()), OldRewind.class);
      } catch (NoSuchFileException _) {
        continue;
      }
      Location place = Location.of(old.url);
      if (place.mayBe(Location.of(to.url())) && !standingOf(store, to).equals(old.standing)) {
        // A place tells writers apart by their outputs' names too, and this one may be new.
        try (LoadedSink loaded = opener.open(submission, old.output, to.url())) {
          old.shutOut(loaded.sink());
        }
        if (place.isSurely(Location.of(to.url()))) {
          store.delete(note.name());
        }
      }
    }
  }

  /** It changes as soon as a pipeline may publish again. */
  private static String standingOf(Store store, Destination to) throws IOException {
    History history = new Manifest(store, to.pipeline()).read();
    return history.attempt() + " " + history.switches() + " " + history.pedigree().timeline();
  }

  /** Gives the place an empty epoch of the same publisher, after which that node can't. */
  public void shutOut(Sink sink) throws IOException {
    Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
    if (sink instanceof BatchSink batches) {
      BatchSink.PublishedEpoch last = batches.lastPublished(publisher);
      long epoch = last == null ? 1 : last.epoch() + 1;
      batches.publishAll(last, List.of(new Sink.Output(publisher, epoch, now, List.of())));
      return;
    }
    var nothing = new NoChanges("rewind-" + now.toEpochMilli(), 0, 0);
    var empty = new Sink.Output(publisher, now.toEpochMilli(), now, List.of(nothing));
    if (sink instanceof ParallelSink shares) {
      shares.publishShares(empty); // Whatever epoch a node with a faster clock has noted.
    } else {
      sink.publish(empty);
    }
  }

  private record NoChanges(String name, int task, long records) implements Sink.Part {
    @Override
    public void readInto(Sink.Receiver receiver) {}
  }
}
