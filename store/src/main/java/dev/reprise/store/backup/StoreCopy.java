package dev.reprise.store.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoreHome;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Change;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Hold;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.VersionedJson;
import dev.reprise.store.upload.Pack;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;

/**
 * Copies a store to an empty one, a pipeline at a time. Each is copied as of one position of its
 * manifest, with every object that it names, and those are checked on the way. The result is an
 * ordinary store, whose pipelines wait for a restore.
 *
 * <pre>
 * copy/begun    written first
 * copy/sealed   written last. Nothing runs on a store that has only the first
 * </pre>
 */
public final class StoreCopy {
  private static final String BEGUN = "copy/begun";
  private static final String SEALED = "copy/sealed";

  /** The feature level of the cluster that was copied, for the first node on the copy. */
  private static final String LEVEL = "cluster/level";

  /** The URL at which the cluster that was copied has its store. */
  private static final String ORIGINAL = "copy/original";

  /** The {@link StoreHome} at which the store was last given a new secret. */
  private static final String APART = "copy/apart";

  /** No store has this home, so the copy's pipelines wait wherever it is put. */
  private static final String NO_HOME = "backup";

  /** All that outlasts a cluster's nodes, outside its pipelines. */
  private static final List<String> LASTING =
      List.of("cluster/identity", "cluster/forks/", Store.PRIVATE);

  /** How many objects are in memory at once. A run can have hundreds of megabytes. */
  private static final int OBJECTS_AT_ONCE = 8;

  /** What was copied of one pipeline, whose last committed epoch in the copy is {@code epoch}. */
  public record Copied(
      String pipeline, long epoch, long published, long captures, long objects, long bytes) {}

  private final Store source;
  private final Store target;
  private final Semaphore room = new Semaphore(OBJECTS_AT_ONCE);

  private final boolean asItIs;

  private StoreCopy(Store source, Store target, boolean asItIs) {
    this.asItIs = asItIs;
    this.source = source;
    this.target = target;
  }

  /**
   * With {@code asItIs}, every object is copied and none is rewritten, so that the earlier release
   * which wrote them can read the copy. No node may then be running.
   */
  public static StoreCopy begin(Store source, Store target, boolean asItIs) throws IOException {
    checkSealed(source);
    if (source.list(Store.PRIVATE, "").isEmpty() && Manifest.pipelines(source).isEmpty()) {
      throw new IllegalArgumentException(source.url() + " is not a store or a backup of one");
    }
    if (!target.list("", "").isEmpty()
        || !target.create(BEGUN, UUID.randomUUID().toString().getBytes(UTF_8))) {
      throw new IllegalArgumentException(
          target.url()
              + " is not empty, and nothing is ever overwritten; move it aside, or give a new"
              + " place");
    }
    return new StoreCopy(source, target, asItIs);
  }

  /** Throws if the store is a copy that was never finished. */
  public static void checkSealed(Store store) throws IOException {
    if (store.has(BEGUN) && !store.has(SEALED)) {
      throw new IOException(
          store.url()
              + " is a backup or a restore that has not finished. If it was interrupted, delete it"
              + " and make it again");
    }
  }

  /** Nothing that the history names may be deleted meanwhile: see {@link Hold#backup}. */
  public Copied pipeline(History history) throws IOException {
    String name = history.version().submission().name();
    var manifest = new Manifest(source, name);
    var needs = new NeededObjects(manifest, history);
    Set<StoredObject> objects = needs.toRun();
    Set<Long> withState = new HashSet<>();
    for (Epoch epoch : needs.captures()) {
      objects.addAll(needs.toReplay(epoch));
      withState.addAll(List.of(epoch.number() - 1, epoch.number()));
    }
    Set<String> present =
        source.list(Layout.pipeline(name), "").stream()
            .map(Store.Listed::name)
            .collect(Collectors.toSet());
    // The last state of a pipeline that has ended is deleted before its manifest says so.
    Set<StoredObject> lastState = TaskSnapshot.runs(history.snapshots());
    if (!history.ended() || lastState.stream().allMatch(run -> present.contains(run.name()))) {
      objects.addAll(lastState);
      withState.add(history.lastEpoch());
    }
    var byName = objects.stream().collect(Collectors.groupingBy(StoredObject::name));
    Parallel.forEach(Thread::startVirtualThread, List.copyOf(byName.values()), this::copy);
    objects.forEach(object -> present.remove(object.name()));
    Parallel.forEach(
        Thread::startVirtualThread,
        present.stream().filter(it -> asItIs || isNote(it, history)).toList(),
        this::copyIfThere);
    if (!asItIs) {
      new Manifest(target, name).copy(manifest, asCopied(history, withState));
    }
    return new Copied(
        name,
        history.lastEpoch(),
        history.published(),
        needs.captures().stream().filter(it -> it.status() == Epoch.Status.LISTED).count(),
        byName.size(),
        objects.stream().mapToLong(StoredObject::length).sum());
  }

  /** Whether an object that no commit names is of use to the history. */
  private static boolean isNote(String object, History history) {
    Layout.Data data = Layout.parseData(object).orElse(null);
    if (data == null) {
      return !object.startsWith(
          Layout.pipeline(history.version().submission().name()) + "manifest/");
    }
    return switch (data.kind()) {
      case STATE, LOG -> false;
      case OUTPUT -> history.published() < data.epoch() && data.epoch() <= history.lastEpoch();
      case CRASH, SEEN -> data.attempt() <= history.attempt();
    };
  }

  /** The history, less what it had given up and not yet deleted, which the copy lacks. */
  private static History asCopied(History history, Set<Long> withState) {
    List<Entry> entries = new ArrayList<>(List.of(new Entry.Housed(List.of(NO_HOME))));
    List<Long> collected = new ArrayList<>();
    for (Epoch epoch : history.epochs()) {
      if (epoch.deleteAtMillis() > 0) {
        entries.add(new Entry.Expired(epoch.number(), epoch.number(), 0));
      }
      if (epoch.commitChange() != 0
          && epoch.number() <= history.published()
          && !withState.contains(epoch.number())) {
        collected.add(epoch.number());
      }
    }
    entries.add(new Entry.Collected(collected));
    for (Hold hold : history.holds()) {
      if (hold.backup() != null) {
        entries.add(new Entry.Held(new Hold(0, 0, 0, hold.backup())));
      }
    }
    // At the time 0, nothing else comes of age.
    return history.after(new Change(history.change() + 1, history.fence(), 0, entries));
  }

  /** The feature level that a copy was sealed with. Any other store has none. */
  public static Optional<Integer> level(Store copy) throws IOException {
    try {
      return Optional.of(VersionedJson.open(LEVEL, copy.read(LEVEL), Integer.class));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /**
   * Call it before a store gets a secret. If it has had another, its original may still be running.
   */
  public static void noteNewSecret(Store store) throws IOException {
    if (!Manifest.pipelines(store).isEmpty()) {
      setApart(store);
    }
  }

  private static void setApart(Store store) throws IOException {
    store.put(APART, ByteBuffer.wrap(StoreHome.of(store).getBytes(UTF_8)));
  }

  /**
   * Makes a store count as a copy of itself, which stays apart if it was. No node may be running.
   */
  public static void declareRestored(Store store) throws IOException {
    boolean apart = isSetApart(store);
    StoreHome.abandon(store);
    if (apart) {
      setApart(store);
    }
  }

  /** Whether a copy has been given a secret of its own, in order to run beside its original. */
  public static boolean isSetApart(Store copy) throws IOException {
    return copy.has(APART) && new String(copy.read(APART), UTF_8).equals(StoreHome.of(copy));
  }

  /** Where the store was from which a copy descends. Any other store has no such URL. */
  public static Optional<String> original(Store copy) throws IOException {
    return copy.has(ORIGINAL)
        ? Optional.of(new String(copy.read(ORIGINAL), UTF_8))
        : Optional.empty();
  }

  /** Call it once every pipeline has been copied, with the source's feature level by then. */
  public void seal(int level, String original) throws IOException {
    target.put(ORIGINAL, ByteBuffer.wrap(original.getBytes(UTF_8)));
    target.put(LEVEL, ByteBuffer.wrap(VersionedJson.seal(level)));
    for (String prefix : asItIs ? List.of("cluster/", Store.PRIVATE) : LASTING) {
      Parallel.forEach(
          Thread::startVirtualThread, source.list(prefix, ""), it -> copyIfThere(it.name()));
    }
    if (asItIs) {
      StoreHome.abandon(target);
    }
    target.put(SEALED);
  }

  /** Copies a whole object, or the pack that holds these pieces. */
  private void copy(List<StoredObject> ofOneName) throws IOException {
    StoredObject object = ofOneName.getFirst();
    room.acquireUninterruptibly();
    try {
      if (object.isPiece()) {
        target.put(
            object.name(), ByteBuffer.wrap(Pack.withOnly(ofOneName, source.read(object.name()))));
      } else {
        target.copy(source, object, object.name());
      }
    } finally {
      room.release();
    }
  }

  private void copyIfThere(String name) throws IOException {
    byte[] content;
    try {
      content = source.read(name);
    } catch (NoSuchFileException _) {
      return; // It has served its purpose since it was listed.
    }
    target.put(name, ByteBuffer.wrap(content));
  }
}
