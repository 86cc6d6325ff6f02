package dev.reprise.store.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.reprise.store.StoredObject;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whole lines that a task wrote to {@code route}, for {@code output}. In a folder they go to one
 * {@link PublishedFile}.
 *
 * @param share the group that it is published in. The leader sets it in the commit; release 0.2.0
 *     did not
 * @param order in which the task wrote to the output's routes in this epoch, if it wrote to several
 *     by turns. All their parts name the same object
 * @param intents true if the release that committed it lets sinks record intents; null up to 0.4.0
 * @param positions the reading positions of its keys, if other tasks may write those too
 */
public record StagedPart(
    String output,
    int route,
    StoredObject object,
    long lines,
    @Nullable Integer share,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StoredObject order,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean intents,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable StoredObject positions) {
  public StagedPart(String output, int route, StoredObject object, long lines) {
    this(output, route, object, lines, null, null, null, null);
  }

  public StagedPart inShare(int number) {
    return new StagedPart(output, route, object, lines, number, order, true, positions);
  }

  public StagedPart orderedBy(@Nullable StoredObject turns) {
    return new StagedPart(output, route, object, lines, share, turns, intents, positions);
  }

  public StagedPart withPositions(StoredObject keys) {
    return new StagedPart(output, route, object, lines, share, order, intents, keys);
  }

  /** All that the store must have of it. */
  public Stream<StoredObject> objects() {
    return Stream.of(object, order, positions).flatMap(Stream::ofNullable);
  }
}
