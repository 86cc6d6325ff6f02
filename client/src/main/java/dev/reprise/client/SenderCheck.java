package dev.reprise.client;

import dev.reprise.connect.Connectors;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.store.manifest.Gate;
import java.io.IOException;
import java.util.Map;

/** Refuses outputs of {@code sendTo} that the cluster could never publish. */
final class SenderCheck {
  private SenderCheck() {}

  static void check(
      ClusterClient cluster, String pipeline, Dataflow code, Map<String, String> outputs)
      throws IOException {
    if (!code.senders().isEmpty() && !Gate.SEND_TO.isOpenAt(cluster.overview().level())) {
      throw new IllegalArgumentException(
          "sendTo needs feature level %d. Once every node runs this release, run `reprise level --raise %1$d`"
              .formatted(Gate.SEND_TO.level()));
    }
    var connectors = new Connectors(pipeline, code.definedBy().getClassLoader());
    for (var output : outputs.entrySet()) {
      if (!code.senders().containsKey(output.getKey())
          && connectors.isForSendTo(output.getValue())) {
        throw new IllegalArgumentException(
            "output '%s' has a send:// URL, but the code has no sendTo for it"
                .formatted(output.getKey()));
      }
    }
  }
}
