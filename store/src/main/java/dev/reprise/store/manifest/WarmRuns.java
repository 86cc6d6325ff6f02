package dev.reprise.store.manifest;

import dev.reprise.store.StoredObject;
import java.util.Collection;
import java.util.List;

/** Runs that a node fetches ahead, for tasks that may come to it. No method blocks. */
public interface WarmRuns extends AutoCloseable {
  enum Purpose {
    /** The tasks come if their node is lost. */
    INHERITANCE,
    /** The tasks come as soon as their runs have. */
    MOVE
  }

  /** Fetches some runs, and deletes others unless they are in use. It also retries failures. */
  void change(int keyGroups, List<Run> added, Collection<StoredObject> dropped);

  Warmth warmth();

  /** What has been fetched stays in the cache, like any run that no task uses. */
  @Override
  void close();
}
