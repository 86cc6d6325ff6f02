package dev.reprise.store.backup;

import dev.reprise.store.Store;
import dev.reprise.store.StoreHome;
import dev.reprise.store.manifest.AwaitedRestore;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;

/**
 * What shows that a store has lost what was written to it. Calls block, and may read every
 * manifest.
 */
public final class RestoreSigns {
  private RestoreSigns() {}

  /**
   * Names each sign, in words that stay the same until the store is restored again.
   *
   * @param hadOtherHome whether the store is known to have been elsewhere
   */
  public static Set<String> of(Store store, String home, boolean hadOtherHome) throws IOException {
    Set<String> signs = new TreeSet<>();
    boolean copied = hadOtherHome || StoreHome.isAbandoned(home);
    boolean settled = false;
    for (History history : Manifest.everyPipeline(store)) {
      String name = history.version().submission().name();
      copied |= history.pedigree().isCopyAt(home);
      if (history.pedigree().homes().contains(home)) {
        settled = true;
        if (AwaitedRestore.reason(history, home, Footprint.reported(store, name)) != null) {
          signs.add(name + "@" + history.pedigree().timeline());
        }
      }
    }
    return copied && !settled ? Set.of(home) : signs;
  }

  /** Whether the store has ever been restored, or waits to be. */
  public static boolean everShown(Store store) throws IOException {
    String home = StoreHome.of(store);
    if (StoreCopy.level(store).isPresent() || !of(store, home, false).isEmpty()) {
      return true;
    }
    return StoreHome.isAbandoned(home)
        || Manifest.everyPipeline(store).stream()
            .anyMatch(it -> !it.pedigree().restores().isEmpty() || it.pedigree().isCopyAt(home));
  }
}
