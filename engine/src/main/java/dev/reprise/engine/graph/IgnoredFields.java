package dev.reprise.engine.graph;

import dev.reprise.formats.ForeignAnnotations;
import java.util.List;
import java.util.Map;

/**
 * Holds code that an earlier release accepted, and that would publish what an annotation hides from
 * another library. Only its owner knows which is meant, and what is published can't be taken back.
 */
public final class IgnoredFields {
  /** The parameter with the outputs, between commas, that are meant to have such fields. */
  public static final String PUBLISHED_TO = "reprise.publish-ignored";

  private IgnoredFields() {}

  /** Throws if a stage writes such an output, unless its owner has allowed that. */
  public static void refuseUnlessAllowed(Stage stage, Map<String, String> parameters) {
    String allowed = parameters.getOrDefault(PUBLISHED_TO, "");
    for (FusedStep.ToSink<?> sink : stage.sinks()) {
      String output = stage.target(sink.port());
      String hidden = ForeignAnnotations.hiddenIn(sink.format(), sink.type(), output);
      if (hidden != null && !List.of(allowed.split(" *, *")).contains(output)) {
        throw new IllegalArgumentException(
            "%s Or go on publishing it, with `reprise upgrade NAME --set %s=%s`. The input waits until you choose."
                .formatted(
                    hidden, PUBLISHED_TO, allowed.isEmpty() ? output : allowed + "," + output));
      }
    }
  }
}
