package dev.reprise.connect.rewind;

import dev.reprise.api.connect.BatchSink;
import dev.reprise.api.connect.Sink;
import dev.reprise.connect.sink.ConnectorSink;
import dev.reprise.connect.sink.Destination;
import dev.reprise.connect.sink.LoadedSink;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Amendment;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Asks a place which epochs it has from a family. A rewind holds only the keys that differed when
 * the place was read, so it is right only for a place that still has those epochs.
 *
 * @param next the version or the fork that is to write there
 */
public record PlacePositions(
    Store store, LoadedSink.Opener opener, Submission next, String output, String url) {
  private record Writer(String pipeline, String output) {}

  /** Call it before the place is read. {@code own} is the pipeline whose records that holds. */
  public List<Amendment.Prerequisite> read(Sink sink, Submission own) throws IOException {
    List<Amendment.Prerequisite> found = new ArrayList<>();
    if (!(sink instanceof BatchSink)) {
      return found;
    }
    String family = Ancestry.familyOf(store, own);
    Set<Writer> writers = new LinkedHashSet<>(List.of(new Writer(own.name(), output)));
    ConnectorSink.footprints(sink.marks(), family).stream()
        .map(Footprint::stamp)
        .filter(it ->
            it.hasOutput()
                && (it.pipeline().equals(own.name()) || Ancestry.isOfAnotherFork(it, own)))
        .forEach(it -> writers.add(new Writer(it.pipeline(), it.output())));
    for (Writer writer : writers) {
      History history = new Manifest(store, writer.pipeline).read();
      if (history.state() == History.State.ABSENT) {
        continue;
      }
      String publisher =
          Destination.of(writer.pipeline, writer.output, url, history.pedigree())
              .publisher(history.version().submission(), store);
      try (LoadedSink theirs = opener.open(next, writer.output, url)) {
        long epoch = ConnectorSink.lastEpoch(theirs.sink(), publisher);
        if (epoch > 0) {
          found.add(
              new Amendment.Prerequisite(
                  output, writer.pipeline, publisher, writer.output, epoch, true));
        }
      }
    }
    return found;
  }
}
