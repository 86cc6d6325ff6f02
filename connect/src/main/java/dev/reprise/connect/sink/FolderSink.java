package dev.reprise.connect.sink;

import dev.reprise.connect.folder.OutputFolder;
import dev.reprise.store.Content;
import dev.reprise.store.Store;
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
  private final Executor threads;
  private @Nullable OutputFolder claimed;
  private boolean upToDate;
  private @Nullable String read;

  /**
   * The sink closes the folder.
   *
   * @param inherited whether an earlier release has run the pipeline with this folder
   * @param lastEpoch the last that the pipeline has committed
   */
  public FolderSink(
      NodeOutputs here,
      Store folder,
      Destination to,
      boolean inherited,
      long lastEpoch,
      Executor threads) {
    this.here = here;
    this.inherited = inherited;
    this.lastEpoch = lastEpoch;
    this.folder = folder;
    this.to = to;
    this.threads = threads;
  }

  @Override
  public void prepare() throws IOException {
    claimed();
  }

  @Override
  public void noteRead(@Nullable String sealed) {
    read = sealed;
  }

  private OutputFolder claimed() throws IOException {
    if (claimed == null) {
      claimed =
          OutputFolder.lead(
              here.store, to.pipeline(), to.output(), folder, inherited, lastEpoch, here.underWay);
    }
    return claimed;
  }

  @Override
  public void publish(CommittedParts output, PublishingNodes publishers, Receipt receipt)
      throws IOException {
    Map<String, Content> files = new TreeMap<>();
    var makers = new Makers(output.epoch(), publishers, receipt);
    for (OutgoingPart part : output.parts()) {
      PartFile file = here.fileOf(part, to);
      files.put(file.name(), file);
      makers.files.computeIfAbsent(publishers.placeOf(part), _ -> new ArrayList<>()).add(file);
    }
    OutputFolder.Commits commits =
        (name, found, committed) -> {
          if (name.equals(to.output())) {
            receipt.check((_, _) -> output.checkOwn(name, found, committed), found, committed);
          } else {
            output.checkOwn(name, found, committed);
          }
        };
    if (!upToDate) {
      claimed().checkHas(output.earlier().of(to.output()).epochAt(to.url()));
      upToDate = true;
    }
    claimed().publish(output.epoch(), output.committed(), files, read, commits, makers, threads);
    if (!receipt.handedOut()) {
      receipt.leaveUnread();
    }
  }

  @Override
  public void clear() throws IOException {
    if (claimed != null) {
      claimed.clear();
    }
  }

  @Override
  public void handOver(CommittedParts next) throws IOException {
    OutputFolder.handOver(
        here.store, to.pipeline(), folder, next.epoch(), next.committed(), next::checkOwn);
  }

  /** Each node hides the files of its own tasks. */
  private final class Makers implements OutputFolder.Helpers {
    final Map<Integer, List<PartFile>> files = new TreeMap<>();
    private final long epoch;
    private final PublishingNodes publishers;
    private final Receipt receipt;

    Makers(long epoch, PublishingNodes publishers, Receipt receipt) {
      this.receipt = receipt;
      this.epoch = epoch;
      this.publishers = publishers;
    }

    @Override
    public Map<String, String> hide() throws IOException {
      receipt.handOut();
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
