package dev.reprise.protocol.access;

import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Reply;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Who is asking. {@link #may} is the one rule by which commands, pages and metrics are allowed. */
public record Caller(String name, List<RoleGrant> grants, boolean holdsSecret) {
  public static final Caller ADMINISTRATOR = new Caller("(secret)", List.of(), true);

  public boolean may(Need need) {
    String pipeline = need.pipeline();
    return holdsSecret
        || grants.stream()
            .anyMatch(it ->
                it.role().has(need.right())
                    && (pipeline == null || pipeline.startsWith(it.prefix())));
  }

  public boolean sees(String pipeline) {
    return may(Need.over(pipeline, Right.SEE_STATUS, ""));
  }

  public boolean seesRecordsOf(String pipeline) {
    return may(Need.over(pipeline, Right.READ_CAPTURES, ""));
  }

  /** Why it may not. */
  public String refusal(Need need) {
    String pipeline = need.pipeline();
    String over =
        pipeline == null ? "" : " over " + (pipeline.isEmpty() ? "every pipeline" : pipeline);
    String roles =
        Stream.of(AccessRole.values())
            .filter(it -> it.has(need.right()))
            .map(AccessRole::word)
            .collect(Collectors.joining(" or "));
    String needed = roles.isEmpty() ? "the cluster's secret" : "the role " + roles + over;
    return "the token of %s, with the roles %s, may not %s: that needs %s"
        .formatted(name, grants, need.action(), needed);
  }

  public Reply visiblePartOf(Reply reply) {
    return switch (reply) {
      case Reply.Cluster all -> all.withOnly(this::sees);
      case Reply.Done(PipelineStatus status) when !seesRecordsOf(status.name()) ->
          new Reply.Done(status.withoutRecords());
      default -> reply;
    };
  }
}
