package dev.reprise.connect.sink;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.OutputUrl;
import dev.reprise.formats.OutputFile;
import dev.reprise.store.Checked;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.PublishedFile;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.upload.Pack;
import dev.reprise.store.upload.Uploads;
import dev.reprise.store.upload.Uploads.Priority;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the parts that one deployment's tasks cut to the store, and early copies of them to their
 * folders. A small part waits until every task here has passed its barrier. It then shares a {@link
 * Pack} with the others, and a file with those of its route. Thread-safe.
 */
public final class Staging {

  /** A task's {@code place}th part of an epoch. {@code durable} completes once it is staged. */
  record Part(
      long epoch,
      Plan.Task task,
      int place,
      int route,
      Plan.Port port,
      Stager.Cut cut,
      CompletableFuture<StagedPart> durable) {

    ByteBuffer[] content() {
      return cut.chunks().toArray(ByteBuffer[]::new);
    }

    /** The file that it would be alone. */
    PublishedFile stagedAs(StoredObject object) {
      var staged = new StagedPart(port.target(), route, object, cut.lines());
      return new PublishedFile(task.operator().name(), task.index(), place, List.of(staged));
    }
  }

  private record Order(ByteBuffer content, CompletableFuture<StoredObject> durable) {}

  /** What waits for the end of an epoch. */
  private static final class OpenEpoch {
    final List<Part> parts = new ArrayList<>();
    final List<Order> orders = new ArrayList<>();
    final List<EarlyCopy> copies = new ArrayList<>();
  }

  /** The parts of one file then lie end to end. */
  private static final Comparator<Part> BY_ROUTE =
      Comparator.comparing((Part part) -> part.task.operator().name())
          .thenComparingInt(Part::route)
          .thenComparingInt(part -> part.task.index());

  final OutputMemory memory;
  private final Uploads uploads;
  private final String pipeline;
  private final long attempt;
  private final @Nullable String token;
  private final LongFunction<String> nameInEpoch;
  private final Map<String, FolderFeed> feeds = new HashMap<>();
  private final Map<Long, OpenEpoch> open = new HashMap<>();

  /** The outputs whose sinks read the parts after the commit. */
  private final Set<String> readBack = new HashSet<>();

  /** {@code nameInEpoch} gives a fresh object name at each call. */
  public Staging(
      OutputMemory memory,
      Uploads uploads,
      NodeOutputs node,
      Submission submission,
      long attempt,
      Pedigree pedigree,
      LongFunction<String> nameInEpoch) {
    this.memory = memory;
    this.uploads = uploads;
    this.pipeline = submission.name();
    this.attempt = attempt;
    this.nameInEpoch = nameInEpoch;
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

  private OpenEpoch openEpoch(long epoch) {
    return open.computeIfAbsent(epoch, _ -> new OpenEpoch());
  }

  /** It does not block. */
  void stage(Part part) {
    if (part.cut.packed()) {
      synchronized (this) {
        openEpoch(part.epoch).parts.add(part);
      }
      return;
    }
    var object = new StoredObject(ownName(part), Checked.length(part.content()), part.cut.crc32c());
    EarlyCopy copy =
        follow(
            part.stagedAs(object),
            List.of(part),
            uploads.put(priorityOf(part), object, part.content()));
    if (copy != null) {
      synchronized (this) {
        openEpoch(part.epoch).copies.add(copy);
      }
    }
  }

  private static Priority priorityOf(Part part) {
    return part.cut.awaited() ? Priority.CHECKPOINT : Priority.OUTPUT;
  }

  private String ownName(Part part) {
    Supplier<String> names = () -> nameInEpoch.apply(part.epoch);
    FolderFeed feed = feeds.get(part.port.target());
    if (feed == null) {
      return names.get();
    }
    String file =
        Layout.published(
                pipeline,
                attempt,
                token,
                part.epoch,
                part.task.operator().name(),
                part.task.index(),
                part.place)
            + OutputFile.extension(part.port.encoding());
    return feed.stagedName(file, part.port.encoding(), names);
  }

  /** Stages what describes a part: in a pack if the part is, and otherwise at once. */
  CompletableFuture<StoredObject> stageBeside(Part part, ByteBuffer content) {
    if (part.cut.packed()) {
      return stageOrder(part.epoch, content);
    }
    StoredObject object = Checked.describe(nameInEpoch.apply(part.epoch), content);
    return uploads.put(priorityOf(part), object, content).thenApply(_ -> object);
  }

  /** Stages something that says in which order lines come, in one of the epoch's packs. */
  synchronized CompletableFuture<StoredObject> stageOrder(long epoch, ByteBuffer content) {
    var order = new Order(content, new CompletableFuture<>());
    openEpoch(epoch).orders.add(order);
    return order.durable;
  }

  /** Says that every task here has cut its last part of the epoch. It does not block. */
  public void passed(long epoch) {
    OpenEpoch ended;
    synchronized (this) {
      ended = open.remove(epoch);
    }
    if (ended == null) {
      return;
    }
    ended.parts.sort(BY_ROUTE);
    while (!ended.parts.isEmpty() || !ended.orders.isEmpty()) {
      sendPack(new Pack(nameInEpoch.apply(epoch)), ended);
    }
    ended.copies.forEach(EarlyCopy::epochEnded);
  }

  /** Fills a pack with the first of what waits, and sends it. */
  private void sendPack(Pack pack, OpenEpoch waiting) {
    List<Part> parts = new ArrayList<>();
    List<PublishedFile> each = new ArrayList<>();
    while (!pack.isFull() && !waiting.parts.isEmpty()) {
      Part part = waiting.parts.removeFirst();
      parts.add(part);
      each.add(part.stagedAs(pack.add(part.cut.crc32c(), part.content())));
    }
    while (!pack.isFull() && !waiting.orders.isEmpty()) {
      Order order = waiting.orders.removeLast();
      completeAfter(
          pack.landed(), order.durable, pack.add(Checked.crc32c(order.content), order.content));
    }
    pack.send(uploads);
    int first = 0;
    for (PublishedFile file : PublishedFile.join(each)) {
      List<Part> own = parts.subList(first, first + file.parts().size());
      first += own.size();
      EarlyCopy copy = follow(file, own, pack.landed());
      if (copy != null) {
        waiting.copies.add(copy);
      }
    }
  }

  /**
   * Sees to a file's parts once their upload has begun.
   *
   * @return its early copy, if its output is a folder
   */
  private @Nullable EarlyCopy follow(
      PublishedFile file, List<Part> parts, CompletableFuture<?> staged) {
    FolderFeed.Fed fed = feed(file, parts, staged);
    CompletableFuture<?> unused =
        fed == null ? staged : CompletableFuture.allOf(staged, fed.unused());
    CompletableFuture<?> unawaited =
        fed == null ? staged : CompletableFuture.allOf(staged, fed.unawaited());
    for (int i = 0; i < parts.size(); i++) {
      Stager.Cut cut = parts.get(i).cut;
      StagedPart part = file.parts().get(i);
      var _ =
          unused.whenComplete((_, failure) -> {
            if (readBack.contains(part.output()) && failure == null) {
              memory.keep(part.object(), cut.chunks());
            } else {
              memory.free(cut.chunks());
            }
          });
      var _ = unawaited.whenComplete((_, _) -> endUpload(cut));
      completeAfter(staged, parts.get(i).durable, part);
    }
    return fed == null ? null : fed.copy();
  }

  private void endUpload(Stager.Cut cut) {
    if (cut.packed()) {
      memory.endGathering(cut.chunks().size());
    } else {
      memory.endUpload(cut.chunks().size());
    }
  }

  private FolderFeed.@Nullable Fed feed(
      PublishedFile file, List<Part> parts, CompletableFuture<?> staged) {
    FolderFeed feed = feeds.get(file.output());
    if (feed == null) {
      return null;
    }
    Part first = parts.getFirst();
    var outgoing =
        new OutgoingPart(
            file.staged(),
            file.name(pipeline, attempt, token, first.epoch)
                + OutputFile.extension(first.port.encoding()),
            file.task(),
            0,
            file.lines(),
            Layout.outputIds(file.operator(), file.task(), attempt, first.epoch, first.route),
            first.cut.firstLine(),
            first.port.encoding());
    ByteBuffer[] content =
        parts.stream().flatMap(it -> it.cut.chunks().stream()).toArray(ByteBuffer[]::new);
    return feed.feed(first.epoch, outgoing, content, staged);
  }

  private static <T> void completeAfter(
      CompletableFuture<?> upload, CompletableFuture<T> result, T value) {
    var _ =
        upload.whenComplete((_, failure) -> {
          if (failure == null) {
            result.complete(value);
          } else {
            result.completeExceptionally(failure);
          }
        });
  }

  /** Frees what waits in epochs that will never commit. The tasks must have stopped. */
  public synchronized void discard() {
    for (OpenEpoch epoch : open.values()) {
      epoch.copies.forEach(EarlyCopy::giveUp);
      epoch.parts.forEach(part -> memory.discard(part.cut.chunks()));
    }
    open.clear();
  }
}
