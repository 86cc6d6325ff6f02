package dev.reprise.client;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.access.Need;
import dev.reprise.protocol.access.Right;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A step of a command that must see every pipeline in the store. A token may see only some, so a
 * node takes the step for its holder, who learns no more than the name of a pipeline in the way.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(RepeatCheck.class),
  @JsonSubTypes.Type(MoveCheck.class),
  @JsonSubTypes.Type(DivisionCheck.class),
  @JsonSubTypes.Type(ForgetCheck.class),
  @JsonSubTypes.Type(InputRelease.class),
  @JsonSubTypes.Type(InputHandover.Sharing.class),
  @JsonSubTypes.Type(ForkClaim.Take.class),
  @JsonSubTypes.Type(ForkClaim.Release.class)
})
public interface FamilyCall {
  /** No other kind of query starts with it. */
  byte MARK = '&';

  /** Nodes that support this feature level take these calls, whatever the cluster's level is. */
  int LEVEL = 6;

  record Answer(long result, @Nullable String refusal) {}

  /** The pipeline that the command makes or changes. */
  String pipeline();

  /** The pipeline whose family it concerns. */
  default String origin() {
    return pipeline();
  }

  /** The feature level that a node must support to know the call. */
  default int firstLevel() {
    return LEVEL;
  }

  /** Throws an {@link IllegalArgumentException} to refuse the command. It is safe to repeat. */
  long run(Store whole, MarkSurvey.Reader marks) throws IOException;

  default List<Need> needs() {
    return List.of(
        Need.over(pipeline(), Right.DEPLOY, "check against other pipelines"),
        Need.over(origin(), Right.READ_CAPTURES, "look for relatives"));
  }

  /** The call that a query is, or null. */
  static @Nullable FamilyCall in(byte[] query) throws IOException {
    return query.length > 0 && query[0] == MARK
        ? Json.parse(Arrays.copyOfRange(query, 1, query.length), FamilyCall.class)
        : null;
  }

  default Answer answer(Store whole, MarkSurvey.Reader marks) throws IOException {
    try {
      return new Answer(run(whole, marks), null);
    } catch (IllegalArgumentException e) {
      return new Answer(0, String.valueOf(e.getMessage()));
    }
  }

  /** Has it {@link #run} wherever the whole store can be seen. */
  default long make(ClusterClient client, Store store) throws IOException {
    List<Member> able =
        store instanceof ClusterStore ? ableNodes(client.overview(), firstLevel()) : List.of();
    if (able.isEmpty()) {
      return run(store, client::marks);
    }
    Answer answer = Surveys.ask(client, able, MARK, this, Answer.class);
    if (answer.refusal != null) {
      throw new IllegalArgumentException(answer.refusal);
    }
    return answer.result;
  }

  /** The nodes that know the calls which release 0.5.0 lacks. */
  static List<Member> ableNodes(Reply.Cluster cluster) {
    return ableNodes(cluster, LEVEL);
  }

  /** The nodes that support a feature level, whatever the cluster's is. */
  static List<Member> ableNodes(Reply.Cluster cluster, int level) {
    return cluster.nodes().stream()
        .filter(it -> cluster.newestLevels().getOrDefault(it.id(), cluster.level()) >= level)
        .toList();
  }
}
