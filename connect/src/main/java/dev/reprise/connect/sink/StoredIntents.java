package dev.reprise.connect.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.Sink;
import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.VersionedJson;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The objects that {@link Sink.Part#recordIntent} writes for one epoch. They lie beside its staged
 * parts, so they are collected only after the manifest says that the epoch is published.
 */
final class StoredIntents {
  private final Store store;
  private final Manifest manifest;
  private final String reserve;
  private final long epoch;
  private final Instant committed;
  private final String folder;

  /** {@code staged} is the name of any of the epoch's staged parts. */
  StoredIntents(
      Store store, Executor reads, String pipeline, long epoch, Instant committed, String staged) {
    this.store = store;
    manifest = new Manifest(store, pipeline, reads);
    reserve = Layout.intentReserve(pipeline);
    this.epoch = epoch;
    this.committed = committed;
    folder = staged.substring(0, staged.lastIndexOf('/') + 1);
  }

  void record(String place, long number, String intent) throws IOException {
    String name = prefix(place) + Layout.number(number);
    if (!create(name, VersionedJson.seal(intent))) {
      throw new IOException("another node is publishing the same share of epoch " + epoch);
    }
  }

  /** It leaves the manifest's own reserve alone, without which no capture could be expired. */
  private boolean create(String name, byte[] content) throws IOException {
    try {
      return store.create(name, content);
    } catch (StoreFull _) {
      store.delete(reserve);
      return store.create(name, content);
    }
  }

  @Nullable String last(String place) throws IOException {
    List<Store.Listed> all = store.list(prefix(place), "");
    // The manifest is read second, so it shows any publication that let a sweep shorten the list.
    History history = manifest.read();
    if (history.published() >= epoch
        || history
            .epoch(epoch)
            .filter(it -> it.commitMillis() == committed.toEpochMilli())
            .isEmpty()) {
      throw new IOException("epoch " + epoch + " no longer waits to be published");
    }
    if (all.isEmpty()) {
      return null;
    }
    String name = all.getLast().name();
    return VersionedJson.open(name, store.read(name), String.class);
  }

  private String prefix(String place) {
    return folder
        + Layout.Kind.OUTPUT
        + "-intent-"
        + UUID.nameUUIDFromBytes(place.getBytes(UTF_8))
        + "-";
  }
}
