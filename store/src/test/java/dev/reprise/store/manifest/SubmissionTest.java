package dev.reprise.store.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.StoredObject;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SubmissionTest {
  @Test
  void hidingParametersAlsoHidesThoseThatARepairHasNoted() {
    var faulty =
        new Submission(
            "p",
            new StoredObject("code.jar", 1, 0),
            Map.of("token", "secret-before"),
            Map.of(),
            Map.of(),
            1_000,
            List.of(),
            Retention.DEFAULT,
            null,
            null,
            null,
            null,
            0,
            null);
    CodeFile fix = new CodeFile("fix.jar", "digest");
    Submission repaired = faulty.withFile(fix.mending(faulty, Map.of("token", "secret-after")));

    assertThat(repaired.withHiddenParameters().toString())
        .contains("token", "fix.jar")
        .doesNotContain("secret");
  }
}
