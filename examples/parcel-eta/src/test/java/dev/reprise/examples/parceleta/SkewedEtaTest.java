package dev.reprise.examples.parceleta;

import dev.reprise.junit.Incident;
import org.junit.jupiter.api.DisplayName;
import org.junit.jupiter.api.Test;

/**
 * Replays a production incident. Run with -Dreprise.approve=true to approve a change in its output.
 */
class SkewedEtaTest {
  @Test
  @DisplayName("7 events of key \"D0007\" of estimate in eta, epoch 2")
  void givesTheApprovedOutput() {
    Incident.resource("incidents/skewed-eta.bundle")
        .replay(ParcelEta.class)
        .assertMatchesApproved("incidents/skewed-eta.approved.jsonl");
  }
}
