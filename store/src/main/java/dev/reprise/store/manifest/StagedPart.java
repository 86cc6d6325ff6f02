package dev.reprise.store.manifest;

import dev.reprise.store.StoredObject;
import org.jspecify.annotations.Nullable;

/**
 * Whole lines that a task wrote to {@code route}, which become one file of {@code output}.
 *
 * @param share the group that it is published in. The leader sets it in the commit; release 0.2.0
 *     did not
 */
public record StagedPart(
    String output, int route, StoredObject object, long lines, @Nullable Integer share) {
  public StagedPart(String output, int route, StoredObject object, long lines) {
    this(output, route, object, lines, null);
  }
}
