package dev.reprise.client;

import dev.reprise.protocol.Term;
import dev.reprise.store.Anchors;
import dev.reprise.store.Store;
import dev.reprise.store.StoreHome;
import dev.reprise.store.Stores;
import dev.reprise.store.backup.StoreCopy;
import dev.reprise.store.manifest.AwaitedRestore;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Hold;
import dev.reprise.store.manifest.Manifest;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Backs a store up, whether or not its cluster is running. */
public final class Backup {
  private static final Logger LOG = LoggerFactory.getLogger(Backup.class);

  /** The hold of a backup that is killed ends after this long. */
  private static final Duration LEASE = Duration.ofMinutes(10);

  private static final Duration RENEWAL = LEASE.dividedBy(5);

  private final ClusterClient client;
  private final Store store;
  private final Store target;
  private final StoreCopy copy;
  private final String id = UUID.randomUUID().toString();

  private Backup(ClusterClient client, Store store, Store target, StoreCopy copy) {
    this.target = target;
    this.client = client;
    this.store = store;
    this.copy = copy;
  }

  /** Copies a store to an empty one, and tells {@code progress} of each pipeline. */
  public static void take(Store original, Store target, Consumer<StoreCopy.Copied> progress)
      throws IOException {
    Stores.checkServers(original);
    Store store = Anchors.tieIfUsed(original);
    if (FolderCheck.within(target, store.url(), "")) {
      throw new IllegalArgumentException(
          "%s is inside %s; give a place outside it".formatted(target.url(), store.url()));
    }
    try (ClusterClient client = ClusterClient.connectIfRunning(store)) {
      var copy =
          StoreCopy.begin(
              store,
              target,
              Term.current(store).filter(Term::comesFromAnEarlierRelease).isPresent());
      for (String name : Manifest.pipelines(store)) {
        History history = new Manifest(store, name).read();
        if (history.state() != History.State.ABSENT) {
          try {
            progress.accept(
                client == null
                    ? copy.pipeline(history)
                    : new Backup(client, store, target, copy).underHold(name));
          } catch (NoSuchFileException e) {
            throw new IOException(
                "%s lacks an object of %s, so the copy in %s is unfinished and can't be used: %s. If nodes were started meanwhile, delete the copy and try again. Otherwise `reprise audit %s` names the captures that are damaged, and `reprise purge` removes them"
                    .formatted(store.url(), name, target.url(), e.getMessage(), name),
                e);
          }
        }
      }
      copy.seal(Term.levelOf(store), Term.urlOf(store));
    }
  }

  private StoreCopy.Copied underHold(String name) throws IOException {
    // The hold must be in place before the position is read, so it starts out with no end.
    hold(name, Long.MAX_VALUE);
    try (Closeable _ = () -> client.keep(name, new Hold(0, 0, 0, id));
        var renewer = Executors.newSingleThreadScheduledExecutor()) {
      var end = new AtomicLong(Long.MAX_VALUE);
      Runnable renewal = () -> renew(name, end.get());
      var _ =
          renewer.scheduleWithFixedDelay(
              renewal, RENEWAL.toSeconds(), RENEWAL.toSeconds(), TimeUnit.SECONDS);
      History before = new Manifest(store, name).read();
      var tables = new TableBackup(client, store, target, before);
      // The places of one that waits may have a lost history's rows.
      if (AwaitedRestore.reason(before, StoreHome.of(store), Footprint.reported(store, name))
          == null) {
        tables.readPlaces();
      }
      History history = new Manifest(store, name).read();
      end.set(history.epochs().stream().mapToLong(Epoch::startMillis).max().orElse(0));
      renewer.execute(renewal);
      StoreCopy.Copied copied = copy.pipeline(history);
      tables.bringUpTo(history, history.version().submission().uniqueName(store));
      return copied;
    }
  }

  /** If the hold lapses, the copy finds objects missing and fails. It is never silently short. */
  private void renew(String name, long toMillis) {
    try {
      hold(name, toMillis);
    } catch (IOException e) {
      LOG.warn("Can't renew the backup's hold on {}: {}", name, e.getMessage());
    }
  }

  private void hold(String name, long toMillis) throws IOException {
    // The lease runs on the cluster's clock, which this machine's need not match.
    long now = Term.current(store).orElseThrow().pulseMillis();
    client.keep(name, new Hold(0, toMillis, now + LEASE.toMillis(), id));
  }
}
