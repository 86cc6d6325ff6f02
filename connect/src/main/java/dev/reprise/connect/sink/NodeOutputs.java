package dev.reprise.connect.sink;

import static java.util.stream.Collectors.toSet;

import dev.reprise.api.connect.Sink;
import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.folder.MarksUnderWay;
import dev.reprise.connect.folder.OutputFolder;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's share of publishing: the early copies of its tasks' parts, and leaders' errands.
 *
 * <p>A copy is either handed to one errand or discarded, whichever takes it from here first. So a
 * ticket that a mark may name is never discarded by its node.
 */
public final class NodeOutputs implements AutoCloseable {
  /** Opens a folder, which the caller closes. */
  public interface Opener {
    Store open(String url) throws IOException;
  }

  private record Key(Destination to, String part) {}

  /** How many of one output's files a node may have in its heap, on their way to the folder. */
  private static final int FILES_IN_HEAP = 4;

  public final KeptParts kept;
  final Store store;
  final OpenFolders folders;
  public final MarksUnderWay underWay = new MarksUnderWay();
  private final OpenSinks sinks;
  private final @Nullable Path disk;
  final LongSupplier millis;
  private final Map<Destination, Semaphore> filesInHeap = new ConcurrentHashMap<>();
  private final Map<Key, EarlyCopy> copies = new LinkedHashMap<>();

  /** For a node with no disk. */
  public NodeOutputs(Store store, Opener opener, LongSupplier millis) {
    this(store, opener, null, millis);
  }

  /** {@code disk} is a folder for files that have no name, and {@code millis} never falls. */
  public NodeOutputs(Store store, Opener opener, @Nullable Path disk, LongSupplier millis) {
    this.disk = disk;
    this.store = store;
    this.millis = millis;
    folders = new OpenFolders(store, opener, millis);
    kept = new KeptParts(millis);
    sinks = new OpenSinks(this, millis);
  }

  PartFile fileOf(OutgoingPart part, Destination to) {
    Semaphore inHeap = filesInHeap.computeIfAbsent(to, _ -> new Semaphore(FILES_IN_HEAP));
    return new PartFile(store, part, OutputUrl.parse(to.url()).compression(), inHeap);
  }

  /** The bytes for a call to a sink, which the caller closes once that has returned. */
  FetchedParts fetch(CommittedParts parts, Executor threads, Runnable progress) throws IOException {
    var fetched = new FetchedParts(store, kept, threads);
    try {
      // Reprise's own sink only appends, so a late call can destroy nothing.
      if (disk != null && !parts.to().url().startsWith("kafka:")) {
        fetched.fetch(parts.parts(), disk, progress);
      }
      return fetched;
    } catch (IOException | RuntimeException e) {
      fetched.close();
      throw e;
    }
  }

  /**
   * Epochs for a sink that says which it has, and that adds nothing unless it can read them all.
   */
  List<Sink.Output> forBatch(List<CommittedParts> epochs, Runnable progress) {
    var bytes = new FetchedParts(store, kept);
    return epochs.stream()
        .map(CommittedParts::vouchedFor)
        .map(it -> it.forSink(bytes, new Receipt(store, it), progress))
        .toList();
  }

  /** Notes a copy that the caller will {@link EarlyCopy#make}. */
  public synchronized EarlyCopy expect(Destination to, long epoch, OutgoingPart part) {
    var copy = new EarlyCopy(to, epoch, fileOf(part, to), folders, millis);
    copies.put(new Key(to, part.name()), copy);
    return copy;
  }

  /**
   * Completes when the early copies that an errand wants have been tried. It does not block.
   *
   * @param progress is called, on any thread, as each is made
   */
  public synchronized CompletableFuture<?> prepare(PublishingErrand errand, Runnable progress) {
    List<CompletableFuture<?>> awaited = new ArrayList<>();
    if (errand instanceof PublishingErrand.Hide(var to, var epoch, var parts)) {
      Set<StoredObject> wanted = parts.stream().map(OutgoingPart::object).collect(toSet());
      for (EarlyCopy copy : copies.values()) {
        if (copy.to.equals(to) && wanted.contains(copy.file.part().object())) {
          awaited.add(copy.ticket.thenAccept(made -> made.ifPresent(_ -> progress.run())));
        } else if (copy.to.equals(to) && copy.epoch < epoch) {
          copy.giveUp();
        }
      }
    }
    return CompletableFuture.allOf(awaited.toArray(CompletableFuture<?>[]::new));
  }

  /** Does an errand, and returns its tickets, if it has any. */
  public Map<String, String> run(
      PublishingErrand errand, LoadedSink.Opener opener, Executor threads, Runnable progress)
      throws IOException {
    return switch (errand) {
      case PublishingErrand.Hide hide ->
          folders.use(hide.to(), (folder, _) -> hide(folder, hide, threads, progress));
      case PublishingErrand.Prepare prepare ->
          Map.of(
              PublishingErrand.Prepare.RESULT,
              Base64.getEncoder().encodeToString(write(prepare, opener, progress)));
      case PublishingErrand.Send send -> {
        sinks.send(send, opener, threads, progress);
        yield Map.of();
      }
    };
  }

  /** A node whose path does not lead to the claimed folder leaves its share to the leader. */
  private byte[] write(PublishingErrand.Prepare errand, LoadedSink.Opener opener, Runnable progress)
      throws IOException {
    if (OutputUrl.parse(errand.to().url()).makesFiles()) {
      var _ = folders.use(errand.to(), (folder, _) -> folder.used());
    }
    return sinks.prepare(errand, opener, progress);
  }

  private Map<String, String> hide(
      OutputFolder folder, PublishingErrand.Hide errand, Executor threads, Runnable progress)
      throws IOException {
    Map<String, String> tickets = new ConcurrentSkipListMap<>();
    try {
      Parallel.forEach(
          threads,
          errand.parts(),
          part -> {
            PartFile file = fileOf(part, errand.to());
            String early = take(errand.to(), part);
            boolean there = early != null && folder.holds(file.name(), early);
            tickets.put(
                file.name(), there ? early : folder.hide(errand.epoch(), file.name(), file));
            progress.run();
          });
    } catch (IOException e) {
      // No leader will hear of these, and they may be what fills the folder.
      try (Closeable _ = () -> discard(folder, tickets)) {
        throw e;
      }
    }
    return tickets;
  }

  private static void discard(OutputFolder folder, Map<String, String> tickets) throws IOException {
    for (var ticket : tickets.entrySet()) {
      folder.discard(ticket.getKey(), ticket.getValue());
    }
  }

  private synchronized @Nullable String take(Destination to, OutgoingPart part) {
    var key = new Key(to, part.name());
    EarlyCopy copy = copies.get(key);
    if (copy == null
        || !copy.file.part().object().equals(part.object())
        || !copy.ticket.isDone()
        || copy.expired()) {
      return null;
    }
    copies.remove(key);
    return copy.ticket.join().orElse(null);
  }

  /** Returns blocking work that clears away what has expired, or null if nothing has. */
  public synchronized @Nullable Runnable sweep() {
    kept.dropExpired();
    List<EarlyCopy> expired =
        copies.values().stream().filter(copy -> copy.ticket.isDone() && copy.expired()).toList();
    expired.forEach(copy -> copies.remove(new Key(copy.to, copy.file.part().name())));
    List<Store> idle = folders.takeIdle(false);
    List<LoadedSink> unused = sinks.takeIdle(false);
    return expired.isEmpty() && idle.isEmpty() && unused.isEmpty()
        ? null
        : () -> {
          idle.forEach(Store::close);
          unused.forEach(OpenSinks::close);
          expired.forEach(EarlyCopy::discard);
        };
  }

  /** Leaves its copies, since a folder that does not answer must not hold up stopping. */
  @Override
  public void close() {
    folders.takeIdle(true).forEach(Store::close);
    sinks.takeIdle(true).forEach(OpenSinks::close);
  }
}
