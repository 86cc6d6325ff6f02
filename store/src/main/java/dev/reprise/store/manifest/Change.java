package dev.reprise.store.manifest;

import dev.reprise.store.MemoryStore;
import java.io.IOException;
import java.util.List;

/** One numbered object of the manifest. Its entries take effect together, in order. */
public record Change(long number, Fence fence, long timeMillis, List<Entry> entries) {
  /** Reads one from all of its object's bytes. */
  public static Change open(String name, byte[] bytes) throws IOException {
    var level = new FeatureLevel(FeatureLevel.Supported.BY_THIS_RELEASE);
    return ChangeFormat.open(new MemoryStore(), name, bytes, false, level).change();
  }
}
