package dev.reprise.state;

import dev.reprise.state.run.Layers;
import org.jspecify.annotations.Nullable;

/**
 * Finds when a restored task should read its newest layers whole. They hold the keys that were in
 * use, which it would otherwise fetch one by one. It goes by what such fetches have cost so far, so
 * a scan that proves useless at most doubles that.
 */
final class BusyLayers {
  /** Fetching one key costs about as much as scanning this many bytes. */
  private static final int FETCH_BYTES = 2 << 10;

  private final Layers restored;
  private final long[] fetches;
  private int scanned;

  BusyLayers(Layers restored) {
    this.restored = restored;
    fetches = new long[restored.list().size()];
  }

  /** Notes that a key was fetched from a layer, counted from the newest. */
  void fetchedFrom(int depth) {
    fetches[depth]++;
  }

  /** The newest layers, if more of them have become worth scanning. */
  @Nullable Layers takeDue() {
    int due = 0;
    long saved = 0;
    long bytes = 0;
    for (int depth = 0; depth < fetches.length; depth++) {
      saved += depth < scanned ? 0 : fetches[depth] * FETCH_BYTES;
      bytes += restored.list().get(depth).bytes();
      due = depth >= scanned && fetches[depth] > 0 && saved >= bytes ? depth + 1 : due;
    }
    scanned = Math.max(scanned, due);
    return due == 0 ? null : new Layers(restored.list().subList(0, due));
  }
}
