package dev.reprise.cluster.leader;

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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes zeros over the runs that no snapshot needs, in the packs that stay for their other runs.
 * It blocks.
 *
 * <p>The snapshots that use a piece are consecutive, and begin with that of its pack's epoch. So
 * the first that is kept from that epoch on has every piece that this history or a later one can
 * need, and a stale leader's rewrite harms no state.
 */
final class PackEraser {
  private static final Logger LOG = LoggerFactory.getLogger(PackEraser.class);

  private PackEraser() {}

  static void erase(Store store, Manifest manifest, History history, long nowMillis)
      throws IOException {
    manifest.checkHolds(history);
    long lastKept = 0;
    for (Epoch epoch : history.epochs()) {
      if (epoch.commitChange() == 0 || !Collector.pins(history, epoch, nowMillis)) {
        continue;
      }
      if (epoch.number() > lastKept + 1) {
        Map<String, List<StoredObject>> packs = new TreeMap<>();
        for (StoredObject run : TaskSnapshot.runs(manifest.snapshots(epoch))) {
          long written = Layout.parseData(run.name()).map(Layout.Data::epoch).orElse(0L);
          if (run.isPiece() && lastKept < written && written < epoch.number()) {
            packs.computeIfAbsent(run.name(), _ -> new ArrayList<>()).add(run);
          }
        }
        for (var pack : packs.entrySet()) {
          keepOnly(store, pack.getKey(), pack.getValue());
        }
      }
      lastKept = epoch.number();
    }
  }

  private static void keepOnly(Store store, String pack, List<StoredObject> pieces)
      throws IOException {
    try {
      byte[] whole = store.read(pack);
      byte[] needed = Pack.withOnly(pieces, whole);
      if (!Arrays.equals(whole, needed)) {
        store.put(pack, ByteBuffer.wrap(needed));
      }
    } catch (NoSuchFileException _) {
      // A later history has let all of it go.
    } catch (Damaged e) {
      LOG.warn("A purge leaves {} as it is, since it is damaged: {}", pack, e.getMessage());
    }
  }
}
