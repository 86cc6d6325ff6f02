package dev.reprise.store.manifest;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The pipeline from whose end a fork carries on.
 *
 * @param id as in its {@link Submission}
 * @param outputs the URLs of its last version
 * @param endMillis the time that its sinks note for the epoch after its last, as which the fork
 *     takes over
 */
public record Parent(
    String name,
    @Nullable String id,
    Map<String, String> outputs,
    long lastEpoch,
    long endMillis,
    Deliveries deliveries) {
  public static Parent of(History ended, long handoverMillis) {
    Submission last = ended.version().submission();
    // Its leader may have published more than the manifest yet says.
    Deliveries given =
        ended.published() < ended.lastEpoch()
            ? new Deliveries(ended.lastEpoch(), Map.of())
            : ended.deliveries();
    return new Parent(
        last.name(), last.id(), last.outputs(), ended.lastEpoch(), handoverMillis, given);
  }
}
