package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class NodeCommandTest {
  private static Duration auditEvery(String text) {
    var parsed =
        Reprise.commandLine("node")
            .parseArgs("node", "--store", "store", "--dir", "dir", "--audit-every", text);
    return parsed.subcommand().matchedOptionValue("--audit-every", null);
  }

  @Test
  void theBackgroundAuditCanBeTurnedOff() {
    assertThat(auditEvery("0s")).isZero();
    assertThat(auditEvery("90s")).hasSeconds(90);
  }
}
