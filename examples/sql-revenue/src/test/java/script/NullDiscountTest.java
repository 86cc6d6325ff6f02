package script;

import dev.reprise.junit.Incident;
import dev.reprise.sql.compile.SqlScript;
import org.junit.jupiter.api.DisplayName;
import org.junit.jupiter.api.Test;

/**
 * Replays a production incident. Run with -Dreprise.approve=true to approve a change in its output.
 */
class NullDiscountTest {
  @Test
  @DisplayName("7 events of orders, revenue-window in revenue, epoch 1 (thinned)")
  void givesTheApprovedOutput() {
    Incident.resource("incidents/null-discount.bundle")
        .withStateAfter("revenue-window.0.a1.e1.n10")
        .replay(SqlScript.read("src/main/sql/revenue.sql").type())
        .assertMatchesApproved("incidents/null-discount.approved.jsonl");
  }
}
