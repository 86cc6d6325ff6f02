package dev.reprise.client;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;

/** What became of a repair's last values. It needs its client to be open. */
public final class AppliedRepair {
  private static final Duration PATIENCE = Duration.ofMinutes(5);
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final ClusterClient client;
  private final String pipeline;
  private final long lastEpoch;
  private final Map<String, Long> earlierEpochs;
  private final RepairedOutputs outputs;
  private final LastValues.Count count;

  AppliedRepair(
      ClusterClient client,
      String pipeline,
      long lastEpoch,
      Map<String, Long> earlierEpochs,
      RepairedOutputs outputs,
      LastValues.Count count) {
    this.client = client;
    this.pipeline = pipeline;
    this.lastEpoch = lastEpoch;
    this.earlierEpochs = earlierEpochs;
    this.outputs = outputs;
    this.count = count;
  }

  public LastValues.Count count() {
    return count;
  }

  /** Waits for each output that may set a row aside, and says which have not taken all. */
  public List<String> awaitRefusals() throws IOException {
    List<String> found = new ArrayList<>();
    for (String output : count.keys().keySet()) {
      long epoch = earlierEpochs.getOrDefault(output, lastEpoch);
      if (outputs.rowsSetAside(output, epoch) == null) {
        continue;
      }
      boolean published = awaitPublished();
      long refused = Objects.requireNonNullElse(outputs.rowsSetAside(output, epoch), 0L);
      if (refused > 0 || !published) {
        found.add(
            "%s %s of its last values aside, with ids of epoch %s. Such a key keeps the row that production wrote, so mend it by hand"
                .formatted(output, published ? "has set " + refused : "may yet set some", epoch));
      }
    }
    return found;
  }

  private boolean awaitPublished() throws IOException {
    Instant end = Instant.now().plus(PATIENCE);
    while (client.status(pipeline).published() < lastEpoch) {
      if (Instant.now().isAfter(end)) {
        return false;
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
    return true;
  }
}
