package dev.reprise.plugins.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.InputRules;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SlotRulesTest {
  private static final InputRules RULES = new PostgresCdcConnector().inputRules();
  private static final Address PARENT = input("p", Map.of());

  private static Address input(String pipeline, Map<String, String> options) {
    return new Address("db:5432/shop/t", options, pipeline, "rows");
  }

  @Test
  void aForkInheritsTheSlotButCannotShareIt() {
    assertThat(RULES.inheritedByFork("postgres-cdc://db:5432/shop/t?user=u", PARENT))
        .endsWith("?user=u&slot=reprise_p_rows");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RULES.checkSharing(PARENT, input("q", Map.of("slot", "reprise_p_rows"))))
        .withMessageContainingAll("which p still needs", "publication=reprise_p_rows");
    RULES.checkSharing(PARENT, input("q", Map.of("slot", "copy")));
  }

  @Test
  void onlyAForkWithANewSnapshotThroughAnotherSlotMayGoBack() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RULES.checkRewind(PARENT, input("p", Map.of("slot", "new"))));
    assertThatIllegalArgumentException().isThrownBy(() -> RULES.checkRewind(PARENT, PARENT));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RULES.checkRewind(PARENT, input("q", Map.of("snapshot", "false"))));
    RULES.checkRewind(PARENT, input("q", Map.of()));
  }

  @Test
  void aCancelledForkIsNotToldToDropItsParentsPublication() {
    assertThat(
            new PostgresCdcConnector()
                .leftBehind(input("q", Map.of("slot", "copy", "publication", "live")))
                .orElseThrow())
        .contains("'copy'")
        .doesNotContain("PUBLICATION");
  }
}
