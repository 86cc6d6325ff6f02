package dev.reprise.cluster.node;

import static java.util.Objects.requireNonNull;

import dev.reprise.client.ReadNote;
import dev.reprise.connect.ReadSince;
import dev.reprise.host.Threads;
import dev.reprise.protocol.net.Secret;
import dev.reprise.runtime.Assignment;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.Stamp;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.VersionedJson;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Footprint} of the last commit that this node knows of each pipeline that it has led or
 * run, on its own disk. By them it notices a store that was rolled back in place, which looks like
 * no copy. Nothing waits for the disk, and nothing stops if it fails.
 */
final class KeptFootprints {
  private static final Logger LOG = LoggerFactory.getLogger(KeptFootprints.class);

  /** Ends the name of the note that a node keeps for its tasks, beside any from when it led. */
  private static final String TASKS = ".tasks";

  private interface Write {
    void run() throws IOException;
  }

  private final Store store;
  private final Store disk;
  private final Secret secret;
  private final Map<String, Write> due = new ConcurrentHashMap<>();
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Threads.shared("reprise-footprints"));

  /** Only the writer's thread uses these two. */
  private final Map<String, Stamp> written = new HashMap<>();

  private boolean failing;

  private volatile boolean anyReported;

  KeptFootprints(Store store, Store disk, Secret secret) {
    this.store = store;
    this.disk = disk;
    this.secret = secret;
  }

  /** Notes the last commit of a pipeline that this node leads, and what it had read. */
  void remember(History history) {
    if (history.epoch(history.lastEpoch()).isPresent()) {
      Submission submission = history.version().submission();
      schedule(submission.name(), () -> writeLed(submission.uniqueName(store), history));
    }
  }

  /** Notes a commit of an attempt that has tasks on this node. */
  void remember(Assignment share, long epoch) {
    Submission submission = share.submission();
    schedule(
        submission.name() + TASKS, () -> writeWorked(submission.uniqueName(store), share, epoch));
  }

  private void writeLed(String file, History history) throws IOException {
    Stamp stamp = Stamp.of(store, history, history.epochs().getLast());
    if (!stamp.equals(written.get(file))) {
      var read =
          ReadSince.followedFiles(history.committed().submission().inputs(), history.snapshots());
      put(file, new Footprint(stamp, new ReadNote(read).seal(secret)));
      written.put(file, stamp);
    }
  }

  private void writeWorked(String file, Assignment share, long epoch) throws IOException {
    Pedigree pedigree = share.pedigree();
    Stamp led = written.get(file);
    if (led == null || !Objects.equals(led.token(), pedigree.token())) {
      var stamp =
          new Stamp(
              Ancestry.familyOf(store, share.submission()),
              share.submission().name(),
              Stamp.NO_OUTPUT,
              pedigree.timeline(),
              epoch,
              pedigree.token(),
              0,
              share.attempt());
      put(file + TASKS, new Footprint(stamp, null));
    }
  }

  private void put(String file, Footprint footprint) throws IOException {
    disk.put(file, ByteBuffer.wrap(VersionedJson.seal(footprint)));
  }

  /** Replaces any write of that note that has not begun. */
  private void schedule(String note, Write write) {
    if (due.put(note, write) == null) {
      writer.execute(() -> write(note));
    }
  }

  private void write(String note) {
    try {
      requireNonNull(due.remove(note)).run();
      failing = false;
    } catch (IOException | RuntimeException e) {
      if (!failing) {
        LOG.warn("Can't note the last commit of {} in {}: {}", note, disk.url(), e.toString());
      }
      failing = true;
    }
  }

  /**
   * Tells the store of the commits that it has lost. Returns whether there are any. Call it before
   * the node joins.
   */
  boolean reportLosses() throws IOException {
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
    return anyReported;
  }

  boolean anyReported() {
    return anyReported;
  }

  /** A lost fork and a later one of its name are of one family, so only their ids differ. */
  private void reportLoss(String file) throws IOException {
    Footprint footprint = VersionedJson.open(file, disk.read(file), Footprint.class);
    String uniqueName = file.endsWith(TASKS) ? file.substring(0, file.lastIndexOf(TASKS)) : file;
    String pipeline = footprint.stamp().pipeline();
    History history = new Manifest(store, pipeline).read();
    if (history.state() != History.State.ABSENT
        && history.version().submission().uniqueName(store).equals(uniqueName)
        && !footprint.stamp().isOf(history)
        && footprint.awaitsRestore(history)) {
      footprint.report(store, pipeline);
      anyReported = true;
    }
  }

  /** Waits so long for the notes that are still to be written. */
  void close(Duration limit) {
    writer.shutdown();
    try {
      var _ = writer.awaitTermination(limit.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
