package dev.reprise.examples.parceleta;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.junit.Incident;
import org.junit.jupiter.api.Test;

/** Does what parcel-eta's SkewedEtaTest does, in that project's folder, with this module's bug. */
class KeptTestCatchesTheBugTest {
  @Test
  void reproducesProductionAndSoMissesTheApprovedOutput() {
    System.clearProperty("reprise.approve"); // The bug's output must never be approved.
    var replayed = Incident.resource("incidents/skewed-eta.bundle").replay(new ParcelEta());

    replayed.assertMatchesProduction();
    assertThatThrownBy(() -> replayed.assertMatchesApproved("incidents/skewed-eta.approved.jsonl"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("record.eta");
  }
}
