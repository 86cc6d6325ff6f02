package dev.reprise.client;

import dev.reprise.store.Json;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.OutputRows;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has a node open an input or output that is being submitted. Only nodes need reach its servers, or
 * hold its secrets.
 *
 * @param rows an output's, if its records are rows
 * @param awaited whether another input waits for the end of this one
 * @param level the feature level whose limits an output may give; 0 from release 0.5.0
 */
public record EndpointSurvey(
    String pipeline,
    StoredObject jar,
    boolean input,
    String name,
    String url,
    @Nullable OutputRows rows,
    boolean awaited,
    @Nullable OfRepair repair,
    int level) {
  /**
   * What a repair asks of an output, in place of the usual checks.
   *
   * @param ofWriters whether it must know if anybody else has written there, which may take long
   * @param epoch the repair's, once it has one, or else 0
   * @param keys those whose hashes it needs, as they are staged
   */
  public record OfRepair(
      String publisher, boolean ofWriters, long epoch, @Nullable List<String> keys) {}

  /** As the methods of {@code Sink} say. A node of release 0.5.0 says nothing. */
  public record ForRepair(
      boolean keysReplace,
      boolean hasOtherWriters,
      @Nullable Long rowsSetAside,
      @Nullable List<@Nullable Long> keyHashes) {}

  /** No other kind of query starts with it. */
  private static final byte MARK = '?';

  /**
   * An input's partitions, what an output's {@link Plan.Port} needs, or why the URL can't be used.
   */
  public record Answer(
      List<Plan.Partition> partitions,
      @Nullable String limits,
      @Nullable String refusal,
      Plan.@Nullable Tenancy tenancy,
      @Nullable ForRepair repair) {
    public Answer(
        List<Plan.Partition> partitions,
        @Nullable String limits,
        @Nullable String refusal,
        Plan.@Nullable Tenancy tenancy) {
      this(partitions, limits, refusal, tenancy, null);
    }
  }

  static EndpointSurvey ofInput(
      String pipeline, StoredObject jar, String name, String url, boolean awaited) {
    return new EndpointSurvey(pipeline, jar, true, name, url, null, awaited, null, 0);
  }

  /** The survey that a query is, or null. */
  public static @Nullable EndpointSurvey in(byte[] query) throws IOException {
    return query.length > 0 && query[0] == MARK
        ? Json.parse(Arrays.copyOfRange(query, 1, query.length), EndpointSurvey.class)
        : null;
  }

  Answer ask(ClusterClient cluster) throws IOException {
    Answer answer = Surveys.ask(cluster, MARK, this, Answer.class);
    if (answer.refusal != null) {
      throw new IllegalArgumentException(
          "%s '%s': %s".formatted(input ? "input" : "output", name, answer.refusal));
    }
    return answer;
  }
}
