package dev.reprise.store.manifest;

import dev.reprise.store.manifest.Manifest.Appended;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends one leader's changes, one at a time. Calls block.
 *
 * <p>A change counts only if its number was never used before, which in general takes a listing of
 * the {@link Manifest}'s boundary. That costs as much as the write. But only another leader's first
 * change can have taken the number right after this leader's own last one, and a trim never deletes
 * a leader's first change while the one before it is there. So it is enough that the last change is
 * still there afterwards. That also shows that the store has not been put back.
 */
public final class ManifestWriter {
  /**
   * After this long, it also looks for a store that has been put back before it writes. Otherwise
   * it finds out afterwards, and deletes its change again.
   */
  private static final long RECENT_MILLIS = 1_000;

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Written(long number, long timeMillis, byte[] header) {}

  private final Manifest manifest;
  private final Fence fence;

  /** Null unless the last try is known to have counted. */
  private @Nullable Written last;

  public ManifestWriter(Manifest manifest, Fence fence) {
    this.manifest = manifest;
    this.fence = fence;
  }

  /** As {@link Manifest#append}. */
  public Appended append(History base, long nowMillis, List<Entry> entries) throws IOException {
    ChangeFormat.Sealed sealed = manifest.changeAfter(base, fence, nowMillis, entries);
    Change change = sealed.change();
    History next = base.after(change);
    Written before = last != null && last.number == base.change() ? last : null;
    last = null;
    boolean recent = before != null && Math.abs(nowMillis - before.timeMillis) < RECENT_MILLIS;
    if (!recent && !manifest.holds(base)) {
      return new Appended(manifest.read(), false);
    }
    byte[] header = manifest.create(sealed);
    if (header == null) {
      return manifest.lost(base, false);
    }
    if (before == null || !manifest.stillHas(before.number, before.header)) {
      if (recent && !manifest.holds(base)) {
        manifest.deleteChange(change.number());
        return new Appended(manifest.read(), false);
      }
      if (manifest.boundary(base.change()) >= change.number()) {
        return manifest.lost(base, true);
      }
    }
    last = new Written(change.number(), nowMillis, header);
    return new Appended(next, true);
  }
}
