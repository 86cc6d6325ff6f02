package dev.reprise.cluster.leader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.reprise.store.Checked;
import dev.reprise.store.Damaged;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.upload.Pack;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes zeros over the runs that no snapshot needs, in the packs that stay for their other runs.
 * It blocks.
 *
 * <p>The snapshots that use a piece are consecutive, and begin with that of its pack's epoch. So
 * the first that is kept from that epoch on has every piece that this history or a later one can
 * need, and a stale leader's rewrite harms no state.
 *
 * <p>But it can bring back what a later purge has erased. So each rewrite has a note, from before
 * its read until its writer has looked at the history again, and any other leader watches that
 * pack.
 */
final class PackEraser {
  private final Store store;
  private final Manifest manifest;
  private final long nowMillis;
  private final String notes;
  private History history;

  PackEraser(Store store, Manifest manifest, History history, long nowMillis) {
    this.store = store;
    this.manifest = manifest;
    this.history = history;
    this.nowMillis = nowMillis;
    notes = Layout.erasures(history.version().submission().name());
  }

  void erase() throws IOException {
    manifest.checkHolds(history);
    long lastKept = 0;
    for (Epoch epoch : kept().toList()) {
      if (epoch.number() > lastKept + 1) {
        for (var pack : piecesOf(epoch).entrySet()) {
          long written = epochOf(pack.getKey());
          if (lastKept < written && written < epoch.number()) {
            keepOnly(pack.getKey(), pack.getValue());
          }
        }
      }
      lastKept = epoch.number();
    }
  }

  /** Erases the packs whose rewrites may yet land, and returns whether there are any. */
  boolean eraseLateWrites() throws IOException {
    List<Store.Listed> open = manifest.ownOf(history, store.list(notes, ""));
    for (Store.Listed note : open) {
      try {
        String pack = new String(store.read(note.name()), UTF_8);
        // A stale leader's history can't speak for the pack of a later epoch.
        if (epochOf(pack) <= history.lastEpoch()) {
          keepOnly(pack, neededOf(pack));
        }
      } catch (NoSuchFileException _) {
        // Its writer has finished.
      }
    }
    return !open.isEmpty();
  }

  private Stream<Epoch> kept() {
    return history.epochs().stream()
        .filter(it -> it.commitChange() != 0 && Collector.pins(history, it, nowMillis));
  }

  private static long epochOf(String pack) {
    return Layout.parseData(pack).map(Layout.Data::epoch).orElse(0L);
  }

  private Map<String, List<StoredObject>> piecesOf(Epoch epoch) throws IOException {
    return TaskSnapshot.runs(manifest.snapshots(epoch)).stream()
        .filter(StoredObject::isPiece)
        .collect(groupingBy(StoredObject::name, TreeMap::new, toList()));
  }

  private List<StoredObject> neededOf(String pack) throws IOException {
    Epoch first = kept().filter(it -> it.number() >= epochOf(pack)).findFirst().orElse(null);
    return first == null ? List.of() : piecesOf(first).getOrDefault(pack, List.of());
  }

  private void keepOnly(String pack, List<StoredObject> pieces) throws IOException {
    if (erased(pack, pieces) == null) {
      return;
    }
    String note = notes + UUID.nameUUIDFromBytes((history.fence() + pack).getBytes(UTF_8));
    boolean earlierMayLand = store.has(note);
    store.put(note, ByteBuffer.wrap(pack.getBytes(UTF_8)));
    for (List<StoredObject> done = null, needed = pieces;
        !needed.equals(done);
        needed = neededOf(pack)) {
      byte[] bytes = erased(pack, needed);
      if (needed.isEmpty()) {
        store.delete(pack);
      } else if (bytes != null) {
        store.put(pack, ByteBuffer.wrap(bytes));
      }
      done = needed;
      manifest.checkHolds(history);
      history = manifest.refresh(history);
    }
    if (!earlierMayLand) {
      store.delete(note);
    }
  }

  /** The pack with only these pieces, or null if it has no more than those. */
  private byte @Nullable [] erased(String pack, List<StoredObject> pieces) throws IOException {
    try {
      byte[] whole = store.read(pack);
      try {
        for (StoredObject piece : pieces) {
          Checked.cut(piece, whole, 0);
        }
      } catch (Damaged e) {
        if (!Arrays.equals(whole, store.read(pack))) {
          throw e; // Damage that came on the way must not be written back.
        }
      }
      byte[] needed = Pack.withOnly(pieces, whole);
      return Arrays.equals(whole, needed) ? null : needed;
    } catch (NoSuchFileException _) {
      return null; // A later history has let all of it go.
    }
  }
}
