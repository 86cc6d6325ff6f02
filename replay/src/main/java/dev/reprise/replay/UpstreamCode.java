package dev.reprise.replay;

import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.runtime.planning.origins.OriginChanges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares other code with that of a chain's newest version, as an upgrade does. Where all before
 * an operator is the same, the events that the chain lacks would send it what they did.
 */
public final class UpstreamCode {
  /** Null if the code could not be followed. */
  private final @Nullable OriginChanges changes;

  private final boolean hasOneVersion;

  /** {@code jar} is null for production's. */
  public UpstreamCode(Bundle chain, @Nullable Path jar, Answers answers, Scratch scratch)
      throws IOException {
    try (ChainParts parts = ChainParts.of(chain, scratch)) {
      Set<Map<String, String>> parameters = new HashSet<>();
      for (Bundle part : parts.all()) {
        ChainParts.openingsOfAttempts(part).forEach(it -> parameters.add(it.header().parameters()));
      }
      hasOneVersion = chain.jars().size() == 1 && parameters.size() == 1;
      Frame.Opening newest = ChainParts.openingsOfAttempts(parts.all().getLast()).getLast();
      Path ran = Files.write(scratch.file(".jar"), chain.jars().getFirst());
      changes =
          OriginChanges.between(
              new OriginChanges.Program(ran, newest.header().parameters()),
              new OriginChanges.Program(jar == null ? ran : jar, answers.parametersFor(newest)));
    }
  }

  /**
   * Whether all before it is the same in every epoch of the chain, which then crosses no upgrade.
   */
  public boolean isAlwaysAsBefore(String operator) {
    return hasOneVersion && changes != null && changes.keepsAllBeforeItOrItsHeir(operator);
  }
}
