package dev.reprise.connect.sink;

import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.folder.OutputFolder;
import dev.reprise.store.Content;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.History;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Makes each part a file of a folder, by way of the node that made it. */
public final class FolderSink implements PartSink {
  private final NodeOutputs here;
  private final Store folder;
  private final Destination to;
  private final boolean inherited;
  private final long lastEpoch;
  private final boolean followsFiles;
  private final Executor threads;
  private @Nullable OutputFolder claimed;
  private boolean upToDate;
  private long tidyingMillis;

  /**
   * The sink closes the folder.
   *
   * @param inherited whether an earlier release has run the pipeline with this folder
   */
  public FolderSink(
      NodeOutputs here,
      Store folder,
      Destination to,
      boolean inherited,
      History history,
      Executor threads) {
    this.here = here;
    this.inherited = inherited;
    lastEpoch = history.lastEpoch();
    followsFiles = !FolderUrl.followed(history.version().submission().inputs()).isEmpty();
    this.folder = folder;
    this.to = to;
    this.threads = threads;
  }

  @Override
  public void prepare() throws IOException {
    claimed();
  }

  @Override
  public boolean keepsMarks() {
    return true;
  }

  @Override
  public List<Footprint> footprints(String family) throws IOException {
    return claimed().footprints(family);
  }

  @Override
  public void note(Footprint commit, String output) throws IOException {
    claimed().note(commit, output);
  }

  OutputFolder claimed() throws IOException {
    if (claimed == null) {
      claimed =
          OutputFolder.lead(
              here.store,
              to.pipeline(),
              to.ownVariantOf(to.output()),
              folder,
              inherited,
              lastEpoch,
              here.underWay);
    }
    return claimed;
  }

  @Override
  public void publish(CommittedParts output, Footprint commit, PublishingNodes publishers)
      throws IOException {
    Map<String, Content> files = new TreeMap<>();
    var makers = new Makers(output.epoch(), publishers);
    for (OutgoingPart part : output.parts()) {
      PartFile file = here.fileOf(part, to);
      files.put(file.name(), file);
      makers.files.computeIfAbsent(publishers.placeOf(part), _ -> new ArrayList<>()).add(file);
    }

    if (!upToDate) {
      claimed().checkHas(output.earlier().of(to.output()).epochAt(to.url()));
      upToDate = true;
    }
    claimed().publish(commit, files, output.ownCommits(here.store)::check, makers, threads);
    tidyingMillis = makers.shownAt == null ? 0 : here.millis.getAsLong() - makers.shownAt;
  }

  @Override
  public long tidyingMillis() {
    return tidyingMillis;
  }

  @Override
  public void clear() throws IOException {
    if (claimed != null) {
      if (followsFiles) {
        claimed.noteLeft();
      }
      claimed.clear();
    }
  }

  /** Each node hides the files of its own tasks. */
  private final class Makers implements OutputFolder.Helpers {
    final Map<Integer, List<PartFile>> files = new TreeMap<>();
    @Nullable Long shownAt;
    private final long epoch;
    private final PublishingNodes publishers;

    Makers(long epoch, PublishingNodes publishers) {
      this.epoch = epoch;
      this.publishers = publishers;
    }

    @Override
    public void shown() {
      shownAt = here.millis.getAsLong();
    }

    @Override
    public Map<String, String> hide() throws IOException {

      Map<Integer, PublishingErrand> errands = new TreeMap<>();
      files.forEach((place, own) ->
          errands.put(
              place,
              new PublishingErrand.Hide(to, epoch, own.stream().map(PartFile::part).toList())));
      Map<String, String> tickets = new TreeMap<>();
      publishers.run(errands).values().forEach(tickets::putAll);
      return tickets;
    }
  }

  @Override
  public void close() {
    folder.close();
  }
}
