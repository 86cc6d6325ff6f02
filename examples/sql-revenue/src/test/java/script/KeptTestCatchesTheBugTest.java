package script;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.junit.Incident;
import dev.reprise.junit.Replayed;
import dev.reprise.sql.compile.SqlScript;
import org.junit.jupiter.api.Test;

/** Shows that the kept test is worth having: the old script fails it. */
class KeptTestCatchesTheBugTest {
  @Test
  void theOldScriptDoesNotGiveTheApprovedOutput() {
    Replayed replayed =
        Incident.resource("incidents/null-discount.bundle")
            .withStateAfter("revenue-window.0.a1.e1.n10")
            .replay(SqlScript.read("src/main/sql/revenue-bug.sql").type());
    replayed.assertMatchesProduction();
    assertThatThrownBy(
            () -> replayed.assertMatchesApproved("incidents/null-discount.approved.jsonl"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("amount_input: approved 50.00, actual null");
  }
}
