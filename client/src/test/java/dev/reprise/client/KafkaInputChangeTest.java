package dev.reprise.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class KafkaInputChangeTest {
  private static final String WAS = "kafka://one:1/scans?start=latest";

  private static List<Plan.Partition> topic(String note) {
    return List.of(new Plan.Partition("scans-0", 9, 0, note));
  }

  private static void check(String url, String topicId) throws IOException {
    assertThat(UpgradeCheck.isSameInput(WAS, url)).as("it keeps its positions").isTrue();
    new KafkaInputChange("in", WAS, url).check(topic("id 3"), _ -> topic(topicId));
  }

  @Test
  void anotherStartIsRefusedButMayBeRepeatedOrLeftOut() throws IOException {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> check("kafka://one:1/scans?rate=5&start=earliest", "id"))
        .withMessageContaining("start=earliest would have no effect");
    check(WAS + "&rate=5", "id");
    check("kafka://one:1/scans", "id");
  }

  @Test
  void otherBrokersWillDoIfTheyHaveTheSameTopic() throws IOException {
    check("kafka://two:1,three:1/scans?start=latest", "id 4 at-most");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> check("kafka://two:1/scans", "another"))
        .withMessageContaining("--drop in");
    assertThat(UpgradeCheck.isSameInput(WAS, "kafka://one:1/other")).isFalse();
  }
}
