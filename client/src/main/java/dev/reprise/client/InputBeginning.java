package dev.reprise.client;

import dev.reprise.api.connect.Source;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.source.SourceIntake;
import dev.reprise.protocol.Member;
import dev.reprise.store.Json;
import dev.reprise.store.Parallel;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Has a node fix where a new input begins. See {@link Source#begin}. */
public record InputBeginning(
    String pipeline, StoredObject jar, String input, String url, List<Plan.Partition> partitions) {
  /** No other kind of query starts with it. */
  private static final byte MARK = '>';

  /** {@code failure} is null if the input has begun. */
  public record Answer(@Nullable String failure) {}

  /** The beginning that a query asks for, or null. */
  public static @Nullable InputBeginning in(byte[] query) throws IOException {
    return query.length > 0 && query[0] == MARK
        ? Json.parse(Arrays.copyOfRange(query, 1, query.length), InputBeginning.class)
        : null;
  }

  /** Begins a version's inputs, but for those that carry on. Run it once the version is stored. */
  static Parallel.Step of(
      ClusterClient client, Submission version, Plan plan, Set<String> carriedOn) {
    return () -> awaitAll(client, version, plan, carriedOn);
  }

  private static void awaitAll(
      ClusterClient client, Submission version, Plan plan, Set<String> carriedOn)
      throws IOException {
    var connectors = new Connectors(version.name());
    for (var input : version.inputs().entrySet()) {
      String name = input.getKey();
      String url = input.getValue();
      if (!carriedOn.contains(name)
          && Connectors.inputRules(url).mustBegin(connectors.written(name, url))) {
        new InputBeginning(
                version.name(), version.code(), name, url, plan.operator(name).partitions())
            .await(client);
      }
    }
  }

  private void await(ClusterClient client) throws IOException {
    List<Member> able = FamilyCall.ableNodes(client.overview());
    String failure =
        able.isEmpty() ? null : Surveys.ask(client, able, MARK, this, Answer.class).failure;
    if (failure != null) {
      throw new IOException(
          "%s has been accepted, but its input '%s' has not begun, and may miss what comes before its first commit: %s"
              .formatted(pipeline, input, failure));
    }
  }

  /** Does it on a node. */
  public Answer answer(Connectors connectors) {
    try (Source source = connectors.source(input, url)) {
      source.begin(partitions.stream().map(SourceIntake::forSource).toList());
      return new Answer(null);
    } catch (IOException | IllegalArgumentException e) {
      return new Answer(String.valueOf(e.getMessage()));
    }
  }
}
