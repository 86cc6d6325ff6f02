package dev.reprise.connect.sink;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.OutputUrl;
import dev.reprise.formats.OutputFile;
import dev.reprise.store.Checked;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.upload.Uploads;
import dev.reprise.store.upload.Uploads.Priority;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One task's parts of the open epoch, over all its routes. They are numbered as they are cut, so
 * that each has the name of its file from the start.
 */
public final class TaskOutput {
  /** What the tasks of one deployment share. */
  public static final class Shared {
    final OutputMemory memory;
    private final Uploads uploads;
    private final String pipeline;
    private final long attempt;
    private final @Nullable String token;
    private final Map<String, FolderFeed> feeds = new HashMap<>();

    /** The outputs whose sinks read the parts after the commit. */
    private final Set<String> readBack = new HashSet<>();

    public Shared(
        OutputMemory memory,
        Uploads uploads,
        NodeOutputs node,
        Submission submission,
        long attempt,
        Pedigree pedigree) {
      this.memory = memory;
      this.uploads = uploads;
      this.pipeline = submission.name();
      this.attempt = attempt;
      token = pedigree.token();
      submission
          .outputs()
          .forEach((output, url) -> {
            if (Connectors.isFolder(url)) {
              feeds.put(
                  output, new FolderFeed(node, Destination.of(pipeline, output, url, pedigree)));
            } else if (!OutputUrl.parse(url).atOnce()) {
              readBack.add(output);
            }
          });
    }
  }

  private final Shared shared;
  private final Plan.Task task;
  private final Supplier<String> names;
  private final List<CompletableFuture<StagedPart>> parts = new ArrayList<>();
  private final List<EarlyCopy> copies = new ArrayList<>();
  private final Map<String, Interleaving> interleavings = new HashMap<>();
  private long epoch;

  /** {@code names} gives a fresh object name in the task's current epoch. */
  public TaskOutput(Shared shared, Plan.Task task, long firstEpoch, Supplier<String> names) {
    this.shared = shared;
    this.task = task;
    this.epoch = firstEpoch;
    this.names = names;
  }

  public Stager stager(int route, Plan.Port port) {
    return new Stager(shared.memory, cut -> stage(route, port, cut));
  }

  /** Must be told of every line of an output that has several routes in use. */
  public Interleaving interleaving(String output) {
    return interleavings.computeIfAbsent(output, _ -> new Interleaving());
  }

  private void stage(int route, Plan.Port port, Stager.Cut cut) {
    String operator = task.operator().name();
    String file =
        Layout.published(
                shared.pipeline,
                shared.attempt,
                shared.token,
                epoch,
                operator,
                task.index(),
                parts.size())
            + OutputFile.extension(port.encoding());
    FolderFeed feed = shared.feeds.get(port.target());
    ByteBuffer[] content = cut.chunks().toArray(ByteBuffer[]::new);
    var object =
        new StoredObject(
            feed == null ? names.get() : feed.stagedName(file, port.encoding(), names),
            Checked.length(content),
            cut.crc32c());
    CompletableFuture<StoredObject> staged =
        shared.uploads.put(cut.awaited() ? Priority.CHECKPOINT : Priority.OUTPUT, object, content);
    CompletableFuture<?> unused = staged;
    CompletableFuture<?> unawaited = staged;
    if (feed != null) {
      String ids = Layout.outputIds(operator, task.index(), shared.attempt, epoch, route);
      var part =
          new OutgoingPart(
              object, file, task.index(), 0, cut.lines(), ids, cut.firstLine(), port.encoding());
      FolderFeed.Fed fed = feed.feed(epoch, part, content, staged);
      copies.add(fed.copy());
      unused = CompletableFuture.allOf(staged, fed.unused());
      unawaited = CompletableFuture.allOf(staged, fed.unawaited());
    }
    boolean readBack = shared.readBack.contains(port.target());
    var _ =
        unused.whenComplete((_, failure) -> {
          if (readBack && failure == null) {
            shared.memory.keep(object, cut.chunks());
          } else {
            shared.memory.free(cut.chunks());
          }
        });
    var _ = unawaited.whenComplete((_, _) -> shared.memory.endUpload(content.length));
    parts.add(staged.thenApply(_ -> new StagedPart(port.target(), route, object, cut.lines())));
  }

  /** Returns the epoch's parts once they are durable. Each stager must have ended the epoch. */
  public CompletableFuture<List<StagedPart>> endEpoch() {
    List<CompletableFuture<StagedPart>> ended = List.copyOf(parts);
    parts.clear();
    copies.forEach(EarlyCopy::epochEnded);
    copies.clear();
    Map<String, CompletableFuture<StoredObject>> orders = new HashMap<>();
    interleavings.forEach((output, interleaving) -> {
      ByteBuffer order = interleaving.endEpoch();
      if (order != null) {
        orders.put(output, shared.uploads.put(Priority.CHECKPOINT, names.get(), order));
      }
    });
    epoch++;
    return CompletableFuture.allOf(
            Stream.concat(ended.stream(), orders.values().stream())
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> ended.stream().map(part -> withOrder(part.join(), orders)).toList());
  }

  private static StagedPart withOrder(
      StagedPart part, Map<String, CompletableFuture<StoredObject>> orders) {
    CompletableFuture<StoredObject> order = orders.get(part.output());
    return order == null ? part : part.orderedBy(order.join());
  }

  /** The open epoch will never commit. */
  public void discard() {
    copies.forEach(EarlyCopy::giveUp);
  }
}
