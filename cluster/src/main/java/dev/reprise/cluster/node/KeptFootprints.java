package dev.reprise.cluster.node;

import static java.util.Objects.requireNonNull;

import dev.reprise.client.ReadNote;
import dev.reprise.connect.ReadSince;
import dev.reprise.host.Threads;
import dev.reprise.protocol.net.Secret;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Stamp;
import dev.reprise.store.manifest.VersionedJson;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Footprint} of the last commit that this node knows of each pipeline that it has led,
 * on its own disk. By them it notices a store that was rolled back in place, which looks like no
 * copy. Nothing waits for the disk, and nothing stops if it fails.
 */
final class KeptFootprints implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KeptFootprints.class);

  private final Store store;
  private final Store disk;
  private final Secret secret;
  private final Map<String, History> due = new ConcurrentHashMap<>();
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Threads.shared("reprise-footprints"));

  /** Only the writer's thread uses these two. */
  private final Map<String, Stamp> written = new HashMap<>();

  private boolean failing;

  KeptFootprints(Store store, Store disk, Secret secret) {
    this.store = store;
    this.disk = disk;
    this.secret = secret;
  }

  void remember(History history) {
    if (history.epoch(history.lastEpoch()).isPresent()) {
      String pipeline = history.version().submission().name();
      if (due.put(pipeline, history) == null) {
        writer.execute(() -> write(pipeline));
      }
    }
  }

  private void write(String pipeline) {
    History history = requireNonNull(due.remove(pipeline));
    try {
      Stamp stamp = Stamp.of(store, history, history.epochs().getLast());
      if (!stamp.equals(written.get(pipeline))) {
        var read =
            ReadSince.followedFiles(history.committed().submission().inputs(), history.snapshots());
        var footprint = new Footprint(stamp, new ReadNote(read).seal(secret));
        disk.put(
            history.version().submission().uniqueName(store),
            ByteBuffer.wrap(VersionedJson.seal(footprint)));
        written.put(pipeline, stamp);
      }
      failing = false;
    } catch (IOException | RuntimeException e) {
      if (!failing) {
        LOG.warn("Can't note the last commit of {} in {}: {}", pipeline, disk.url(), e.toString());
      }
      failing = true;
    }
  }

  /** Tells the store of the commits that it has lost. Call it before the node joins. */
  void reportLosses() throws IOException {
    Parallel.forEach(
        Thread::startVirtualThread,
        disk.list("", ""),
        file -> {
          try {
            reportLoss(file.name());
          } catch (IOException | RuntimeException e) {
            LOG.warn(
                "Can't check whether the store has lost commits of {}: {}",
                file.name(),
                e.toString());
          }
        });
  }

  /** A lost fork and a later one of its name are of one family, so only their ids differ. */
  private void reportLoss(String uniqueName) throws IOException {
    Footprint footprint = VersionedJson.open(uniqueName, disk.read(uniqueName), Footprint.class);
    String pipeline = footprint.stamp().pipeline();
    History history = new Manifest(store, pipeline).read();
    if (history.state() != History.State.ABSENT
        && history.version().submission().uniqueName(store).equals(uniqueName)
        && !footprint.stamp().isOf(history)
        && footprint.awaitsRestore(history)) {
      footprint.report(store, pipeline);
    }
  }

  @Override
  public void close() {
    writer.shutdown();
    try {
      var _ = writer.awaitTermination(1, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
