package dev.reprise.cluster.leader;

import dev.reprise.engine.graph.IgnoredFields;
import dev.reprise.protocol.Environment;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Holds back output that an earlier release committed, if it has a field that an annotation hides.
 * This release's tasks commit no such output without their owner's word.
 */
final class OldEpochCheck {
  private final Environment env;
  private final Map<Submission, Map<String, String>> hidden = new HashMap<>();

  OldEpochCheck(Environment env) {
    this.env = env;
  }

  /** Call it before the output gets any of the epoch. It blocks. */
  void refuseUnlessAllowed(History history, Epoch epoch, String output) throws IOException {
    Map<String, String> parameters = history.version().submission().parameters();
    if (epoch.token() != null || IgnoredFields.isAllowed(output, parameters)) {
      return;
    }
    Submission committer = history.version(epoch.attempt()).submission();
    String field = hiddenIn(committer).get(output);
    if (field != null) {
      throw new IOException(
          "an earlier release committed epoch %1$d, whose lines for '%2$s' can no longer be changed. They wait until you allow them with `reprise upgrade %3$s --redirect %2$s %4$s`. Add --out %2$s=URL to send them to a private place. %5$s"
              .formatted(
                  epoch.number(),
                  output,
                  committer.name(),
                  IgnoredFields.optionToAllow(output, parameters),
                  field));
    }
  }

  private synchronized Map<String, String> hiddenIn(Submission submission) throws IOException {
    Map<String, String> found = hidden.get(submission);
    if (found == null) {
      found = env.ignoredFields(submission);
      hidden.put(submission, found);
    }
    return found;
  }
}
