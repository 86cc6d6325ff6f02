package dev.reprise.connect.sink;

import dev.reprise.connect.rolling.FileSink;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Footprint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A folder that is claimed like any other, and whose files a {@link FileSink} makes. */
public record RollingFolderSink(Store store, FolderSink folder, ConnectorSink files)
    implements PartSink {
  @Override
  public void prepare() throws IOException {
    folder.prepare();
  }

  @Override
  public boolean keepsMarks() {
    return true;
  }

  @Override
  public List<Footprint> footprints(String family) throws IOException {
    return folder.footprints(family);
  }

  @Override
  public @Nullable Duration batchInterval() {
    return files.batchInterval();
  }

  @Override
  public void publish(CommittedParts output, Footprint commit, PublishingNodes publishers)
      throws IOException {
    publishAll(List.of(output), commit, publishers);
  }

  @Override
  public void publishAll(List<CommittedParts> epochs, Footprint commit, PublishingNodes publishers)
      throws IOException {
    List<FileSink.Companion> companions = new ArrayList<>();
    List<CommittedParts> records = new ArrayList<>();
    for (CommittedParts epoch : epochs) {
      epoch.parts().stream()
          .filter(OutgoingPart::accompanies)
          .map(it -> new FileSink.Companion(epoch.epoch(), it.name(), store, it.object()))
          .forEach(companions::add);
      records.add(epoch.only(epoch.parts().stream().filter(it -> !it.accompanies()).toList()));
    }
    CommittedParts first = epochs.getFirst();
    ((FileSink) files.sink())
        .offer(
            new FileSink.Offer(
                folder.claimed(),
                first.epoch(),
                commit,
                first.ownCommits(store)::check,
                companions));
    files.publishAll(records, commit, publishers);
  }

  @Override
  public void note(Footprint commit, String output) throws IOException {
    folder.note(commit, output);
  }

  @Override
  public void clear() throws IOException {
    folder.clear();
  }

  @Override
  public void close() throws IOException {
    try (folder) {
      files.close();
    }
  }
}
