package dev.reprise.store;

import java.io.IOException;
import java.util.Optional;
import java.util.UUID;

/**
 * Ties a process to one directory, whatever its path comes to lead to. When a mount drops, the bare
 * mount point takes writes and calls everything absent, and the mount later covers what it took.
 *
 * <p>An anchor is an empty object in a folder with a random name, which no other directory has. See
 * {@link RenamingStore#anchoredAt}. Processes that race may make one each, and all of them stay.
 */
public final class Anchors {
  private static final String NAME = ".anchor";
  private static final String IN_A_STORE = "cluster/";

  private Anchors() {}

  /** For a node, which may be the first to use the store. */
  public static Store tie(Store store) throws IOException {
    return store instanceof RenamingStore directory
        ? directory.anchoredAt(findOrMake(store, IN_A_STORE))
        : store;
  }

  /** For a command, which may be unable to write. */
  public static Store tieIfUsed(Store store) throws IOException {
    if (store instanceof RenamingStore directory) {
      Optional<String> anchor = find(store, IN_A_STORE);
      return anchor.isEmpty() ? store : directory.anchoredAt(anchor.get());
    }
    return store;
  }

  /** The name of an anchor under {@code folder}, which ends with a slash. */
  public static Optional<String> find(Store store, String folder) throws IOException {
    return store.list(folder + NAME + "-", "").stream()
        .map(Store.Listed::name)
        .filter(name -> name.endsWith("/" + NAME))
        .findFirst();
  }

  public static String findOrMake(Store store, String folder) throws IOException {
    Optional<String> found = find(store, folder);
    if (found.isPresent()) {
      return found.get();
    }
    String made = folder + NAME + "-" + UUID.randomUUID() + "/" + NAME;
    store.create(made, new byte[0]);
    return made;
  }
}
