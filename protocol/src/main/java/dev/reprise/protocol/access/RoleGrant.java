package dev.reprise.protocol.access;

import dev.reprise.store.manifest.Submission;
import java.util.stream.Stream;

/** A role over the pipelines whose names start with a prefix, which is empty for all of them. */
public record RoleGrant(AccessRole role, String prefix) {
  /** Reads {@code ROLE} or {@code ROLE:PREFIX}. */
  public static RoleGrant parse(String text) {
    String[] parts = text.split(":", 2);
    if (parts.length == 2 && Submission.refusalOfName(parts[1]) != null) {
      throw new IllegalArgumentException(
          "no pipeline's name can start with '%s'; for every pipeline, give the role alone"
              .formatted(parts[1]));
    }
    AccessRole role =
        Stream.of(AccessRole.values())
            .filter(it -> it.word().equals(parts[0]))
            .findAny()
            .orElseThrow(() ->
                new IllegalArgumentException(
                    "'%s' is not status, captures, operate or deploy".formatted(parts[0])));
    return new RoleGrant(role, parts.length == 2 ? parts[1] : "");
  }

  @Override
  public String toString() {
    return role.word() + (prefix.isEmpty() ? "" : ":" + prefix);
  }
}
